package org.signonce.gateway.group;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;

/** Copies the peers' tables at every start, because a disk that was rolled back looks like a current one. */
final class FingerprintCopier {
    private static final Method<FingerprintCopyRequest, FingerprintCopyPage> COPY = new Method<>(
            442,
            "gateway.copy_fingerprints",
            Access.SAME_ORGANIZATION,
            Codec.of(FingerprintCopyRequest::readFrom),
            Codec.of(FingerprintCopyPage::readFrom));
    private static final String MARKER_NAME = "payment-ids-new-disk";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** Allows for one lost call. */
    private static final long MAX_STARTUP_MILLIS = 3_000;

    private final Environment environment;
    private final List<FingerprintTable> tables;
    private final FingerprintLog log;
    private final FingerprintReplicator replicator;
    private final long incarnation;
    private final long startMillis;
    private final Map<Endpoint, PeerState> statesByPeer = new LinkedHashMap<>();
    /** For each of this gateway's values in the first table, the peers that have another one for its key. */
    private final Map<Long, Set<Endpoint>> opposingPeersByValue = new HashMap<>();

    private final Set<Contradiction> contradictions = new HashSet<>();
    private final Set<Long> overruledValues = new HashSet<>();
    private boolean wasCompleteAtLoad;
    private long gapCount;
    private boolean isDiskNew;
    private boolean hasNewPeer;
    private boolean hasCompletePeer;
    private boolean hasUsedPeer;
    private boolean isLoaded;
    private boolean isComplete;
    private long isolationCountAtLastCopy;

    private enum PeerState {
        COPYING,
        /** The last call failed, and is repeated. */
        FAILING,
        COPIED
    }

    private record Contradiction(long key, long ownValue, long peerValue) {}

    /** The first of {@code tables} holds the assignments, and the last their confirmations. */
    FingerprintCopier(
            Environment environment,
            List<Endpoint> peers,
            List<FingerprintTable> tables,
            FingerprintLog log,
            FingerprintReplicator replicator) {
        this.environment = environment;
        this.tables = tables;
        this.log = log;
        this.replicator = replicator;
        this.incarnation = environment.getRandom().nextLong();
        this.startMillis = environment.getMonotonicMillis();
        this.isDiskNew = environment.getStorage().readSnapshot(MARKER_NAME).isPresent();
        if (isDiskNew) {
            // The log may hold one peer's copy, which the other peer must still be able to contest.
            tables.forEach(FingerprintTable::clearLocalMarks);
        }
        peers.forEach(peer -> statesByPeer.put(peer, PeerState.COPYING));
    }

    /** Marks the disk as new until it holds the tables of all peers, across restarts too. */
    static void initialize(Storage storage) {
        storage.writeSnapshotBlocking(MARKER_NAME, new byte[] {1});
    }

    void start() {
        environment.getNetwork().register(COPY, (_, request, responder) -> {
            if (replicator.mayHaveBeenIsolated()) {
                gapCount++;
                if (isComplete) {
                    restartCopies();
                }
            }
            responder.respond(readPage(request));
        });
        statesByPeer.keySet().forEach(peer -> requestPage(peer, FingerprintCopyRequest.FIRST));
        updateProgress();
    }

    /** Returns whether the tables hold what any two members had stored, unless a disk was rolled back. */
    boolean isLoaded() {
        return isLoaded;
    }

    /** Returns whether this process has copied from all members, or from a process that was complete. */
    boolean isComplete() {
        return isComplete;
    }

    /** Returns a number that grows whenever the peers may have assigned further IDs that this gateway cannot copy. */
    long getGapCount() {
        return gapCount;
    }

    boolean isCopying() {
        return !isLoaded && environment.getMonotonicMillis() - startMillis < MAX_STARTUP_MILLIS;
    }

    /** Returns the values of the first table that were never accepted, because another one for the key is confirmed or held by all peers. */
    Set<Long> getOverruledValues() {
        return overruledValues;
    }

    /** A restarted peer may have lost what it assigned while this gateway was isolated. */
    private void restartCopies() {
        gapCount++;
        hasCompletePeer = false;
        for (Endpoint peer : List.copyOf(statesByPeer.keySet())) {
            if (statesByPeer.replace(peer, PeerState.COPIED, PeerState.COPYING)) {
                requestPage(peer, FingerprintCopyRequest.FIRST);
            }
        }
        updateProgress();
    }

    private FingerprintCopyPage readPage(FingerprintCopyRequest request) {
        FingerprintCopyRequest start = request.incarnation() == incarnation && request.tableIndex() < tables.size()
                ? request
                : FingerprintCopyRequest.FIRST;
        int tableIndex = start.tableIndex();
        FingerprintTable table = tables.get(tableIndex);
        FingerprintTable.Page page = table.readPage(start.cursor(), false, FingerprintCopyPage.MAX_ENTRIES);
        FingerprintCopyRequest next = page.endCursor().equals(table.getEndCursor())
                ? new FingerprintCopyRequest(incarnation, tableIndex + 1, FingerprintTable.Cursor.START)
                : new FingerprintCopyRequest(incarnation, tableIndex, page.endCursor());
        return new FingerprintCopyPage(
                tableIndex,
                page.epoch(),
                page.keysAndValues(),
                next.tableIndex() < tables.size() ? next : null,
                isDiskNew,
                isComplete,
                wasCompleteAtLoad);
    }

    private void requestPage(Endpoint peer, FingerprintCopyRequest request) {
        environment.getNetwork().call(peer, COPY, request, CALL_TIMEOUT, result -> {
            switch (result) {
                case CallResult.Success<FingerprintCopyPage>(FingerprintCopyPage page) -> mergePage(peer, page);
                // A peer that is not upgraded streams its whole tables to each new process.
                case CallResult.Failure<FingerprintCopyPage> failure
                when failure.code() == ErrorCode.UNKNOWN_METHOD -> {
                    hasUsedPeer = true;
                    statesByPeer.put(peer, PeerState.COPIED);
                }
                case CallResult.Failure<FingerprintCopyPage> _ -> {
                    statesByPeer.put(peer, PeerState.FAILING);
                    environment.schedule(RETRY_DELAY, () -> requestPage(peer, request));
                }
            }
            updateProgress();
        });
    }

    private void mergePage(Endpoint peer, FingerprintCopyPage page) {
        if (page.tableIndex() < tables.size()) {
            tables.get(page.tableIndex()).mergePage(page.epoch(), page.keysAndValues(), FingerprintTable.Source.COPY);
        }
        // A key of a dropped generation may have been assigned again.
        if (page.tableIndex() == 0
                && page.epoch() >= tables.getFirst().getEndCursor().epoch() - 1) {
            recordContradictions(peer, page);
        }
        FingerprintCopyRequest nextRequest = page.nextRequest();
        if (nextRequest != null) {
            statesByPeer.put(peer, PeerState.COPYING);
            requestPage(peer, nextRequest);
            return;
        }
        contradictions.stream()
                .filter(contradiction -> tables.getLast().get(contradiction.key) == contradiction.peerValue)
                .forEach(contradiction -> overruledValues.add(contradiction.ownValue));
        long isolationCount = replicator.countIsolations();
        if (!isComplete && isolationCount > isolationCountAtLastCopy) {
            restartCopies();
        }
        isolationCountAtLastCopy = isolationCount;
        statesByPeer.put(peer, PeerState.COPIED);
        hasNewPeer |= page.isDiskNew();
        hasUsedPeer |= !page.isDiskNew() || page.isComplete();
        hasCompletePeer |= page.isComplete();
    }

    private void recordContradictions(Endpoint peer, FingerprintCopyPage page) {
        long[] keysAndValues = page.keysAndValues();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            long ownValue = tables.getFirst().get(keysAndValues[index]);
            long peerValue = keysAndValues[index + 1];
            if (ownValue != peerValue
                    && ownValue != FingerprintTable.ABSENT
                    && peerValue != FingerprintTable.CONTESTED) {
                contradictions.add(new Contradiction(keysAndValues[index], ownValue, peerValue));
                Set<Endpoint> opposingPeers = opposingPeersByValue.computeIfAbsent(ownValue, _ -> new HashSet<>());
                if (page.wasCompleteAtLoad()
                        && opposingPeers.add(peer)
                        && opposingPeers.size() == statesByPeer.size()) {
                    overruledValues.add(ownValue);
                }
            }
        }
    }

    private void updateProgress() {
        boolean hasAllPeers = statesByPeer.values().stream().allMatch(state -> state == PeerState.COPIED);
        // Only one disk may be lost at a time, so two new disks are those of a new group.
        boolean isGroupNew = isDiskNew && hasNewPeer;
        boolean wasLoaded = isLoaded;
        isLoaded |= !statesByPeer.containsValue(PeerState.COPYING)
                && (hasAllPeers || isGroupNew || (!isDiskNew && hasUsedPeer));
        wasCompleteAtLoad |= isLoaded && !wasLoaded && (hasAllPeers || isGroupNew);
        isComplete = isLoaded && (hasAllPeers || isGroupNew || hasCompletePeer);
        if (isDiskNew && hasAllPeers) {
            isDiskNew = false;
            log.flushEntries(() -> environment.getStorage().deleteSnapshot(MARKER_NAME, () -> {}));
        }
    }
}

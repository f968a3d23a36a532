package org.signonce.gateway.outbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;

/**
 * Copies the peers' unfinished records when a gateway starts. That restores the second copy of every record that a lost
 * disk held. It runs at every start, because a disk that was rolled back looks like a current one. A copy keeps its ID,
 * so a group holds at most one per member however often they restart. See journal/outbox-rebuild.md.
 */
final class OutboxRebuilder {
    private static final int MAX_PAGE_BYTES = 1 << 20;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final RecordId FIRST_ID = new RecordId(Long.MIN_VALUE, 0);

    private final Environment environment;
    private final OutboxStore store;
    private final Consumer<OutboxEntry> copyListener;
    private final Method<OutboxCopyRequest, OutboxCopyPage> copyMethod;
    private final String markerName;
    private final Map<Endpoint, PeerState> statesByPeer = new LinkedHashMap<>();
    private boolean isDiskNew;
    private boolean isGroupNew;

    private enum PeerState {
        COPYING,
        /** The last call failed, and is repeated. */
        FAILING,
        COPIED
    }

    OutboxRebuilder(
            Environment environment,
            OutboxKind kind,
            OutboxStore store,
            List<Endpoint> peers,
            Consumer<OutboxEntry> copyListener) {
        this.environment = environment;
        this.store = store;
        this.copyListener = copyListener;
        this.copyMethod = kind.createCopyMethod();
        this.markerName = getMarkerName(kind);
        this.isDiskNew = environment.getStorage().readSnapshot(markerName).isPresent();
        peers.forEach(peer -> statesByPeer.put(peer, PeerState.COPYING));
    }

    /** Marks the disk as new until it holds the records of all peers, across restarts too. */
    static void initialize(Storage storage, OutboxKind kind) {
        storage.writeSnapshotBlocking(getMarkerName(kind), new byte[] {1});
    }

    void start() {
        environment.getNetwork().register(copyMethod, (_, request, responder) -> handleRequest(request, responder));
        statesByPeer.keySet().forEach(peer -> requestPage(peer, FIRST_ID));
    }

    /**
     * Returns whether the disk of another member may be replaced. A new disk needs the records of all peers, unless a
     * peer's disk is new as well, as in a new group. Any other disk does not wait for a peer that is down.
     */
    boolean isComplete() {
        return !statesByPeer.containsValue(PeerState.COPYING)
                && (!isDiskNew || isGroupNew || !statesByPeer.containsValue(PeerState.FAILING));
    }

    private static String getMarkerName(OutboxKind kind) {
        return kind.getLogName() + "-new-disk";
    }

    private void requestPage(Endpoint peer, RecordId startId) {
        List<RecordId> heldIds = store.getEntriesFrom(startId).keySet().stream()
                .limit(OutboxCopyRequest.MAX_HELD_IDS)
                .toList();
        environment
                .getNetwork()
                .call(peer, copyMethod, new OutboxCopyRequest(startId, heldIds), CALL_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<OutboxCopyPage>(OutboxCopyPage page)
                            && (page.records().isEmpty() || store.hasCapacity())) {
                        storePage(peer, page);
                    } else {
                        statesByPeer.put(peer, PeerState.FAILING);
                        environment.schedule(RETRY_DELAY, () -> requestPage(peer, startId));
                    }
                });
    }

    private void storePage(Endpoint peer, OutboxCopyPage page) {
        isGroupNew |= page.isDiskNew();
        for (OutboxRecord record : page.records()) {
            if (!store.contains(record.getId())) {
                copyListener.accept(store.append(record, OutboxEntry.Origin.RECOVERED));
            }
        }
        RecordId nextId = page.nextId();
        if (nextId == null) {
            store.awaitDurable(() -> finishPeer(peer));
        } else {
            statesByPeer.put(peer, PeerState.COPYING);
            store.awaitDurable(() -> requestPage(peer, nextId));
        }
    }

    private void finishPeer(Endpoint peer) {
        statesByPeer.put(peer, PeerState.COPIED);
        if (isDiskNew && statesByPeer.values().stream().allMatch(state -> state == PeerState.COPIED)) {
            isDiskNew = false;
            environment.getStorage().deleteSnapshot(markerName, () -> {});
        }
    }

    private void handleRequest(OutboxCopyRequest request, Responder<OutboxCopyPage> responder) {
        Set<RecordId> heldIds = new HashSet<>(request.heldIds());
        RecordId lastId = request.heldIds().size() == OutboxCopyRequest.MAX_HELD_IDS
                ? request.heldIds().getLast()
                : null;
        List<OutboxEntry> missing = new ArrayList<>();
        long pageBytes = 0;
        RecordId firstOmittedId = null;
        for (OutboxEntry entry : store.getEntriesFrom(request.startId()).values()) {
            if (pageBytes >= MAX_PAGE_BYTES
                    || missing.size() == OutboxCopyPage.MAX_RECORDS
                    || (lastId != null && entry.id.compareTo(lastId) > 0)) {
                firstOmittedId = entry.id;
                break;
            }
            if (!heldIds.contains(entry.id)) {
                missing.add(entry);
                pageBytes += entry.getPayloadBytes();
            }
        }
        RecordId nextId = firstOmittedId;
        store.readRecords(missing, records -> responder.respond(new OutboxCopyPage(records, nextId, isDiskNew)));
    }
}

package org.signonce.gateway.store;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;

/**
 * Copies the peers' unfinished records when a gateway starts. That restores the second copy of every record that a lost
 * disk held. It runs at every start, because a disk that was rolled back may look like a current one. A copy keeps its ID,
 * so a group holds at most one per member however often they restart. See journal/decisions/outbox-rebuild.md.
 */
final class OutboxRebuilder {

    private static final Method<OutboxCopyRequest, OutboxCopyPage> COPY = new Method<>(
            419,
            "gateway.scan_certificates",
            Access.SAME_ORGANIZATION,
            Codec.of(OutboxCopyRequest::readFrom),
            Codec.of(OutboxCopyPage::readFrom));

    private static final String NEW_DISK_MARKER_NAME = Outbox.LOG_NAME + "-new-disk";
    private static final String DAMAGE_MARKER_NAME = Outbox.LOG_NAME + "-damaged";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final Environment environment;
    private final OutboxStore store;
    private final OutboxCapacity capacity;
    private final RollbackDetector rollbackDetector;
    private final Map<Endpoint, PeerState> statesByPeer = new LinkedHashMap<>();

    /** The peers from which no copy has started since damaged records were dropped. */
    private final Set<Endpoint> stalePeers = new LinkedHashSet<>();

    private long incarnation;

    /** Holds until all peers are copied again. It is stored, because the log does not show the damaged or rolled-back records. */
    private boolean hasDroppedRecords;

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
            OutboxStore store,
            OutboxCapacity capacity,
            List<Endpoint> peers,
            long incarnation) {
        this.environment = environment;
        this.store = store;
        this.capacity = capacity;
        this.incarnation = incarnation;
        this.isDiskNew =
                environment.getStorage().readSnapshot(NEW_DISK_MARKER_NAME).isPresent();
        this.hasDroppedRecords = environment.getStorage().listSnapshots().contains(DAMAGE_MARKER_NAME);
        this.rollbackDetector = new RollbackDetector(
                environment, peers, incarnation, store::getDurablePosition, this::recordDroppedRecords);
        peers.forEach(peer -> statesByPeer.put(peer, PeerState.COPYING));
    }

    /** Marks the disk as new until it holds the records of all peers, across restarts too. */
    static void initialize(Storage storage) {
        storage.writeSnapshotBlocking(NEW_DISK_MARKER_NAME, new byte[] {1});
    }

    void start() {
        stalePeers.clear();
        environment.getNetwork().register(COPY, (_, request, responder) -> handleRequest(request, responder));
        OutboxCopyRequest firstRequest = new OutboxCopyRequest(0, 0, store.collectHeldIds());
        rollbackDetector.start();
        statesByPeer.keySet().forEach(peer -> startCopy(peer, firstRequest));
    }

    /**
     * Returns whether the disk of another member may be replaced. A new disk needs the records of all peers, unless a
     * peer's disk is new as well, as in a new group. So does a damaged or rolled-back disk. Any other does not wait for a peer that is down.
     */
    boolean isComplete() {
        boolean needsAllPeers = hasDroppedRecords || (isDiskNew && !isGroupNew);
        return stalePeers.isEmpty()
                && !statesByPeer.containsValue(PeerState.COPYING)
                && !(needsAllPeers && statesByPeer.containsValue(PeerState.FAILING));
    }

    /** Returns whether this process has copied the records of every peer. */
    boolean hasCopiedAllPeers() {
        return stalePeers.isEmpty() && statesByPeer.values().stream().allMatch(state -> state == PeerState.COPIED);
    }

    /** Lets the peers detect a later rollback of this disk. It must be called periodically. */
    void reportPosition() {
        if (!hasDroppedRecords) {
            rollbackDetector.reportPosition();
        }
    }

    void exchangePositions(Endpoint peer, Consumer<Boolean> callback) {
        rollbackDetector.exchangePositions(peer, callback);
    }

    void recordDamage(long newIncarnation) {
        incarnation = newIncarnation;
        recordDroppedRecords();
        stalePeers.addAll(statesByPeer.keySet());
    }

    private void recordDroppedRecords() {
        if (!hasDroppedRecords) {
            hasDroppedRecords = true;
            environment.getStorage().writeSnapshot(DAMAGE_MARKER_NAME, new byte[] {1}, () -> {});
        }
    }

    /** Waits for the end of a spill, during which the store still counts the dropped records as held. It must be called periodically. */
    void repeatCopiesAfterDamage() {
        for (Endpoint peer : List.copyOf(stalePeers)) {
            if (!store.hasSpilledRecords() && statesByPeer.get(peer) == PeerState.COPIED) {
                stalePeers.remove(peer);
                statesByPeer.put(peer, PeerState.COPYING);
                requestPage(peer, new OutboxCopyRequest(0, 0, store.collectHeldIds()));
            }
        }
    }

    private void startCopy(Endpoint peer, OutboxCopyRequest request) {
        exchangePositions(peer, hasAnswered -> {
            if (hasAnswered) {
                statesByPeer.put(peer, PeerState.COPYING);
                requestPage(peer, request);
            } else {
                statesByPeer.put(peer, PeerState.FAILING);
                environment.schedule(RETRY_DELAY, () -> startCopy(peer, request));
            }
        });
    }

    private void requestPage(Endpoint peer, OutboxCopyRequest request) {
        environment.getNetwork().call(peer, COPY, request, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<OutboxCopyPage>(OutboxCopyPage page)
                    && (page.records().isEmpty() || capacity.hasCapacity())) {
                storePage(peer, page, request.heldIds());
            } else {
                statesByPeer.put(peer, PeerState.FAILING);
                environment.schedule(RETRY_DELAY, () -> requestPage(peer, request));
            }
        });
    }

    private void storePage(Endpoint peer, OutboxCopyPage page, RecordIdSet heldIds) {
        isGroupNew |= page.isDiskNew();
        for (OutboxRecord record : page.records()) {
            // A record of this process that it no longer holds is finished.
            if (record.incarnation() != incarnation && !store.contains(record.getId())) {
                store.appendCopy(record, OutboxEntry.Origin.RECOVERED);
            }
        }
        if (page.isLast()) {
            store.awaitDurable(() -> finishPeer(peer));
        } else {
            statesByPeer.put(peer, PeerState.COPYING);
            store.awaitDurable(
                    () -> requestPage(peer, new OutboxCopyRequest(page.incarnation(), page.nextPosition(), heldIds)));
        }
    }

    private void finishPeer(Endpoint peer) {
        statesByPeer.put(peer, PeerState.COPIED);
        boolean hasAllPeers = statesByPeer.values().stream().allMatch(state -> state == PeerState.COPIED);
        if (isDiskNew && hasAllPeers) {
            isDiskNew = false;
            environment.getStorage().deleteSnapshot(NEW_DISK_MARKER_NAME, () -> {});
        }
        if (hasDroppedRecords && hasCopiedAllPeers()) {
            hasDroppedRecords = false;
            environment.getStorage().deleteSnapshot(DAMAGE_MARKER_NAME, () -> {});
        }
    }

    private void handleRequest(OutboxCopyRequest request, Responder<OutboxCopyPage> responder) {
        store.readUnfinishedRecords(request.incarnation() == incarnation ? request.startPosition() : 0, page -> {
            List<OutboxRecord> missing = page.records().stream()
                    .filter(record -> !request.heldIds().contains(record.getId()))
                    .toList();
            responder.respond(new OutboxCopyPage(missing, incarnation, page.nextPosition(), page.isLast(), isDiskNew));
        });
    }
}

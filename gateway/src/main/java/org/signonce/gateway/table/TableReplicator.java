package org.signonce.gateway.table;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Keeps the {@link VersionedTable} of all gateways of one acquirer equal, without a leader. A gateway pulls a peer's changes, and
 * merges them only once it has all of them, so it never holds an entry without those that the peer held before it.
 *
 * <p>A change is {@link #refreshTable}, a local merge and {@link #publishChanges}. Each of the two rounds needs half of the gateways,
 * and waits for every other one that has answered its last call. See journal/decisions/acquirer-api.md.
 */
public final class TableReplicator {
    private static final Duration PULL_TIMEOUT = Duration.ofSeconds(2);
    /** Covers a pull that is already running, the requested one and an fsync. */
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);
    /** Each poll asks one peer, so the cost does not grow with the number of gateways. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(100);

    /** Sequence numbers are valid within one process, which {@code sessionId} names. */
    private record Position(long sessionId, long sequence) {}

    private record Page(Position end, boolean hasMore, List<TableEntry> entries) {}

    private static final Codec<Position> POSITION_CODEC = new Codec<>(
            (writer, position) -> writer.writeLong(position.sessionId()).writeVarint(position.sequence()),
            reader -> new Position(reader.readLong(), reader.readVarint()));

    private static final Method<Position, Page> GET_CHANGES = new Method<>(
                    446,
                    "gateway.get_table_changes",
                    Access.SAME_ORGANIZATION,
                    POSITION_CODEC,
                    new Codec<Page>(
                            (writer, page) -> {
                                POSITION_CODEC.write(writer, page.end());
                                writer.writeBoolean(page.hasMore()).writeList(page.entries());
                            },
                            reader -> new Page(
                                    POSITION_CODEC.read(reader),
                                    reader.readBoolean(),
                                    reader.readList(
                                            "entry count", VersionedTable.MAX_PAGE_ENTRIES, TableEntry::readFrom))))
            .asRepeatable();

    /** Answers once the receiver has durably merged the table of the named gateway. */
    private static final Method<Endpoint, Empty> COPY_TABLE = new Method<>(
                    454, "gateway.copy_table", Access.SAME_ORGANIZATION, Endpoint.CODEC, Empty.CODEC)
            .asRepeatable();

    private final Environment environment;
    private final VersionedTable table;
    private final Endpoint self;
    private final List<Peer> peers;
    private final long sessionId;
    private int pollIndex;

    /** {@code gateways} are all of the acquirer's, with {@code self}. */
    public TableReplicator(Environment environment, VersionedTable table, Endpoint self, List<Endpoint> gateways) {
        this.environment = environment;
        this.table = table;
        this.self = self;
        peers = gateways.stream()
                .filter(gateway -> !gateway.equals(self))
                .map(Peer::new)
                .toList();
        sessionId = environment.getRandom().nextLong();
        pollIndex = gateways.indexOf(self);
    }

    /**
     * Runs {@code onCopied} once every peer has answered or failed, and one has answered. This disk may be new or old, so its
     * table decides nothing before.
     *
     * @param isUnused whether the acquirer is known to have no entries, because one of its gateways lacks this feature
     */
    public void start(BooleanSupplier isUnused, Runnable onCopied) {
        environment.getNetwork().register(GET_CHANGES, (_, start, responder) -> {
            VersionedTable.Changes changes = table.listChanges(start.sessionId() == sessionId ? start.sequence() : 0);
            responder.respond(
                    new Page(new Position(sessionId, changes.lastSequence()), changes.hasMore(), changes.entries()));
        });
        environment
                .getNetwork()
                .register(
                        COPY_TABLE,
                        (_, source, responder) -> findPeer(source).pullChanges(isPulled -> {
                            if (isPulled) {
                                table.awaitDurable(() -> responder.respond(Empty.INSTANCE));
                            } else {
                                responder.fail(ErrorCode.UNAVAILABLE, "cannot read the table of " + source);
                            }
                        }));
        if (peers.isEmpty()) {
            onCopied.run();
        } else {
            copyAtStart(isUnused, onCopied);
        }
    }

    /** Merges the peers' tables. Passes true if the result includes every change whose publication has succeeded. */
    public void refreshTable(Consumer<Boolean> callback) {
        runRound(getQuorumSize(), Peer::pullChanges, callback);
    }

    /** Passes true once this gateway's table is durable on half of the gateways, and on at least two. */
    public void publishChanges(Consumer<Boolean> callback) {
        runRound(
                getQuorumSize(),
                Peer::requestCopy,
                isPublished -> table.awaitDurable(() -> callback.accept(isPublished)));
    }

    /** Half suffices so that an acquirer with two groups can lose either. */
    public int getQuorumSize() {
        int gatewayCount = peers.size() + 1;
        return Math.min(gatewayCount, Math.max(2, Math.ceilDiv(gatewayCount, 2)));
    }

    private void copyAtStart(BooleanSupplier isUnused, Runnable onCopied) {
        runRound(2, Peer::pullChanges, hasPeerAnswered -> {
            if (hasPeerAnswered || isUnused.getAsBoolean()) {
                onCopied.run();
                pollPeriodically();
            } else {
                environment.schedule(STARTUP_POLL_INTERVAL, () -> copyAtStart(isUnused, onCopied));
            }
        });
    }

    private void pollPeriodically() {
        environment.schedule(POLL_INTERVAL, () -> {
            pollIndex = (pollIndex + 1) % peers.size();
            peers.get(pollIndex).pullChanges(_ -> {});
            pollPeriodically();
        });
    }

    /** A gateway of a new group may be missing from this one's network directory. */
    private Peer findPeer(Endpoint endpoint) {
        return peers.stream()
                .filter(peer -> peer.endpoint.equals(endpoint))
                .findFirst()
                .orElseGet(() -> new Peer(endpoint));
    }

    /** Runs {@code step} with every peer. {@code requiredCount} includes this gateway. */
    private void runRound(int requiredCount, BiConsumer<Peer, Consumer<Boolean>> step, Consumer<Boolean> callback) {
        var round = new Round(requiredCount, callback);
        round.finishIfDecided();
        peers.forEach(peer -> step.accept(peer, isSuccess -> round.recordResult(peer, isSuccess)));
    }

    private final class Round {
        private final Set<Peer> pendingPeers = new HashSet<>(peers);
        private final Consumer<Boolean> callback;
        private int missingCount;
        private boolean isFinished;

        Round(int requiredCount, Consumer<Boolean> callback) {
            this.callback = callback;
            missingCount = requiredCount - 1;
        }

        void recordResult(Peer peer, boolean isSuccess) {
            pendingPeers.remove(peer);
            missingCount -= isSuccess ? 1 : 0;
            finishIfDecided();
        }

        void finishIfDecided() {
            boolean hasQuorum = missingCount <= 0;
            if (!isFinished && pendingPeers.stream().allMatch(peer -> hasQuorum && peer.hasTimedOut)) {
                isFinished = true;
                callback.accept(hasQuorum);
            }
        }
    }

    private final class Peer {
        private final Endpoint endpoint;
        /** The new entries of a pull that has not reached the end of the peer's table. */
        private final Map<String, TableEntry> unmergedByKey = new LinkedHashMap<>();

        private final List<Consumer<Boolean>> waitingCallbacks = new ArrayList<>();
        private Position position = new Position(0, 0);
        private boolean isPulling;
        /** A round does not wait for such a peer again. One that refuses the connection costs no time. */
        private boolean hasTimedOut;

        Peer(Endpoint endpoint) {
            this.endpoint = endpoint;
        }

        /** Passes true once a pull that starts after this call is merged. */
        void pullChanges(Consumer<Boolean> callback) {
            waitingCallbacks.add(callback);
            startPull();
        }

        void requestCopy(Consumer<Boolean> callback) {
            environment.getNetwork().call(endpoint, COPY_TABLE, self, COPY_TIMEOUT, result -> {
                recordTimeout(result);
                callback.accept(result instanceof CallResult.Success<Empty>);
            });
        }

        private void startPull() {
            if (!isPulling && !waitingCallbacks.isEmpty()) {
                isPulling = true;
                List<Consumer<Boolean>> callbacks = List.copyOf(waitingCallbacks);
                waitingCallbacks.clear();
                pullPage(isPulled -> {
                    isPulling = false;
                    callbacks.forEach(callback -> callback.accept(isPulled));
                    startPull();
                });
            }
        }

        private void pullPage(Consumer<Boolean> callback) {
            environment.getNetwork().call(endpoint, GET_CHANGES, position, PULL_TIMEOUT, result -> {
                recordTimeout(result);
                if (!(result instanceof CallResult.Success<Page>(Page page))) {
                    callback.accept(false);
                    return;
                }
                for (TableEntry entry : page.entries()) {
                    if (table.isNew(entry) && entry.supersedes(unmergedByKey.get(entry.key()))) {
                        unmergedByKey.put(entry.key(), entry);
                    }
                }
                position = page.end();
                if (page.hasMore()) {
                    pullPage(callback);
                } else {
                    table.mergeEntries(unmergedByKey.values());
                    unmergedByKey.clear();
                    callback.accept(true);
                }
            });
        }

        private void recordTimeout(CallResult<?> result) {
            hasTimedOut = result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.TIMEOUT;
        }
    }
}

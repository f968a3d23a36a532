package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.gateway.table.TableEntry;
import org.signonce.gateway.table.VersionedTable;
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
 * <p>A change is {@link #refreshTable}, a local merge and {@link #publishChanges}. The first round needs two gateways of one group, and
 * the second needs two of every group. Both also wait for every other gateway that has answered its last call. A group then keeps the
 * change as it keeps a payment ID, because its recovery and hand-over copy this table too. See
 * journal/bugs/acquirer-table-missing-after-a-start.md.
 *
 * <p>A gateway that has missed a published change finds it at either peer of its group. So a complete pull from one of them is a <em>lease</em>,
 * and the publication of a revocation waits until each gateway has it or has lost its lease.
 */
public final class TableReplicator {
    private static final Duration PULL_TIMEOUT = Duration.ofSeconds(2);
    /** Covers a pull that is already running, the requested one and an fsync. */
    private static final Duration COPY_TIMEOUT = Duration.ofSeconds(5);
    /** Each poll asks one peer, so the cost does not grow with the number of gateways. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    /** Counts from the moment at which the pull's last page was requested. */
    private static final long LEASE_MILLIS = 3_000;

    /** Exceeds {@link #LEASE_MILLIS} by an allowance for the drift of the clocks. */
    private static final long LEASE_EXPIRY_MILLIS = 3_100;

    private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration STARTUP_RETRY_INTERVAL = Duration.ofMillis(100);

    /** Sequence numbers are valid within one process, which {@code sessionId} names. */
    public record Position(long sessionId, long sequence) {}

    /** @param isRecovered whether the process has every change that its group has confirmed with it or before its start */
    public record Page(Position end, boolean hasMore, boolean isRecovered, List<TableEntry> entries) {}

    private static final Codec<Position> POSITION_CODEC = new Codec<>(
            (writer, position) -> writer.writeLong(position.sessionId()).writeVarint(position.sequence()),
            reader -> new Position(reader.readLong(), reader.readVarint()));

    public static final Method<Position, Page> GET_CHANGES = new Method<>(
                    446,
                    "gateway.get_table_changes",
                    Access.SAME_ORGANIZATION,
                    POSITION_CODEC,
                    new Codec<Page>(
                            (writer, page) -> {
                                POSITION_CODEC.write(writer, page.end());
                                writer.writeBoolean(page.hasMore())
                                        .writeBoolean(page.isRecovered())
                                        .writeList(page.entries());
                            },
                            reader -> new Page(
                                    POSITION_CODEC.read(reader),
                                    reader.readBoolean(),
                                    reader.readBoolean(),
                                    reader.readList(
                                            "entry count", VersionedTable.MAX_PAGE_ENTRIES, TableEntry::readFrom))))
            .asRepeatable();

    /**
     * Answers once the receiver has durably merged the table of the named gateway. If that is in another group, a second member of the
     * receiver's group has merged it too.
     */
    private static final Method<Endpoint, Empty> COPY_TABLE = new Method<>(
                    454, "gateway.copy_table", Access.SAME_ORGANIZATION, Endpoint.CODEC, Empty.CODEC)
            .asRepeatable();

    private final Environment environment;
    private final VersionedTable table;
    private final PaymentIdHomes homes;
    private final Endpoint self;
    private final List<List<Endpoint>> groups;
    private final List<Endpoint> ownGroup;
    private final List<Peer> peers;
    private final long sessionId;
    private int pollIndex;
    private long leaseEndMillis = Long.MIN_VALUE;

    public TableReplicator(Environment environment, VersionedTable table, PaymentIdHomes homes) {
        this.environment = environment;
        this.table = table;
        this.homes = homes;
        self = homes.getGroups().self();
        groups = homes.getGroups().groups();
        ownGroup = homes.getGroups().getMembership().members();
        peers = homes.getGroups().listOtherGateways().stream().map(Peer::new).toList();
        sessionId = environment.getRandom().nextLong();
        pollIndex = groups.stream().flatMap(List::stream).toList().indexOf(self);
    }

    /**
     * Runs {@code onCopied} once the table has every change whose publication succeeded before this start, and those of every other
     * gateway that answers. This disk may be new or old, so its table decides nothing before. See {@link PaymentIdHomes#attachTable}.
     */
    public void start(Runnable onCopied) {
        environment.getNetwork().register(GET_CHANGES, (_, start, responder) -> {
            VersionedTable.Changes changes = table.listChanges(start.sessionId() == sessionId ? start.sequence() : 0);
            responder.respond(new Page(
                    new Position(sessionId, changes.lastSequence()),
                    changes.hasMore(),
                    homes.isRecovered(),
                    changes.entries()));
        });
        environment
                .getNetwork()
                .register(
                        COPY_TABLE,
                        (_, source, responder) -> storeCopy(source, isStored -> {
                            if (isStored) {
                                table.awaitDurable(() -> responder.respond(Empty.INSTANCE));
                            } else {
                                responder.fail(
                                        ErrorCode.UNAVAILABLE, "two members have not stored the table of " + source);
                            }
                        }));
        homes.attachTable((peer, requiresRecoveredPeer, callback) -> findPeer(peer)
                .pullChanges(requiresRecoveredPeer, isPulled -> table.awaitDurable(() -> callback.accept(isPulled))));
        peers.stream().filter(peer -> ownGroup.contains(peer.endpoint)).forEach(this::renewLeasePeriodically);
        // This round finds the gateways that time out while the group recovers, so that the next one does not wait for
        // them.
        pullFromAll(_ -> true, _ -> finishStart(onCopied));
    }

    /** Merges the peers' tables. Passes true if the result includes every change whose publication has succeeded. */
    public void refreshTable(Consumer<Boolean> callback) {
        long startMillis = environment.getMonotonicMillis();
        // After a pause, the answers may be older than a revocation that no longer waits for this gateway.
        pullFromAll(
                sources -> containsMajority(groups, sources),
                hasQuorum -> callback.accept(
                        hasQuorum && (hasLease() || environment.getMonotonicMillis() < startMillis + LEASE_MILLIS)));
    }

    /** Returns whether this table has every revocation whose publication has succeeded. */
    public boolean hasLease() {
        return ownGroup.size() == 1 || environment.getMonotonicMillis() < leaseEndMillis;
    }

    public boolean isAwaitingFirstLease() {
        return leaseEndMillis == Long.MIN_VALUE && !hasLease();
    }

    /** Passes true once all that {@code peer} had at the time of this call is merged. */
    public void mergeTable(Endpoint peer, Consumer<Boolean> callback) {
        findPeer(peer).pullChanges(false, callback);
    }

    /** Passes true once this gateway's table is durable on two gateways of every group, or on the only one. */
    public void publishChanges(Consumer<Boolean> callback) {
        startPublication(round -> callback.accept(round.hasQuorum()));
    }

    /** Like {@link #publishChanges}, and passes true only once every gateway has the table or has lost its lease. */
    public void publishRevocations(Consumer<Boolean> callback) {
        startPublication(round -> {
            if (round.hasQuorum()
                    && !round.successfulPeers.containsAll(
                            peers.stream().map(peer -> peer.endpoint).toList())) {
                long delayMillis = round.quorumMillis + LEASE_EXPIRY_MILLIS - environment.getMonotonicMillis();
                environment.schedule(Duration.ofMillis(Math.max(0, delayMillis)), () -> callback.accept(true));
            } else {
                callback.accept(round.hasQuorum());
            }
        });
    }

    private void startPublication(Consumer<Round> callback) {
        new Round(peers, true, holders -> groups.stream().allMatch(group -> isConfirmed(group, holders)))
                .start(Peer::requestCopy, round -> table.awaitDurable(() -> callback.accept(round)));
    }

    private void renewLeasePeriodically(Peer peer) {
        peer.pullChanges(
                true,
                isRenewed -> environment.schedule(
                        isRenewed ? POLL_INTERVAL : STARTUP_RETRY_INTERVAL, () -> renewLeasePeriodically(peer)));
    }

    private void finishStart(Runnable onCopied) {
        if (!homes.isRecovered() || !homes.hasLayout()) {
            environment.schedule(STARTUP_POLL_INTERVAL, () -> finishStart(onCopied));
            return;
        }
        // No change has waited for a group that did not exist, so a new group reads an older one.
        List<List<Endpoint>> olderGroups =
                groups.subList(0, Math.min(homes.getLayout(), homes.getGroups().getOwnIndex()));
        pullFromAll(sources -> !homes.isNewGroup() || containsMajority(olderGroups, sources), isComplete -> {
            if (!isComplete) {
                environment.schedule(STARTUP_RETRY_INTERVAL, () -> finishStart(onCopied));
                return;
            }
            onCopied.run();
            if (!peers.isEmpty()) {
                pollPeriodically();
            }
        });
    }

    /** The member that has the change counts the second one. If the source counted both, one could lose its disk in between. */
    private void storeCopy(Endpoint source, Consumer<Boolean> callback) {
        findPeer(source).pullChanges(false, isPulled -> {
            if (!isPulled || ownGroup.contains(source)) {
                callback.accept(isPulled && homes.mayDecideWith(source));
            } else {
                List<Peer> members = peers.stream()
                        .filter(peer -> ownGroup.contains(peer.endpoint))
                        .toList();
                new Round(members, false, holders -> isConfirmed(ownGroup, holders))
                        .start(Peer::requestCopy, round -> callback.accept(round.hasQuorum()));
            }
        });
    }

    /** {@code holders} have answered {@link #COPY_TABLE}. */
    private boolean isConfirmed(List<Endpoint> group, Set<Endpoint> holders) {
        return group.equals(List.of(self)) || group.stream().anyMatch(holders::contains);
    }

    /** Returns whether {@code sources} and this gateway include a majority of one of {@code candidates}. */
    private boolean containsMajority(List<List<Endpoint>> candidates, Set<Endpoint> sources) {
        Predicate<Endpoint> isRead = member -> member.equals(self) ? homes.isRecovered() : sources.contains(member);
        return candidates.stream()
                .anyMatch(group -> 2 * group.stream().filter(isRead).count() > group.size());
    }

    /** Merges the table of every peer that answers. {@code isQuorum} receives those that have recovered. */
    private void pullFromAll(Predicate<Set<Endpoint>> isQuorum, Consumer<Boolean> callback) {
        new Round(peers, true, isQuorum)
                .start(
                        (peer, onResult) -> peer.pullChanges(true, onResult),
                        round -> callback.accept(round.hasQuorum()));
    }

    private void pollPeriodically() {
        environment.schedule(POLL_INTERVAL, () -> {
            pollIndex = (pollIndex + 1) % peers.size();
            peers.get(pollIndex).pullChanges(false, _ -> {});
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

    private final class Round {
        private final List<Peer> pendingPeers;
        private final Set<Endpoint> successfulPeers = new HashSet<>();
        private final boolean awaitsAllPeers;
        private final Predicate<Set<Endpoint>> isQuorum;
        private Consumer<Round> callback = _ -> {};
        private long quorumMillis = Long.MAX_VALUE;
        private boolean isFinished;

        /** @param awaitsAllPeers whether the round also waits, after the quorum, for the peers whose last call has not timed out */
        Round(List<Peer> peers, boolean awaitsAllPeers, Predicate<Set<Endpoint>> isQuorum) {
            pendingPeers = new ArrayList<>(peers);
            this.awaitsAllPeers = awaitsAllPeers;
            this.isQuorum = isQuorum;
        }

        boolean hasQuorum() {
            return quorumMillis != Long.MAX_VALUE;
        }

        void start(BiConsumer<Peer, Consumer<Boolean>> step, Consumer<Round> onFinished) {
            callback = onFinished;
            finishIfDecided();
            List.copyOf(pendingPeers).forEach(peer -> step.accept(peer, isSuccess -> recordResult(peer, isSuccess)));
        }

        private void recordResult(Peer peer, boolean isSuccess) {
            pendingPeers.remove(peer);
            if (isSuccess) {
                successfulPeers.add(peer.endpoint);
            }
            finishIfDecided();
        }

        private void finishIfDecided() {
            if (!isFinished && !hasQuorum() && isQuorum.test(successfulPeers)) {
                quorumMillis = environment.getMonotonicMillis();
            }
            if (!isFinished
                    && pendingPeers.stream().allMatch(peer -> hasQuorum() && (peer.hasTimedOut || !awaitsAllPeers))) {
                isFinished = true;
                callback.accept(this);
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
        /** From the last page. */
        private boolean isRecovered;
        /** A round does not wait for such a peer again. One that refuses the connection costs no time. */
        private boolean hasTimedOut;

        Peer(Endpoint endpoint) {
            this.endpoint = endpoint;
        }

        /** Passes true once a pull that starts after this call is merged. */
        void pullChanges(boolean requiresRecoveredPeer, Consumer<Boolean> callback) {
            waitingCallbacks.add(isPulled -> callback.accept(isPulled && (isRecovered || !requiresRecoveredPeer)));
            startPull();
        }

        void requestCopy(Consumer<Boolean> callback) {
            environment.getNetwork().call(endpoint, COPY_TABLE, self, COPY_TIMEOUT, result -> {
                recordTimeout(result);
                callback.accept(result instanceof CallResult.Success<Empty>
                        && (!ownGroup.contains(endpoint) || homes.mayDecideWith(endpoint)));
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
            long startMillis = environment.getMonotonicMillis();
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
                isRecovered = page.isRecovered();
                if (page.hasMore()) {
                    pullPage(callback);
                } else {
                    table.mergeEntries(unmergedByKey.values());
                    unmergedByKey.clear();
                    if (isRecovered && ownGroup.contains(endpoint)) {
                        leaseEndMillis = Math.max(leaseEndMillis, startMillis + LEASE_MILLIS);
                    }
                    callback.accept(true);
                }
            });
        }

        private void recordTimeout(CallResult<?> result) {
            hasTimedOut = result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.TIMEOUT;
        }
    }
}

package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockSettlement;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.ClosedLock;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;

/**
 * Coalesces the old records whose coins the ledger shows as spent, and closes the locks that have no coin left. Any other record
 * may belong to a failed tap, whose money returns only if this operator can still vote for it. The results go to all members of
 * the shard, so that one member learns them for its operator. It looks up the locks that the settlement feed has not covered.
 *
 * <p>It leaves a sealed shard alone, because a copy of it is verified against totals that a settlement would change.
 */
public final class LockSettler {
    private static final IntervalSet ALL_COINS = IntervalSet.ofBounds(0, Long.MAX_VALUE);

    private final Environment environment;
    private final LockStore store;
    private final RecordTable table;
    private final ReplicaSet replicas;

    private final LedgerClient ledger;
    private final boolean hasLedger;
    private final Duration replicationTimeout;
    private final Counter lookupCounter;

    public LockSettler(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            LockStore store,
            ReplicaSet replicas) {
        this.environment = environment;
        this.store = store;
        this.table = store.getTable();
        this.replicas = replicas;

        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.hasLedger = !directory.ledgerPartitions().isEmpty();
        this.replicationTimeout = Duration.ofMillis(config.replicationTimeoutMillis());
        this.lookupCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_guarantor_lock_lookups_total", "Locks about which this node has asked the ledger.");
    }

    /** Closes those of {@code closedLocks} that the table holds without a recent record. */
    public void closeLocks(ShardConfiguration shard, List<ClosedLock> closedLocks) {
        Map<LockKey, List<Long>> numbersByLock = new LinkedHashMap<>();
        for (ClosedLock closed : closedLocks) {
            LockReference lock = closed.lock();
            if (shard.range().contains(lock.partitionKey())) {
                numbersByLock.put(
                        new LockKey(lock.partitionKey(), lock.idWord0(), lock.idWord1()), closed.lockNumbers());
            }
        }
        if (!numbersByLock.isEmpty() && replicas.isServing(shard)) {
            List<LockKey> locks = coalesceLocks(
                    shard, List.copyOf(numbersByLock.keySet()), Collections.nCopies(numbersByLock.size(), ALL_COINS));
            writeClosures(shard, locks, locks.stream().map(numbersByLock::get).toList(), _ -> {});
        }
    }

    /** Logs {@code entry}, which this member's table already reflects, and sends it to the other members. */
    void shareSettlements(ShardConfiguration shard, LogEntry.Settlements entry) {
        if (!entry.locks().isEmpty()) {
            // Without the entry, a replay would hold every record of the log at once.
            store.appendInBackground(entry);
            sendToMembers(shard, entry, _ -> {});
        }
    }

    /**
     * Passes {@code callback} the number of locks that it has closed, or empty if the ledger did not answer. Before that,
     * {@code onSpentRanges} gets each answer of the ledger.
     */
    void settleLocks(
            ShardConfiguration shard,
            List<LockKey> locks,
            BiConsumer<LockKey, IntervalSet> onSpentRanges,
            Consumer<OptionalInt> callback) {
        if (!hasLedger) {
            environment.execute(() -> callback.accept(OptionalInt.empty()));
            return;
        }
        // The ledger refuses a whole query that names a lock of a committee without this operator.
        Collection<List<LockKey>> groups = locks.stream()
                .collect(Collectors.groupingBy(
                        lock -> PartitionKey.getCommitteeId(lock.partitionKey()), TreeMap::new, Collectors.toList()))
                .values();
        if (groups.isEmpty()) {
            environment.execute(() -> callback.accept(OptionalInt.of(0)));
        }
        List<OptionalInt> closedCounts = new ArrayList<>();
        groups.forEach(group -> settleCommitteeLocks(shard, group, onSpentRanges, closedCount -> {
            closedCounts.add(closedCount);
            if (closedCounts.size() == groups.size()) {
                callback.accept(
                        closedCounts.stream().flatMapToInt(OptionalInt::stream).reduce(Integer::sum));
            }
        }));
    }

    private void settleCommitteeLocks(
            ShardConfiguration shard,
            List<LockKey> locks,
            BiConsumer<LockKey, IntervalSet> onSpentRanges,
            Consumer<OptionalInt> callback) {
        lookupCounter.add(locks.size());
        ledger.getSpentRanges(toReferences(locks), result -> {
            if (result instanceof CallResult.Success<List<IntervalSet>>(List<IntervalSet> spentRanges)) {
                for (int index = 0; index < locks.size(); index++) {
                    onSpentRanges.accept(locks.get(index), spentRanges.get(index));
                }
                lookUpClosures(
                        shard,
                        replicas.isServing(shard) ? coalesceLocks(shard, locks, spentRanges) : List.of(),
                        closedCount -> callback.accept(OptionalInt.of(closedCount)));
            } else {
                callback.accept(OptionalInt.empty());
            }
        });
    }

    /** Returns the locks that are not live on the ledger and have no exact record left. */
    private List<LockKey> coalesceLocks(ShardConfiguration shard, List<LockKey> locks, List<IntervalSet> spentRanges) {
        List<LockSettlement> settlements = new ArrayList<>();
        for (int index = 0; index < locks.size(); index++) {
            if (spentRanges.get(index).getIntervalCount() > 0 && table.isCoalescible(locks.get(index))) {
                settlements.add(new LockSettlement.Spent(locks.get(index), spentRanges.get(index)));
            }
        }
        var entry = new LogEntry.Settlements(LockStore.getTimeSeconds(environment), settlements);
        table.applySettlements(entry);

        shareSettlements(shard, entry);
        return IntStream.range(0, locks.size())
                .filter(index -> spentRanges.get(index).contains(0, Long.MAX_VALUE))
                .mapToObj(locks::get)
                .filter(lock -> !table.isCoalescible(lock))
                .toList();
    }

    private void lookUpClosures(ShardConfiguration shard, List<LockKey> locks, IntConsumer callback) {
        ledger.getClosedLockNumbers(toReferences(locks), result -> {
            if (result instanceof CallResult.Success<List<List<Long>>>(List<List<Long>> numbers)) {
                writeClosures(shard, locks, numbers, callback);
            } else {
                callback.accept(0);
            }
        });
    }

    /** This member closes a lock last, so that it tries again as long as another member may have missed the entry. */
    private void writeClosures(
            ShardConfiguration shard, List<LockKey> locks, List<List<Long>> numbers, IntConsumer callback) {
        List<LockSettlement> closures = new ArrayList<>();
        for (int index = 0; index < locks.size(); index++) {
            long fallbackTimeMillis = table.getFallbackTimeMillis(locks.get(index), -1);
            if (fallbackTimeMillis >= 0 && !numbers.get(index).isEmpty()) {
                closures.add(new LockSettlement.Closed(locks.get(index), fallbackTimeMillis, numbers.get(index)));
            }
        }
        if (closures.isEmpty()) {
            callback.accept(0);
            return;
        }
        var entry = new LogEntry.Settlements(LockStore.getTimeSeconds(environment), closures);
        sendToMembers(shard, entry, isDurable -> {
            boolean isClosed = isDurable && replicas.isServing(shard);
            if (isClosed) {
                store.write(entry);
            }
            callback.accept(isClosed ? closures.size() : 0);
        });
    }

    /** Tells {@code callback} whether every other member has fsynced {@code entry}. */
    private void sendToMembers(ShardConfiguration shard, LogEntry.Settlements entry, Consumer<Boolean> callback) {
        List<NodeEntry> members = replicas.listPeers().stream()
                .filter(peer -> shard.findMember(peer.nodeId()).isPresent())
                .toList();
        if (members.isEmpty()) {
            callback.accept(true);
        }
        EncodedRequest<Empty> request =
                EncodedRequest.of(MemberMethods.SETTLE, new SettleRequest(shard.getId(), entry));
        List<Boolean> successes = new ArrayList<>();
        for (NodeEntry member : members) {
            environment.getNetwork().call(member.endpoint(), request, replicationTimeout, result -> {
                successes.add(result instanceof CallResult.Success);
                if (successes.size() == members.size()) {
                    callback.accept(!successes.contains(false));
                }
            });
        }
    }

    private static List<LockReference> toReferences(List<LockKey> locks) {
        return locks.stream()
                .map(lock -> new LockReference(lock.partitionKey(), lock.idHigh(), lock.idLow()))
                .toList();
    }
}

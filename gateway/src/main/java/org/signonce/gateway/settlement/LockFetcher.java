package org.signonce.gateway.settlement;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;

/** Fetches the lock proofs that a reversal came without. Concurrent requests for one lock share a query. */
final class LockFetcher {
    /** Half of the queries that the ledger allows one connection. */
    private static final int MAX_CALLS_PER_PARTITION = 128;

    private final LedgerClient ledger;
    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();

    private record Query(Spend spend, Hash lockId, List<Consumer<@Nullable ProvenLock>> callbacks) {}

    /** {@code ledger} must make one attempt per call. */
    LockFetcher(LedgerClient ledger) {
        this.ledger = ledger;
    }

    /** Passes one proven lock per input to {@code callback}, or null if any is unavailable; possibly inside this call. */
    void fetchMissingLocks(ReversedSpend reversed, Consumer<@Nullable List<ProvenLock>> callback) {
        fetchNextLock(reversed.signedSpend().spend(), new ArrayList<>(reversed.locks()), callback);
    }

    private void fetchNextLock(Spend spend, List<ProvenLock> locks, Consumer<@Nullable List<ProvenLock>> callback) {
        if (locks.size() == spend.inputs().size()) {
            callback.accept(locks);
            return;
        }
        queuesByPartition
                .computeIfAbsent(ledger.getRouting().getSpendPartition(spend), _ -> new PartitionQueue())
                .fetchLock(spend, spend.inputs().get(locks.size()).lockId(), lock -> {
                    if (lock == null) {
                        callback.accept(null);
                    } else {
                        locks.add(lock);
                        fetchNextLock(spend, locks, callback);
                    }
                });
    }

    private final class PartitionQueue {
        private final Map<Hash, Query> queriesByLockId = new HashMap<>();
        private final ArrayDeque<Query> unsentQueries = new ArrayDeque<>();
        private int callCount;

        void fetchLock(Spend spend, Hash lockId, Consumer<@Nullable ProvenLock> callback) {
            if (!queriesByLockId.containsKey(lockId)) {
                unsentQueries.addLast(new Query(spend, lockId, new ArrayList<>()));
                queriesByLockId.put(lockId, unsentQueries.getLast());
            }
            Objects.requireNonNull(queriesByLockId.get(lockId)).callbacks.add(callback);
            sendQueries();
        }

        private void sendQueries() {
            while (callCount < MAX_CALLS_PER_PARTITION && !unsentQueries.isEmpty()) {
                Query query = unsentQueries.removeFirst();
                callCount++;
                ledger.proveLocks(
                        ledger.getRouting().getSpendPartition(query.spend),
                        List.of(query.lockId),
                        result -> handleResult(query, result));
            }
        }

        private void handleResult(Query query, CallResult<List<Optional<ProvenLock>>> result) {
            callCount--;
            if (result instanceof CallResult.Success<List<Optional<ProvenLock>>>(List<Optional<ProvenLock>> locks)) {
                finishQuery(query, locks.getFirst().orElse(null));
            } else {
                // Otherwise the queue would wait through one timeout per window while the partition is unreachable.
                List<Query> failed = new ArrayList<>(unsentQueries);
                unsentQueries.clear();
                failed.addFirst(query);
                failed.forEach(failedQuery -> finishQuery(failedQuery, null));
            }
            sendQueries();
        }

        private void finishQuery(Query query, @Nullable ProvenLock lock) {
            queriesByLockId.remove(query.lockId);
            query.callbacks.forEach(callback -> callback.accept(lock));
        }
    }
}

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
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;

/** Fetches the lock proofs that a reversal came without. Requests that wait for a call share the next one. */
final class LockFetcher {
    private static final int MAX_CALLS_PER_PARTITION = 8;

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
                List<Query> queries = new ArrayList<>();
                while (queries.size() < LedgerMethods.MAX_LOCK_REFERENCES && !unsentQueries.isEmpty()) {
                    queries.add(unsentQueries.removeFirst());
                }
                callCount++;
                ledger.proveLocks(
                        ledger.getRouting().getSpendPartition(queries.getFirst().spend),
                        queries.stream().map(Query::lockId).toList(),
                        result -> handleResult(queries, result));
            }
        }

        private void handleResult(List<Query> queries, CallResult<List<Optional<ProvenLock>>> result) {
            callCount--;
            if (result instanceof CallResult.Success<List<Optional<ProvenLock>>>(List<Optional<ProvenLock>> locks)) {
                for (int index = 0; index < queries.size(); index++) {
                    finishQuery(queries.get(index), locks.get(index).orElse(null));
                }
            } else {
                // Otherwise the queue would wait through one timeout per window while the partition is unreachable.
                List<Query> failed = new ArrayList<>(unsentQueries);
                unsentQueries.clear();
                failed.addAll(0, queries);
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

package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Lock;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;

/** Asks the ledger for a wallet's returns and signed lock proofs, and keeps the calls open that notify it of new funds. */
final class FundsWatcher {
    private static final Funds NO_FUNDS = new Funds(true, 0, 0, List.of());
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final WalletContext context;
    private final WalletState state;
    private final Map<Integer, Funds> fundsByCommittee = new TreeMap<>();
    private final Map<Integer, CompletableFuture<Boolean>> pollsByCommittee = new HashMap<>();

    FundsWatcher(WalletContext context) {
        this.context = context;
        this.state = context.store().state;
    }

    /** Returns the funds in each of {@code committeeIds} without waiting. */
    CompletableFuture<Map<Integer, Funds>> fetchFunds(List<Integer> committeeIds) {
        Map<Integer, Funds> answers = new TreeMap<>();
        return Futures.collect(committeeIds.stream()
                        .map(id -> queryFunds(createQuery(id, 0))
                                .thenAccept(result -> answers.put(id, result.getOrThrow())))
                        .toList())
                .thenApply(_ -> answers);
    }

    /** Returns the signed proofs that the ledger has for those of {@code locks} that lack one. */
    CompletableFuture<List<ProvenLock>> fetchProofs(List<Lock> locks) {
        Map<Integer, List<Hash>> idsByPartition = new TreeMap<>();
        for (Lock lock : locks) {
            if (!hasSignedProof(lock)) {
                int partition = context.ledger().getRouting().getLockPartition(lock.committeeId(), state.owner);
                idsByPartition
                        .computeIfAbsent(partition, _ -> new ArrayList<>())
                        .add(lock.computeId(state.networkId));
            }
        }
        return Futures.collect(idsByPartition.entrySet().stream()
                        .map(entry -> Futures.<CallResult<List<Optional<ProvenLock>>>>capture(
                                callback -> context.ledger().proveLocks(entry.getKey(), entry.getValue(), callback)))
                        .toList())
                .thenApply(results -> results.stream()
                        .flatMap(result -> result.getOrThrow().stream())
                        .flatMap(Optional::stream)
                        .toList());
    }

    void applyFunds(Map<Integer, Funds> answers) {
        fundsByCommittee.putAll(answers);
        answers.forEach((committeeId, funds) -> state.returnBalances.put(committeeId, funds.returnBalance()));
        state.returnBalances.values().removeIf(amount -> amount == 0);
    }

    /** Returns the operations that open the return balances which the wallet's committees lack. */
    List<Operation> listMissingCollections() {
        Map<Integer, Operation> operations = new TreeMap<>();
        for (HeldLock held : state.locks.values()) {
            int committeeId = held.lock.committeeId();
            if (held.proof != null
                    && !fundsByCommittee.getOrDefault(committeeId, NO_FUNDS).isCollecting()) {
                operations.putIfAbsent(committeeId, new Operation.CollectReturns(committeeId, held.id));
            }
        }
        return List.copyOf(operations.values());
    }

    /** Completes with true as soon as the committee has funds that no refresh has seen, or else with false. It never fails. */
    CompletableFuture<Boolean> awaitFunds(int committeeId) {
        CompletableFuture<Boolean> running = pollsByCommittee.get(committeeId);
        if (running != null && !running.isDone()) {
            return running;
        }
        FundsQuery query = createQuery(committeeId, FundsQuery.MAX_WAIT_MILLIS);
        CompletableFuture<Boolean> poll = queryFunds(query).thenCompose(result -> switch (result) {
            case CallResult.Success<Funds>(Funds funds) -> {
                boolean isNew = funds.returnedTotal() != getReturnedTotal(committeeId)
                        || funds.newLocks().stream().anyMatch(status -> !hasSignedProof(status.lock()));
                // A wallet with more locks than a query can name gets every answer at once.
                yield isNew || query.knownLocks().size() < FundsQuery.MAX_KNOWN_LOCKS
                        ? CompletableFuture.completedFuture(isNew)
                        : Futures.delay(context.environment(), RETRY_DELAY).thenApply(_ -> true);
            }
            case CallResult.Failure<Funds> failure ->
                Futures.delay(
                                context.environment(),
                                failure.code().isRetryable()
                                        ? RETRY_DELAY
                                        : Duration.ofMillis(FundsQuery.MAX_WAIT_MILLIS))
                        .thenApply(_ -> false);
        });
        pollsByCommittee.put(committeeId, poll);
        return poll;
    }

    private FundsQuery createQuery(int committeeId, int waitMillis) {
        List<Long> knownLocks = state.locks.values().stream()
                .filter(held -> held.lock.committeeId() == committeeId && held.hasSignedProof())
                .limit(FundsQuery.MAX_KNOWN_LOCKS)
                .map(held -> held.id.word0())
                .toList();
        return new FundsQuery(committeeId, state.owner, knownLocks, getReturnedTotal(committeeId), waitMillis);
    }

    private CompletableFuture<CallResult<Funds>> queryFunds(FundsQuery query) {
        return Futures.capture(callback -> context.ledger().watchFunds(query, callback));
    }

    private long getReturnedTotal(int committeeId) {
        return fundsByCommittee.getOrDefault(committeeId, NO_FUNDS).returnedTotal();
    }

    private boolean hasSignedProof(Lock lock) {
        HeldLock held = state.locks.get(lock.computeId(state.networkId));
        return held != null && held.hasSignedProof();
    }
}

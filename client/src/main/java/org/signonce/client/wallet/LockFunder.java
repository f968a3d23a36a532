package org.signonce.client.wallet;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/** A wallet's signed ledger operations: funding locks from its account and its returns, and reclaiming them. */
final class LockFunder {
    /** The rest of a return balance waits for the next refresh. */
    private static final int MAX_RETURN_LOCKS = 64;

    private final LedgerClient ledger;
    private final WalletStore store;
    private final WalletState state;
    private final SigningKey key;
    private final RandomGenerator random;

    private final NetworkParameters parameters;

    private final FundingRestorer earlierFundings;
    private final SharedIdSupport sharedIds;

    LockFunder(WalletContext context, FundingRestorer earlierFundings, SharedIdSupport sharedIds) {
        this.earlierFundings = earlierFundings;
        this.sharedIds = sharedIds;
        this.ledger = context.ledger();
        this.store = context.store();
        this.state = store.state;
        this.key = context.key();
        this.random = context.environment().getRandom();
        this.parameters = context.schedule().parameters();
    }

    /** Moves a committee's return balance into locks. Another device may have moved it, which the next refresh shows. */
    CompletableFuture<Void> lockReturns(int committeeId, long amount, LockTerms terms) {
        List<SignedOperation> fundings =
                state
                        .lockLimit
                        .splitAmount(terms, Math.min(amount, state.lockLimit.getCapacity(MAX_RETURN_LOCKS)))
                        .stream()
                        .map(order -> ledger.signOperation(
                                new Operation.MoveReturns(committeeId, new Payee.NewLock(terms), order.amount()), key))
                        .toList();
        fundings.forEach(funding -> state.fundings.put(funding.id(), funding));
        return store.commitState()
                .thenCompose(_ -> Futures.collect(
                        fundings.stream().map(this::submitFunding).toList()))
                .thenAccept(_ -> {});
    }

    /** Moves a return balance that no committee can take to the account, from which the wallet locks it later. */
    CompletableFuture<Void> withdrawReturns(int committeeId, long amount) {
        return submitOperation(new Operation.MoveReturns(committeeId, new Payee.Account(state.owner), amount))
                .thenAccept(decision -> {
                    if (!decision.outcome().isRefusal()) {
                        state.returnBalances.remove(committeeId);
                        state.relockAmount += amount;
                        state.relockTimeMillis = parameters.getBatchTimeMillis(decision.height() + 1);
                        store.saveCheckpoint();
                    }
                });
    }

    CompletableFuture<Decision> submitOperation(Operation operation) {
        return Futures.call(callback -> ledger.submitOperation(ledger.signOperation(operation, key), callback));
    }

    /** Funds a lock for the wallet's own maintenance. */
    CompletableFuture<Lock> fundLock(LockTerms terms, long amount) {
        return fundLock(terms, amount, null, random.nextLong());
    }

    /** Logs the operation first, so that a retry after a crash or timeout cannot fund a second lock. */
    CompletableFuture<Lock> fundLock(LockTerms terms, long amount, @Nullable String requestKey, long nonce) {
        long maxAmount = state.lockLimit.getCapacity(Operation.FundLocks.MAX_LOCKS);
        if (amount > maxAmount) {
            throw new WalletException(
                    WalletException.Code.REFUSED,
                    "this network's largest lock is %d, so one funding is at most %d, got %d"
                            .formatted(state.lockLimit.maxAmount(), maxAmount, amount));
        }
        SignedOperation funding = SignedOperation.sign(
                state.networkId, new Operation.FundLocks(state.lockLimit.splitAmount(terms, amount)), nonce, key);
        state.fundings.put(funding.id(), funding);
        if (requestKey != null) {
            state.requests.addRequest(requestKey, new RequestTable.Request(funding, false, List.of()));
        }
        store.saveCheckpoint();
        return completeFunding(funding);
    }

    /** Submits the funding of {@code requestKey} again, or returns an empty value if there is none. */
    Optional<CompletableFuture<Lock>> repeatFunding(String requestKey, long amount) {
        return Optional.ofNullable(state.requests.findRequest(requestKey)).map(request -> {
            SignedOperation funding = request.funding();
            if (sumLocks(funding) != amount) {
                throw RequestTable.createReuseError(requestKey);
            }
            return completeFunding(funding);
        });
    }

    private Lock getLock(SignedOperation funding) {
        return funding.getFundedLocks(state.networkId).getFirst();
    }

    private long sumLocks(SignedOperation funding) {
        return funding.getFundedLocks(state.networkId).stream()
                .mapToLong(Lock::amount)
                .sum();
    }

    private CompletableFuture<Lock> completeFunding(SignedOperation funding) {
        return store.awaitDurable().thenCompose(_ -> submitFunding(funding)).thenCompose(outcome -> {
            if (outcome == Outcome.REFERENCE_REUSED) {
                throw RequestTable.createReuseError(
                        state.requests.findKey(funding).orElse("the request ID"));
            }
            if (outcome == Outcome.ALREADY_REGISTERED) {
                return findFirstLock(funding);
            }
            if (outcome.isRefusal()) {
                throw new WalletException(
                        outcome == Outcome.INSUFFICIENT_FUNDS
                                ? WalletException.Code.INSUFFICIENT_FUNDS
                                : WalletException.Code.REFUSED,
                        outcome == Outcome.INSUFFICIENT_FUNDS
                                ? "the account has %d available, which is less than %d; pay into the account first"
                                        .formatted(state.accountBalance, sumLocks(funding))
                                : "the ledger refused to lock amount=%d: %s"
                                        .formatted(sumLocks(funding), outcome.getExternalName()));
            }
            return CompletableFuture.completedFuture(getLock(funding));
        });
    }

    /** Returns the lock that another copy of the wallet has created for the request of {@code funding}. */
    private CompletableFuture<Lock> findFirstLock(SignedOperation funding) {
        var nonces = new RequestNonces(state.networkId, key);
        return earlierFundings
                .readCurrentFundings()
                .thenApply(
                        _ -> state.requests
                                .findKey(funding)
                                .flatMap(requestKey -> earlierFundings.repeatFunding(
                                        requestKey,
                                        nonces.selectOperationNonce(requestKey, store.history),
                                        sumLocks(funding)))
                                .orElseThrow(
                                        () -> new CallFailedException(
                                                ErrorCode.UNAVAILABLE,
                                                "another copy of the wallet has funded this request ID, and the ledger has not listed that funding; repeat the call")));
    }

    /** Lets the ledger run only the first funding of a request with an ID. */
    private CompletableFuture<SignedOperation> addSharedId(SignedOperation funding) {
        String requestKey = state.requests.findKey(funding).orElse(null);
        if (requestKey == null || !(funding.operation() instanceof Operation.FundLocks orders)) {
            return CompletableFuture.completedFuture(funding);
        }
        var request = new Operation.FundRequest(
                new RequestNonces(state.networkId, key).deriveTypeScriptPaymentId(requestKey), orders);
        return sharedIds
                .checkSupport()
                .thenApply(isSupported ->
                        isSupported ? SignedOperation.sign(state.networkId, request, funding.nonce(), key) : funding);
    }

    CompletableFuture<List<Outcome>> resubmitFundings() {
        return Futures.collect(
                state.fundings.values().stream().map(this::submitFunding).toList());
    }

    /** The ledger runs each reclaim in the first batch at the lock's fallback time; until then the lock can pay. */
    CompletableFuture<Void> queueReclaims(List<HeldLock> locks) {
        List<HeldLock> unqueued = locks.stream()
                .filter(held -> held.proof != null && !held.reclaimQueued)
                .toList();
        List<SignedOperation> reclaims = unqueued.stream()
                .map(held -> ledger.signOperation(new Operation.Reclaim(held.lock.committeeId(), held.id), key))
                .toList();
        return Futures.<List<Decision>>call(callback -> ledger.submitOperations(reclaims, callback))
                .thenAccept(decisions -> {
                    for (int index = 0; index < unqueued.size(); index++) {
                        unqueued.get(index).reclaimQueued =
                                !decisions.get(index).outcome().isRefusal();
                    }
                    store.saveCheckpoint();
                });
    }

    private CompletableFuture<Outcome> submitFunding(SignedOperation funding) {
        return addSharedId(funding)
                .thenCompose(signed -> Futures.<Decision>call(callback -> ledger.submitOperation(signed, callback)))
                .thenApply(decision -> {
                    if (state.fundings.remove(funding.id()) != null
                            && !decision.outcome().isRefusal()) {
                        applyFunding(funding, decision.height());
                    }
                    if (decision.outcome().isRefusal()) {
                        state.requests.removeAmountRequests(
                                stored -> stored.funding().id().equals(funding.id()));
                    }
                    store.saveCheckpoint();
                    return decision.outcome();
                });
    }

    private void applyFunding(SignedOperation funding, long height) {
        List<HeldLock> locks = funding.getFundedLocks(state.networkId).stream()
                .map(lock -> state.addLock(lock, true))
                .toList();
        long amount = sumLocks(funding);
        if (funding.operation() instanceof Operation.MoveReturns move) {
            state.returnBalances.computeIfPresent(
                    move.committeeId(), (_, balance) -> balance > amount ? balance - amount : null);
            return;
        }
        long confirmationTimeMillis = parameters.getBatchTimeMillis(height + parameters.confirmationDepth() - 1);
        locks.forEach(held -> held.confirmationTimeMillis = confirmationTimeMillis);
        state.debitAccount(amount);
        Lock first = locks.getFirst().lock;
        store.recordLock(HistoryEntry.Kind.TOP_UP, new Lock(first.terms(), amount, first.fundingId()));
    }
}

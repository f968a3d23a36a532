package org.signonce.client.wallet;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

/** A wallet's signed ledger operations: funding locks from its account, and reclaiming them to it. */
final class LockFunder {
    private final LedgerClient ledger;
    private final WalletStore store;
    private final WalletState state;
    private final SigningKey key;

    LockFunder(LedgerClient ledger, WalletStore store, SigningKey key) {
        this.ledger = ledger;
        this.store = store;
        this.state = store.state;
        this.key = key;
    }

    /** Logs the operation first, so that a retry after a crash or timeout cannot fund a second lock. */
    CompletableFuture<Lock> fundLock(LockTerms terms, long amount, @Nullable String requestKey) {
        SignedOperation funding =
                ledger.signOperation(new Operation.FundLocks(List.of(new LockOrder(terms, amount))), key);
        state.fundings.put(funding.id(), funding);
        if (requestKey != null) {
            state.requests.addRequest(requestKey, new RequestTable.Request(null, funding, false));
        }
        store.saveCheckpoint();
        return completeFunding(funding);
    }

    /** Submits the funding of {@code requestKey} again, or returns an empty value if there is none. */
    Optional<CompletableFuture<Lock>> repeatFunding(String requestKey, long amount) {
        return Optional.ofNullable(state.requests.findRequest(requestKey)).map(request -> {
            SignedOperation funding = request.funding();
            if (funding == null || getLock(funding).amount() != amount) {
                throw RequestTable.createReuseError(requestKey);
            }
            return completeFunding(funding);
        });
    }

    /** Forgets the funding of {@code requestKey} if it was refused or the wallet has paid from its lock. */
    void forgetFinishedFunding(String requestKey) {
        RequestTable.Request request = state.requests.findRequest(requestKey);
        SignedOperation funding = request == null ? null : request.funding();
        if (funding != null && !state.fundings.containsKey(funding.id())) {
            HeldLock held = state.locks.get(getLock(funding).computeId(state.networkId));
            if (held == null || held.nextOffset > 0) {
                state.requests.removeRequest(requestKey);
            }
        }
    }

    private Lock getLock(SignedOperation funding) {
        return funding.getFundedLocks(state.networkId).getFirst();
    }

    private CompletableFuture<Lock> completeFunding(SignedOperation funding) {
        return store.awaitDurable().thenCompose(_ -> submitFunding(funding)).thenApply(outcome -> {
            if (outcome.isRefusal()) {
                throw new WalletException(
                        outcome == Outcome.INSUFFICIENT_FUNDS
                                ? WalletException.Code.INSUFFICIENT_FUNDS
                                : WalletException.Code.REFUSED,
                        "the ledger refused to lock amount=%d of available account balance=%d: %s"
                                .formatted(getLock(funding).amount(), state.accountBalance, outcome.getExternalName()));
            }
            return getLock(funding);
        });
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
        return Futures.<Decision>call(callback -> ledger.submitOperation(funding, callback))
                .thenApply(decision -> {
                    if (state.fundings.remove(funding.id()) != null
                            && !decision.outcome().isRefusal()) {
                        Lock lock = getLock(funding);
                        state.addLock(lock, true);
                        state.accountBalance = Math.max(0, state.accountBalance - lock.amount());
                    }
                    store.saveCheckpoint();
                    return decision.outcome();
                });
    }
}

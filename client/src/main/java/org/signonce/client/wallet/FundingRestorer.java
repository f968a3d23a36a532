package org.signonce.client.wallet;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.FundingPage;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.runtime.rpc.CallResult;

/** Copies the fundings that a key made outside its wallet's log from the ledger, and answers their repetition. */
final class FundingRestorer {
    /** Bounds the read for a key that also receives payments. */
    private static final int MAX_PAGE_COUNT = 64;

    /** Each candidate hashes up to 1,024 orders. */
    private static final int MAX_SPLIT_SEARCH_BATCHES = 256;

    private final WalletContext context;
    private final WalletStore store;
    private @Nullable CompletableFuture<Void> lastRead;

    /** The movements up to this index have been read. */
    private long knownIndex;

    FundingRestorer(WalletContext context) {
        this.context = context;
        this.store = context.store();
    }

    CompletableFuture<Void> readFundings() {
        if (lastRead == null || lastRead.isCompletedExceptionally()) {
            lastRead = readPages(Long.MAX_VALUE, MAX_PAGE_COUNT).thenAccept(index -> knownIndex = index);
        }
        // A wallet that has just generated its key also funds while the ledger's history is unavailable.
        return store.state.mayLackTransfers() ? lastRead : lastRead.exceptionally(_ -> null);
    }

    /** Like {@link #readFundings}, and also finds those that another open copy has made since the last read. */
    CompletableFuture<Void> readCurrentFundings() {
        if (lastRead != null && lastRead.isDone()) {
            lastRead = null;
        }
        return readFundings();
    }

    /** Returns the lock of the earlier funding with {@code nonce}, or an empty value if there is none. */
    Optional<Lock> repeatFunding(String requestKey, long nonce, long amount) {
        return store.history
                .findFunding(nonce)
                .map(funding -> Optional.of(funding)
                        .filter(_ -> funding.amount() == amount)
                        .flatMap(this::findLock)
                        .orElseThrow(() -> RequestTable.createReuseError(requestKey)));
    }

    /** Completes with the index at which the first page has ended. */
    private CompletableFuture<Long> readPages(long maxIndex, int remainingPageCount) {
        if (maxIndex <= knownIndex || remainingPageCount == 0) {
            return CompletableFuture.completedFuture(maxIndex);
        }
        var query = new MovementQuery(store.state.owner, 0, Long.MAX_VALUE, maxIndex, MovementQuery.MAX_LIMIT);
        return Futures.<CallResult<FundingPage>>capture(
                        callback -> context.ledger().readFundings(query, callback))
                .thenCompose(result -> {
                    FundingPage page = result.getOrThrow();
                    page.fundings().forEach(store.history::appendFunding);
                    return readPages(page.nextMaxIndex(), remainingPageCount - 1)
                            .thenApply(_ -> page.nextMaxIndex());
                });
    }

    /**
     * Returns the funding's first lock. The ledger keeps no terms by operation. They follow from the committee, from the batch, usually the
     * last, that the wallet had seen, and from the largest lock at that time, which the first lock shows while the wallet holds it.
     */
    private Optional<Lock> findLock(FundingPage.Funding funding) {
        NetworkParameters parameters = context.schedule().parameters();
        Hash fundingId = SignedOperation.computeFundingId(parameters.networkId(), funding.operationId(), 0);
        LockLimit limit = store.state.lockLimit;
        boolean maySplit = funding.amount() > limit.maxAmount()
                && funding.amount() <= limit.getCapacity(Operation.FundLocks.MAX_LOCKS);
        return store.state.locks.values().stream()
                .map(held -> held.lock)
                .filter(lock -> lock.fundingId().equals(fundingId))
                .findFirst()
                .or(() -> maySplit ? searchTerms(funding, limit, MAX_SPLIT_SEARCH_BATCHES) : Optional.empty())
                .or(() -> searchTerms(
                        funding, LockLimit.NONE, parameters.lockLifetimeMillis() / parameters.batchIntervalMillis()));
    }

    private Optional<Lock> searchTerms(FundingPage.Funding funding, LockLimit limit, long batchCount) {
        NetworkParameters parameters = context.schedule().parameters();
        Signature signature = new Signature(Hash.ZERO, Hash.ZERO);
        long minHeight = Math.max(0, funding.height() - batchCount);
        for (long height = funding.height(); height >= minHeight; height--) {
            for (int committeeId : context.committees().listCommitteeIds()) {
                LockTerms terms = context.schedule()
                        .createTerms(store.state.owner, committeeId, parameters.getBatchTimeMillis(height));
                SignedOperation candidate = SignedOperation.attachSignature(
                        parameters.networkId(),
                        store.state.owner,
                        funding.nonce(),
                        new Operation.FundLocks(limit.splitAmount(terms, funding.amount())),
                        signature);
                if (candidate.id().equals(funding.operationId())) {
                    return Optional.of(
                            candidate.getFundedLocks(parameters.networkId()).getFirst());
                }
            }
        }
        return Optional.empty();
    }
}

package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.TransferPage;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.runtime.rpc.CallResult;

/**
 * Copies the transfers and payments that a key made outside its wallet's log from the ledger into its store, where a repeated request
 * finds them. While the wallet knows that it lacks some, it reads on until the ledger has consumed every coin that was signed
 * elsewhere, because such a coin may belong to a transfer that is still on its way.
 */
final class TransferRestorer {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private final WalletContext context;
    private final WalletState state;
    private final FundingRestorer fundings;
    private final Map<Integer, PaymentEvent.Position> nextPositionByPartition = new HashMap<>();
    private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(true);
    private CompletableFuture<Void> lastReadTimeout = CompletableFuture.completedFuture(null);
    private CompletableFuture<Void> pendingRecords = CompletableFuture.completedFuture(null);

    /** A checkpoint holds every tracked spend, so a short read of the wallet's own spends writes none. */
    private boolean needsCheckpoint;

    TransferRestorer(WalletContext context, FundingRestorer fundings) {
        this.fundings = fundings;
        this.context = context;
        this.state = context.store().state;
    }

    /**
     * Call this at the end of a refresh. The result never fails. It waits briefly for the read, so that a wallet that has
     * refreshed can send without the ledger, and lists what other stores have paid.
     */
    CompletableFuture<?> startRead() {
        if (!state.mayLackTransfers() || !lastRead.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        beginRead(/* followsRefresh= */ true);
        return awaitReadOrTimeout(lastRead);
    }

    /**
     * Reads what another store of the key may have paid unnoticed, as the original of a restored copy. The result never fails, and
     * waits only while pages arrive, because a transfer does not depend on the ledger.
     */
    CompletableFuture<?> tryRead() {
        if (lastRead.isDone()) {
            beginRead(/* followsRefresh= */ false);
        }
        return awaitPages(lastRead);
    }

    /** Completes once the store holds every transfer that the ledger has at this call. */
    CompletableFuture<?> readCurrentTransfers() {
        return lastRead.handle((_, _) -> null).thenCompose(_ -> {
            if (lastRead.isDone()) {
                beginRead(/* followsRefresh= */ false);
            }
            return lastRead;
        });
    }

    private void beginRead(boolean followsRefresh) {
        lastReadTimeout = Futures.delay(context.environment(), READ_TIMEOUT);
        lastRead = readPartitions(followsRefresh);
    }

    /** Never fails. Completes with {@code read}, or once no page has arrived for {@link #READ_TIMEOUT}. */
    CompletableFuture<Void> awaitPages(CompletableFuture<?> read) {
        return awaitReadOrTimeout(read)
                .thenCompose(_ -> read.isDone() || lastReadTimeout.isDone()
                        ? CompletableFuture.completedFuture(null)
                        : awaitPages(read));
    }

    private CompletableFuture<?> awaitReadOrTimeout(CompletableFuture<?> read) {
        return CompletableFuture.anyOf(read.handle((_, _) -> null), lastReadTimeout);
    }

    /** Completes with false if a later read may find a further transfer.  */
    CompletableFuture<Boolean> awaitRead() {
        return lastRead;
    }

    /** Returns whether a coin may be signed that is neither consumed on the ledger nor in a spend of this wallet. */
    private boolean hasUntrackedCoins() {
        CoinSet tracked = CoinSet.ofSettledCoins(state);
        state.openSpends.values().forEach(open -> tracked.addAll(open.spend.inputs()));
        return state.locks.values().stream()
                .anyMatch(held -> !held.offsetKnown
                        || held.hiddenAmount > 0
                        || !tracked.addPrefix(held.id, held.nextOffset).isEmpty());
    }

    private CompletableFuture<Boolean> readPartitions(boolean followsRefresh) {
        boolean isSettled = followsRefresh && !hasUntrackedCoins();
        long foreignOffsetCount = state.foreignOffsetCount;
        List<Integer> partitions = context.committees().listCommitteeIds().stream()
                .map(committeeId -> context.ledger().getRouting().getLockPartition(committeeId, state.owner))
                .distinct()
                .toList();
        return CompletableFuture.allOf(
                        followsRefresh ? fundings.readFundings() : CompletableFuture.completedFuture(null),
                        new TransferPageMerger(this::readPage, this::applyPage).mergePartitions(partitions))
                .thenCompose(_ -> pendingRecords)
                .thenCompose(_ -> new WalletHistory(context).forgetClosedHolds())
                .thenCompose(_ -> context.store().history.commitRecords())
                .thenApply(_ -> {
                    boolean isLastRead = isSettled && foreignOffsetCount == state.foreignOffsetCount;

                    needsCheckpoint |= state.lacksEarlierTransfers;
                    state.lacksEarlierTransfers &= !isLastRead;
                    state.mayBeOlderCopy &= !followsRefresh;
                    state.nextTransferHeight = partitions.stream()
                            .mapToLong(partition -> getNextPosition(partition).height())
                            .min()
                            .orElse(state.nextTransferHeight);
                    if (needsCheckpoint) {
                        needsCheckpoint = false;
                        context.store().saveCheckpoint();
                    }
                    return !state.mayLackTransfers();
                });
    }

    private PaymentEvent.Position getNextPosition(int partition) {
        return nextPositionByPartition.getOrDefault(
                partition, PaymentEvent.Position.createStartOfBatch(Math.max(1, state.nextTransferHeight)));
    }

    private void restoreSpend(Spend spend) {
        OpenSpend open = state.openSpends.get(spend.paymentId());
        long timeMillis = context.store().clock.estimateTimeMillis(context.environment());
        if (spend.isMerchantPayment()) {
            if (!context.store().hasPaid(spend.payee().key(), spend.paymentId())) {
                needsCheckpoint = true;
                context.store().history.appendRecord(HistoryRecord.ofForeignSpend(spend, timeMillis));
                state.recentInvoices.add(
                        state.computeInvoiceDigest(spend.payee().key(), spend.paymentId()));
            }
        } else if (open == null || !open.spend.equals(spend)) {
            if (open != null) {
                open.abandonTransfer();
            }
            pendingRecords = CompletableFuture.allOf(
                    pendingRecords,
                    context.store()
                            .history
                            .appendPaidTransfer(spend, timeMillis)
                            .thenAccept(isMissing -> state.lacksEarlierTransfers |= isMissing));
        }
    }

    private CompletableFuture<TransferPage> readPage(int partition) {
        var query = new TransferQuery(state.owner, getNextPosition(partition));
        return Futures.<CallResult<TransferPage>>capture(
                        callback -> context.ledger().readTransfers(partition, query, callback))
                .thenApply(CallResult::getOrThrow);
    }

    private void applyPage(int partition, TransferPage page) {
        lastReadTimeout = Futures.delay(context.environment(), READ_TIMEOUT);
        page.spends().forEach(this::restoreSpend);
        if (needsCheckpoint) {
            context.store().saveCheckpoint();
        }
        needsCheckpoint |= page.hasMore();
        nextPositionByPartition.put(partition, page.next());
    }
}

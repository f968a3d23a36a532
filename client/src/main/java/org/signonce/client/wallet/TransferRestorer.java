package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.TransferPage;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/**
 * Copies the transfers that a key made before its wallet's log existed from the ledger into the history, where a repeated request
 * finds them. It reads on until no signed coin is unsettled, because such a coin may belong to a transfer that is still on its way.
 */
final class TransferRestorer {
    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(2);

    private final WalletContext context;
    private final WalletState state;
    private final Map<Integer, PaymentEvent.Position> nextPositionByPartition = new HashMap<>();
    private CompletableFuture<Void> lastRead = CompletableFuture.completedFuture(null);
    private boolean hasStarted;

    TransferRestorer(WalletContext context) {
        this.context = context;
        this.state = context.store().state;
    }

    /**
     * Call this at the end of a refresh. The result never fails. It waits briefly for the first read, so that a short-lived process
     * leaves a wallet that can send without the ledger.
     */
    CompletableFuture<?> startRead() {
        if (!state.lacksEarlierTransfers || !lastRead.isDone()) {
            return CompletableFuture.completedFuture(null);
        }
        lastRead = readPartitions();
        if (hasStarted) {
            return CompletableFuture.completedFuture(null);
        }
        hasStarted = true;
        return CompletableFuture.anyOf(
                lastRead.exceptionally(_ -> null), Futures.delay(context.environment(), FIRST_READ_TIMEOUT));
    }

    CompletableFuture<Void> awaitRead() {
        return lastRead;
    }

    private CompletableFuture<Void> readPartitions() {
        boolean isLastRead = state.locks.values().stream().allMatch(held -> held.offsetKnown)
                && BalanceCalculator.computeBalance(context).unsettled() == 0;
        return Futures.collect(context.committees().listCommitteeIds().stream()
                        .map(committeeId -> context.ledger().getRouting().getLockPartition(committeeId, state.owner))
                        .distinct()
                        .map(this::readPages)
                        .toList())
                .thenCompose(
                        results -> context.store().history.commitRecords().thenApply(_ -> !results.contains(false)))
                .thenAccept(isListed -> {
                    state.lacksEarlierTransfers &= !(isLastRead && isListed);
                    context.store().saveCheckpoint();
                });
    }

    /** Returns false if the partition is not upgraded, and so lists no transfers yet. */
    private CompletableFuture<Boolean> readPages(int partition) {
        var query = new TransferQuery(
                state.owner,
                nextPositionByPartition.getOrDefault(partition, PaymentEvent.Position.createStartOfBatch(1)));
        return Futures.<CallResult<TransferPage>>capture(
                        callback -> context.ledger().readTransfers(partition, query, callback))
                .thenCompose(result -> {
                    if (result instanceof CallResult.Failure<TransferPage> failure
                            && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                        return CompletableFuture.completedFuture(false);
                    }
                    TransferPage page = result.getOrThrow();
                    page.spends().stream()
                            .filter(spend -> !state.openSpends.containsKey(spend.paymentId()))
                            .map(HistoryRecord::ofRestoredTransfer)
                            .forEach(context.store().history::appendRecord);
                    nextPositionByPartition.put(partition, page.next());
                    return page.hasMore() ? readPages(partition) : CompletableFuture.completedFuture(true);
                });
    }
}

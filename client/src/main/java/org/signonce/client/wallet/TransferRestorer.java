package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.TransferPage;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/**
 * Copies the transfers and payments that a key made before its wallet's log existed from the ledger into its store, where a repeated request
 * finds them. It reads on until the ledger has consumed every coin that was signed elsewhere, because such a coin may belong to a
 * transfer that is still on its way.
 */
final class TransferRestorer {
    private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(2);

    private final WalletContext context;
    private final WalletState state;
    private final FundingRestorer fundings;
    private final Map<Integer, PaymentEvent.Position> nextPositionByPartition = new HashMap<>();
    private CompletableFuture<Boolean> lastRead = CompletableFuture.completedFuture(true);
    private boolean hasStarted;

    TransferRestorer(WalletContext context, FundingRestorer fundings) {
        this.fundings = fundings;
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
                lastRead.exceptionally(_ -> false), Futures.delay(context.environment(), FIRST_READ_TIMEOUT));
    }

    /** Completes with false if a later read may find a further transfer. A ledger that is not upgraded lists none. */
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

    private CompletableFuture<Boolean> readPartitions() {
        boolean isLastRead = !hasUntrackedCoins();
        List<Integer> partitions = context.committees().listCommitteeIds().stream()
                .map(committeeId -> context.ledger().getRouting().getLockPartition(committeeId, state.owner))
                .distinct()
                .toList();
        return Futures.collect(List.of(
                        fundings.readFundings(),
                        new TransferPageMerger(this::readPage, this::applyPage).mergePartitions(partitions)))
                .thenCompose(
                        results -> context.store().history.commitRecords().thenApply(_ -> !results.contains(false)))
                .thenApply(isListed -> {
                    state.lacksEarlierTransfers &= !(isLastRead && isListed);
                    context.store().saveCheckpoint();
                    return isLastRead || !isListed;
                });
    }

    private void restoreSpend(Spend spend) {
        if (spend.isMerchantPayment()) {
            if (!context.store().hasPaid(spend.payee().key(), spend.paymentId())) {
                state.recentInvoices.add(
                        state.computeInvoiceDigest(spend.payee().key(), spend.paymentId()));
            }
        } else if (!state.openSpends.containsKey(spend.paymentId())) {
            context.store().history.appendRecord(HistoryRecord.ofRestoredTransfer(spend));
        }
    }

    /** Returns an empty value if the partition is not upgraded, and so lists no transfers yet. */
    private CompletableFuture<Optional<TransferPage>> readPage(int partition) {
        var query = new TransferQuery(
                state.owner,
                nextPositionByPartition.getOrDefault(partition, PaymentEvent.Position.createStartOfBatch(1)));
        return Futures.<CallResult<TransferPage>>capture(
                        callback -> context.ledger().readTransfers(partition, query, callback))
                .thenApply(result -> result instanceof CallResult.Failure<TransferPage> failure
                                && failure.code() == ErrorCode.UNKNOWN_METHOD
                        ? Optional.empty()
                        : Optional.of(result.getOrThrow()));
    }

    private void applyPage(int partition, TransferPage page) {
        page.spends().forEach(this::restoreSpend);
        context.store().saveCheckpoint();
        nextPositionByPartition.put(partition, page.next());
    }
}

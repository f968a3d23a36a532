package org.signonce.client.wallet;

import java.time.Duration;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.signonce.client.ledger.BankQueries;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * Redeems a wallet's funds, one call at a time. The ledger redeems only from the account, so the missing part first moves there from
 * the locks. It stores nothing: the ledger knows the reference, and an interrupted call leaves the money in the owner's account.
 */
final class Redeemer {
    private static final long WAIT_SLACK_MILLIS = 10_000;
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private final WalletContext context;
    private final WalletState state;
    private final BankQueries queries;
    private final WalletRefresher refresher;
    private final Maintenance maintenance;
    private final SpendableFunds funds;
    private final SpendSigner signer;
    private final TransferSender sender;
    private CompletableFuture<?> lastCall = CompletableFuture.completedFuture(null);

    Redeemer(
            WalletContext context,
            WalletRefresher refresher,
            Maintenance maintenance,
            SpendableFunds funds,
            SpendSigner signer,
            TransferSender sender) {
        this.context = context;
        this.refresher = refresher;
        this.maintenance = maintenance;
        this.funds = funds;
        this.signer = signer;
        this.sender = sender;
        state = context.store().state;
        queries = context.ledger().getBankQueries();
    }

    CompletableFuture<Redemption> redeemFunds(Operation.Redeem redemption) {
        CompletableFuture<Redemption> result = lastCall.handle((_, _) -> null)
                .thenCompose(_ -> fetchRedemption(redemption))
                .thenCompose(earlier -> earlier.map(change -> CompletableFuture.completedFuture(
                                recordRedemption(redemption, change, /* isRepeated= */ true)))
                        .orElseGet(() -> startRedemption(redemption)));
        lastCall = result;
        return result;
    }

    private CompletableFuture<Redemption> startRedemption(Operation.Redeem redemption) {
        long deadlineMillis = context.environment().getMonotonicMillis()
                + 2 * context.schedule().parameters().getSettlementMarginMillis()
                + WAIT_SLACK_MILLIS;
        state.redeemingAmount = redemption.amount();
        return gatherFunds(redemption, deadlineMillis, sumReturningAmount())
                .thenCompose(_ -> refresher.runTask(() -> submitRedemption(redemption)))
                .whenComplete((_, _) -> state.redeemingAmount = 0);
    }

    /** Completes once the account has the amount, or once the ledger has to decide on a shortage. */
    private CompletableFuture<Void> gatherFunds(
            Operation.Redeem redemption, long deadlineMillis, long initialReturningAmount) {
        long amount = redemption.amount();
        return maintenance.synchronize().thenCompose(_ -> {
            state.requireUnrestricted();
            Balance balance = BalanceCalculator.computeBalance(context);
            if (balance.account() >= amount) {
                return CompletableFuture.completedFuture(null);
            }
            long usableAmount = balance.account() + balance.spendable() + balance.pending();
            long returningAmount = sumReturningAmount();
            if (usableAmount + returningAmount < amount) {
                if (refresher.hasSkippedPartition()) {
                    throw new CallFailedException(
                            ErrorCode.UNAVAILABLE,
                            "nothing is redeemed yet, because a ledger partition that may hold funds does not answer; repeat it with the same reference");
                }
                // Another store of the key may have redeemed this reference since the first query.
                return fetchRedemption(redemption).thenAccept(earlier -> {
                    if (earlier.isEmpty()) {
                        throw describeShortage(balance, amount);
                    }
                });
            }
            if (context.environment().getMonotonicMillis() >= deadlineMillis) {
                throw new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "nothing is redeemed yet, because only %d of %d has reached the account; repeat it with the same reference"
                                .formatted(balance.account(), amount));
            }
            // After a failed withdrawal, as without gateways, each further one would only block more coins.
            boolean canWithdraw = usableAmount >= amount && returningAmount <= initialReturningAmount;
            return withdrawCoins(canWithdraw ? amount - balance.account() - sumArrivingAmount() : 0)
                    .thenCompose(_ -> Futures.delay(context.environment(), POLL_INTERVAL))
                    .thenCompose(_ -> gatherFunds(redemption, deadlineMillis, initialReturningAmount));
        });
    }

    /** Returns the amount of the wallet's failed spends to itself, whose coins await their release. */
    private long sumReturningAmount() {
        return state.openSpends.values().stream()
                .filter(open -> open.getRole() == RecoveryPlanner.Role.OWN_TRANSFER
                        && !open.isActiveTransfer()
                        && !state.isConsumed(open.spend))
                .mapToLong(open -> open.spend.amount())
                .sum();
    }

    private long sumArrivingAmount() {
        return state.incomingAmount
                + state.listActiveTransfers().stream()
                        .map(open -> open.spend)
                        .filter(spend ->
                                spend.payee().equals(new Payee.Account(state.owner)) && !state.isConsumed(spend))
                        .mapToLong(Spend::amount)
                        .sum();
    }

    /** Spends up to {@code maxAmount}, which may be negative, to the owner's account. */
    private CompletableFuture<?> withdrawCoins(long maxAmount) {
        return Futures.collect(funds.splitIntoSpends(maxAmount).stream()
                .map(inputs -> sender.send(
                        signer.createTransfer(inputs, new Payee.Account(state.owner), signer.createPaymentId())))
                .toList());
    }

    private CompletableFuture<Redemption> submitRedemption(Operation.Redeem redemption) {
        SignedOperation signed = context.ledger().signOperation(redemption, context.key());
        return Futures.<Decision>call(callback -> context.ledger().submitOperation(signed, callback))
                .thenCompose(decision -> {
                    Outcome outcome = decision.outcome();
                    if (outcome.isRefusal() && outcome != Outcome.REFERENCE_REUSED) {
                        return Futures.<String>call(
                                        callback -> queries.describeRefusal(state.owner, redemption, outcome, callback))
                                .thenApply(message -> {
                                    throw new WalletException(
                                            outcome == Outcome.INSUFFICIENT_FUNDS
                                                    ? WalletException.Code.INSUFFICIENT_FUNDS
                                                    : WalletException.Code.REFUSED,
                                            "nothing was redeemed: " + message);
                                });
                    }
                    if (outcome == Outcome.APPLIED) {
                        state.debitAccount(redemption.amount());
                        context.store().saveCheckpoint();
                    }
                    return fetchRedemption(redemption)
                            .thenApply(change ->
                                    recordRedemption(redemption, change.orElseThrow(), outcome != Outcome.APPLIED));
                });
    }

    private CompletableFuture<Optional<SupplyChange>> fetchRedemption(Operation.Redeem redemption) {
        return Futures.call(
                callback -> queries.findRedemption(new RedemptionQuery(state.owner, redemption.reference()), callback));
    }

    private Redemption recordRedemption(Operation.Redeem redemption, SupplyChange change, boolean isRepeated) {
        var entry = new HistoryEntry(
                HistoryEntry.Kind.REDEMPTION,
                change.operationId(),
                context.schedule().parameters().getBatchTimeMillis(change.height()),
                change.amount(),
                null,
                HistoryEntry.State.COMPLETED,
                0);
        context.store().history.appendRecord(new HistoryRecord(entry, null));
        if (change.amount() != redemption.amount()) {
            throw new WalletException(
                    WalletException.Code.REFERENCE_REUSED, BankQueries.describeReuse(change, redemption));
        }
        return new Redemption(change.operationId(), change.height(), isRepeated);
    }

    private static WalletException describeShortage(Balance balance, long amount) {
        StringJoiner message = new StringJoiner("; ");
        message.add("nothing was redeemed: the wallet has %d available, which is less than %d"
                .formatted(balance.account() + balance.spendable(), amount));
        balance.waits().forEach(wait -> message.add(wait.describe()));
        return new WalletException(WalletException.Code.INSUFFICIENT_FUNDS, message.toString());
    }
}

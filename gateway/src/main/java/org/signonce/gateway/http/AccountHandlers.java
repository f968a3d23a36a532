package org.signonce.gateway.http;

import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.MovementReader;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.CallResult;

/** Serves the requests that read a merchant's account from the ledger. The gateway keeps no copy of it. */
final class AccountHandlers {
    private static final int MAX_IN_FLIGHT = 32;
    private static final int MAX_IN_FLIGHT_PER_MERCHANT = 4;
    private static final int DEFAULT_LIST_LIMIT = 25;
    private static final int MAX_LIST_LIMIT = 100;

    private final NetworkParameters parameters;
    private final LedgerClient ledger;
    private final SettlementService settlements;
    private final MerchantLimiter limiter = new MerchantLimiter(MAX_IN_FLIGHT, MAX_IN_FLIGHT_PER_MERCHANT);

    private record SettlementView(
            PublicKey merchant,
            long balance,
            long availableBalance,
            long reservedBalance,
            long refundDebt,
            ClaimTotals claims,
            boolean reversalKeyRegistered,
            long sealedHeight,
            long confirmedHeight,
            String confirmedTime,
            long batchIntervalMillis) {}

    AccountHandlers(NetworkParameters parameters, LedgerClient ledger, SettlementService settlements) {
        this.parameters = parameters;
        this.ledger = ledger;
        this.settlements = settlements;
    }

    /** Returns a callback that passes a value to {@code onSuccess}, and a failure to the client. */
    static <R> Consumer<CallResult<R>> forwardFailure(Exchange exchange, Consumer<R> onSuccess) {
        return result -> {
            switch (result) {
                case CallResult.Success<R>(R value) -> onSuccess.accept(value);
                case CallResult.Failure<R> failure -> exchange.sendError(ApiError.ofLedgerFailure(failure));
            }
        };
    }

    Consumer<Exchange> prepareList(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters query = request.parseQuery("limit", "cursor");
        int limit = (int) query.getInteger("limit", 1, MAX_LIST_LIMIT, DEFAULT_LIST_LIMIT);
        MovementReader.Position start = query.hasField("cursor")
                ? query.parseString("cursor", PaymentListing::parseCursor)
                : MovementReader.Position.createEndOfBatch(Long.MAX_VALUE);
        var reader = new MovementReader(ledger, merchant, start, 0, limit + 1);
        return limiter.limitAction(
                merchant,
                exchange ->
                        new PaymentListing(exchange, request.credential(), settlements, reader, limit).readPayments());
    }

    Consumer<Exchange> prepareStatus(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        return limiter.limitAction(
                merchant, exchange -> fetchProgress(exchange, progress -> sendStatus(exchange, merchant, progress)));
    }

    Consumer<Exchange> prepareReport(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters query = request.parseQuery("from_height", "to_height");
        long fromHeight = query.getInteger("from_height", 1, Long.MAX_VALUE, 1);
        long requestedHeight = query.getInteger("to_height", fromHeight, Long.MAX_VALUE, fromHeight);
        return limiter.limitAction(
                merchant,
                exchange -> fetchProgress(exchange, progress -> {
                    long confirmedHeight = progress.confirmedHeight();
                    boolean hasToHeight = query.hasField("to_height");
                    if (requestedHeight > confirmedHeight) {
                        String message = "batch %d is not confirmed; confirmed_height is %d"
                                .formatted(requestedHeight, confirmedHeight);
                        exchange.sendError(new ApiError(
                                409, "batch_not_confirmed", message, hasToHeight ? "to_height" : "from_height", true));
                    } else {
                        long toHeight = hasToHeight ? requestedHeight : confirmedHeight;
                        new SettlementReport(exchange, parameters, ledger, merchant, fromHeight, toHeight).sendRows();
                    }
                }));
    }

    private void fetchProgress(Exchange exchange, Consumer<PartitionStatus> callback) {
        ledger.getStatus(LedgerRouting.COORDINATOR_PARTITION, forwardFailure(exchange, callback));
    }

    private void sendStatus(Exchange exchange, PublicKey merchant, PartitionStatus progress) {
        Consumer<ClaimTotals> onClaims = claims -> ledger.getAccountDetails(
                merchant,
                forwardFailure(
                        exchange, account -> exchange.sendJson(createView(merchant, account, claims, progress))));
        ledger.getClaimTotals(merchant, forwardFailure(exchange, onClaims));
    }

    private SettlementView createView(
            PublicKey merchant, AccountDetails account, ClaimTotals claims, PartitionStatus progress) {
        return new SettlementView(
                merchant,
                account.status().balance(),
                account.getAvailableAmount(),
                account.reservedAmount(),
                account.status().refundDebt(),
                claims,
                settlements.isReversalKeyRegistered(account.status()),
                progress.getSealedHeight(),
                progress.confirmedHeight(),
                SettlementReport.formatBatchTime(parameters, progress.confirmedHeight()),
                parameters.batchIntervalMillis());
    }
}

package org.signonce.gateway.http;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.MovementReader;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Serves the requests that read a merchant's account from the ledger. The gateway keeps no copy of it. */
final class AccountHandlers {
    private static final int DEFAULT_LIST_LIMIT = 25;
    private static final int MAX_LIST_LIMIT = 100;

    private final NetworkParameters parameters;
    private final LedgerClient ledger;
    private final SettlementService settlements;
    private final Environment environment;
    private final MerchantNotes notes;
    private final MerchantNotes reportNotes;
    private final MerchantLimiter limiter;

    private record SettlementView(
            PublicKey merchant,
            long balance,
            long availableBalance,
            long reservedBalance,
            @Nullable String nextReleaseTime,
            long refundDebt,
            ClaimTotals claims,
            boolean reversalKeyRegistered,
            long sealedHeight,
            long confirmedHeight,
            String confirmedTime,
            long batchIntervalMillis) {}

    /** @param reportLedger retries for longer, because a report that has begun cannot send an error */
    AccountHandlers(Environment environment, MerchantNotes notes, LedgerClient reportLedger, MerchantLimiter limiter) {
        this.environment = environment;
        this.notes = notes;
        this.limiter = limiter;
        ledger = notes.ledger();
        settlements = notes.settlements();
        parameters = ledger.getRouting().directory().parameters();
        reportNotes = new MerchantNotes(reportLedger, settlements);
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
        PublicKey merchant = request.credential().merchant();
        Parameters query = request.parseQuery("limit", "cursor", "from", "to", "time_zone", "terminal_id");
        long terminalId = query.getInteger(
                "terminal_id", 0, Long.MAX_VALUE, request.credential().terminalId());
        if (terminalId != request.credential().terminalId()) {
            request.requireMerchant();
        }
        int limit = (int) query.getInteger("limit", 1, MAX_LIST_LIMIT, DEFAULT_LIST_LIMIT);
        DateRange range = DateRange.parseQuery(parameters, query);
        MovementReader.Position cursor =
                query.hasField("cursor") ? query.parseString("cursor", PaymentListing::parseCursor) : null;
        MovementReader.Position start =
                cursor != null ? cursor : MovementReader.Position.createEndOfBatch(range.toHeight());
        var reader = new MovementReader(
                ledger,
                merchant,
                start,
                range.fromHeight(),
                terminalId == GatewayCredential.ALL_TERMINALS ? limit + 1 : MovementQuery.MAX_LIMIT);
        return limiter.limitAction(
                merchant,
                exchange -> requireMovement(
                        exchange,
                        merchant,
                        cursor,
                        new PaymentListing(exchange, merchant, terminalId, notes, reader, limit)::readPayments));
    }

    /** Every cursor that a page returns is the position of one of the merchant's movements. */
    private void requireMovement(
            Exchange exchange, PublicKey merchant, MovementReader.@Nullable Position cursor, Runnable onValid) {
        if (cursor == null) {
            onValid.run();
        } else if (cursor.partition() >= ledger.getRouting().getPartitionCount()) {
            exchange.sendError(PaymentListing.INVALID_CURSOR);
        } else {
            var query = new MovementQuery(merchant, cursor.height(), cursor.height(), cursor.index(), 1);
            ledger.getMovements(cursor.partition(), query, forwardFailure(exchange, page -> {
                if (page.entries().isEmpty() || page.newestIndex() != cursor.index()) {
                    exchange.sendError(PaymentListing.INVALID_CURSOR);
                } else {
                    onValid.run();
                }
            }));
        }
    }

    Consumer<Exchange> prepareStatus(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        return limiter.limitAction(
                merchant,
                exchange -> fetchProgress(ledger, exchange, progress -> sendStatus(exchange, merchant, progress)));
    }

    Consumer<Exchange> prepareReport(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters query = request.parseQuery("from_height", "to_height", "from", "to", "time_zone");
        String fromName = selectBound(query, "from");
        String toName = selectBound(query, "to");
        DateRange range = DateRange.parseQuery(parameters, query);
        long fromHeight = query.getInteger("from_height", 1, range.toHeight(), range.fromHeight());
        long toHeight = query.getInteger("to_height", fromHeight, Long.MAX_VALUE, range.toHeight());
        long requiredHeight = query.hasField(toName) ? toHeight : fromHeight;
        return limiter.limitAction(
                merchant,
                exchange -> fetchProgress(ledger, exchange, progress -> {
                    long confirmedHeight = progress.confirmedHeight();
                    if (requiredHeight > confirmedHeight) {
                        exchange.sendError(
                                createUnconfirmedError(query.hasField(toName) ? toName : fromName, confirmedHeight));
                    } else {
                        new SettlementReport(
                                        environment,
                                        exchange,
                                        reportNotes,
                                        merchant,
                                        fromHeight,
                                        Math.min(toHeight, confirmedHeight))
                                .sendRows();
                    }
                }));
    }

    /** Returns the name under which the query gives a bound: as a date, or as a height. */
    private static String selectBound(Parameters query, String dateName) {
        String heightName = dateName + "_height";
        if (query.hasField(dateName) && query.hasField(heightName)) {
            throw ApiException.ofInvalidParameter(dateName, "cannot be combined with " + heightName);
        }
        return query.hasField(dateName) ? dateName : heightName;
    }

    private ApiError createUnconfirmedError(String param, long confirmedHeight) {
        String message =
                "the ledger has confirmed the batches up to %d, at %s; repeat the request later, or omit '%s' for a report up to that time"
                        .formatted(
                                confirmedHeight, SettlementReport.formatBatchTime(parameters, confirmedHeight), param);
        return new ApiError(409, "batch_not_confirmed", message, param, true);
    }

    static void fetchProgress(LedgerClient ledger, Exchange exchange, Consumer<PartitionStatus> callback) {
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
                account.nextReleaseHeight() == 0
                        ? null
                        : SettlementReport.formatBatchTime(parameters, account.nextReleaseHeight()),
                account.status().refundDebt(),
                claims,
                settlements.isReversalKeyRegistered(account.status()),
                progress.getSealedHeight(),
                progress.confirmedHeight(),
                SettlementReport.formatBatchTime(parameters, progress.confirmedHeight()),
                parameters.batchIntervalMillis());
    }
}

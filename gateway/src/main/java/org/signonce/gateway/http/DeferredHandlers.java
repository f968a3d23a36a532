package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.deferred.DeferredService;
import org.signonce.gateway.deferred.DoubleSpendReport;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** Serves the offline policy, the collection of deferred taps, and a merchant's proven double spends. */
record DeferredHandlers(NetworkId networkId, DeferredService service) {
    private static final int MAX_LIST_LIMIT = 1_000;
    private static final int DEFAULT_LIST_LIMIT = 100;

    /** Keeps a cursor from being a decimal number, which a query string would make an integer. */
    private static final String CURSOR_PREFIX = "d";

    private record DenialView(PublicKey owner, long endMillis) {}

    private record PolicyView(
            long timeBoundMillis,
            List<Integer> committeeIds,
            List<DenialView> deniedOwners,
            String nextCursor,
            boolean hasMore) {}

    private record OutcomeView(
            String status,
            String paymentId,
            long amount,
            @Nullable String code,
            @Nullable String proof) {}

    private record ReportView(
            PublicKey owner, Hash spendId, String paymentId, long amount, long deniedUntilMillis, String proof) {}

    Consumer<Exchange> preparePolicy(ApiRequest request) {
        Parameters query = request.parseQuery("cursor");
        OfflinePolicy.Cursor cursor =
                query.hasField("cursor") ? query.parseString("cursor", this::parseCursor) : OfflinePolicy.Cursor.START;
        return exchange -> {
            switch (service.readPolicy(
                    new DeferredMethods.PolicyRequest(request.credential(), cursor), OfflinePolicy.MAX_PAGE_SIZE)) {
                case CallResult.Success<OfflinePolicy>(OfflinePolicy policy) ->
                    exchange.sendJson(describePolicy(policy));
                case CallResult.Failure<OfflinePolicy> failure ->
                    exchange.sendError(
                            failure.code() == ErrorCode.UNAUTHENTICATED
                                    ? ApiError.UNAUTHENTICATED
                                    : new ApiError(503, "unavailable", failure.message(), null, true));
            }
        };
    }

    /** An invalid item fails alone, so that it cannot block the rest of a backlog. */
    Consumer<Exchange> prepareCollection(ApiRequest request) {
        JsonNode items = request.parseBody(List.of("payments")).getArray("payments", DeferredMethods.MAX_BATCH_SIZE);
        Object[] results = new Object[items.size()];
        Map<Integer, OfflinePayment> payments = SubmissionHandlers.parseItems(items, results, this::parsePayment);
        var batch = new DeferredMethods.CollectRequest(request.credential(), List.copyOf(payments.values()));
        return exchange -> service.collectTaps(exchange.getConnectionId(), batch, outcomes -> {
            Iterator<DeferredOutcome> remaining = outcomes.iterator();
            payments.forEach((index, payment) ->
                    results[index] = Map.of("tap", describeOutcome(payment.spend(), remaining.next())));
            exchange.sendJson(Map.of("results", results));
        });
    }

    Consumer<Exchange> prepareReports(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        int limit = (int) request.parseQuery("limit").getInteger("limit", 1, MAX_LIST_LIMIT, DEFAULT_LIST_LIMIT);
        return exchange -> exchange.sendJson(Map.of(
                "double_spends",
                service.listReports(merchant, limit).stream()
                        .map(DeferredHandlers::describeReport)
                        .toList()));
    }

    private OfflinePayment parsePayment(JsonNode item) {
        var fields = new Parameters(item, List.of("payment", "payment_id"));
        OfflinePayment payment = fields.parseString(
                "payment",
                hex -> OfflinePayment.CODEC.decode(networkId, HexFormat.of().parseHex(hex)));
        SubmissionHandlers.requireNamedTap(payment.payment(), fields);
        return payment;
    }

    private OfflinePolicy.Cursor parseCursor(String text) {
        if (!text.startsWith(CURSOR_PREFIX)) {
            throw new IllegalArgumentException("expected the next_cursor of an earlier answer");
        }
        return new ByteReader(networkId, HexFormat.of().parseHex(text.substring(CURSOR_PREFIX.length())))
                .readFully(OfflinePolicy.Cursor::readFrom);
    }

    private static PolicyView describePolicy(OfflinePolicy policy) {
        return new PolicyView(
                policy.timeBoundMillis(),
                policy.committeeIds(),
                policy.denials().stream()
                        .map(denial -> new DenialView(denial.owner(), denial.endMillis()))
                        .toList(),
                CURSOR_PREFIX + formatHex(policy.cursor()),
                policy.hasMore());
    }

    private static OutcomeView describeOutcome(Spend spend, DeferredOutcome outcome) {
        RefusalCode code = outcome.code();
        DoubleSpendProof proof = outcome.proof();
        return new OutcomeView(
                outcome.status().name().toLowerCase(Locale.ROOT),
                spend.paymentId().toString(),
                spend.amount(),
                code == null ? null : code.getExternalName(),
                proof == null ? null : formatHex(proof));
    }

    private static ReportView describeReport(DoubleSpendReport report) {
        Spend spend = report.proof().deferred().spend();
        return new ReportView(
                spend.owner(),
                spend.id(),
                spend.paymentId().toString(),
                spend.amount(),
                report.endMillis(),
                formatHex(report.proof()));
    }

    private static String formatHex(Encodable value) {
        return HexFormat.of().formatHex(value.encode());
    }
}

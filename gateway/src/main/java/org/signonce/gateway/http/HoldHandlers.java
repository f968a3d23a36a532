package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.hold.CaptureService;
import org.signonce.protocol.Capture;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** Opens, increments, captures and cancels holds. */
record HoldHandlers(NetworkId networkId, SubmissionHandlers submissions, CaptureService captures) {
    private static final String CAPTURE_ID = "capture_id";
    private static final String INCREMENTS = "increments";

    private record CaptureView(
            Hash spendId,
            String paymentId,
            String status,
            long capturedAmount,
            @Nullable String captureId) {}

    Router addRoutes(Router router) {
        return router.addRoute(
                        HttpMethod.POST,
                        "/v1/holds",
                        request -> submissions.preparePayment(request, HoldHandlers::requireHoldId))
                .addRoute(HttpMethod.POST, "/v1/holds/{id}/increments", this::prepareIncrement)
                .addRoute(HttpMethod.POST, "/v1/holds/{id}/capture", this::prepareCapture)
                .addRoute(HttpMethod.POST, "/v1/holds/{id}/cancel", this::prepareCancellation)
                .addRoute(
                        HttpMethod.POST,
                        "/v1/hold-batches",
                        request -> submissions.prepareBatch(request, HoldHandlers::requireHoldId))
                .addRoute(HttpMethod.POST, "/v1/capture-batches", this::prepareBatch);
    }

    /** One random ID in 2^40 names a hold, which nobody would capture. That tap fails instead. */
    static void requirePurchaseId(Spend spend) {
        if (spend.paymentId().getHoldSeconds() > 0) {
            throw ApiException.ofInvalidParameter(
                    "payment_id", "names a hold; submit it to /v1/holds, or start a new tap with another ID");
        }
    }

    /** The ledger would book any other ID as a purchase of the whole amount. */
    private static void requireHoldId(Spend spend) {
        if (spend.paymentId().getHoldSeconds() == 0) {
            throw ApiException.ofInvalidParameter(
                    "payment_id",
                    "of a hold must be the terminal ID, a hyphen, 401d401d40, the duration in seconds as 6 hexadecimal digits, and 16 random ones");
        }
    }

    private Consumer<Exchange> prepareIncrement(ApiRequest request) {
        Spend hold = parseHold("id", request.pathId());
        return submissions.preparePayment(request, spend -> {
            requireHoldId(spend);
            if (spend.equals(hold)) {
                throw ApiException.ofInvalidParameter(
                        "payment_id", "of an increment must differ from that of its hold");
            }
            if (!Capture.isIncrement(hold, spend)) {
                throw new ApiException(ApiError.ofRefusal(
                        spend.payee().equals(hold.payee()) ? RefusalCode.WRONG_WALLET : RefusalCode.WRONG_PAYEE));
            }
        });
    }

    private Consumer<Exchange> prepareCapture(ApiRequest request) {
        Parameters fields = request.parseBody(List.of(CAPTURE_ID, "amount", INCREMENTS));
        return prepareSingle(request, parseCapture(request.pathId(), fields));
    }

    private Consumer<Exchange> prepareCancellation(ApiRequest request) {
        Parameters fields = request.parseOptionalBody(List.of(INCREMENTS));
        return prepareSingle(request, Capture.ofCancellation(parseTaps(request.pathId(), fields)));
    }

    private Consumer<Exchange> prepareSingle(ApiRequest request, Capture capture) {
        return exchange ->
                captures.captureHolds(List.of(new CaptureRequest(request.credential(), capture)), outcomes -> {
                    ApiError error = findError(outcomes.getFirst());
                    if (error == null) {
                        exchange.sendJson(createView(capture, outcomes.getFirst()));
                    } else {
                        exchange.sendError(error);
                    }
                });
    }

    private Consumer<Exchange> prepareBatch(ApiRequest request) {
        JsonNode items = request.parseBody(List.of("captures")).getArray("captures", SubmissionHandlers.MAX_BATCH_SIZE);
        Object[] results = new Object[items.size()];
        Map<Integer, CaptureRequest> requests = SubmissionHandlers.parseItems(items, results, item -> {
            var fields = new Parameters(item, List.of("id", CAPTURE_ID, "amount", INCREMENTS));
            return new CaptureRequest(request.credential(), parseCapture(fields.parseString("id", id -> id), fields));
        });
        return exchange -> captures.captureHolds(List.copyOf(requests.values()), outcomes -> {
            Iterator<SettlementOutcome> remaining = outcomes.iterator();
            requests.forEach((index, parsed) -> {
                SettlementOutcome outcome = remaining.next();
                ApiError error = findError(outcome);
                results[index] =
                        error == null ? Map.of("capture", createView(parsed.capture(), outcome)) : error.toJson();
            });
            exchange.sendJson(Map.of("results", results));
        });
    }

    private Capture parseCapture(String id, Parameters fields) {
        return new Capture(
                parseTaps(id, fields),
                fields.parseString(CAPTURE_ID, Capture::requireValidId),
                fields.getInteger("amount", 0, Parameters.MAX_EXACT_INTEGER));
    }

    private List<Spend> parseTaps(String id, Parameters fields) {
        List<Spend> taps = new ArrayList<>(List.of(parseHold("id", id)));
        for (String incrementId : fields.getOptionalStrings(INCREMENTS, Capture.MAX_TAPS - 1)) {
            Spend increment = parseHold(INCREMENTS, incrementId);
            if (taps.contains(increment) || !Capture.isIncrement(taps.getFirst(), increment)) {
                throw ApiException.ofInvalidParameter(
                        INCREMENTS, "must list increments of this hold, each at most once");
            }
            taps.add(increment);
        }
        return taps;
    }

    private Spend parseHold(String param, String id) {
        try {
            return Capture.requireHold(SpendText.parseSpend(networkId, id));
        } catch (IllegalArgumentException exception) {
            throw ApiException.ofInvalidParameter(
                    param, "must be the id with which a hold was accepted: " + exception.getMessage());
        }
    }

    private static CaptureView createView(Capture capture, SettlementOutcome outcome) {
        return new CaptureView(
                capture.getHold().id(),
                capture.getHold().paymentId().toString(),
                PaymentView.formatState(outcome),
                outcome.paidAmount(),
                capture.captureId().isEmpty() ? null : capture.captureId());
    }

    /** A hold of another merchant gets the same answer as a payment that does not exist. */
    private static @Nullable ApiError findError(SettlementOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        return switch (refusal) {
            case null -> null;
            case WRONG_PAYEE -> ApiError.PAYMENT_NOT_FOUND;
            case HOLD_CAPTURED, HOLD_CANCELED, HOLD_EXPIRED, NOT_HELD -> createConflict(refusal, "id");
            case CAPTURE_ID_REUSED -> createConflict(refusal, CAPTURE_ID);
            case CAPTURE_LIMIT_EXCEEDED -> createConflict(refusal, "amount");
            default -> ApiError.ofRefusal(refusal);
        };
    }

    private static ApiError createConflict(RefusalCode refusal, String param) {
        return new ApiError(409, refusal.getExternalName(), refusal.getDescription(), param, false);
    }
}

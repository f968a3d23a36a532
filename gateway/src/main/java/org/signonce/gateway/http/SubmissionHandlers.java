package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.lane.PaymentForwarder;
import org.signonce.gateway.payment.PaymentListener;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.gateway.payment.PaymentTimeline;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Submits payments, singly or in batches. */
final class SubmissionHandlers {
    static final int MAX_BATCH_SIZE = 256;
    private static final int DEFAULT_TIMEOUT_MILLIS = 5_000;
    private static final int MAX_TIMEOUT_MILLIS = 10_000;
    private static final List<String> FIELDS =
            List.of("payment", "payment_id", "amount", "timeout_millis", "extra_votes");
    private static final List<String> SINGLE_FIELDS = Stream.concat(
                    FIELDS.stream(), Stream.of(MerchantNotes.ORDER_REFERENCE, MerchantNotes.TIP_AMOUNT))
            .toList();

    /** How long an acceptance waits for the ledger to store its order reference and its tip. */
    private static final Duration NOTE_TIMEOUT = Duration.ofSeconds(1);

    private final NetworkId networkId;
    private final PaymentForwarder payments;
    private final Environment environment;
    private final SettlementService settlements;

    private sealed interface SubmissionResult {
        record Accepted(PaymentView payment) implements SubmissionResult {}

        record Failed(ApiError error) implements SubmissionResult {}

        default Object toBatchItem() {
            return switch (this) {
                case Accepted(PaymentView payment) -> Map.of("payment", payment);
                case Failed(ApiError error) -> error.toJson();
            };
        }
    }

    SubmissionHandlers(
            Environment environment, NetworkId networkId, PaymentForwarder payments, SettlementService settlements) {
        this.environment = environment;
        this.settlements = settlements;
        this.networkId = networkId;
        this.payments = payments;
    }

    static Payment parsePayment(NetworkId networkId, Parameters fields) {
        return fields.parseString(
                "payment", hex -> Payment.CODEC.decode(networkId, HexFormat.of().parseHex(hex)));
    }

    /** Rejects a payment that was not signed for the tap that {@code payment_id} names, and returns that ID. */
    static PaymentId requireNamedTap(Payment payment, Parameters fields) {
        PaymentId paymentId = fields.parseString("payment_id", PaymentId::parse);
        if (!payment.spend().paymentId().equals(paymentId)) {
            throw new ApiException(ApiError.ofWrongPaymentId("payment_id is %s, but the payment was signed for %s"
                    .formatted(paymentId, payment.spend().paymentId())));
        }
        return paymentId;
    }

    /** Returns the valid items of a batch by index, and stores the error of each other one in {@code results}. */
    static <T> Map<Integer, T> parseItems(JsonNode items, Object[] results, Function<JsonNode, T> parser) {
        Map<Integer, T> parsed = new LinkedHashMap<>();
        for (int index = 0; index < results.length; index++) {
            try {
                parsed.put(index, parser.apply(items.get(index)));
            } catch (ApiException exception) {
                results[index] = exception.getError().toJson();
            }
        }
        return parsed;
    }

    Consumer<Exchange> preparePayment(ApiRequest request) {
        return preparePayment(request, HoldHandlers::requirePurchaseId);
    }

    /** @param spendCheck rejects a spend that the route does not take, with an {@link ApiException} */
    Consumer<Exchange> preparePayment(ApiRequest request, Consumer<Spend> spendCheck) {
        int followedPercent = parseFollowedPercent(request);
        Parameters fields = request.parseBody(SINGLE_FIELDS);
        PaymentRequest payment = parseSubmission(request.credential(), fields, spendCheck);
        String reference =
                fields.hasField(MerchantNotes.ORDER_REFERENCE) ? fields.getText(MerchantNotes.ORDER_REFERENCE) : null;
        Long tipAmount = fields.hasField(MerchantNotes.TIP_AMOUNT)
                ? fields.getInteger(MerchantNotes.TIP_AMOUNT, 0, payment.expectedAmount())
                : null;
        return exchange -> submitPayment(exchange, followedPercent, payment, result -> {
            switch (result) {
                case SubmissionResult.Accepted(PaymentView view) -> {
                    if (reference == null && tipAmount == null) {
                        exchange.sendJson(view);
                    } else {
                        storeNotes(exchange, payment, reference, tipAmount);
                    }
                }
                case SubmissionResult.Failed(ApiError error) -> exchange.sendError(error);
            }
        });
    }

    /** Sends the acceptance within half of the payment's timeout, with those of the two notes that the ledger has stored. */
    private void storeNotes(
            Exchange exchange, PaymentRequest payment, @Nullable String reference, @Nullable Long tipAmount) {
        Spend spend = payment.payment().spend();
        PublicKey merchant = spend.payee().key();
        CompletableFuture<Boolean> hasReference = storeNote(
                reference == null
                        ? null
                        : new Operation.AddNote(
                                merchant, MerchantNotes.createTapSubject(spend.paymentId()), reference));
        CompletableFuture<Boolean> hasTip = storeNote(
                tipAmount == null
                        ? null
                        : MerchantNotes.createTipNote(merchant, spend.paymentId(), spend.amount(), tipAmount));
        long remainingNanos =
                exchange.getArrivalNanos() + payment.timeoutMillis() * 500_000L - environment.getMonotonicNanos();
        Cancellable timer =
                environment.schedule(Duration.ofNanos(Math.clamp(remainingNanos, 0, NOTE_TIMEOUT.toNanos())), () -> {
                    hasReference.complete(false);
                    hasTip.complete(false);
                });
        var _ = hasReference.thenAcceptBoth(hasTip, (isReferenceStored, isTipStored) -> {
            timer.cancel();
            exchange.sendJson(PaymentView.ofAccepted(
                    spend, isReferenceStored ? reference : null, isTipStored ? tipAmount : null));
        });
    }

    private CompletableFuture<Boolean> storeNote(Operation.@Nullable AddNote note) {
        if (note == null) {
            return CompletableFuture.completedFuture(false);
        }
        var isStored = new CompletableFuture<Boolean>();
        settlements.addNote(
                note,
                result -> isStored.complete(result instanceof CallResult.Success<Decision>(Decision decision)
                        && !decision.outcome().isRefusal()));
        return isStored;
    }

    /** An invalid item fails alone, because its bytes come from a wallet that the merchant does not control. */
    Consumer<Exchange> prepareBatch(ApiRequest request) {
        return prepareBatch(request, HoldHandlers::requirePurchaseId);
    }

    Consumer<Exchange> prepareBatch(ApiRequest request, Consumer<Spend> spendCheck) {
        int followedPercent = parseFollowedPercent(request);
        JsonNode items = request.parseBody(List.of("payments")).getArray("payments", MAX_BATCH_SIZE);
        Object[] results = new Object[items.size()];
        Map<Integer, PaymentRequest> undecided = parseItems(
                items,
                results,
                item -> parseSubmission(request.credential(), new Parameters(item, FIELDS), spendCheck));
        return exchange -> {
            Runnable respondIfDecided = () -> {
                if (undecided.isEmpty()) {
                    exchange.sendJson(Map.of("results", results));
                }
            };
            respondIfDecided.run();
            new LinkedHashMap<>(undecided)
                    .forEach((index, payment) -> submitPayment(exchange, followedPercent, payment, result -> {
                        results[index] = result.toBatchItem();
                        undecided.remove(index);
                        respondIfDecided.run();
                    }));
        };
    }

    private static int parseFollowedPercent(ApiRequest request) {
        HttpHeaders headers = request.head().headers();
        int percent = headers.getInt(Exchange.ADMIT_PERCENT_HEADER, PaymentOrigin.UNSTATED_PERCENT);
        if (headers.contains(Exchange.ADMIT_PERCENT_HEADER) && (percent < 1 || percent > AdvisedOutcomes.ADMIT_ALL)) {
            throw new ApiException(
                    ApiError.ofInvalidParameter(Exchange.ADMIT_PERCENT_HEADER, "must be an integer from 1 to 100"));
        }
        return percent;
    }

    private PaymentRequest parseSubmission(
            GatewayCredential credential, Parameters fields, Consumer<Spend> spendCheck) {
        Payment payment = parsePayment(networkId, fields);
        var request = new PaymentRequest(
                credential,
                payment,
                fields.getAmount(),
                (int) fields.getInteger("timeout_millis", 1, MAX_TIMEOUT_MILLIS, DEFAULT_TIMEOUT_MILLIS),
                (int) fields.getInteger("extra_votes", 0, Committee.MAX_SIZE, 0),
                /* includeCertificate= */ false);
        requireNamedTap(payment, fields);
        spendCheck.accept(payment.spend());
        return request;
    }

    private void submitPayment(
            Exchange exchange, int followedPercent, PaymentRequest request, Consumer<SubmissionResult> callback) {
        payments.submitPayment(
                new PaymentOrigin(
                        exchange.getConnectionId(),
                        exchange.getArrivalNanos(),
                        exchange.getReadyNanos(),
                        followedPercent),
                request,
                new PaymentListener() {
                    @Override
                    public void onTimeline(PaymentTimeline timeline) {
                        onServerTiming(timeline.formatServerTiming());
                    }

                    @Override
                    public void onServerTiming(String serverTiming) {
                        exchange.setServerTiming(serverTiming);
                    }

                    @Override
                    public boolean onOutcome(PaymentOutcome outcome) {
                        exchange.setAdmitPercent(payments.getAdmitPercent());
                        boolean isListening = exchange.isOpen();
                        callback.accept(translateOutcome(request, outcome));
                        return isListening;
                    }
                });
    }

    private static SubmissionResult translateOutcome(PaymentRequest request, PaymentOutcome outcome) {
        Spend spend = request.payment().spend();
        return switch (outcome.status()) {
            case ACCEPTED -> new SubmissionResult.Accepted(PaymentView.ofAccepted(spend, null, null));
            case REFUSED ->
                new SubmissionResult.Failed(ApiError.ofRefusal(
                        Objects.requireNonNull(outcome.refusal()),
                        Objects.requireNonNull(request.credential()),
                        spend.paymentId()));
            case TIMED_OUT -> new SubmissionResult.Failed(ApiError.TIMED_OUT);
            case PENDING, IN_PROGRESS -> new SubmissionResult.Failed(ApiError.ofPending(outcome.reason()));
        };
    }
}

package org.signonce.protocol.api.gateway;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The public methods of a gateway. A response lists one outcome per request, in request order. */
public final class GatewayMethods {
    public static final int MAX_BATCH_SIZE = 1024;

    private static final Codec<List<SettlementOutcome>> SETTLEMENT_OUTCOMES =
            createBatchCodec(SettlementOutcome::readFrom);

    /**
     * An empty list is a probe. It fails with {@code UNAVAILABLE} while the gateway takes no payments, and with {@code
     * OVERLOADED} while it takes them but is still warming up.
     */
    public static final Method<List<PaymentRequest>, List<PaymentOutcome>> SUBMIT_PAYMENTS = new Method<
                    List<PaymentRequest>, List<PaymentOutcome>>(
                    400,
                    "gateway.submit_payments",
                    Access.PUBLIC,
                    createBatchCodec(PaymentRequest::readFrom),
                    createBatchCodec(PaymentOutcome::readFrom))
            .asRepeatableIf(GatewayMethods::areAllTaps);

    /**
     * Returns, for each spend, the {@link PaymentOutcome#reason} of the {@code PENDING} outcome that this gateway has just sent for it,
     * if it had one. The outcomes of {@link #SUBMIT_PAYMENTS} keep the encoding that older clients read.
     */
    public static final Method<List<SignedSpend>, List<Optional<RefusalCode>>> GET_PENDING_REASONS = new Method<>(
            485,
            "gateway.get_pending_reasons",
            Access.PUBLIC,
            createBatchCodec(SignedSpend::readFrom),
            new Codec<Optional<RefusalCode>>(
                            (writer, reason) -> writer.writeOptional(reason.orElse(null)),
                            reader -> Optional.ofNullable(reader.readOptional(RefusalCode::readFrom)))
                    .toListCodec("batch size", MAX_BATCH_SIZE));

    /** Returns the gateway's upper bound on ledger time in milliseconds, or fails with {@code UNAVAILABLE}. */
    public static final Method<Empty, Long> GET_TIME_BOUND = new Method<>(
            404,
            "gateway.get_time_bound",
            Access.PUBLIC,
            Empty.CODEC,
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    /** Reverses payments that a terminal did not accept. Repeat each one while its outcome is retryable. */
    public static final Method<List<NamedReversal>, List<SettlementOutcome>> REVERSE_PAYMENTS = new Method<>(
            405,
            "gateway.reverse_payments_v2",
            Access.PUBLIC,
            createBatchCodec(NamedReversal::readFrom),
            SETTLEMENT_OUTCOMES);

    /** Refunds settled payments. Requires the merchant's own credential. */
    public static final Method<List<RefundRequest>, List<SettlementOutcome>> REFUND_PAYMENTS = new Method<>(
            406,
            "gateway.refund_payments_v2",
            Access.PUBLIC,
            createBatchCodec(RefundRequest::readFrom),
            SETTLEMENT_OUTCOMES);

    /**
     * Captures or cancels holds. The state is {@code CAPTURED} or {@code CANCELED}, or {@code EXPIRED} for the cancellation of an expired
     * hold. Repeat each request while its outcome is retryable.
     */
    public static final Method<List<CaptureRequest>, List<SettlementOutcome>> CAPTURE_HOLDS = new Method<>(
            428,
            "gateway.capture_holds",
            Access.PUBLIC,
            createBatchCodec(CaptureRequest::readFrom),
            SETTLEMENT_OUTCOMES);

    public static final Method<List<StatusRequest>, List<SettlementOutcome>> GET_PAYMENT_STATUS = new Method<>(
            407,
            "gateway.get_payment_status_v2",
            Access.PUBLIC,
            createBatchCodec(StatusRequest::readFrom),
            SETTLEMENT_OUTCOMES);

    /**
     * Returns the spend that refunds and status queries name. Fails with {@code NOT_FOUND} until the tap has reached the
     * ledger, and with {@code FAILED_PRECONDITION} if several spends have that ID, reversed ones included, or only one that
     * no gateway is known to have accepted.
     */
    public static final Method<PaymentLookup, Spend> FIND_PAYMENT = new Method<>(
            441, "gateway.find_payment", Access.PUBLIC, Codec.of(PaymentLookup::readFrom), Codec.of(Spend::readFrom));

    /** Gives the cause of a {@code CONFLICT}, also after the tap's reversal. */
    public static final Method<CoinUseRequest, CoinUse> GET_COIN_USE = new Method<>(
            495,
            "gateway.get_coin_use",
            Access.PUBLIC,
            Codec.of(CoinUseRequest::readFrom),
            Codec.of(CoinUse::readFrom));

    /** Notes on the ledger that the terminal has accepted this tap, so that an outdated copy of its store does not reverse it. */
    public static final Method<PaymentLookup, Empty> RECORD_ACCEPTANCE = new Method<>(
            460, "gateway.record_acceptance", Access.PUBLIC, Codec.of(PaymentLookup::readFrom), Empty.CODEC);

    /** Fails with {@code NOT_FOUND} unless {@link #RECORD_ACCEPTANCE} has noted this tap. */
    public static final Method<PaymentLookup, Empty> FIND_ACCEPTANCE =
            new Method<>(461, "gateway.find_acceptance", Access.PUBLIC, Codec.of(PaymentLookup::readFrom), Empty.CODEC);

    /**
     * Completes voided spends, for any caller. The outcome is {@code VOIDED} if the gateway has taken on the work or the
     * spend is already complete. Any other state is that of a spend which is not voided, and which the gateway ignores.
     */
    public static final Method<List<CompletionRequest>, List<SettlementOutcome>> COMPLETE_SPENDS = new Method<>(
            408,
            "gateway.complete_spends",
            Access.PUBLIC,
            createBatchCodec(CompletionRequest::readFrom),
            SETTLEMENT_OUTCOMES);

    /** Like {@link #SUBMIT_PAYMENTS}, for a terminal that has just met an overload. */
    public static final Method<AdvisedPayments, AdvisedOutcomes> SUBMIT_PAYMENTS_WITH_ADVICE = new Method<>(
                    430,
                    "gateway.submit_payments_with_advice",
                    Access.PUBLIC,
                    Codec.of(AdvisedPayments::readFrom),
                    Codec.of(AdvisedOutcomes::readFrom))
            .asRepeatableIf(advised -> areAllTaps(advised.requests()));

    /**
     * Like {@link #SUBMIT_PAYMENTS_WITH_ADVICE}, and the reply also says which gateways to avoid. An empty list fails with {@code
     * UNAVAILABLE} until every gateway of the acquirer has this method, so a terminal sends one before its first payment.
     */
    public static final Method<AdvisedPayments, WeightedOutcomes> SUBMIT_PAYMENTS_WITH_WEIGHTS = new Method<>(
                    435,
                    "gateway.submit_payments_with_weights",
                    Access.PUBLIC,
                    Codec.of(AdvisedPayments::readFrom),
                    Codec.of(WeightedOutcomes::readFrom))
            .asRepeatableIf(advised -> areAllTaps(advised.requests()));

    /** Collects the operators' statements for each order and submits them to the ledger, for any caller. It stores nothing. */
    public static final Method<List<ReleaseOrder>, List<ReleaseOutcome>> RELEASE_COINS = new Method<>(
            409,
            "gateway.release_coins",
            Access.PUBLIC,
            Codec.of(ReleaseOrder::readFrom).toListCodec("order count", ReleaseRequest.MAX_LIST_SIZE),
            Codec.of(ReleaseOutcome::readFrom).toListCodec("outcome count", ReleaseRequest.MAX_LIST_SIZE));

    private GatewayMethods() {}

    /** A terminal reverses a refused tap, whereas a wallet relies on the refusal of its only attempt. */
    private static boolean areAllTaps(List<PaymentRequest> requests) {
        return requests.stream().allMatch(request -> request.credential() != null);
    }

    private static <T extends Encodable> Codec<List<T>> createBatchCodec(Function<ByteReader, T> reader) {
        return Codec.of(reader).toListCodec("batch size", MAX_BATCH_SIZE);
    }
}

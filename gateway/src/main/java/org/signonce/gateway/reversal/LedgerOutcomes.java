package org.signonce.gateway.reversal;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.CertificateEffect;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.runtime.rpc.CallResult;

/** Translates the ledger's answers into those of the gateway. */
public final class LedgerOutcomes {
    public static final SettlementOutcome UNAVAILABLE = SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE);

    private LedgerOutcomes() {}

    /**
     * Translates the decision on a reversal or a refund. A decision does not tell whether the payee has the funds, so a
     * refund is {@code REFUND_OWED} until {@link #addAmounts} shows otherwise.
     */
    public static SettlementOutcome fromDecision(Decision decision) {
        return switch (decision.outcome()) {
            case VOIDED -> SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
            case REFUND_DUE -> SettlementOutcome.ofState(SettlementOutcome.State.REFUND_DUE);
            case APPLIED -> SettlementOutcome.ofState(SettlementOutcome.State.REFUND_OWED);
            case UNAUTHORIZED -> SettlementOutcome.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED);
            case NOT_SETTLED -> SettlementOutcome.ofRefusal(RefusalCode.NOT_SETTLED);
            case LIMIT_EXCEEDED -> SettlementOutcome.ofRefusal(RefusalCode.REFUND_LIMIT_EXCEEDED);
            case INSUFFICIENT_FUNDS -> SettlementOutcome.ofRefusal(RefusalCode.INSUFFICIENT_FUNDS);
            case REFUND_ID_REUSED -> SettlementOutcome.ofRefusal(RefusalCode.REFUND_ID_REUSED);
            case ALREADY_EXPIRED -> SettlementOutcome.ofState(SettlementOutcome.State.EXPIRED);
            case HOLD_CAPTURED -> SettlementOutcome.ofRefusal(RefusalCode.HOLD_CAPTURED);
            case HOLD_CANCELED -> SettlementOutcome.ofRefusal(RefusalCode.HOLD_CANCELED);
            case HOLD_EXPIRED -> SettlementOutcome.ofRefusal(RefusalCode.HOLD_EXPIRED);
            case NOT_HELD -> SettlementOutcome.ofRefusal(RefusalCode.NOT_HELD);
            case CAPTURE_ID_REUSED -> SettlementOutcome.ofRefusal(RefusalCode.CAPTURE_ID_REUSED);
            case UNKNOWN_LOCK -> SettlementOutcome.ofRefusal(RefusalCode.UNKNOWN_LOCK);
            case UNKNOWN_COMMITTEE -> SettlementOutcome.ofRefusal(RefusalCode.UNKNOWN_COMMITTEE);
            case LOCK_MISMATCH -> SettlementOutcome.ofRefusal(RefusalCode.LOCK_MISMATCH);
            case RANGE_OUT_OF_BOUNDS -> SettlementOutcome.ofRefusal(RefusalCode.RANGE_OUT_OF_BOUNDS);
            case LOCK_RECLAIMED -> SettlementOutcome.ofRefusal(RefusalCode.LOCK_EXPIRED);
            // None of these answers a gateway's well-formed operation, so the client must keep its request.
            case SETTLED,
                    SETTLED_TO_ACCOUNT,
                    RETURNED,
                    CLAIMED,
                    CLAIM_VOIDED,
                    PARTLY_APPLIED,
                    INVALID_SIGNATURE,
                    INSUFFICIENT_VOTES,
                    WRONG_PARTITION,
                    INVALID_TERMS,
                    ALREADY_REGISTERED,
                    UNKNOWN_OPERATOR,
                    ALREADY_APPLIED,
                    REFERENCE_REUSED,
                    CAP_EXCEEDED,
                    UNKNOWN_MINTER,
                    IRREVERSIBLE,
                    BOND_FROZEN,
                    NO_RECOVERY_KEY,
                    OWNER_FROZEN,
                    ALREADY_RECOVERED,
                    INVALID_EVIDENCE -> UNAVAILABLE;
        };
    }

    /** Translates each of the {@code count} answers of one call. */
    public static <R> List<SettlementOutcome> translateResult(
            CallResult<List<R>> result, int count, Function<R, SettlementOutcome> translator) {
        return result instanceof CallResult.Success<List<R>>(List<R> answers)
                ? answers.stream().map(translator).toList()
                : Collections.nCopies(count, UNAVAILABLE);
    }

    public static SettlementOutcome fromDetails(SpendDetails details) {
        SpendDetails.Refunds refunds = details.refunds();
        return new SettlementOutcome(
                getState(details.status()),
                null,
                details.getPaidAmount(),
                refunds.receivedAmount() + refunds.inTransitAmount(),
                refunds.owedAmount());
    }

    /** Like {@link #fromDetails(SpendDetails)}, with the state of a hold that is not reversed. */
    public static SettlementOutcome fromDetails(Spend spend, SpendDetails details) {
        SettlementOutcome outcome = fromDetails(details);
        return switch (outcome.isReversed() ? null : HoldState.findState(spend, details)) {
            case null -> outcome;
            case OPEN -> outcome.withState(SettlementOutcome.State.HELD);
            case CAPTURED -> outcome.withState(SettlementOutcome.State.CAPTURED);
            case CANCELED -> outcome.withState(SettlementOutcome.State.CANCELED);
            case EXPIRED -> outcome.withState(SettlementOutcome.State.EXPIRED);
        };
    }

    /** Returns whether {@code outcome}, a result of {@link #fromDecision}, orders the payee to pay back. */
    public static boolean ordersRepayment(SettlementOutcome outcome) {
        return outcome.state() == SettlementOutcome.State.REFUND_DUE
                || outcome.state() == SettlementOutcome.State.REFUND_OWED;
    }

    /** Combines a decision that {@link #ordersRepayment}, or is {@code NOT_SETTLED}, with the result of a later status query. */
    public static SettlementOutcome addAmounts(SettlementOutcome decided, SettlementOutcome status) {
        if (status.refusal() != null) {
            return status;
        }
        if (decided.refusal() == RefusalCode.NOT_SETTLED) {
            // A voided payment never pays, so repeating its refund cannot succeed.
            return status.state() == SettlementOutcome.State.VOIDED
                    ? SettlementOutcome.ofRefusal(RefusalCode.REFUND_LIMIT_EXCEEDED)
                    : decided;
        }
        boolean isFundedRefund = decided.state() == SettlementOutcome.State.REFUND_OWED && status.owedAmount() == 0;
        return status.withState(isFundedRefund ? SettlementOutcome.State.REFUNDED : decided.state());
    }

    private static SettlementOutcome.State getState(SpendStatus status) {
        Decision reversal = status.reversal();
        if (reversal != null) {
            return fromDecision(reversal).state();
        }
        return switch (CertificateEffect.of(status.certificate())) {
            case PAID -> status.isConfirmed() ? SettlementOutcome.State.CONFIRMED : SettlementOutcome.State.RECEIVED;
            case PARTLY_PAID -> SettlementOutcome.State.CLAIMED;
            case RETURNED, PARTLY_RETURNED -> SettlementOutcome.State.VOIDED;
            case NONE -> SettlementOutcome.State.UNKNOWN;
        };
    }
}

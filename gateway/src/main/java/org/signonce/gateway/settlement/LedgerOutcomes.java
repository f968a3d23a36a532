package org.signonce.gateway.settlement;

import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendStatus;

/** Translates the ledger's answers into those of the gateway. */
final class LedgerOutcomes {
    static final SettlementOutcome UNAVAILABLE = SettlementOutcome.ofRefusal(RefusalCode.UNAVAILABLE);

    private LedgerOutcomes() {}

    /** Translates the decision on a reversal or a refund. */
    static SettlementOutcome fromDecision(Decision decision) {
        return switch (decision.outcome()) {
            case VOIDED -> SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
            case REFUND_DUE -> SettlementOutcome.ofState(SettlementOutcome.State.REFUND_DUE);
            case APPLIED -> SettlementOutcome.ofState(SettlementOutcome.State.REFUNDED);
            case UNAUTHORIZED -> SettlementOutcome.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED);
            case NOT_SETTLED -> SettlementOutcome.ofRefusal(RefusalCode.NOT_SETTLED);
            case LIMIT_EXCEEDED -> SettlementOutcome.ofRefusal(RefusalCode.REFUND_LIMIT_EXCEEDED);
            case REFUND_ID_REUSED -> SettlementOutcome.ofRefusal(RefusalCode.REFUND_ID_REUSED);
            case UNKNOWN_LOCK -> SettlementOutcome.ofRefusal(RefusalCode.UNKNOWN_LOCK);
            case UNKNOWN_COMMITTEE -> SettlementOutcome.ofRefusal(RefusalCode.UNKNOWN_COMMITTEE);
            case LOCK_MISMATCH -> SettlementOutcome.ofRefusal(RefusalCode.LOCK_MISMATCH);
            case RANGE_OUT_OF_BOUNDS -> SettlementOutcome.ofRefusal(RefusalCode.RANGE_OUT_OF_BOUNDS);
            case LOCK_RECLAIMED -> SettlementOutcome.ofRefusal(RefusalCode.LOCK_EXPIRED);
            default -> UNAVAILABLE;
        };
    }

    static SettlementOutcome fromStatus(SpendStatus status) {
        return new SettlementOutcome(getState(status), null, status.refundedAmount());
    }

    private static SettlementOutcome.State getState(SpendStatus status) {
        Decision reversal = status.reversal();
        Decision certificate = status.certificate();
        if (reversal != null) {
            return fromDecision(reversal).state();
        }
        if (certificate == null) {
            return SettlementOutcome.State.UNKNOWN;
        }
        if (certificate.outcome() == Outcome.CLAIMED) {
            return SettlementOutcome.State.CLAIMED;
        }
        return status.isConfirmed() ? SettlementOutcome.State.CONFIRMED : SettlementOutcome.State.RECEIVED;
    }
}

package org.signonce.checker;

import org.signonce.checker.ClaimChecker.ClaimState;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;

/** Checks that the refunds of each spend stay within what it paid, and that only those that may be debts are. */
final class RefundChecker {
    private final CheckContext context;
    private final Findings findings;
    private final BucketHistory bucket;

    RefundChecker(CheckContext context, BucketHistory bucket) {
        this.context = context;
        this.findings = context.findings();
        this.bucket = bucket;
    }

    void checkRefunds() {
        for (SpendEvents history : bucket.spends.values()) {
            if (history.refundOrdered > 0 || bucket.refunds.containsKey(history.spend.id())) {
                checkSpend(history, bucket.getRefunds(history.spend.id()));
            }
        }
        bucket.refunds.forEach((spendId, refunds) -> {
            if (refunds.paidAmount > refunds.requestedAmount) {
                findings.addViolation(
                        Check.REFUND_MISMATCH,
                        "spend %s: refunds of %d were requested and %d paid",
                        spendId,
                        refunds.requestedAmount,
                        refunds.paidAmount);
            }
        });
    }

    private void checkSpend(SpendEvents history, RefundEvents refunds) {
        long bondPaidAmount = getMaxBondPaidAmount(history);
        long orderedAmount = history.refundOrdered + refunds.claimRefundAmount;
        if (orderedAmount > history.getLockPaidAmount() + bondPaidAmount) {
            findings.addViolation(
                    Check.REFUND_MISMATCH,
                    "spend %s has refunds of %d, but its payee received %d from locks and %d from bonds",
                    history.spend.id(),
                    orderedAmount,
                    history.getLockPaidAmount(),
                    bondPaidAmount);
        }
        long maxDebtAmount =
                history.unfundedRefund + bondPaidAmount + (isReversalReserved(history) ? 0 : history.reversalRefund);
        if (refunds.debtAmount > maxDebtAmount) {
            findings.addViolation(
                    Check.REFUND_UNFUNDED,
                    "spend %s of batch %d has a refund debt of %d, expected at most %d",
                    history.spend.id(),
                    history.settlementHeight,
                    refunds.debtAmount,
                    maxDebtAmount);
        }
    }

    private boolean isReversalReserved(SpendEvents history) {
        NetworkFacts facts = context.facts();
        return facts.hasRulesVersion2(history.settlementHeight)
                && !history.spend.payee().equals(history.spend.owner())
                && history.reversalHeight <= facts.getMinReleaseHeight(history.getPaymentHeight());
    }

    /** Rules version 1 limits the refunds of a claim by its amount, and a history may lack the bonds' payments. */
    private long getMaxBondPaidAmount(SpendEvents history) {
        if (history.outcome != SpendOutcome.CLAIMED) {
            return 0;
        }
        ClaimState state = context.claims().findState(history.spend.id());
        return state != null && state.claim != null && context.facts().hasRulesVersion2(history.settlementHeight)
                ? state.bondPaidAmount
                : history.spend.amount() - history.partlyPaidAmount;
    }
}

package org.signonce.checker;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.CommitteeTable.Committee;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;
import org.signonce.checker.wire.SpendFields;

/** Everything that clients and the ledger recorded about one spend. A height of -1 means that there is no record. */
final class SpendEvents {
    final SpendFields spend;
    final Committee committee;

    /** A client showed the spend to a terminal, whatever the outcome. */
    boolean hasTap;

    /** An honest shopper's tap has a send time. Only gateways have collected its votes. */
    boolean hasHonestSubmission;

    int acceptedTapCount;

    /** When a terminal accepted an honest shopper's tap, or 0 if unknown. */
    long honestAcceptTimeMillis;
    /** A terminal ended a tap without accepting it, and is known to have reversed it or to be obliged to. */
    boolean hasFailedHonestTap;

    long failureTimeMillis;

    boolean hasReversalReceipt;
    boolean isRefundRequested;
    boolean isRefundAcknowledged;
    long receiptHeight = -1;
    boolean isReceiptRefusal;
    /** When a client first held a receipt that took the certificate. */
    long receiptTimeMillis = EvidenceArrivals.NEVER;
    /** The earliest {@link #receiptTimeMillis} among the conflicting spends that consumed their inputs. */
    long conflictReceiptTimeMillis = EvidenceArrivals.NEVER;

    long firstSendTimeMillis = EvidenceArrivals.NEVER;
    /** When the last submission that a gateway accepted was sent, or -1. */
    long lastAcceptedSendTimeMillis = -1;

    long lastRefusedRetryTimeMillis = -1;
    long finalReversalTimeMillis = EvidenceArrivals.NEVER;
    /** The votes of the certificate that a gateway accepted, or 0 if unknown. */
    long acceptedVoterMask;

    /** The members that are known to have signed, from any source. */
    long voterMask;
    /** By member index, when its vote first reached an honest party; null until one is recorded. */
    private long @Nullable [] shownTimesMillis;

    @Nullable
    SpendOutcome outcome;

    long settlementHeight = -1;
    long settlementOrder;
    long settlementVoterMask;
    /** What the locks paid of a claimed spend. */
    long partlyPaidAmount;

    LedgerEntry.@Nullable HoldClosure holdClosure;
    long holdClosureHeight = -1;

    long reversalHeight = -1;
    long reversalOrder;
    boolean isVoided;
    /** The refunds that the owner's partition ordered, by reversal or at the merchant's request. */
    long refundOrdered;
    /** The part of {@link #refundOrdered} that the reversal ordered. */
    long reversalRefund;
    /** The part of {@link #refundOrdered} that the merchant requested under rules version 1. */
    long unfundedRefund;

    SpendEvents(SpendFields spend, Committee committee) {
        this.spend = spend;
        this.committee = committee;
    }

    void addShownVotes(long shownMask, long timeMillis) {
        voterMask |= shownMask;
        if (shownMask == 0) {
            return;
        }
        if (shownTimesMillis == null) {
            shownTimesMillis = new long[committee.operators().size()];
            Arrays.fill(shownTimesMillis, EvidenceArrivals.NEVER);
        }
        for (int member = 0; member < shownTimesMillis.length; member++) {
            if ((shownMask >>> member & 1) == 1) {
                shownTimesMillis[member] = Math.min(shownTimesMillis[member], timeMillis);
            }
        }
    }

    long getShownTimeMillis(int memberIndex) {
        return shownTimesMillis == null ? EvidenceArrivals.NEVER : shownTimesMillis[memberIndex];
    }

    EntryPosition getSettlementPosition() {
        return new EntryPosition(settlementHeight, settlementOrder);
    }

    boolean isVoidedBefore(EntryPosition position) {
        return isVoided && new EntryPosition(reversalHeight, reversalOrder).isBefore(position);
    }

    boolean hasSubmission() {
        return firstSendTimeMillis != EvidenceArrivals.NEVER;
    }

    boolean hasQuorum() {
        return acceptedTapCount > 0 || outcome != null || committee.isQuorum(voterMask);
    }

    boolean hasConsumedInputs() {
        return outcome != null && outcome.consumesInputs();
    }

    boolean isClaim() {
        return outcome != null && !outcome.consumesInputs();
    }

    /** Returns what the payee received from the locks. */
    long getLockPaidAmount() {
        if (isHeld()) {
            return holdClosure == null ? 0 : holdClosure.capturedAmount();
        }
        if (isPayeeCredited()) {
            return spend.amount();
        }
        return outcome == SpendOutcome.CLAIMED ? partlyPaidAmount : 0;
    }

    /** Returns whether the certificate has opened a hold. */
    boolean isHeld() {
        return spend.isHold() && outcome == SpendOutcome.SETTLED;
    }

    /** Returns the batch with which the reversal window starts. */
    long getPaymentHeight() {
        return isHeld() ? holdClosureHeight : settlementHeight;
    }

    boolean isPayeeCredited() {
        return outcome == SpendOutcome.SETTLED || outcome == SpendOutcome.SETTLED_TO_ACCOUNT;
    }
}

package org.signonce.checker;

import java.util.List;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;
import org.signonce.checker.wire.LockFields;
import org.signonce.checker.wire.SpendFields;

/** Checks P3, P4 and exactly-once settlement for the spends and locks of one bucket. */
final class SettlementChecker {
    private final CheckContext context;
    private final Findings findings;
    private final BucketHistory bucket;

    SettlementChecker(CheckContext context, BucketHistory bucket) {
        this.context = context;
        this.findings = context.findings();
        this.bucket = bucket;
    }

    void checkSettlement() {
        for (SpendEvents history : bucket.spends.values()) {
            checkInputs(history);
            checkArrival(history);
            checkReversal(history);
            if (history.acceptedTapCount > 0) {
                checkAcceptedTap(history);
            } else if (history.hasFailedHonestTap || history.hasReversalReceipt) {
                checkFailedTap(history);
            }
        }
        bucket.locks.forEach(this::checkLock);
    }

    /** A spend on the ledger lies within locks of its owner that existed and were not yet reclaimed. */
    private void checkInputs(SpendEvents history) {
        if (history.outcome == null) {
            return;
        }
        SpendFields spend = history.spend;
        for (SpendFields.Range range : spend.inputs()) {
            LockEvents lockHistory = bucket.getLock(range.lockId());
            LockFields lock = lockHistory.lock;
            if (lock == null
                    || lockHistory.creationHeight > history.settlementHeight
                    || !lock.terms().owner().equals(spend.owner())
                    || lock.terms().committeeId() != spend.committeeId()
                    || range.end() > lock.amount()) {
                findings.addViolation(
                        Check.SETTLED_INVALID_SPEND, "spend %s settled with invalid input %s", spend.id(), range);
            } else if (!lockHistory.isCertified && isUnconfirmed(lockHistory, history)) {
                findings.addViolation(
                        Check.UNCONFIRMED_LOCK_SPENT,
                        "spend %s settled in batch %d, but an account funded its lock in batch %d",
                        spend.id(),
                        history.settlementHeight,
                        lockHistory.creationHeight);
            } else if (history.hasConsumedInputs() && lockHistory.isReclaimedBefore(history)) {
                findings.addViolation(
                        Check.RANGE_PAID_TWICE, "spend %s settled after the reclaim of lock %s", spend.id(), lock.id());
            }
        }
    }

    private boolean isUnconfirmed(LockEvents lock, SpendEvents settled) {
        return settled.settlementHeight < lock.creationHeight + context.facts().confirmationDepth();
    }

    /** P3: an accepted spend, or a certificate that reached the ledger in time, is confirmed. */
    private void checkArrival(SpendEvents history) {
        boolean isAccepted = history.acceptedTapCount > 0;
        if (history.outcome != null) {
            if (isAccepted && !context.isConfirmed(history.settlementHeight)) {
                findings.addCount("unsettled", 1);
            }
            return;
        }
        Bytes32 spendId = history.spend.id();
        if (isAccepted) {
            findings.addCount("unsettled", 1);
        }
        if (isAccepted || hasTimelyReceipt(history)) {
            if (history.spend.inputs().stream().anyMatch(range -> bucket.getLock(range.lockId()).reclaimHeight >= 0)) {
                findings.addViolation(Check.TIMELY_SPEND_DISPLACED, "a reclaim displaced spend %s", spendId);
            } else {
                findings.addViolation(Check.TIMELY_SPEND_UNSETTLED, "spend %s is in no batch", spendId);
            }
        } else if (hasExportedReceipt(history) && !history.isReceiptRefusal) {
            findings.addViolation(
                    Check.RECEIPT_LOST,
                    "spend %s has a receipt for batch %d, but no entry",
                    spendId,
                    history.receiptHeight);
        }
    }

    private boolean hasExportedReceipt(SpendEvents history) {
        return history.receiptHeight >= 0
                && history.receiptHeight <= context.ledger().getLastHeight();
    }

    private boolean hasTimelyReceipt(SpendEvents history) {
        if (!hasExportedReceipt(history) || !history.hasQuorum()) {
            return false;
        }
        long confirmedByMillis = context.facts().getLedgerTimeMillis(history.receiptHeight)
                + context.facts().settlementMarginMillis();
        return history.spend.inputs().stream()
                .map(range -> bucket.getLock(range.lockId()).lock)
                .allMatch(lock ->
                        lock != null && confirmedByMillis <= lock.terms().fallbackTimeMillis());
    }

    /** The reversal's decision and the spend's outcome agree, whatever the terminal decided. */
    private void checkReversal(SpendEvents history) {
        SpendFields spend = history.spend;
        if (history.reversalHeight >= 0 && bucket.recordedOwners.contains(spend.owner())) {
            findings.addCount("reversals", 1);
        }
        if (history.hasReversalReceipt && history.reversalHeight < 0) {
            findings.addViolation(
                    Check.REVERSAL_LOST, "the reversal of spend %s has a receipt, but no entry", spend.id());
        }
        boolean isTreatedAsVoided =
                history.outcome == SpendOutcome.RETURNED || history.outcome == SpendOutcome.CLAIM_VOIDED;
        if ((isTreatedAsVoided && !history.isVoided) || (history.isVoided && history.isPayeeCredited())) {
            findings.addViolation(
                    Check.REFUND_MISMATCH,
                    "spend %s of amount %d has outcome=%s, voided=%s and refunds of %d",
                    spend.id(),
                    spend.amount(),
                    history.outcome,
                    history.isVoided,
                    history.refundOrdered);
        }
    }

    /** The shopper's net debit is the price, unless the merchant refunded it. */
    private void checkAcceptedTap(SpendEvents history) {
        SpendFields spend = history.spend;
        findings.addCount("accepted_taps", 1);
        measureSettlementLag(history);
        if (history.outcome != null
                && spend.inputs().stream().anyMatch(range -> isUnconfirmed(bucket.getLock(range.lockId()), history))) {
            findings.addCount("respends", 1);
        }
        if (history.acceptedTapCount > 1) {
            findings.addViolation(
                    Check.ACCEPTED_TWICE, "spend %s was accepted in %d taps", spend.id(), history.acceptedTapCount);
        }
        boolean isMoneyBack = history.isVoided || history.refundOrdered > 0;
        if (isMoneyBack && !history.isRefundRequested) {
            findings.addViolation(
                    Check.ACCEPTED_TAP_NOT_PAID,
                    "accepted spend %s was reversed or refunded without the merchant's request",
                    spend.id());
        }
        if (history.isRefundAcknowledged) {
            findings.addCount("merchant_refunds", 1);
            if (history.isPayeeCredited() && history.refundOrdered != history.getLockPaidAmount()) {
                findings.addViolation(
                        Check.REFUND_MISMATCH,
                        "the acknowledged refund of spend %s ordered %d of %d",
                        spend.id(),
                        history.refundOrdered,
                        history.getLockPaidAmount());
            }
        }
    }

    private void measureSettlementLag(SpendEvents history) {
        if (history.outcome == null || history.honestAcceptTimeMillis == 0) {
            return;
        }
        Long confirmationMillis = context.deadlines()
                .findSealTimeMillis(history.settlementHeight + context.facts().confirmationDepth() - 1);
        if (confirmationMillis != null) {
            findings.addSettlementLag(confirmationMillis - history.honestAcceptTimeMillis);
        }
    }

    /** The shopper's net debit is zero. */
    private void checkFailedTap(SpendEvents history) {
        SpendFields spend = history.spend;
        if (history.refundOrdered < history.getLockPaidAmount()) {
            findings.addViolation(
                    Check.FAILED_TAP_CHARGED,
                    "spend %s was not accepted, but its payee keeps %d",
                    spend.id(),
                    history.getLockPaidAmount() - history.refundOrdered);
        }
        if (history.hasFailedHonestTap) {
            findings.addCount("failed_honest_taps", 1);
            checkReturn(history);
        } else if (history.outcome == null
                && isInReversedRace(history)
                && findReleaseHeight(history) < 0
                && !isExpiring(spend, context.ledger().getLastHeight())) {
            findings.addViolation(
                    Check.RACED_COINS_STRANDED,
                    "spend %s and all that conflict with it are voided, but %s are not released",
                    spend.id(),
                    spend.inputs());
        }
    }

    /** Returns whether the spend has conflicts, and none of them has a certificate or can still pay its payee. */
    private boolean isInReversedRace(SpendEvents history) {
        List<SpendEvents> contenders = history.spend.inputs().stream()
                .flatMap(range -> bucket.getLock(range.lockId()).uses.stream().filter(use -> use.overlaps(range)))
                .map(LockEvents.Use::spend)
                .distinct()
                .toList();
        return contenders.size() > 1
                && history.voterMask != 0
                && contenders.stream().allMatch(contender -> contender.isVoided && contender.outcome == null);
    }

    /** Returns the batch by which releases and a late certificate have returned all coins of the spend, or -1. */
    private long findReleaseHeight(SpendEvents history) {
        long amount = history.outcome == SpendOutcome.CLAIM_VOIDED ? history.partlyPaidAmount : 0;
        long height = amount > 0 ? history.settlementHeight : -1;
        for (SpendFields.Range range : history.spend.inputs()) {
            LockEvents lock = bucket.getLock(range.lockId());
            amount += lock.countReleasedCoins(range);
            height = Math.max(height, lock.findLastReleaseHeight(range));
        }
        return amount < history.spend.amount() ? -1 : height;
    }

    /** An honest shopper's money is back before the run ends, and by the deadline if the history gives one. */
    private void checkReturn(SpendEvents history) {
        SpendFields spend = history.spend;
        long deadline = context.deadlines().findDeadline(history.failureTimeMillis);
        long consumptionHeight = history.hasConsumedInputs() ? history.settlementHeight : findReleaseHeight(history);
        if (consumptionHeight < 0) {
            if (!isExpiring(spend, Math.min(deadline, context.ledger().getLastHeight()))) {
                findings.addViolation(
                        Check.FAILED_TAP_STRANDED,
                        "the money of spend %s (%s, reversal batch %d) is not back in batch %d",
                        spend.id(),
                        spend.inputs(),
                        history.reversalHeight,
                        context.ledger().getLastHeight());
            }
            return;
        }
        if (history.reversalHeight < 0) {
            return;
        }
        long returnHeight = history.isVoided
                ? consumptionHeight
                : Math.max(
                        history.holdClosureHeight, bucket.getRefunds(spend.id()).getCompletionHeight());
        findings.addCount("max_failed_tap_return_batches", returnHeight - history.reversalHeight + 1);
        findings.addCount("failed_honest_taps_with_deadline", deadline == ReturnDeadlines.NO_DEADLINE ? 0 : 1);
        if (returnHeight > deadline) {
            findings.addViolation(
                    Check.FAILED_TAP_RETURNED_LATE,
                    "the money of spend %s (reversal batch %d) is back in batch %d, expected batch %d",
                    spend.id(),
                    history.reversalHeight,
                    returnHeight,
                    deadline);
        }
    }

    /** Guarantors do not vote within the settlement margin, so such a spend's coins return with the reclaim. */
    private boolean isExpiring(SpendFields spend, long height) {
        long limitMillis =
                context.facts().getLedgerTimeMillis(height) + context.facts().settlementMarginMillis();
        return spend.inputs().stream()
                .map(range -> bucket.getLock(range.lockId()).lock)
                .anyMatch(lock -> lock != null && lock.terms().fallbackTimeMillis() < limitMillis);
    }

    private void checkLock(Bytes32 lockId, LockEvents history) {
        LockFields lock = history.lock;
        if (lock == null) {
            if (history.reclaimHeight >= 0
                    || (history.isExpected
                            && !history.isSplit
                            && context.ledger().hasAllPartitions())) {
                findings.addViolation(
                        Check.CREDIT_MISMATCH, "lock %s was paid to or reclaimed, but never created", lockId);
            }
            return;
        }
        if (history.isCertified && !history.isExpected && context.ledger().hasAllPartitions()) {
            findings.addViolation(
                    Check.LOCK_NOT_CERTIFIED,
                    "lock %s can pay at once, but neither a spend nor returns funded it",
                    lockId);
        }
        context.policy().checkLock(lock, history.creationHeight);
        long unspentAmount = history.countUnspentCoins();
        boolean isDue = history.reclaimDueHeight >= 0
                && history.reclaimDueHeight <= context.ledger().getLastHeight();
        if (isDue
                && unspentAmount > 0
                && (history.reclaimHeight < 0 || history.reclaimHeight > history.reclaimDueHeight)) {
            findings.addViolation(
                    Check.RECLAIM_LATE, "lock %s was not reclaimed by batch %d", lockId, history.reclaimDueHeight);
        }
        if (history.reclaimHeight < 0) {
            return;
        }
        if (bucket.recordedOwners.contains(lock.terms().owner())) {
            findings.addCount("reclaims", 1);
        }
        if (context.facts().getLedgerTimeMillis(history.reclaimHeight)
                < lock.terms().fallbackTimeMillis()) {
            findings.addViolation(
                    Check.RECLAIM_EARLY,
                    "lock %s was reclaimed in batch %d, before its fallback time",
                    lockId,
                    history.reclaimHeight);
        }
        if (history.reclaimedAmount != unspentAmount) {
            findings.addViolation(
                    Check.RECLAIM_AMOUNT,
                    "the reclaim of lock %s returned %d, but %d was unspent",
                    lockId,
                    history.reclaimedAmount,
                    unspentAmount);
        }
    }
}

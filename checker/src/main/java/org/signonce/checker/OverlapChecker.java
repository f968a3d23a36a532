package org.signonce.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.checker.wire.Bytes32;

/** Finds every pair of conflicting spends in one bucket and checks P1 and P2 on it. */
final class OverlapChecker {
    private final CheckContext context;
    private final Findings findings;
    private final BucketHistory bucket;
    /** Two spends may overlap in several locks. */
    private final Set<Set<Bytes32>> checkedPairs = new HashSet<>();

    OverlapChecker(CheckContext context, BucketHistory bucket) {
        this.context = context;
        this.findings = context.findings();
        this.bucket = bucket;
    }

    void checkOverlaps() {
        bucket.locks.values().forEach(this::sweepLock);
    }

    private void sweepLock(LockEvents lock) {
        if (lock.uses.size() < 2) {
            return;
        }
        lock.uses.sort(Comparator.comparingLong(LockEvents.Use::start));
        List<LockEvents.Use> open = new ArrayList<>();
        for (LockEvents.Use use : lock.uses) {
            if (use.spend().voterMask != 0
                    || use.spend().hasQuorum()
                    || use.spend().hasSubmission()) {
                open.removeIf(earlier -> earlier.end() <= use.start());
                open.forEach(earlier -> checkPair(earlier.spend(), use.spend()));
                open.add(use);
            }
        }
    }

    private void checkPair(SpendEvents first, SpendEvents second) {
        Bytes32 firstId = first.spend.id();
        Bytes32 secondId = second.spend.id();
        if (firstId.equals(secondId) || !checkedPairs.add(Set.of(firstId, secondId))) {
            return;
        }
        addConflict(first, second);
        addConflict(second, first);
        if (first.hasConsumedInputs() && second.hasConsumedInputs()) {
            findings.addViolation(
                    Check.RANGE_PAID_TWICE, "conflicting spends %s and %s both settled", firstId, secondId);
        }
        int equivocatorCount = checkSharedVoters(first, second);
        if (first.hasQuorum() && second.hasQuorum()) {
            if (bucket.recordedOwners.contains(first.spend.owner())) {
                findings.addCount("double_certificates", 1);
            }
            if (equivocatorCount < first.committee.getQuorumOverlap()) {
                findings.addViolation(
                        Check.DOUBLE_CERTIFICATE,
                        "conflicting spends %s and %s both have a quorum, with %d equivocators",
                        firstId,
                        secondId,
                        equivocatorCount);
            }
        }
    }

    private static void addConflict(SpendEvents history, SpendEvents conflicting) {
        if (conflicting.hasConsumedInputs() || conflicting.partlyPaidAmount > 0) {
            history.conflictReceiptTimeMillis =
                    Math.min(history.conflictReceiptTimeMillis, conflicting.receiptTimeMillis);
        }
    }

    /** Returns the number of declared equivocators in the committee. */
    private int checkSharedVoters(SpendEvents first, SpendEvents second) {
        int equivocatorCount = 0;
        List<Bytes32> operators = first.committee.operators();
        boolean isSameCommittee = first.spend.committeeId() == second.spend.committeeId();
        for (int member = 0; member < operators.size(); member++) {
            Bytes32 operator = operators.get(member);
            boolean signedBoth = isSameCommittee && ((first.voterMask & second.voterMask) >>> member & 1) == 1;
            if (context.committees().isEquivocator(operator)) {
                equivocatorCount++;
                if (signedBoth) {
                    checkEvidenceDelay(first, second, member);
                }
            } else if (signedBoth) {
                findings.addViolation(
                        Check.DOUBLE_SIGNATURE,
                        "operator %s signed conflicting spends %s and %s",
                        operator,
                        first.spend.id(),
                        second.spend.id());
            }
        }
        return equivocatorCount;
    }

    private void checkEvidenceDelay(SpendEvents first, SpendEvents second, int member) {
        long shownTimeMillis = Math.max(first.getShownTimeMillis(member), second.getShownTimeMillis(member));
        if (shownTimeMillis == EvidenceArrivals.NEVER) {
            return;
        }
        findings.addCount("equivocations_shown", 1);
        Bytes32 operator = first.committee.operators().get(member);
        context.evidence().checkDelay(operator, Set.of(first.spend.id(), second.spend.id()), shownTimeMillis, findings);
    }
}

package org.signonce.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.signonce.checker.CommitteeTable.Committee;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.CommitteeRegistration;
import org.signonce.checker.wire.LedgerEntry.Policy;
import org.signonce.checker.wire.LockFields;

/** Checks committees and new locks against the floor on 2k - n, the minimum bond and the largest lock. Read-only after the replay. */
final class PolicyChecker {
    /**
     * The batches for which a partition may still apply an earlier policy: a change of a bond can take one batch to
     * be sent, and a partition takes submissions of the next batch before it has the credits of the previous one.
     */
    private static final int PROPAGATION_BATCHES = 3;

    private record CommitteeBatch(int committeeId, long height) {}

    private final NetworkFacts facts;
    private final CommitteeTable committees;
    private final BondChecker bonds;
    private final Findings findings;
    private final NavigableMap<Long, Policy> policies = new TreeMap<>();

    /** The largest lock after the batches that have changed it, and the highest value that it has had in each. */
    private final NavigableMap<Long, Long> lastLockLimits = new TreeMap<>(Map.of(Long.MIN_VALUE, Long.MAX_VALUE));

    private final NavigableMap<Long, Long> highestLockLimits = new TreeMap<>();
    private final Map<CommitteeBatch, Boolean> closedStates = new ConcurrentHashMap<>();

    PolicyChecker(NetworkFacts facts, CommitteeTable committees, BondChecker bonds, Findings findings) {
        this.facts = facts;
        this.committees = committees;
        this.bonds = bonds;
        this.findings = findings;
        int genesisFloor = facts.committees().stream()
                .mapToInt(committee -> committees.getCommittee(committee.id()).getQuorumOverlap())
                .min()
                .orElse(1);
        policies.put(Long.MIN_VALUE, new Policy(genesisFloor, 0));
    }

    void applyEntry(LedgerEntry entry, long height) {
        if (entry instanceof LedgerEntry.LockLimit(long maxAmount)) {
            lastLockLimits.put(height, maxAmount);
            highestLockLimits.merge(height, maxAmount, Math::max);
        } else if (entry instanceof Policy policy) {
            int previousFloor = getPolicy(height - 1).minQuorumOverlap();
            if (policy.minQuorumOverlap() < previousFloor) {
                findings.addViolation(
                        Check.COMMITTEE_BELOW_POLICY,
                        "batch %d lowers the floor on 2k-n from %d to %d",
                        height,
                        previousFloor,
                        policy.minQuorumOverlap());
            }
            policies.put(height, policy);
        } else if (entry instanceof CommitteeRegistration registration
                && isClosed(registration.committeeId(), height)) {
            findings.addViolation(
                    Check.COMMITTEE_BELOW_POLICY,
                    "committee %d was registered in batch %d below %s",
                    registration.committeeId(),
                    height,
                    getPolicy(height));
        }
    }

    void checkLock(LockFields lock, long creationHeight) {
        // A partition takes submissions of the next batch before it has the credits of the one that sets a limit.
        long maxAmount = highestLockLimits.subMap(creationHeight - 1, true, creationHeight, true).values().stream()
                .reduce(lastLockLimits.floorEntry(creationHeight - 2).getValue(), Math::max);
        if (lock.amount() > maxAmount) {
            findings.addViolation(
                    Check.LOCK_ABOVE_LIMIT,
                    "lock %s of batch %d has amount=%d, above the limit of %d",
                    lock.id(),
                    creationHeight,
                    lock.amount(),
                    maxAmount);
        }
        var key = new CommitteeBatch(lock.terms().committeeId(), creationHeight);
        if (closedStates.computeIfAbsent(key, _ -> isClosed(key.committeeId(), creationHeight))) {
            findings.addViolation(
                    Check.COMMITTEE_BELOW_POLICY,
                    "lock %s was created in batch %d, although committee %d is below %s",
                    lock.id(),
                    creationHeight,
                    key.committeeId(),
                    getPolicy(creationHeight));
        }
    }

    /** Returns whether the committee is below every policy that a partition may apply in batch {@code height}. */
    private boolean isClosed(int committeeId, long height) {
        Committee committee = committees.getCommittee(committeeId);
        return facts.hasRulesVersion2(height)
                && LongStream.rangeClosed(height - PROPAGATION_BATCHES, height)
                        .allMatch(earlierHeight -> isBelowPolicy(committee, earlierHeight));
    }

    private boolean isBelowPolicy(Committee committee, long height) {
        Policy policy = getPolicy(height);
        return committee.getQuorumOverlap() < policy.minQuorumOverlap()
                || committee.operators().stream()
                        .anyMatch(operator -> bonds.isKnownBelow(operator, height, policy.minBond()));
    }

    private Policy getPolicy(long height) {
        return policies.floorEntry(height).getValue();
    }
}

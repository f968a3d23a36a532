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

/** Checks committees and new locks against the floor on 2k - n and the minimum bond. Read-only after the replay. */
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
        if (entry instanceof Policy policy) {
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

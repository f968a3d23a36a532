package org.signonce.watchtower;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The registered operators, each with one bit of a voter mask. Operators may share a bit: that costs a needless
 * verification, and never hides a vote.
 */
final class OperatorTable {
    private final Map<PublicKey, Long> maskByOperator = new HashMap<>();
    private final Set<PublicKey> convicted = new HashSet<>();
    private final Map<Integer, Integer> thresholdsByCommitteeId = new HashMap<>();
    private Set<PublicKey> unconvicted = Set.of();

    void addCommittees(List<Committee> committees) {
        for (Committee committee : committees) {
            thresholdsByCommitteeId.put(committee.id(), committee.threshold());
            committee
                    .operators()
                    .forEach(operator ->
                            maskByOperator.putIfAbsent(operator, 1L << (maskByOperator.size() % Long.SIZE)));
        }
        updateUnconvicted();
    }

    void addConviction(PublicKey operator) {
        if (convicted.add(operator)) {
            updateUnconvicted();
        }
    }

    /** Returns the registered operators without a conviction, as an immutable set that any thread may read. */
    Set<PublicKey> getUnconvicted() {
        return unconvicted;
    }

    boolean isRegistered(PublicKey operator) {
        return maskByOperator.containsKey(operator);
    }

    /** An unknown key has every bit, so its votes are still found if it is registered while they are in the index. */
    long getMask(PublicKey operator) {
        return maskByOperator.getOrDefault(operator, -1L);
    }

    long getMask(List<Vote> votes) {
        long mask = 0;
        for (Vote vote : votes) {
            mask |= getMask(vote.operator());
        }
        return mask;
    }

    boolean isQuorum(int committeeId, long voterMask) {
        return voterMask != -1
                && Long.bitCount(voterMask) >= thresholdsByCommitteeId.getOrDefault(committeeId, Integer.MAX_VALUE);
    }

    private void updateUnconvicted() {
        unconvicted = maskByOperator.keySet().stream()
                .filter(operator -> !convicted.contains(operator))
                .collect(Collectors.toUnmodifiableSet());
    }
}

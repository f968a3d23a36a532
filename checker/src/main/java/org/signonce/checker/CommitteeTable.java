package org.signonce.checker;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.Bytes32;

/** The committees of the network, and the operators that the test declared as equivocators. Thread-safe. */
final class CommitteeTable {
    record Committee(int threshold, List<Bytes32> operators) {
        boolean isQuorum(long voterMask) {
            return Long.bitCount(voterMask) >= threshold;
        }

        /** Returns 2k - n. */
        int getQuorumOverlap() {
            return 2 * threshold - operators.size();
        }
    }

    private final Map<Integer, Committee> committees = new ConcurrentHashMap<>();
    private final Set<Bytes32> equivocators = ConcurrentHashMap.newKeySet();

    CommitteeTable(NetworkFacts facts) {
        for (NetworkFacts.CommitteeFacts committee : facts.committees()) {
            List<Bytes32> operators =
                    committee.operatorKeys().stream().map(Bytes32::parseHex).toList();
            addCommittee(committee.id(), new Committee(committee.threshold(), operators));
        }
    }

    void addCommittee(int committeeId, Committee committee) {
        committees.putIfAbsent(committeeId, committee);
    }

    /** An unregistered committee has no members, so no set of votes is its quorum. */
    Committee getCommittee(int committeeId) {
        Committee committee = committees.get(committeeId);
        return committee != null ? committee : new Committee(Integer.MAX_VALUE / 2, List.of());
    }

    void addEquivocator(Bytes32 operator) {
        equivocators.add(operator);
    }

    /** Returns whether fewer than 2k - n members of {@code committee} equivocate. */
    boolean isWithinFaultBound(Committee committee) {
        return committee.operators().stream().filter(equivocators::contains).count() < committee.getQuorumOverlap();
    }

    boolean isEquivocator(Bytes32 operator) {
        return equivocators.contains(operator);
    }
}

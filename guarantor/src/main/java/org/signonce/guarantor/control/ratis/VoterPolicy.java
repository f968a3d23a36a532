package org.signonce.guarantor.control.ratis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Chooses the next change to the set of voters. Each change replaces or adds one voter. */
public final class VoterPolicy {
    /** Any two majorities of an even number of voters share two, so one rolled-back disk cannot lose an update. */
    public static final int VOTER_COUNT = 4;

    private VoterPolicy() {}

    /**
     * Returns the next voters, or empty if no change is needed or possible.
     *
     * @param reachable the peer that each reachable node runs now
     * @param excludedNodeIds nodes that are draining, removed or unreachable for a long time
     */
    static Optional<List<Voter>> chooseNextVoters(
            List<Voter> voters, List<Voter> reachable, Set<String> excludedNodeIds) {
        for (Voter voter : voters) {
            for (Voter current : reachable) {
                if (current.nodeId().equals(voter.nodeId()) && current.diskId() != voter.diskId()) {
                    return Optional.of(replaceVoter(voters, voter, current));
                }
            }
        }
        Optional<Voter> spare = reachable.stream()
                .filter(candidate -> !excludedNodeIds.contains(candidate.nodeId()))
                .filter(candidate ->
                        voters.stream().noneMatch(voter -> voter.nodeId().equals(candidate.nodeId())))
                .findFirst();
        if (spare.isEmpty()) {
            return Optional.empty();
        }
        if (voters.size() < VOTER_COUNT) {
            List<Voter> next = new ArrayList<>(voters);
            next.add(spare.get());
            return Optional.of(next);
        }
        return voters.stream()
                .filter(voter -> excludedNodeIds.contains(voter.nodeId()))
                .findFirst()
                .map(voter -> replaceVoter(voters, voter, spare.get()));
    }

    private static List<Voter> replaceVoter(List<Voter> voters, Voter removed, Voter added) {
        return voters.stream()
                .map(voter -> voter.equals(removed) ? added : voter)
                .toList();
    }
}

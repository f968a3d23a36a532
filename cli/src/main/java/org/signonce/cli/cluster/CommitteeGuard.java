package org.signonce.cli.cluster;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Option;

/** Refuses a change that closes the last usable committee, after which no wallet could fund, send or renew a lock. */
final class CommitteeGuard {
    @Option(names = "--force", description = "Proceed even if no committee could take new locks afterwards.")
    private boolean isForced;

    /**
     * Protects the open committees that can certify or, while there are none, those that posted bonds would open.
     *
     * @param remainsUsable whether the change leaves a committee as it is
     */
    void requireRemainingCommittee(RegistryClient client, Predicate<Committee> remainsUsable) {
        NetworkPolicy policy = client.fetchPolicy();
        Set<PublicKey> excludedOperators = client.fetchExcludedOperators();
        List<Committee> committees = client.fetchRegistry().committees().stream()
                .filter(committee -> canCertify(excludedOperators, committee))
                .toList();
        List<Committee> open = listCommittees(committees, policy, CommitteeState.OPEN);
        List<Committee> usable = open.isEmpty() ? listCommittees(committees, policy, CommitteeState.UNDERBONDED) : open;
        if (!isForced && !usable.isEmpty() && usable.stream().noneMatch(remainsUsable)) {
            throw new IllegalArgumentException(
                    "no active committee meets the policy after this change, so no wallet could create a lock; first"
                            + " register a committee or post the bonds, or pass --force");
        }
    }

    /** Refuses a new committee that could never certify, because the votes of {@code excludedOperators} do not count. */
    static void requireQuorum(Set<PublicKey> excludedOperators, Committee committee, String remedy) {
        if (!canCertify(excludedOperators, committee)) {
            throw new IllegalArgumentException(
                    "nothing was changed: the new %s committee would have too few members that are not convicted or revoked; %s"
                            .formatted(CommitteeQuorum.of(committee), remedy));
        }
    }

    private static List<Committee> listCommittees(
            List<Committee> committees, NetworkPolicy policy, CommitteeState state) {
        return committees.stream()
                .filter(committee -> CommitteeStates.getState(policy, committee.id()) == state)
                .toList();
    }

    private static boolean canCertify(Set<PublicKey> excludedOperators, Committee committee) {
        return committee.size()
                        - committee.findMembers(excludedOperators::contains).size()
                >= committee.threshold();
    }
}

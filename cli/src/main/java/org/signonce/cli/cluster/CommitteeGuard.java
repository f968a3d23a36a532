package org.signonce.cli.cluster;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.Registry;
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
        Registry registry = client.fetchRegistry();
        List<Committee> open = listCommittees(registry, policy, CommitteeState.OPEN);
        List<Committee> usable = open.isEmpty() ? listCommittees(registry, policy, CommitteeState.UNDERBONDED) : open;
        if (!isForced && !usable.isEmpty() && usable.stream().noneMatch(remainsUsable)) {
            throw new IllegalArgumentException(
                    "no active committee meets the policy after this change, so no wallet could create a lock; first"
                            + " register a committee or post the bonds, or pass --force");
        }
    }

    /** Refuses a new committee that could never certify, because the votes of convicted operators do not count. */
    static void requireQuorum(Registry registry, Committee committee, String remedy) {
        if (!canCertify(registry, committee)) {
            throw new IllegalArgumentException(
                    "nothing was changed: the new %s committee would have too few members that are not convicted; %s"
                            .formatted(CommitteeQuorum.of(committee), remedy));
        }
    }

    private static List<Committee> listCommittees(Registry registry, NetworkPolicy policy, CommitteeState state) {
        return registry.committees().stream()
                .filter(committee -> CommitteeStates.getState(policy, committee.id()) == state)
                .filter(committee -> canCertify(registry, committee))
                .toList();
    }

    private static boolean canCertify(Registry registry, Committee committee) {
        Set<PublicKey> convicted =
                registry.convictions().stream().map(Evidence::operator).collect(Collectors.toSet());
        return committee.operators().stream()
                        .filter(key -> !convicted.contains(key))
                        .count()
                >= committee.threshold();
    }
}

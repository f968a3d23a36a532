package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce operator retire}. */
@Command(
        name = "retire",
        description =
                "Replace each committee of an operator by one without it, as the issuer. Existing locks stay spendable.")
@SuppressWarnings("NullAway.Init") // picocli injects the parameter.
final class RetireOperatorCommand implements Callable<Integer> {
    @Mixin
    private final RegistryOptions options = new RegistryOptions();

    @Parameters(paramLabel = "NAME", description = "The operator that leaves.")
    private String name;

    @Option(
            names = "--successor",
            paramLabel = "NAME",
            description = "A registered operator that becomes a member instead.")
    private @Nullable String successorName;

    @Option(
            names = "--threshold",
            paramLabel = "K",
            description = "Votes in a certificate. Default: the smallest k that does not lower 2k - n.")
    private @Nullable Integer threshold;

    @Override
    public Integer call() throws IOException {
        SigningKey issuerKey = options.readIssuerKey();
        try (RegistryClient registry = options.connect()) {
            options.runOnce(
                    null,
                    List.of("operator retire", name),
                    retry -> replaceCommittees(registry, issuerKey, retry.getNonce()));
        }
        return ExitCode.OK;
    }

    private void replaceCommittees(RegistryClient registry, SigningKey issuerKey, long nonce) {
        Map<PublicKey, String> names = registry.fetchOperatorNames();
        PublicKey operator = RegistryClient.findOperatorKey(names, name);
        PublicKey successor = successorName == null ? null : RegistryClient.findOperatorKey(names, successorName);
        List<Integer> committeeIds = BondView.fetch(registry, name, operator).unretiredCommitteeIds();
        Registry current = registry.fetchRegistry();
        Set<PublicKey> excludedOperators = registry.fetchExcludedOperators();
        // Every successor is checked before the first change.
        List<Committee> plans = current.committees().stream()
                .filter(committee -> committeeIds.contains(committee.id()))
                .map(committee -> planSuccessor(excludedOperators, committee, operator, successor))
                .toList();
        var text = new StringBuilder();
        for (Committee plan : plans) {
            Committee next =
                    findOrRegisterCommittee(registry, plan.operators(), CommitteeQuorum.of(plan), nonce, issuerKey);
            registry.applyOperation(new Operation.RetireCommittee(plan.id()), issuerKey);
            text.append("Replaced committee %d by %d, %s.%n"
                    .formatted(plan.id(), next.id(), CommitteeQuorum.of(next).describeTolerance()));
        }
        BondView bond = BondView.fetch(registry, name, operator);
        options.output.printResult(
                Map.of("retired_committee_ids", committeeIds, "bond", bond),
                text + "%s can leave %s.".formatted(name, bond.describeBondRelease()));
    }

    /** Returns the successor's terms under the ID of {@code committee}. */
    private Committee planSuccessor(
            Set<PublicKey> excludedOperators, Committee committee, PublicKey operator, @Nullable PublicKey successor) {
        List<PublicKey> members = Stream.concat(committee.operators().stream(), Stream.ofNullable(successor))
                .filter(member -> !member.equals(operator))
                .distinct()
                .toList();
        var plan = new Committee(
                committee.id(), members, chooseQuorum(committee, members.size()).threshold());
        CommitteeGuard.requireQuorum(
                excludedOperators,
                plan,
                "pass a --successor that is not convicted or revoked, or use 'committee register' and 'committee retire'");
        return plan;
    }

    private CommitteeQuorum chooseQuorum(Committee previous, int size) {
        int minThreshold = Math.ceilDiv(size + previous.getQuorumOverlap(), 2);
        if (threshold == null && minThreshold > size) {
            throw new IllegalArgumentException(
                    "the %d other members of committee %d cannot keep 2k - n at %d; pass --successor"
                            .formatted(size, previous.id(), previous.getQuorumOverlap()));
        }
        return new CommitteeQuorum(Objects.requireNonNullElse(threshold, minThreshold), size);
    }

    /** An open committee with these terms may be from an interrupted run. */
    private static Committee findOrRegisterCommittee(
            RegistryClient registry,
            List<PublicKey> members,
            CommitteeQuorum quorum,
            long nonce,
            SigningKey issuerKey) {
        List<Committee> committees = registry.fetchRegistry().committees();
        NetworkPolicy policy = registry.fetchPolicy();
        for (Committee committee : committees) {
            if (policy.isOpen(committee.id())
                    && committee.threshold() == quorum.threshold()
                    && Set.copyOf(committee.operators()).equals(Set.copyOf(members))) {
                return committee;
            }
        }
        var next = new Committee(
                committees.stream().mapToInt(Committee::id).max().orElseThrow() + 1, members, quorum.threshold());
        CommitteeCommand.submitRegistration(registry, next, nonce, issuerKey);
        return next;
    }
}

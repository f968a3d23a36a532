package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import org.signonce.cli.common.TextTable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signonce policy}. */
@Command(name = "policy", description = "Show and change the network's floor on 2k - n and its minimum bond.")
public final class PolicyCommand {
    private record PolicyView(
            int minQuorumOverlap,
            long minBond,
            long reversalWindowMillis,
            int rulesVersion,
            long rulesHeight,
            List<Integer> activeCommitteeIds) {}

    @Command(name = "show", description = "Print the policy, and the committees that meet it.")
    void showPolicy(@Mixin RegistryOptions options) throws IOException {
        try (RegistryClient registry = options.connect()) {
            printPolicy(options, registry.fetchPolicy());
        }
    }

    @Command(
            name = "raise-floor",
            description = "Raise the least 2k - n of a committee that takes new locks, as the issuer. It never falls.")
    void raiseFloor(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "OVERLAP", description = "The colluders that a double spend must need.")
                    int quorumOverlap,
            @Mixin CommitteeGuard guard)
            throws IOException {
        if (quorumOverlap < 1 || quorumOverlap > Committee.MAX_SIZE) {
            throw new IllegalArgumentException(
                    "OVERLAP must be in [1, %d], got %d".formatted(Committee.MAX_SIZE, quorumOverlap));
        }
        try (RegistryClient registry = options.connect()) {
            NetworkPolicy policy = registry.fetchActivePolicy();
            if (quorumOverlap < policy.minQuorumOverlap()) {
                throw new IllegalArgumentException("the floor is %d and cannot be lowered to %d"
                        .formatted(policy.minQuorumOverlap(), quorumOverlap));
            }
            guard.requireRemainingCommittee(registry, committee -> committee.getQuorumOverlap() >= quorumOverlap);
            changePolicy(options, registry, new Operation.SetMinQuorumOverlap(quorumOverlap));
        }
    }

    @Command(
            name = "set-min-bond",
            description = "Set the bond that each member of a committee needs for new locks, as the issuer.")
    void setMinBond(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "AMOUNT", description = "The minimum bond.") long amount,
            @Mixin CommitteeGuard guard)
            throws IOException {
        var operation = new Operation.SetMinBond(amount);
        try (RegistryClient registry = options.connect()) {
            NetworkPolicy policy = registry.fetchActivePolicy();
            guard.requireRemainingCommittee(
                    registry,
                    committee -> amount <= policy.minBond()
                            || committee.operators().stream()
                                    .allMatch(key ->
                                            registry.fetchBond(key).status().amount() >= amount));
            changePolicy(options, registry, operation);
        }
    }

    private static void changePolicy(RegistryOptions options, RegistryClient registry, Operation operation)
            throws IOException {
        registry.applyOperation(operation, options.readIssuerKey());
        printPolicy(options, registry.fetchPolicy());
    }

    private static void printPolicy(RegistryOptions options, NetworkPolicy policy) {
        var view = new PolicyView(
                policy.minQuorumOverlap(),
                policy.minBond(),
                policy.reversalWindowMillis(),
                policy.rulesVersion(),
                policy.rulesHeight(),
                policy.committees().stream()
                        .map(NetworkPolicy.CommitteeStatus::committeeId)
                        .filter(policy::isOpen)
                        .toList());
        var table = new TextTable("Floor on 2k - n", String.valueOf(view.minQuorumOverlap()));
        table.addRow("Minimum bond", view.minBond());
        table.addRow("Reversal window", view.reversalWindowMillis() / 1000 + " s");
        table.addRow("Ledger rules version", view.rulesVersion());
        table.addRow("Active committees", view.activeCommitteeIds().isEmpty() ? "none" : view.activeCommitteeIds());
        options.output.printResult(view, table.toString());
    }
}

package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.TextTable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code signonce policy}. */
@Command(name = "policy", description = "Show and change the network's floor on 2k - n, minimum bond and largest lock.")
public final class PolicyCommand {
    private record PolicyView(
            int minQuorumOverlap,
            long minBond,
            @Nullable Long maxLock,
            long reversalWindowMillis,
            int rulesVersion,
            long rulesHeight,
            List<Integer> activeCommitteeIds) {}

    @Command(name = "show", description = "Print the policy, and the committees that meet it.")
    void showPolicy(@Mixin RegistryOptions options) throws IOException {
        try (RegistryClient registry = options.connect()) {
            printPolicy(options, registry);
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

    @Command(
            name = "set-max-lock",
            description =
                    "Set the largest new lock, as the issuer. One payment takes up to 8 locks, and existing locks stay.")
    void setMaxLock(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "AMOUNT", description = "In minor units, or 'none' to remove the limit.")
                    String amount)
            throws IOException {
        if (!amount.matches("none|[1-9][0-9]{0,17}")) {
            throw new IllegalArgumentException(
                    "AMOUNT must be a positive whole number of minor units, or 'none', got '%s'".formatted(amount));
        }
        LockLimit limit = amount.equals("none") ? LockLimit.NONE : new LockLimit(Long.parseLong(amount));
        try (RegistryClient registry = options.connect()) {
            changePolicy(options, registry, new Operation.SetLockLimit(limit));
        }
    }

    private static void changePolicy(RegistryOptions options, RegistryClient registry, Operation operation)
            throws IOException {
        registry.applyOperation(operation, options.readIssuerKey());
        printPolicy(options, registry);
    }

    private static void printPolicy(RegistryOptions options, RegistryClient registry) {
        NetworkPolicy policy = registry.fetchPolicy();
        LockLimit limit = registry.fetchLockLimit();
        List<Integer> inactiveIds = registry.fetchRegistry().retiredCommitteeIds();
        var view = new PolicyView(
                policy.minQuorumOverlap(),
                policy.minBond(),
                limit.equals(LockLimit.NONE) ? null : limit.maxAmount(),
                policy.reversalWindowMillis(),
                policy.rulesVersion(),
                policy.rulesHeight(),
                policy.committees().stream()
                        .map(NetworkPolicy.CommitteeStatus::committeeId)
                        .filter(committeeId -> !inactiveIds.contains(committeeId))
                        .toList());
        var table = new TextTable("Floor on 2k - n", String.valueOf(view.minQuorumOverlap()));
        table.addRow("Minimum bond", view.minBond());
        table.addRow("Largest lock", Objects.toString(view.maxLock(), "no limit"));
        table.addRow("Reversal window", view.reversalWindowMillis() / 1000 + " s");
        table.addRow("Ledger rules version", view.rulesVersion());
        table.addRow("Active committees", view.activeCommitteeIds().isEmpty() ? "none" : view.activeCommitteeIds());
        options.output.printResult(view, table.toString());
    }
}

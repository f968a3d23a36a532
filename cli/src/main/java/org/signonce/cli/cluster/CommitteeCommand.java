package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce committee}. */
@Command(name = "committee", description = "List, register and retire committees on a running network.")
public final class CommitteeCommand {
    private static final String THRESHOLD_HELP =
            "Votes in a certificate. Default: the smallest k with k >= 0.6 n and 2k - n >= 3.";

    private record CommitteeRow(
            int id,
            int threshold,
            List<String> operators,
            List<String> revokedOperators,
            boolean retired,
            String state,
            int quorumOverlap,
            int toleratedFailures) {}

    @Command(name = "list", description = "List the registered committees. Only an active one takes new locks.")
    void listCommittees(@Mixin RegistryOptions options) throws IOException {
        try (RegistryClient registry = options.connect()) {
            List<Committee> committees = registry.fetchRegistry().committees();
            Map<PublicKey, String> names = registry.fetchOperatorNames();
            NetworkPolicy policy = registry.fetchPolicy();
            List<PublicKey> revokedKeys = registry.fetchRevokedKeys();
            List<CommitteeRow> rows = committees.stream()
                    .map(committee ->
                            createRow(committee, CommitteeStates.getState(policy, committee.id()), names, revokedKeys))
                    .toList();
            var table = new TextTable("ID", "QUORUM", "STATE", "COLLUDERS NEEDED", "MAY BE DOWN", "OPERATORS");
            rows.forEach(row -> table.addRow(
                    row.id(),
                    new CommitteeQuorum(row.threshold(), row.operators().size()),
                    row.state(),
                    row.quorumOverlap(),
                    row.toleratedFailures(),
                    row.operators().stream()
                            .map(name -> row.revokedOperators().contains(name) ? name + "(revoked)" : name)
                            .collect(Collectors.joining(" "))));
            options.output.printResult(Map.of("committees", rows), table.toString());
        }
    }

    @Command(
            name = "register",
            description = {
                "Register a committee of registered operators, as the issuer.",
                "It must meet the floor on 2k - n, and each member the minimum bond; see 'policy show'."
            })
    void registerCommittee(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "ID", description = "An unused committee ID.") int committeeId,
            @Option(names = "--operators", paramLabel = "NAME", split = ",", required = true, description = "Members.")
                    List<String> operatorNames,
            @Option(names = "--threshold", paramLabel = "K", description = THRESHOLD_HELP) @Nullable Integer threshold)
            throws IOException {
        CommitteeQuorum quorum = threshold == null
                ? CommitteeQuorum.createDefault(operatorNames.size())
                : new CommitteeQuorum(threshold, operatorNames.size());
        try (RegistryClient registry = options.connect()) {
            Map<PublicKey, String> names = registry.fetchOperatorNames();
            List<PublicKey> keys = operatorNames.stream()
                    .map(name -> RegistryClient.findOperatorKey(names, name))
                    .toList();
            var committee = new Committee(committeeId, keys, quorum.threshold());
            CommitteeGuard.requireQuorum(registry.fetchExcludedOperators(), committee, "choose other --operators");
            options.runOnce(null, List.of("committee register", committee), retry -> {
                long height = submitRegistration(registry, committee, retry.getNonce(), options.readIssuerKey());
                options.output.printResult(
                        Map.of("height", height, "threshold", quorum.threshold()),
                        "Registered committee %d, %s".formatted(committeeId, quorum.describeTolerance()));
            });
        }
    }

    @Command(
            name = "retire",
            description = "Refuse new locks for a committee, as the issuer. Its locks stay spendable.")
    void retireCommittee(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "ID", description = "Committee ID.") int committeeId,
            @Mixin CommitteeGuard guard)
            throws IOException {
        try (RegistryClient registry = options.connect()) {
            guard.requireRemainingCommittee(registry, committee -> committee.id() != committeeId);
            boolean wasRetired =
                    CommitteeStates.getState(registry.fetchPolicy(), committeeId) == CommitteeState.RETIRED;
            long height = registry.applyOperation(new Operation.RetireCommittee(committeeId), options.readIssuerKey());
            options.output.printResult(
                    Map.of("height", height, "already_retired", wasRetired),
                    wasRetired
                            ? "Committee %d was already retired".formatted(committeeId)
                            : "Retired committee " + committeeId);
        }
    }

    private static CommitteeRow createRow(
            Committee committee, CommitteeState state, Map<PublicKey, String> names, List<PublicKey> revokedKeys) {
        CommitteeQuorum quorum = CommitteeQuorum.of(committee);
        List<String> revokedNames = committee.operators().stream()
                .filter(revokedKeys::contains)
                .map(key -> names.getOrDefault(key, key.toString()))
                .toList();
        int toleratedFailures = quorum.getToleratedFailures() - revokedNames.size();
        return new CommitteeRow(
                committee.id(),
                committee.threshold(),
                committee.operators().stream()
                        .map(key -> names.getOrDefault(key, key.toString()))
                        .toList(),
                revokedNames,
                state == CommitteeState.RETIRED,
                state == CommitteeState.OPEN && toleratedFailures < 0 ? "no_quorum" : CommitteeStates.getName(state),
                quorum.getQuorumOverlap(),
                Math.max(0, toleratedFailures));
    }

    static long submitRegistration(RegistryClient registry, Committee committee, long nonce, SigningKey issuerKey) {
        return registry.applyOperation(
                registry.signOperation(new Operation.RegisterCommittee(committee), nonce, issuerKey),
                outcome -> outcome == Outcome.INVALID_TERMS
                        ? describePolicyViolation(registry, committee, registry.fetchOperatorNames())
                        : RegistryClient.describeRefusal(outcome));
    }

    private static CommandException describePolicyViolation(
            RegistryClient registry, Committee committee, Map<PublicKey, String> names) {
        NetworkPolicy policy = registry.fetchPolicy();
        if (committee.getQuorumOverlap() < policy.minQuorumOverlap()) {
            return new CommandException(
                    ExitCode.REFUSED,
                    "below_floor",
                    "a %s committee has 2k - n = %d, below the network's floor of %d; add operators or raise --threshold"
                            .formatted(
                                    CommitteeQuorum.of(committee),
                                    committee.getQuorumOverlap(),
                                    policy.minQuorumOverlap()));
        }
        String shortfalls = committee.operators().stream()
                .map(key -> Map.entry(
                        names.getOrDefault(key, key.toString()),
                        registry.fetchBond(key).status().amount()))
                .filter(bond -> bond.getValue() < policy.minBond())
                .map(bond -> "%s has %d".formatted(bond.getKey(), bond.getValue()))
                .collect(Collectors.joining(", "));
        return shortfalls.isEmpty()
                ? RegistryClient.describeRefusal(Outcome.INVALID_TERMS)
                : new CommandException(
                        ExitCode.REFUSED,
                        "underbonded",
                        "each member needs a bond of at least %d, but %s; run 'signonce bond post'"
                                .formatted(policy.minBond(), shortfalls));
    }
}

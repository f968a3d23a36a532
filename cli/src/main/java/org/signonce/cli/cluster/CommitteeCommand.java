package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.TextTable;
import org.signonce.cluster.QuorumRule;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce committee}. */
@Command(name = "committee", description = "List, register and retire committees on a running network.")
public final class CommitteeCommand {
    private record CommitteeRow(int id, int threshold, List<String> operators, boolean retired) {}

    @Command(name = "list", description = "List the registered committees.")
    void listCommittees(@Mixin RegistryOptions options) throws IOException {
        Registry registry = options.fetchRegistry();
        Map<PublicKey, String> names = listOperatorNames(options, registry);
        List<CommitteeRow> rows = registry.committees().stream()
                .map(committee -> new CommitteeRow(
                        committee.id(),
                        committee.threshold(),
                        committee.operators().stream()
                                .map(key -> names.getOrDefault(key, key.toString()))
                                .toList(),
                        registry.retiredCommitteeIds().contains(committee.id())))
                .toList();
        var table = new TextTable("ID", "QUORUM", "STATE", "OPERATORS");
        rows.forEach(row -> table.addRow(
                row.id(),
                row.threshold() + "-of-" + row.operators().size(),
                row.retired() ? "retired" : "active",
                String.join(" ", row.operators())));
        options.output.printResult(Map.of("committees", rows), table.toString());
    }

    @Command(name = "register", description = "Register a committee of registered operators, as the issuer.")
    void registerCommittee(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "ID", description = "An unused committee ID.") int committeeId,
            @Option(names = "--operators", paramLabel = "NAME", split = ",", required = true, description = "Members.")
                    List<String> operatorNames,
            @Option(
                            names = "--threshold",
                            paramLabel = "K",
                            description =
                                    "Votes in a certificate. Default: the smallest k with k >= 0.6 n and 2k - n >= 3.")
                    @Nullable
                    Integer threshold)
            throws IOException {
        QuorumRule rule = threshold == null
                ? QuorumRule.createDefault(operatorNames.size())
                : new QuorumRule(threshold, operatorNames.size());
        Map<PublicKey, String> names = listOperatorNames(options, options.fetchRegistry());
        List<PublicKey> keys =
                operatorNames.stream().map(name -> findOperatorKey(names, name)).toList();
        options.applyOperation(
                new Operation.RegisterCommittee(new Committee(committeeId, keys, rule.threshold())),
                "Registered committee %d, %s".formatted(committeeId, rule.describeTolerance()));
    }

    @Command(
            name = "retire",
            description = "Refuse new locks for a committee, as the issuer. Its locks stay spendable.")
    void retireCommittee(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "ID", description = "Committee ID.") int committeeId)
            throws IOException {
        options.applyOperation(new Operation.RetireCommittee(committeeId), "Retired committee " + committeeId);
    }

    private static Map<PublicKey, String> listOperatorNames(RegistryOptions options, Registry registry)
            throws IOException {
        Map<PublicKey, String> names = new LinkedHashMap<>();
        options.readNetwork().operators().forEach(operator -> names.put(operator.key(), operator.organization()));
        registry.joinedOperators().forEach(operator -> names.put(operator.key(), operator.organization()));
        return names;
    }

    private static PublicKey findOperatorKey(Map<PublicKey, String> names, String name) {
        return names.entrySet().stream()
                .filter(entry -> entry.getValue().equals(name))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        "operator '%s' is not registered; the operators are %s".formatted(name, names.values())));
    }
}

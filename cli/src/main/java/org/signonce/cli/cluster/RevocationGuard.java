package org.signonce.cli.cluster;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cluster.admin.CertificateAdmin;
import org.signonce.guarantor.control.admin.OperatorStatus;
import picocli.CommandLine.Option;

/** Refuses a revocation after which the operator lacks a majority of its shard map's voters, or the records of a shard. */
final class RevocationGuard {
    /** The nodes that a shard and a majority of the shard map's voters need. */
    private static final int MIN_RUNNING_NODES = 3;

    @Option(names = "--force", description = "Proceed even if the operator stops until its other nodes run again.")
    boolean isForced;

    @Option(
            names = "--accept-total-loss",
            description = "Proceed even if the operator can never vote for its existing locks again.")
    boolean acceptsTotalLoss;

    /**
     * Throws unless the operator continues without the node {@code name}.
     *
     * @param status null if the shard map has no leader
     * @param hasMapLog whether a running node holds the log of the shard map; one with a new disk does not, and is no voter
     */
    void requireRemainingQuorum(
            String name,
            List<CertificateAdmin.NodeCertificate> nodes,
            @Nullable OperatorStatus status,
            Predicate<String> hasMapLog) {
        if (acceptsTotalLoss || nodes.stream().anyMatch(node -> node.node().equals(name) && node.isRevoked())) {
            return;
        }
        Set<String> unrevokedNames = selectOtherNames(name, nodes, node -> !node.isRevoked());
        Set<String> runningNames = selectOtherNames(name, nodes, CertificateAdmin.NodeCertificate::isPresented);
        String shortage = runningNames.size() < MIN_RUNNING_NODES
                ? "only %d other nodes run, and the operator needs %d".formatted(runningNames.size(), MIN_RUNNING_NODES)
                : null;
        String loss = status != null
                ? describeLoss(status, name, unrevokedNames)
                : unrevokedNames.size() < Math.max(2, nodes.size() - 1)
                                || !runningNames.stream().allMatch(hasMapLog)
                        ? "the shard map has no leader, and may need this node for its majority"
                        : null;
        if (loss != null) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "too_few_nodes",
                    ("nothing was revoked, because the operator would lose its records for good: %s. First start the stopped nodes, and run 'signonce node replace' for each"
                                    + " revoked node, or wait about 30 s until a spare node has replaced it")
                            .formatted(shortage == null ? loss : shortage + "; " + loss));
        }
        String outage = shortage != null
                ? shortage
                : status == null ? "the shard map has no leader" : describeMissingQuorum(status, name, runningNames);
        if (outage != null && !isForced) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "too_few_nodes",
                    "nothing was revoked: %s; start or add a node first, or pass --force if the stopped nodes still have their disks"
                            .formatted(outage));
        }
    }

    /** A running member of a shard that does not serve may have a new disk, so {@code name} may hold its only records. */
    private static @Nullable String describeLoss(OperatorStatus status, String name, Set<String> unrevokedNames) {
        String missingQuorum = describeMissingQuorum(status, name, unrevokedNames);
        if (missingQuorum != null) {
            return missingQuorum;
        }
        for (OperatorStatus.Shard shard : status.shards()) {
            if (shard.members().contains(name) && shard.state() != OperatorStatus.ShardState.SERVING) {
                return "shard %s is %s, and may need the records of %s"
                        .formatted(shard.range(), shard.state().name().toLowerCase(Locale.ROOT), name);
            }
        }
        return null;
    }

    private static Set<String> selectOtherNames(
            String name,
            List<CertificateAdmin.NodeCertificate> nodes,
            Predicate<CertificateAdmin.NodeCertificate> filter) {
        return nodes.stream()
                .filter(filter)
                .map(CertificateAdmin.NodeCertificate::node)
                .filter(other -> !other.equals(name))
                .collect(Collectors.toSet());
    }

    private static @Nullable String describeMissingQuorum(
            OperatorStatus status, String name, Set<String> remainingNames) {
        long voterCount = remainingNames.stream().filter(status::isVoter).count();
        if (2 * voterCount <= status.voters().size()) {
            return "only %d of the shard map's %d voters would remain"
                    .formatted(voterCount, status.voters().size());
        }
        for (OperatorStatus.Shard shard : status.shards()) {
            if (shard.members().contains(name)) {
                long memberCount = shard.members().stream()
                        .filter(remainingNames::contains)
                        .count();
                if (2 * memberCount <= shard.members().size()) {
                    return "only %d of the %d members of shard %s would remain"
                            .formatted(memberCount, shard.members().size(), shard.range());
                }
            }
        }
        return null;
    }
}

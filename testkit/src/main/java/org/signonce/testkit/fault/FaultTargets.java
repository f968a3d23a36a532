package org.signonce.testkit.fault;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;
import org.signonce.testkit.workload.SiteSpec;

/**
 * Chooses the nodes of each fault. A drawn fault stays inside the fault model: an operator, a gateway group, a ledger
 * partition and the watchtowers each have one fault at a time, and every committee keeps k healthy operators. A fault
 * that names its node or its site only waits for those nodes. Thread-safe.
 */
final class FaultTargets {
    private final Deployment deployment;
    private final SiteSpec emulatedSites;
    private final Set<Integer> unreliableOperators;
    private final Set<NodeSpec> faultyNodes = new HashSet<>();
    private final Set<Integer> reconfiguringOperators = new HashSet<>();

    FaultTargets(Deployment deployment, SiteSpec emulatedSites, Set<Integer> unreliableOperators) {
        this.emulatedSites = emulatedSites;
        this.deployment = deployment;
        this.unreliableOperators = Set.copyOf(unreliableOperators);
    }

    /** Marks the returned nodes as faulty, or returns empty if the fault cannot start now. */
    synchronized Optional<List<NodeSpec>> acquireNodes(Action action, RandomGenerator random) {
        if (action.site() != null) {
            return tryAcquireAll(listSiteNodes(action.site(), action.role()));
        }
        List<NodeSpec> candidates = action.node() != null
                ? List.of(deployment.getNode(action.node()))
                : deployment.listNodes(action.resolveRole()).stream()
                        .filter(this::canFail)
                        .toList();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        NodeSpec node = candidates.get(random.nextInt(candidates.size()));
        boolean isWholeGroup = action.wholeGroup() || action.type() == FaultType.LEDGER_STALL;
        return tryAcquireAll(isWholeGroup ? deployment.listNodes(node.role(), node.group()) : List.of(node));
    }

    /** Marks nodes whose fault was chosen elsewhere. */
    synchronized void markFaulty(List<NodeSpec> nodes) {
        faultyNodes.addAll(nodes);
    }

    /** The sites of a host list are numbered in its order. Without them, the sites are the emulated ones. */
    List<NodeSpec> listSiteNodes(int site, @Nullable Role role) {
        List<String> declaredSites = deployment.nodes().stream()
                .map(NodeSpec::site)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        List<NodeSpec> nodes = deployment.nodes().stream()
                .filter(node -> role == null || node.role() == role)
                .filter(node -> site
                        == (declaredSites.isEmpty()
                                ? emulatedSites.findNodeSite(node.name())
                                : declaredSites.indexOf(node.site())))
                .toList();
        if (nodes.isEmpty()) {
            throw new ConfigException(
                    "a fault names site %d, which has no %s; the network has %d sites"
                            .formatted(
                                    site,
                                    role == null ? "node" : role,
                                    declaredSites.isEmpty() ? emulatedSites.count() : declaredSites.size()),
                    null);
        }
        return nodes;
    }

    private Optional<List<NodeSpec>> tryAcquireAll(List<NodeSpec> nodes) {
        if (nodes.stream().anyMatch(faultyNodes::contains)) {
            return Optional.empty();
        }
        faultyNodes.addAll(nodes);
        return Optional.of(nodes);
    }

    /** Marks {@code node} as faulty, unless that would leave the fault model. */
    synchronized boolean tryAcquireNode(NodeSpec node) {
        boolean isUnreliable = node.role() == Role.GUARANTOR && unreliableOperators.contains(node.group());
        return (isUnreliable || canFail(node)) && faultyNodes.add(node);
    }

    synchronized void freeNodes(List<NodeSpec> nodes) {
        nodes.forEach(faultyNodes::remove);
    }

    /** Chooses an operator for a reconfiguration. It may have a faulty node, and may get one meanwhile. */
    synchronized Optional<Integer> acquireOperator(Action action, RandomGenerator random) {
        String nodeName = action.node();
        List<Integer> candidates = IntStream.range(0, deployment.topology().operators())
                .filter(operator -> nodeName == null
                        ? !unreliableOperators.contains(operator) && countFaultyNodes(Role.GUARANTOR, operator) <= 1
                        : deployment.getNode(nodeName).group() == operator)
                .filter(operator -> !reconfiguringOperators.contains(operator))
                .boxed()
                .toList();
        if (candidates.isEmpty()) {
            return Optional.empty();
        }
        int operator = candidates.get(random.nextInt(candidates.size()));
        reconfiguringOperators.add(operator);
        return Optional.of(operator);
    }

    synchronized void freeOperator(int operator) {
        reconfiguringOperators.remove(operator);
    }

    private boolean canFail(NodeSpec node) {
        return switch (node.role()) {
            case GUARANTOR -> isHealthy(node.group()) && keepsEveryQuorum(node.group());
            case GATEWAY, LEDGER -> countFaultyNodes(node.role(), node.group()) == 0;
            case WATCHTOWER -> faultyNodes.stream().noneMatch(faulty -> faulty.role() == Role.WATCHTOWER);
        };
    }

    private boolean keepsEveryQuorum(int failingOperator) {
        Topology topology = deployment.topology();
        return IntStream.range(0, topology.committees())
                .mapToObj(topology::listCommitteeOperators)
                .filter(members -> members.contains(failingOperator))
                .allMatch(members -> members.stream().filter(this::isHealthy).count() > topology.threshold());
    }

    private boolean isHealthy(int operator) {
        return !unreliableOperators.contains(operator) && countFaultyNodes(Role.GUARANTOR, operator) == 0;
    }

    private long countFaultyNodes(Role role, int group) {
        return faultyNodes.stream()
                .filter(node -> node.role() == role && node.group() == group)
                .count();
    }
}

package org.signonce.cluster;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Describes what the loss of each declared site does to payments. */
public final class SiteTolerance {
    private SiteTolerance() {}

    /** Returns one sentence for each site of a genesis {@code deployment}. */
    public static List<String> describeLosses(Deployment deployment) {
        return listSites(deployment.nodes()).stream()
                .map(site -> "Without site %s, %s.".formatted(site, describeLoss(deployment, site)))
                .toList();
    }

    /** Returns the distinct declared sites of {@code nodes}. */
    public static List<String> listSites(List<NodeSpec> nodes) {
        return nodes.stream()
                .map(NodeSpec::site)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private static String describeLoss(Deployment deployment, String site) {
        Topology topology = deployment.topology();
        long maxLostCount = IntStream.range(0, topology.committees())
                .mapToLong(id -> topology.listCommitteeOperators(id).stream()
                        .filter(operator -> listSites(deployment.listNodes(Role.GUARANTOR, operator))
                                .contains(site))
                        .count())
                .max()
                .orElseThrow();
        long spareCount = topology.getQuorum().getToleratedFailures() - maxLostCount;
        if (spareCount < 0) {
            return "payments stop: a committee loses %d operators".formatted(maxLostCount);
        }
        if (listSites(deployment.listNodes(Role.GATEWAY, 0)).size() < Topology.GATEWAYS_PER_GROUP) {
            return "payments stop: a certificate must be durable in two sites";
        }
        return "payments continue with %d more of a committee's operators down".formatted(spareCount);
    }
}

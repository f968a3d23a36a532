package org.signonce.simulator.lanes;

import java.time.Duration;
import java.util.List;

/** Prints the requests and bytes of each role in one simulated network. See docs/lanes.md. */
public final class LaneExperiment {
    private LaneExperiment() {}

    /** Takes {@code K N NODES_PER_OPERATOR SHARDS GATEWAY_GROUPS USES_LANES RATE_PER_SECOND DURATION_MILLIS}. */
    public static void main(String[] arguments) {
        var shape = new LaneNetwork.Shape(
                Integer.parseInt(arguments[0]),
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[2]),
                Integer.parseInt(arguments[3]),
                Integer.parseInt(arguments[4]));
        int ratePerSecond = Integer.parseInt(arguments[6]);
        var counts = new RequestCounts(
                shape,
                Boolean.parseBoolean(arguments[5]),
                ratePerSecond,
                Duration.ofMillis(Long.parseLong(arguments[7])));
        System.out.printf("%s: success=%.4f%n", String.join(" ", arguments), counts.getSuccessRatio());
        for (String role : List.of("guarantor", "gateway", "ledger", "watchtower")) {
            double handledRate = counts.getHandledRates(role).values().stream()
                    .mapToDouble(Double::doubleValue)
                    .sum();
            System.out.printf(
                    "%s: nodes=%d handled_per_node_second=%.0f busiest=%.0f sent_per_node_second=%.0f handled_per_transfer=%.2f sent_bytes_per_transfer=%.0f%n   ",
                    role,
                    counts.countNodes(role),
                    handledRate,
                    counts.getMaxHandledRate(role),
                    counts.getSentRate(role) / counts.countNodes(role),
                    handledRate * counts.countNodes(role) / ratePerSecond,
                    counts.getSentBytesRate(role) / ratePerSecond);
            counts.getHandledRates(role).forEach((method, rate) -> System.out.printf(" %s=%.1f", method, rate));
            System.out.println();
        }
    }
}

package org.signonce.simulator.lanes;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** The messages of a network under a steady load. A role is the first part of a host name. */
final class RequestCounts {
    /** Stands for every method when a terminal is the caller. */
    static final String FROM_TERMINALS = "from terminals";

    private static final Duration WARM_UP = Duration.ofSeconds(1);

    private final LaneNetwork network;
    private final double seconds;
    private final Map<Endpoint, Map<String, Integer>> handledCountsByNode = new HashMap<>();
    private final Map<String, Long> sentRequestsByRole = new HashMap<>();
    private final Map<String, Long> sentBytesByRole = new HashMap<>();
    private final double successRatio;

    RequestCounts(LaneNetwork.Shape shape, boolean usesLanes, int ratePerSecond, Duration duration) {
        network = new LaneNetwork(shape);
        seconds = duration.toMillis() / 1e3;
        LaneTraffic traffic = new LaneTraffic(network, usesLanes);
        network.simulation.runFor(WARM_UP);
        traffic.runTaps(ratePerSecond, WARM_UP);
        Cancellable observation = network.simulation.getNetwork().addObserver(this::countMessage);
        traffic.runTaps(ratePerSecond, duration);
        observation.cancel();
        successRatio = traffic.measureSuccessRatio();
    }

    double getSuccessRatio() {
        return successRatio;
    }

    long countNodes(String role) {
        return network.simulation.getMachines().keySet().stream()
                .filter(endpoint -> getRole(endpoint).equals(role))
                .count();
    }

    /** Returns the requests per second that the average node of {@code role} handles, by method name. */
    SortedMap<String, Double> getHandledRates(String role) {
        SortedMap<String, Double> rates = new TreeMap<>();
        double nodeSeconds = countNodes(role) * seconds;
        handledCountsByNode.forEach((node, counts) -> {
            if (getRole(node).equals(role)) {
                counts.forEach((method, count) -> rates.merge(method, count / nodeSeconds, Double::sum));
            }
        });
        return rates;
    }

    /** Returns the requests per second that the busiest node of {@code role} handles, without those of {@code excludedMethods}. */
    double getMaxHandledRate(String role, String... excludedMethods) {
        return handledCountsByNode.entrySet().stream()
                        .filter(entry -> getRole(entry.getKey()).equals(role))
                        .mapToInt(entry -> entry.getValue().entrySet().stream()
                                .filter(count -> !List.of(excludedMethods).contains(count.getKey()))
                                .mapToInt(Map.Entry::getValue)
                                .sum())
                        .max()
                        .orElseThrow()
                / seconds;
    }

    /** Returns the requests per second of all nodes of {@code role}. */
    double getSentRate(String role) {
        return sentRequestsByRole.getOrDefault(role, 0L) / seconds;
    }

    /** Returns the bytes per second of all nodes of {@code role}, in the bodies of their requests and replies. */
    double getSentBytesRate(String role) {
        return sentBytesByRole.getOrDefault(role, 0L) / seconds;
    }

    private void countMessage(Message message) {
        String sourceRole = getRole(message.source());
        if (message.isRequest()) {
            String method = sourceRole.equals("terminal")
                    ? FROM_TERMINALS
                    : message.request().method().name();
            handledCountsByNode
                    .computeIfAbsent(message.destination(), _ -> new HashMap<>())
                    .merge(method, 1, Integer::sum);
            sentRequestsByRole.merge(sourceRole, 1L, Long::sum);
            sentBytesByRole.merge(sourceRole, (long) message.request().body().length, Long::sum);
        } else if (message.reply() instanceof CallResult.Success<byte[]>(byte[] body)) {
            sentBytesByRole.merge(sourceRole, (long) body.length, Long::sum);
        }
    }

    private static String getRole(Endpoint endpoint) {
        return endpoint.host().split("-", -1)[0];
    }
}

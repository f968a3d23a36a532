package org.signonce.cluster.console;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.signonce.cluster.Role;
import org.signonce.cluster.console.Snapshot.CommitteeView;
import org.signonce.cluster.console.Snapshot.Health;
import org.signonce.cluster.console.Snapshot.NodeView;
import org.signonce.cluster.console.Snapshot.OperatorView;

/** Collects the problems that decide the verdict. What the console has not measured is no problem. */
final class Diagnosis {
    /** Rates are judged over this time. */
    static final long WINDOW_MILLIS = 10_000;

    private static final double MAX_BACKLOG_AGE_SECONDS = 60;
    private static final double MIN_FAILED_COUNT = 3;
    private static final double MIN_OPERATOR_EXCESS_MILLIS = 100;
    private static final int DEGRADED_PERCENT = 1;
    private static final int FAILING_PERCENT = 50;

    private final List<Problem> problems = new ArrayList<>();

    /** Returns the problems that make payments fail first. */
    List<Problem> listProblems() {
        return problems.stream()
                .sorted(Comparator.comparing(problem -> problem.health() != Health.FAILED))
                .toList();
    }

    void checkNodes(List<NodeView> nodes) {
        List<NodeView> gateways =
                nodes.stream().filter(node -> node.role() == Role.GATEWAY).toList();
        if (!gateways.isEmpty() && gateways.stream().allMatch(node -> node.health() == Health.FAILED)) {
            addProblem("Gateways", "down", Health.FAILED, "none is ready, so no tap can be accepted");
        }
        nodes.stream()
                .filter(node -> node.health() == Health.FAILED)
                .forEach(node -> addProblem(node.name(), "down", Health.DEGRADED, node.state()));
    }

    void checkCommittees(List<CommitteeView> committees) {
        boolean hasOpenCommittee = committees.stream().anyMatch(CommitteeView::takesNewLocks);
        if (!hasOpenCommittee) {
            addProblem("Committees", "closed", Health.DEGRADED, "none takes new locks, so no wallet can be funded");
        }
        for (CommitteeView committee : committees) {
            // Wallets have left, or are leaving, a closed committee that has a successor.
            boolean isInUse = committee.takesNewLocks() || !hasOpenCommittee;
            String subject = "Committee " + committee.id();
            String counts = "%d of %d operators sign and %d must"
                    .formatted(committee.signingCount(), committee.members().size(), committee.threshold());
            if (committee.health() == Health.FAILED) {
                addProblem(
                        subject,
                        "quorum",
                        isInUse ? Health.FAILED : Health.DEGRADED,
                        counts + (isInUse ? ", so its wallets cannot pay" : ", so locks that remain in it cannot pay"));
            } else if (committee.health() != Health.OK && isInUse) {
                String effect = committee.health() == Health.UNKNOWN
                        ? "; the state of others is unknown"
                        : "; payments stop if it loses %d more".formatted(committee.spareCount() + 1);
                addProblem(subject, "members", Health.DEGRADED, counts + effect);
            }
        }
    }

    /** Adds what the state of the nodes does not explain. */
    void checkOperators(List<OperatorView> operators, List<CommitteeView> committees) {
        boolean hasOpenCommittee = committees.stream().anyMatch(CommitteeView::takesNewLocks);
        Set<String> namesInUse = committees.stream()
                .filter(committee -> committee.takesNewLocks() || !hasOpenCommittee)
                .flatMap(committee -> committee.members().stream().map(Snapshot.MemberView::name))
                .collect(Collectors.toSet());
        for (OperatorView operator : operators) {
            if (operator.state().equals(HealthRules.CONVICTED) && namesInUse.contains(operator.name())) {
                addProblem(
                        operator.name(),
                        "convicted",
                        Health.DEGRADED,
                        "convicted by evidence; its votes no longer count");
            } else if (operator.state().equals(HealthRules.KEY_REVOKED) && namesInUse.contains(operator.name())) {
                addProblem(
                        operator.name(),
                        "revoked",
                        Health.DEGRADED,
                        "its voting key is revoked; its votes no longer count for payments");
            } else if (operator.state().equals(HealthRules.SHARD_CLOSED)) {
                addProblem(operator.name(), "shard", Health.DEGRADED, "a shard has too few members to sign");
            }
        }
    }

    /** Names each operator that is far slower than the median one, unless its own state explains that. */
    void checkOperatorLatencies(Map<String, Double> meanMillisByOperator, List<OperatorView> operators) {
        List<Double> sortedMillis =
                meanMillisByOperator.values().stream().sorted().toList();
        meanMillisByOperator.forEach((name, meanMillis) -> {
            double medianMillis = sortedMillis.get((sortedMillis.size() - 1) / 2);
            if (meanMillis >= Math.max(2 * medianMillis, medianMillis + MIN_OPERATOR_EXCESS_MILLIS)
                    && operators.stream()
                            .noneMatch(
                                    operator -> operator.name().equals(name) && operator.health() == Health.FAILED)) {
                addProblem(
                        name,
                        "slow",
                        Health.DEGRADED,
                        "slow: its votes take %.0f ms, and those of the median operator %.0f ms"
                                .formatted(meanMillis, medianMillis));
            }
        });
    }

    void checkLedger(List<Integer> silentPartitions, double batchAgeSeconds, long batchIntervalMillis) {
        String effect = ", so settlement, refunds and top-ups wait; taps do not need it";
        silentPartitions.forEach(partition ->
                addProblem("Ledger partition " + partition, "down", Health.DEGRADED, "not serving" + effect));
        if (silentPartitions.isEmpty() && batchAgeSeconds > 10 + 2e-3 * (double) batchIntervalMillis) {
            addProblem("Ledger", "stalled", Health.DEGRADED, "no new batch" + effect);
        }
    }

    /** Takes the samples of the last {@link #WINDOW_MILLIS}, oldest first. */
    void checkPayments(List<GatewayActivity.Rates> window) {
        if (window.isEmpty()) {
            return;
        }
        checkFailures(window);
        double slow = window.stream()
                .mapToDouble(GatewayActivity.Rates::slowPerSecond)
                .sum();
        if (isSignificant(slow, window) && 100 * slow > DEGRADED_PERCENT * sumAccepted(window)) {
            addProblem("Payments", "slow", Health.DEGRADED, "more than 1% take longer than 300 ms");
        }
        GatewayActivity.Rates newest = window.getLast();
        long refusedPercent = 100 - Math.round(newest.admitPercent());
        // Without a quorum payments pile up, so the gateways' advice is an effect of that problem.
        boolean lacksQuorum = problems.stream()
                .anyMatch(problem -> problem.kind().equals("quorum") && problem.health() == Health.FAILED);
        if (refusedPercent > 0 && !lacksQuorum && holdsForMost(window, rates -> rates.admitPercent() < 100)) {
            addShare(
                    "overload",
                    refusedPercent,
                    "gateways are overloaded and advise terminals to refuse %d%% of taps".formatted(refusedPercent));
        }
        if (newest.backlogAgeSeconds() > MAX_BACKLOG_AGE_SECONDS) {
            addProblem("Payments", "backlog", Health.DEGRADED, "some have waited over a minute to reach the ledger");
        }
    }

    private void checkFailures(List<GatewayActivity.Rates> window) {
        Map<String, Double> failures = new TreeMap<>();
        window.forEach(
                rates -> rates.failuresByCode().forEach((code, rate) -> failures.merge(code, rate, Double::sum)));
        double failed = window.stream()
                .mapToDouble(GatewayActivity.Rates::failedPerSecond)
                .sum();
        double accepted = sumAccepted(window);
        if (isSignificant(failed, window)) {
            long percent = (long) (100 * failed / (failed + accepted));
            String code = Collections.max(failures.entrySet(), Map.Entry.comparingByValue())
                    .getKey();
            addShare("failures", percent, "%d%% fail, most often with %s".formatted(percent, code));
        }
    }

    private static double sumAccepted(List<GatewayActivity.Rates> window) {
        return window.stream()
                .mapToDouble(GatewayActivity.Rates::acceptedPerSecond)
                .sum();
    }

    private static boolean isSignificant(double rateSum, List<GatewayActivity.Rates> window) {
        return rateSum / window.size() * (double) WINDOW_MILLIS / 1e3 >= MIN_FAILED_COUNT;
    }

    private static boolean holdsForMost(
            List<GatewayActivity.Rates> window, Predicate<GatewayActivity.Rates> condition) {
        return window.stream().filter(condition).count() > Math.max(2, window.size() / 2);
    }

    private void addShare(String kind, long percent, String message) {
        if (percent >= DEGRADED_PERCENT) {
            problems.add(new Problem(
                    "Payments", kind, percent >= FAILING_PERCENT ? Health.FAILED : Health.DEGRADED, message, percent));
        }
    }

    private void addProblem(String subject, String kind, Health health, String message) {
        problems.add(new Problem(subject, kind, health, message));
    }
}

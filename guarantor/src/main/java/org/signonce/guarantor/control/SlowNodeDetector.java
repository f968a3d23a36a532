package org.signonce.guarantor.control;

import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.member.DelayReport;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Finds the nodes that answer but persistently delay commits, and those that can take their place. A node's delay is that of its own
 * event loop, or the time for which commits wait for it alone if that is longer. The first also exists for a spare, and the second
 * includes the disk and the network. A node without commits adds how much longer its fsync takes than the fastest acknowledgments.
 */
final class SlowNodeDetector {
    /** A slow node has this multiple of the delay of its median peer, and of the node that replaces it. */
    private static final int MIN_DELAY_RATIO = 3;

    /** A slow node's delay is this multiple of the time that the fastest member of another primary needs. */
    private static final int MIN_COMMIT_RATIO = 2;

    /** Even a slow node replaces one that has this multiple of its delay. */
    private static final int FAR_SLOWER_RATIO = 8;

    /** Fewer records in the period of a report say too little, and gain too little. */
    private static final int MIN_COMMITTED_RECORDS = 12;

    private static final long MAX_REPORT_AGE_MILLIS = 1_500;

    /** For this long after it was found slow with shards, a node replaces no other. Without load it looks faster than it is. */
    private static final long EXCLUSION_MILLIS = 5_000;

    /** For this long after it was slow, rebalancing gives a node no shard. */
    private static final long AVOIDANCE_MILLIS = 30_000;

    /** If a node is slow again this soon after it was given a shard, both of its periods double. */
    private static final long RELAPSE_MILLIS = 15_000;

    private static final int MAX_DOUBLINGS = 5;

    private record Report(DelayReport delays, long receiptMillis) {}

    private static final class History {
        long slowMillis = Long.MIN_VALUE;
        long slowSinceMillis;
        long detectionMillis = Long.MIN_VALUE;
        long assignmentMillis = Long.MIN_VALUE;
        int doublingCount;
    }

    private final Environment environment;
    private final ControllerConfig config;
    private final Runnable onSlowNode;
    private final Map<String, Report> reports = new TreeMap<>();
    private final Map<String, History> histories = new TreeMap<>();
    private final Set<String> pendingNodeIds = new HashSet<>();

    SlowNodeDetector(Environment environment, ControllerConfig config, Runnable onSlowNode) {
        this.environment = environment;
        this.config = config;
        this.onSlowNode = onSlowNode;
    }

    /** A node before 0.6.0 gives no report. It can be found slow by its primaries' reports, but replaces no other node. */
    void pollNode(NodeEntry node) {
        if (!pendingNodeIds.add(node.nodeId())) {
            return;
        }
        Duration timeout = Duration.ofMillis(config.failureTimeoutMillis());
        environment.getNetwork().call(node.endpoint(), MemberMethods.GET_DELAYS, Empty.INSTANCE, timeout, result -> {
            pendingNodeIds.remove(node.nodeId());
            if (result instanceof CallResult.Success<DelayReport>(DelayReport delays)) {
                reports.put(node.nodeId(), new Report(delays, environment.getMonotonicMillis()));
                List<String> slowNodeIds = listSlowNodes();
                slowNodeIds.forEach(this::recordSlowNode);
                if (!slowNodeIds.isEmpty()) {
                    onSlowNode.run();
                }
            }
        });
    }

    /** Notes the nodes that have become a member or a primary. */
    void recordAssignments(ShardMap previous, ShardMap current) {
        histories.keySet().removeIf(nodeId -> current.findNode(nodeId).isEmpty());
        histories.forEach((nodeId, history) -> {
            if (countRoles(current, nodeId) > countRoles(previous, nodeId)) {
                history.assignmentMillis = environment.getMonotonicMillis();
            }
        });
    }

    /** Returns the nodes that are slow now, the slowest first. */
    List<String> listSlowNodes() {
        long minReceiptMillis = environment.getMonotonicMillis() - MAX_REPORT_AGE_MILLIS;
        reports.values().removeIf(report -> report.receiptMillis() < minReceiptMillis);
        if (streamReports().mapToLong(DelayReport::committedRecordCount).sum() < MIN_COMMITTED_RECORDS) {
            return List.of();
        }
        return Stream.concat(
                        reports.keySet().stream(),
                        streamReports()
                                .flatMap(report -> report.commitDelays().stream())
                                .map(DelayReport.CommitDelay::nodeId))
                .distinct()
                .filter(this::isSlow)
                .sorted(Comparator.comparingLong(this::getPersistentMicros).reversed())
                .toList();
    }

    /** Returns whether {@code nodeId} is clearly faster than {@code slowNodeId}, and has not been slow a moment ago. */
    boolean canReplace(String nodeId, String slowNodeId) {
        return reports.containsKey(nodeId)
                && !isWithinPeriod(nodeId, history -> history.detectionMillis, EXCLUSION_MILLIS)
                && (isClearlyFaster(getMeanMicros(nodeId), getPersistentMicros(slowNodeId))
                        || FAR_SLOWER_RATIO * getMeanMicros(nodeId) <= getPersistentMicros(slowNodeId));
    }

    /** Returns whether the node has the memory for a shard of {@code lockCount} locks, and can copy all of it in a few seconds. */
    boolean canCopy(String nodeId, long lockCount) {
        Report report = reports.get(nodeId);
        return report != null && lockCount < report.delays().maxCopiedLockCount();
    }

    /** Returns for how long a node that is slow now has been found slow. */
    long getSlowDurationMillis(String nodeId) {
        History history = histories.get(nodeId);
        return history == null ? 0 : history.slowMillis - history.slowSinceMillis;
    }

    boolean isAvoided(String nodeId) {
        return isWithinPeriod(nodeId, history -> history.slowMillis, AVOIDANCE_MILLIS);
    }

    long getMeanMicros(String nodeId) {
        return getDelayMicros(nodeId, DelayReport.Delay::meanMicros);
    }

    long getPersistentMicros(String nodeId) {
        return getDelayMicros(nodeId, DelayReport.Delay::persistentMicros);
    }

    private boolean isSlow(String nodeId) {
        long delayMicros = getPersistentMicros(nodeId);
        if (delayMicros < getThresholdMicros()) {
            return false;
        }
        Map<String, Report> peerReports = new TreeMap<>(reports);
        peerReports.remove(nodeId);
        // In an overload of all nodes even the fastest member is late, and which one is the last is chance.
        long fastestMicros = getFirstAcknowledgementMicros(peerReports.values());
        return !peerReports.isEmpty()
                && isClearlyFaster(
                        computeMedian(peerReports.keySet().stream().mapToLong(this::getMeanMicros)), delayMicros)
                && MIN_COMMIT_RATIO * fastestMicros <= delayMicros;
    }

    /** Returns the lower median, or 0 without values. */
    private static long computeMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }

    private boolean isClearlyFaster(long delayMicros, long slowDelayMicros) {
        return delayMicros < getThresholdMicros() && MIN_DELAY_RATIO * delayMicros <= slowDelayMicros;
    }

    private long getThresholdMicros() {
        return config.slowMemberDelayMillis() * 1_000L;
    }

    private long getDelayMicros(String nodeId, ToLongFunction<DelayReport.Delay> statistic) {
        Report ownReport = reports.get(nodeId);
        double commitMicros = streamReports()
                .flatMap(report -> report.commitDelays().stream())
                .filter(commitDelay -> commitDelay.nodeId().equals(nodeId))
                .mapToLong(commitDelay -> statistic.applyAsLong(commitDelay.delay()))
                .average()
                .orElse(0);
        if (ownReport == null) {
            return (long) commitMicros;
        }
        long diskMicros = statistic.applyAsLong(ownReport.delays().idleSyncDelay())
                - getFirstAcknowledgementMicros(reports.values());
        return Math.max(
                Math.max((long) commitMicros, diskMicros),
                statistic.applyAsLong(ownReport.delays().loopDelay()));
    }

    private static long getFirstAcknowledgementMicros(Collection<Report> nodeReports) {
        return computeMedian(nodeReports.stream()
                .map(Report::delays)
                .filter(report -> report.committedRecordCount() > 0)
                .mapToLong(DelayReport::firstAcknowledgementMicros));
    }

    private void recordSlowNode(String nodeId) {
        long nowMillis = environment.getMonotonicMillis();
        History history = histories.computeIfAbsent(nodeId, _ -> new History());
        boolean isMember = streamReports()
                .flatMap(report -> report.commitDelays().stream())
                .anyMatch(commitDelay -> commitDelay.nodeId().equals(nodeId));
        if (isMember && history.detectionMillis == Long.MIN_VALUE) {
            history.detectionMillis = nowMillis;
        } else if (isMember && history.assignmentMillis > history.detectionMillis + EXCLUSION_MILLIS / 2) {
            history.detectionMillis = nowMillis;
            // An earlier assignment is a move that had begun before the last detection.
            history.doublingCount = nowMillis - history.assignmentMillis < RELAPSE_MILLIS
                    ? Math.min(MAX_DOUBLINGS, history.doublingCount + 1)
                    : 0;
        }
        if (history.slowMillis < nowMillis - MAX_REPORT_AGE_MILLIS) {
            history.slowSinceMillis = nowMillis;
        }
        history.slowMillis = nowMillis;
    }

    private boolean isWithinPeriod(String nodeId, ToLongFunction<History> startMillis, long periodMillis) {
        History history = histories.get(nodeId);
        return history != null
                && startMillis.applyAsLong(history)
                        > environment.getMonotonicMillis() - (periodMillis << history.doublingCount);
    }

    private Stream<DelayReport> streamReports() {
        return reports.values().stream().map(Report::delays);
    }

    private static long countRoles(ShardMap map, String nodeId) {
        return map.shards().stream()
                .map(ShardConfiguration::getNodeIds)
                .filter(nodeIds -> nodeIds.contains(nodeId))
                .mapToLong(nodeIds -> nodeIds.getFirst().equals(nodeId) ? 2 : 1)
                .sum();
    }
}

package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.runtime.Environment;

/** Measures the delays of a {@link DelayReport}. Its timer runs only while a controller asks for reports, which it does under load. */
final class DelayMeter {
    private static final long PROBE_INTERVAL_NANOS = 20_000_000;

    /** Outlasts a change of the shard map's leader. */
    private static final long PROBE_DURATION_MILLIS = 3_000;

    private final Environment environment;
    private final LockStore store;
    private final SampleWindow loopDelays = new SampleWindow();
    private final SampleWindow firstAcknowledgements = new SampleWindow();
    private final SampleWindow committedRecords = new SampleWindow();
    private final Map<String, SampleWindow> commitDelaysByNode = new TreeMap<>();
    private boolean isProbing;
    private boolean hasCommitted;
    private boolean isSyncing;
    private long syncStartNanos;
    private long lastSyncNanos;
    private long previousSyncNanos;
    private long probeEndMillis;

    DelayMeter(Environment environment, LockStore store) {
        this.store = store;
        this.environment = environment;
    }

    /** Records how much later than all other members {@code nodeId} has acknowledged a commit, or 0 if it was not the last. */
    void recordAcknowledgement(String nodeId, long delayNanos) {
        commitDelaysByNode
                .computeIfAbsent(nodeId, _ -> new SampleWindow())
                .addWait(environment.getMonotonicMillis(), delayNanos / 1_000);
    }

    void recordCommit(int recordCount, long firstAcknowledgementNanos) {
        hasCommitted = true;
        firstAcknowledgements.addSample(environment.getMonotonicMillis(), firstAcknowledgementNanos / 1_000);
        committedRecords.addSample(environment.getMonotonicMillis(), recordCount);
    }

    /** Notes a commit of which this node is a backup, so that its primary measures this node's disk. */
    void recordReplication() {
        hasCommitted = true;
    }

    DelayReport createReport(long maxCopiedLockCount) {
        long nowMillis = environment.getMonotonicMillis();
        probeEndMillis = nowMillis + PROBE_DURATION_MILLIS;
        if (!isProbing) {
            runProbes(environment.getMonotonicNanos());
        }
        commitDelaysByNode.values().removeIf(window -> window.isEmpty(nowMillis));
        return new DelayReport(
                loopDelays.getDelay(nowMillis),
                commitDelaysByNode.entrySet().stream()
                        .map(entry -> new DelayReport.CommitDelay(
                                entry.getKey(), entry.getValue().getDelay(nowMillis)))
                        .toList(),
                firstAcknowledgements.getDelay(nowMillis).meanMicros(),
                committedRecords.getSum(nowMillis),
                maxCopiedLockCount,
                probeIdleDisk());
    }

    /** No commit shows the disk of a spare, so it times an empty one for each report. */
    private DelayReport.Delay probeIdleDisk() {
        if (hasCommitted) {
            hasCommitted = false;
            lastSyncNanos = 0;
            previousSyncNanos = 0;
            return new DelayReport.Delay(0, 0);
        }
        long nowNanos = environment.getMonotonicNanos();
        if (!isSyncing) {
            isSyncing = true;
            syncStartNanos = nowNanos;
            store.append(new LogEntry.Spends(store.getFloorMillis(), LockStore.getTimeSeconds(environment), List.of()));
            store.awaitDurable(() -> {
                isSyncing = false;
                previousSyncNanos = lastSyncNanos;
                lastSyncNanos = environment.getMonotonicNanos() - syncStartNanos;
            });
        }
        long pendingNanos = nowNanos - syncStartNanos;
        return new DelayReport.Delay(
                Math.max(pendingNanos, lastSyncNanos) / 1_000,
                Math.max(pendingNanos, Math.min(lastSyncNanos, previousSyncNanos)) / 1_000);
    }

    /** Each probe that became due during a stall counts, as a request at that time would. */
    private void runProbes(long firstDueNanos) {
        long nowNanos = environment.getMonotonicNanos();
        long dueNanos = Math.max(firstDueNanos, nowNanos - SampleWindow.DURATION_MILLIS * 1_000_000);
        for (; dueNanos <= nowNanos; dueNanos += PROBE_INTERVAL_NANOS) {
            loopDelays.addSample(Math.floorDiv(dueNanos, 1_000_000L), (nowNanos - dueNanos) / 1_000);
        }
        isProbing = environment.getMonotonicMillis() < probeEndMillis;
        if (isProbing) {
            long nextDueNanos = dueNanos;
            environment.schedule(Duration.ofNanos(nextDueNanos - nowNanos), () -> runProbes(nextDueNanos));
        }
    }
}

package org.signonce.simulator.network;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Counts the batch intervals during which a failed tap can return: the ledger, one gateway, k operators and the terminals are ready, and no
 * fault hits them. A failed tap's deadline runs only in these intervals.
 */
final class AvailabilityClock {
    private static final int SAMPLES_PER_BATCH = 20;
    private static final Duration SAMPLE_INTERVAL =
            Duration.ofMillis(NetworkScenario.BATCH_INTERVAL_MILLIS).dividedBy(SAMPLES_PER_BATCH);

    private final Testbed testbed;
    private final Servers servers;
    private final Runnable onAvailableBatch;

    /** The available samples since the last unavailable one or the last counted interval. */
    private int sampleCount;

    private boolean isStopped;

    AvailabilityClock(Testbed testbed, Servers servers, Runnable onAvailableBatch) {
        this.testbed = testbed;
        this.servers = servers;
        this.onAvailableBatch = onAvailableBatch;
    }

    void start() {
        testbed.simulation.schedule(SAMPLE_INTERVAL, () -> {
            if (isStopped) {
                return;
            }
            sampleCount = isAvailable() ? sampleCount + 1 : 0;
            if (sampleCount == SAMPLES_PER_BATCH) {
                sampleCount = 0;
                onAvailableBatch.run();
            }
            start();
        });
    }

    void stop() {
        isStopped = true;
    }

    private boolean isAvailable() {
        NetworkScenario.Operators operators = testbed.scenario.operators();
        long failedOperatorCount = testbed.directory.operators().stream()
                .map(NetworkDirectory.Operator::organization)
                .filter(organization -> !listHosts(organization).stream().allMatch(this::isHealthy))
                .count();
        int erraticCount = operators.behavior() == NetworkScenario.Behavior.ERRATIC ? operators.colluderCount() : 0;
        Predicate<Host> isRunning = host -> host.machine.isRunning() && !testbed.faultHistory.isHit(host);
        return failedOperatorCount + erraticCount <= operators.committeeSize() - operators.threshold()
                && listHosts("ledger").stream().allMatch(this::isHealthy)
                && listHosts(Testbed.ACQUIRER).stream().anyMatch(this::isHealthy)
                && testbed.listHosts(endpoint -> endpoint.host().startsWith("terminal")).stream()
                        .allMatch(isRunning);
    }

    private List<Host> listHosts(String organization) {
        return testbed.listHosts(endpoint -> endpoint.organization().equals(organization));
    }

    private boolean isHealthy(Host host) {
        return servers.isReady(host) && !testbed.faultHistory.isHit(host);
    }
}

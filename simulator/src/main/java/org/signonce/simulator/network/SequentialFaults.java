package org.signonce.simulator.network;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Kills, powers off, pauses or isolates one random node after another, for the deadlines that hold with any one node down. */
final class SequentialFaults {
    /** Exceeds the deadline for evidence, so that waiting for the node misses it. */
    private static final long MAX_OUTAGE_MILLIS = 9_000;

    private final Testbed testbed;
    private final Supplier<Host> hostSource;
    private final long endNanos;

    SequentialFaults(Testbed testbed, Supplier<Host> hostSource) {
        this.testbed = testbed;
        this.hostSource = hostSource;
        endNanos = testbed.simulation.getNowNanos() + NetworkScenario.TRAFFIC_MILLIS * 1_000_000;
    }

    /** Schedules the next fault after the scenario's gap. */
    void start() {
        testbed.simulation.schedule(Duration.ofMillis(testbed.scenario.faultGapMillis()), () -> {
            if (testbed.simulation.getNowNanos() < endNanos) {
                injectFault(testbed.drawElement(testbed.scenario.faults()), hostSource.get());
            }
        });
    }

    private void injectFault(FaultKind kind, Host host) {
        Duration duration = testbed.drawDelay(testbed.random.nextInt(3) == 0 ? 300 : MAX_OUTAGE_MILLIS);
        Runnable repair = beginOutage(kind, host);
        testbed.counters.increment("fault", kind);
        testbed.counters.increment("outage." + host.machine.getEndpoint().host());
        testbed.faultHistory.recordFault(kind, host);
        testbed.faultHistory.recordOutage(host, duration);
        testbed.faultHistory.beginFault(host);
        testbed.simulation.schedule(duration, () -> {
            testbed.faultHistory.endFault(host);
            repair.run();
            start();
        });
    }

    /** Returns the action that ends the outage. */
    private Runnable beginOutage(FaultKind kind, Host host) {
        if (kind == FaultKind.PAUSE) {
            host.machine.pause();
            return host.machine::resume;
        }
        if (kind == FaultKind.PARTITION) {
            testbed.simulation.getNetwork().isolate(List.of(host.machine.getEndpoint()));
            return testbed.simulation.getNetwork()::heal;
        }
        if (kind == FaultKind.KILL) {
            host.machine.kill();
        } else if (kind == FaultKind.POWER_LOSS) {
            host.machine.losePower();
        } else {
            throw new IllegalArgumentException("kind must be an outage of one node, got " + kind);
        }
        host.beginOutage();
        return host::endOutage;
    }
}

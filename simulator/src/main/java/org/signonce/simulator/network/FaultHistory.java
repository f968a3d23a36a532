package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** When faults were active, for the rules whose deadlines hold only while the nodes can reach one another. */
final class FaultHistory {
    /** A call that a fault swallowed is repeated only after its timeout of up to 10 s. */
    static final Duration RECOVERY_TIME = Duration.ofSeconds(15);

    private record Outage(Endpoint node, long startNanos, long endNanos) {}

    private final Simulation simulation;
    private final List<Outage> outages = new ArrayList<>();
    private final List<String> entries = new ArrayList<>();

    /** One element for each active fault that hits only one host. */
    private final List<Host> hitHosts = new ArrayList<>();

    private long recoveredNanos;
    private int activeFaultCount;

    FaultHistory(Simulation simulation) {
        this.simulation = simulation;
    }

    void recordFault(FaultKind kind, Host host) {
        entries.add("%d:%s:%s"
                .formatted(
                        simulation.getNowNanos() / 1_000_000,
                        kind,
                        host.machine.getEndpoint().host()));
        recordDisruption();
    }

    /** Notes that {@code host} is down from now on for {@code duration}. */
    void recordOutage(Host host, Duration duration) {
        long nowNanos = simulation.getNowNanos();
        outages.add(new Outage(host.machine.getEndpoint(), nowNanos, nowNanos + duration.toNanos()));
    }

    /** Returns whether {@link #recordOutage} has named {@code node} for a time within {@code margin} of {@code timeNanos}. */
    boolean wasDown(Endpoint node, long timeNanos, Duration margin) {
        return outages.stream()
                .anyMatch(outage -> outage.node().equals(node)
                        && outage.startNanos() - margin.toNanos() <= timeNanos
                        && timeNanos <= outage.endNanos() + margin.toNanos());
    }

    void recordDisruption() {
        recoveredNanos = simulation.getNowNanos() + RECOVERY_TIME.toNanos();
    }

    /** Begins a fault that may hit any host. */
    void beginFault() {
        activeFaultCount++;
    }

    void endFault() {
        activeFaultCount--;
        recordDisruption();
    }

    /** Begins a fault that hits only {@code host}. */
    void beginFault(Host host) {
        beginFault();
        hitHosts.add(host);
    }

    void endFault(Host host) {
        endFault();
        hitHosts.remove(host);
    }

    boolean isHit(Host host) {
        return activeFaultCount > hitHosts.size() || hitHosts.contains(host);
    }

    boolean hasActiveFault() {
        return activeFaultCount > 0;
    }

    /** Returns whether there has been no fault since {@link #RECOVERY_TIME} before {@code timeNanos}. */
    boolean isHealthySince(long timeNanos) {
        return activeFaultCount == 0 && recoveredNanos <= timeNanos;
    }

    @Override
    public String toString() {
        return entries.toString();
    }
}

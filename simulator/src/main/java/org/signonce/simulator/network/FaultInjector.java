package org.signonce.simulator.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;

/** Injects overlapping faults into any role, within the fault model of one lost or old disk per group. */
final class FaultInjector {
    private static final long MAX_FAULT_MILLIS = 4_000;
    private static final int BURST_TAP_COUNT = 40;
    private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofDays(1).toMillis();

    private final Testbed testbed;
    private final SimulatedNetwork network;
    private final BooleanSupplier reconfigureShard;
    private final Runnable startTap;
    private final Set<String> groupsWithLostDisk = new HashSet<>();
    private final Map<Endpoint, SimulatedDisk> backups = new HashMap<>();
    private int activeFaultCount;

    FaultInjector(Testbed testbed, BooleanSupplier reconfigureShard, Runnable startTap) {
        this.testbed = testbed;
        this.network = testbed.simulation.getNetwork();
        this.reconfigureShard = reconfigureShard;
        this.startTap = startTap;
    }

    void start() {
        if (testbed.scenario.faults().isEmpty()) {
            // Deadlines are checked only in runs without faults, and must hold with one watchtower dead.
            if (testbed.random.nextBoolean()) {
                stopHost(
                        testbed.drawElement(listGroup("watchtower")),
                        SimulatedMachine::kill,
                        Duration.ofMillis(Scenario.TRAFFIC_MILLIS));
            }
            return;
        }
        for (Host host : testbed.hosts) {
            testbed.simulation.schedule(
                    testbed.drawDelay(Scenario.TRAFFIC_MILLIS / 2),
                    () -> backups.put(
                            host.machine.getEndpoint(), host.machine.getDisk().copyDurable()));
        }
        testbed.repeatDuringTraffic(testbed.scenario.faultGapMillis(), () -> {
            FaultKind kind = testbed.drawElement(testbed.scenario.faults());
            Host host = drawHost();
            if (injectFault(kind, host)) {
                testbed.faultLog.add("%d:%s:%s"
                        .formatted(
                                testbed.simulation.getNowNanos() / 1_000_000,
                                kind,
                                host.machine.getEndpoint().host()));
                testbed.counters.increment("fault", kind);
            }
        });
    }

    boolean hasActiveFault() {
        return activeFaultCount > 0;
    }

    /** Draws the group first, so that the many guarantor nodes do not receive most faults. */
    private Host drawHost() {
        return testbed.drawElement(listGroup(testbed.drawElement(
                testbed.hosts.stream().map(host -> host.group).distinct().toList())));
    }

    private List<Host> listGroup(String group) {
        return testbed.hosts.stream().filter(host -> host.group.equals(group)).toList();
    }

    private boolean injectFault(FaultKind kind, Host host) {
        SimulatedMachine machine = host.machine;
        SimulatedDisk disk = machine.getDisk();
        switch (kind) {
            case KILL -> stopHost(host, SimulatedMachine::kill, drawDuration());
            case POWER_LOSS -> stopHost(host, SimulatedMachine::losePower, drawDuration());
            case POWER_LOSS_DURING_IO -> machine.losePowerAfterDiskOperations(testbed.random.nextInt(12));
            case GROUP_POWER_LOSS ->
                listGroup(host.group).forEach(member -> stopHost(member, SimulatedMachine::losePower, drawDuration()));
            case PAUSE -> applyTemporarily(machine::pause, machine::resume);
            case PARTITION, ONE_WAY_PARTITION -> applyTemporarily(() -> cutLinks(kind, host), network::heal);
            case UNRELIABLE_NETWORK ->
                applyTemporarily(() -> setUnreliability(testbed.random.nextDouble(0.15)), () -> setUnreliability(0));
            case SLOW_DISK ->
                applyTemporarily(
                        () -> machine.setDiskLatency(DelayRange.ofMillis(5, 400)),
                        () -> machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY));
            case SLOW_WORKERS ->
                applyTemporarily(
                        () -> machine.setOffloadLatency(DelayRange.ofMillis(5, 400)),
                        () -> machine.setOffloadLatency(SimulatedMachine.DEFAULT_OFFLOAD_LATENCY));
            case OVERLOAD -> scheduleBurst();
            case FULL_DISK -> applyTemporarily(() -> disk.setFull(true), () -> disk.setFull(false));
            case FAILED_FSYNC -> disk.failNextSync();
            case CLOCK_STEP ->
                applyTemporarily(
                        () -> machine.setWallClockOffset(drawClockOffset()),
                        () -> machine.setWallClockOffset(Duration.ZERO));
            case EMPTY_DISK -> {
                return replaceDisk(host, host.replacementDisk);
            }
            case OLD_DISK -> {
                return host.replacementDisk != null && replaceDisk(host, backups.get(machine.getEndpoint()));
            }
            case LEDGER_STALL -> {
                return stallLedger(host);
            }
            case RECONFIGURATION -> {
                return reconfigureShard.getAsBoolean();
            }
        }
        return true;
    }

    private void scheduleBurst() {
        for (int count = 0; count < BURST_TAP_COUNT; count++) {
            testbed.simulation.schedule(testbed.drawDelay(5), startTap);
        }
    }

    private void cutLinks(FaultKind kind, Host host) {
        Endpoint endpoint = host.machine.getEndpoint();
        if (kind == FaultKind.PARTITION) {
            network.isolate(List.of(endpoint, drawHost().machine.getEndpoint()));
            return;
        }
        for (Host other : testbed.hosts) {
            switch (testbed.random.nextInt(3)) {
                case 0 -> network.blockLink(endpoint, other.machine.getEndpoint());
                case 1 -> network.blockLink(other.machine.getEndpoint(), endpoint);
                default -> {}
            }
        }
    }

    private void setUnreliability(double probability) {
        network.setLossProbability(probability);
        network.setDuplicateProbability(probability);
        network.setReordering(probability, DelayRange.ofMillis(1, testbed.random.nextBoolean() ? 50 : 3_000));
    }

    private Duration drawClockOffset() {
        long limitMillis = testbed.random.nextBoolean() ? MAX_CLOCK_OFFSET_MILLIS : Scenario.ACCEPT_MARGIN_MILLIS;
        return Duration.ofMillis(testbed.random.nextLong(-limitMillis, limitMillis + 1));
    }

    private boolean replaceDisk(Host host, @Nullable SimulatedDisk replacement) {
        if (replacement == null || !groupsWithLostDisk.add(host.group)) {
            return false;
        }
        stopHost(host, SimulatedMachine::losePower, drawDuration());
        host.machine.replaceDisk(replacement);
        return true;
    }

    /** Stops one ledger partition, and with it ledger time, for longer than the accept margin. */
    private boolean stallLedger(Host host) {
        if (!host.machine.getEndpoint().organization().equals("ledger")) {
            return false;
        }
        Duration duration = drawDuration().plusMillis(Scenario.ACCEPT_MARGIN_MILLIS);
        listGroup(host.group).forEach(member -> stopHost(member, SimulatedMachine::kill, duration));
        return true;
    }

    private void stopHost(Host host, Consumer<SimulatedMachine> stop, Duration duration) {
        stop.accept(host.machine);
        host.beginOutage();
        scheduleRepair(duration, host::endOutage);
    }

    private void applyTemporarily(Runnable fault, Runnable repair) {
        fault.run();
        scheduleRepair(drawDuration(), repair);
    }

    private void scheduleRepair(Duration delay, Runnable repair) {
        activeFaultCount++;
        testbed.simulation.schedule(delay, () -> {
            activeFaultCount--;
            repair.run();
        });
    }

    private Duration drawDuration() {
        return testbed.drawDelay(testbed.random.nextBoolean() ? MAX_FAULT_MILLIS : 300);
    }
}

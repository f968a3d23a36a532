package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;

/** Injects overlapping faults into any role, within the fault model of one lost or old disk per group. */
final class FaultInjector {
    private static final long MAX_FAULT_MILLIS = 4_000;
    private static final long MAX_SITE_LOSS_MILLIS = 8_000;
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(50);
    private static final int MIN_DAMAGE_OFFSET = 28;
    private static final int BURST_TAP_COUNT = 40;
    private static final long MAX_CLOCK_OFFSET_MILLIS = Duration.ofDays(1).toMillis();

    private final Testbed testbed;
    private final SimulatedNetwork network;
    private final Servers servers;
    private final Runnable startTap;
    private final Set<String> groupsWithLostDisk = new HashSet<>();
    private final Map<Endpoint, SimulatedDisk> backups = new HashMap<>();

    FaultInjector(Testbed testbed, Servers servers, Runnable startTap) {
        this.testbed = testbed;
        this.network = testbed.simulation.getNetwork();
        this.servers = servers;
        this.startTap = startTap;
    }

    void start() {
        if (testbed.scenario.faults().isEmpty()) {
            // Without random faults the deadlines start at once, and must hold with one node down.
            if (testbed.stoppedHostName != null) {
                stopDuringTraffic(testbed.listHosts(endpoint -> endpoint.host().equals(testbed.stoppedHostName))
                        .getFirst());
            } else if (testbed.random.nextBoolean()) {
                stopDuringTraffic(testbed.drawElement(listGroup("watchtower")));
            }
            return;
        }
        if (testbed.areFaultsSequential) {
            new SequentialFaults(testbed, this::drawHost).start();
            return;
        }
        for (Host host : testbed.hosts) {
            testbed.simulation.schedule(
                    testbed.drawDelay(NetworkScenario.TRAFFIC_MILLIS / 2),
                    () -> backups.put(
                            host.machine.getEndpoint(), host.machine.getDisk().copyDurable()));
        }
        testbed.repeatDuringTraffic(testbed.scenario.faultGapMillis(), () -> {
            FaultKind kind = testbed.drawElement(testbed.scenario.faults());
            Host host = drawHost();
            if (injectFault(kind, host)) {
                testbed.faultHistory.recordFault(kind, host);
                testbed.counters.increment("fault", kind);
            }
        });
    }

    private void stopDuringTraffic(Host host) {
        host.machine.kill();
        host.beginOutage();
        testbed.simulation.schedule(Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS), host::endOutage);
    }

    /** Draws the group first, so that the many guarantor nodes do not receive most faults. */
    private Host drawHost() {
        if (!testbed.faultTargetNames.isEmpty()) {
            return testbed.drawElement(
                    testbed.listHosts(endpoint -> testbed.faultTargetNames.contains(endpoint.host())));
        }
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
            case PAUSE -> applyToHost(host, machine::pause, machine::resume);
            case PARTITION, ONE_WAY_PARTITION -> applyTemporarily(() -> cutLinks(kind, host), network::heal);
            case UNRELIABLE_NETWORK ->
                applyTemporarily(() -> setUnreliability(testbed.random.nextDouble(0.15)), () -> setUnreliability(0));
            case SLOW_DISK ->
                applyToHost(
                        host,
                        () -> machine.setDiskLatency(DelayRange.ofMillis(5, 400)),
                        () -> machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY));
            case SLOW_WORKERS ->
                applyToHost(
                        host,
                        () -> machine.setOffloadLatency(DelayRange.ofMillis(5, 400)),
                        () -> machine.setOffloadLatency(SimulatedMachine.DEFAULT_OFFLOAD_LATENCY));
            case OVERLOAD -> scheduleBurst();
            case FULL_DISK -> applyToHost(host, () -> disk.setFull(true), () -> disk.setFull(false));
            case FAILED_FSYNC -> disk.failNextSync();
            case CLOCK_STEP ->
                applyToHost(
                        host,
                        () -> machine.setWallClockOffset(drawClockOffset()),
                        () -> machine.setWallClockOffset(Duration.ZERO));
            case EMPTY_DISK -> {
                return replaceDisk(host, host.replacementDisk);
            }
            case OLD_DISK -> {
                return host.replacementDisk != null && replaceDisk(host, backups.get(machine.getEndpoint()));
            }
            case LEDGER_DAMAGE -> {
                return damageLedgerFiles(drawLedgerHost());
            }
            case FULL_ARCHIVE -> {
                SimulatedDisk archive = drawLedgerHost().machine.getSecondDisk();
                applyTemporarily(() -> archive.setFull(true), () -> archive.setFull(false));
            }
            case LEDGER_STALL -> {
                return stallLedger(host);
            }
            case RECONFIGURATION -> {
                return servers.reconfigureShard();
            }
            case SITE_LOSS -> {
                network.isolate(drawSite());
                scheduleRepair(testbed.drawDelay(MAX_SITE_LOSS_MILLIS), network::heal);
            }
            case GATEWAY_DISK_ROTATION -> {
                return rotateGatewayDisks();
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
        long limitMillis =
                testbed.random.nextBoolean() ? MAX_CLOCK_OFFSET_MILLIS : NetworkScenario.ACCEPT_MARGIN_MILLIS;
        return Duration.ofMillis(testbed.random.nextLong(-limitMillis, limitMillis + 1));
    }

    private boolean replaceDisk(Host host, @Nullable SimulatedDisk replacement) {
        if (replacement == null || !groupsWithLostDisk.add(host.group)) {
            return false;
        }
        stopHost(host, SimulatedMachine::losePower, drawDuration());
        host.machine.replaceDisk(replacement.copyDurable());
        return true;
    }

    private Host drawLedgerHost() {
        return testbed.drawElement(listGroup(testbed.drawElement(testbed.directory.ledgerPartitions())
                .primary()
                .host()));
    }

    /** Damage uses up the pair's tolerance, as a lost disk does. The header of a log's only segment has no other copy. */
    private boolean damageLedgerFiles(Host host) {
        if (!groupsWithLostDisk.add(host.group)) {
            return false;
        }
        for (SimulatedDisk disk : List.of(host.machine.getDisk(), host.machine.getSecondDisk())) {
            for (String fileName : disk.listFiles()) {
                int halfSize = disk.getFileSize(fileName) / 2;
                if (halfSize > MIN_DAMAGE_OFFSET) {
                    disk.corruptByte(fileName, testbed.random.nextInt(MIN_DAMAGE_OFFSET, halfSize));
                }
            }
        }
        return true;
    }

    private boolean rotateGatewayDisks() {
        List<Host> members = new ArrayList<>(testbed.listHosts(
                testbed.drawElement(testbed.directory.gatewayGroups()).members()::contains));
        if (!groupsWithLostDisk.add(members.getFirst().group)) {
            return false;
        }
        Collections.shuffle(members, testbed.random);
        replaceDisksInTurn(members);
        return true;
    }

    private void replaceDisksInTurn(List<Host> remaining) {
        Host host = remaining.getFirst();
        stopHost(host, SimulatedMachine::losePower, testbed.drawDelay(300));
        host.machine.replaceDisk(Objects.requireNonNull(host.replacementDisk).copyDurable());
        if (remaining.size() > 1) {
            runWhenReady(host, () -> replaceDisksInTurn(remaining.subList(1, remaining.size())));
        }
    }

    private void runWhenReady(Host host, Runnable action) {
        scheduleRepair(READINESS_POLL_INTERVAL, () -> {
            if (servers.isReady(host)) {
                action.run();
            } else {
                runWhenReady(host, action);
            }
        });
    }

    private List<Endpoint> drawSite() {
        List<NetworkDirectory.Operator> operators = new ArrayList<>(testbed.directory.operators());
        Collections.shuffle(operators, testbed.random);
        List<String> organizations = operators.stream()
                .limit(operators.size() / 3 + testbed.random.nextInt(2))
                .map(NetworkDirectory.Operator::organization)
                .toList();
        List<Endpoint> site = new ArrayList<>();
        testbed.directory.gatewayGroups().forEach(group -> site.add(testbed.drawElement(group.members())));
        for (Endpoint endpoint : testbed.simulation.getMachines().keySet()) {
            boolean isClient =
                    endpoint.host().startsWith("wallet") || endpoint.host().startsWith("terminal");
            if (organizations.contains(endpoint.organization()) || (isClient && testbed.random.nextInt(3) == 0)) {
                site.add(endpoint);
            }
        }
        return site;
    }

    /** Stops one ledger partition, and with it ledger time, for longer than the accept margin. */
    private boolean stallLedger(Host host) {
        if (!host.machine.getEndpoint().organization().equals("ledger")) {
            return false;
        }
        Duration duration = drawDuration().plusMillis(NetworkScenario.ACCEPT_MARGIN_MILLIS);
        listGroup(host.group).forEach(member -> stopHost(member, SimulatedMachine::kill, duration));
        return true;
    }

    private void stopHost(Host host, Consumer<SimulatedMachine> stop, Duration duration) {
        stop.accept(host.machine);
        host.beginOutage();
        scheduleHostRepair(host, duration, host::endOutage);
    }

    private void applyToHost(Host host, Runnable fault, Runnable repair) {
        fault.run();
        scheduleHostRepair(host, drawDuration(), repair);
    }

    private void scheduleHostRepair(Host host, Duration delay, Runnable repair) {
        testbed.faultHistory.beginFault(host);
        testbed.simulation.schedule(delay, () -> {
            testbed.faultHistory.endFault(host);
            repair.run();
        });
    }

    private void applyTemporarily(Runnable fault, Runnable repair) {
        fault.run();
        scheduleRepair(drawDuration(), repair);
    }

    private void scheduleRepair(Duration delay, Runnable repair) {
        testbed.faultHistory.beginFault();
        testbed.simulation.schedule(delay, () -> {
            testbed.faultHistory.endFault();
            repair.run();
        });
    }

    private Duration drawDuration() {
        return testbed.drawDelay(testbed.random.nextBoolean() ? MAX_FAULT_MILLIS : 300);
    }
}

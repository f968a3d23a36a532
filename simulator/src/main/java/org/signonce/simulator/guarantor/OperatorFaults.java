package org.signonce.simulator.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.common.Counters;

/** Injects random faults into a {@link SimulatedOperator}, up to the limit of the fault model. Each fault ends by itself. */
public final class OperatorFaults {
    /** The kinds of fault. */
    public enum Kind {
        KILL,
        POWER_LOSS,
        POWER_LOSS_IN_WRITE,
        POWER_LOSS_ON_ALL,
        PAUSE,
        PARTITION,
        ONE_WAY_PARTITION,
        SLOW_DISK,
        FULL_DISK,
        FAILED_FSYNC,
        OLD_DISK,
        EMPTY_DISK,
        CLOCK_STEP,
        SLOW_CPU
    }

    private static final DelayRange NORMAL_DISK = DelayRange.ofMicros(100, 4_000);
    private static final Duration RESTART_POLL_INTERVAL = Duration.ofMillis(250);

    private final SimulatedOperator operator;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Counters counters;
    /** Each run enables a random subset, so that some runs concentrate on a few kinds. */
    private final List<Kind> enabledKinds = new ArrayList<>();

    private final Map<String, List<SimulatedDisk>> backups = new HashMap<>();
    /** The least epoch that a driver can choose after the latest disk was lost. */
    private long minEpochAfterDiskLoss;

    private boolean cutPowerAtNextVote;

    OperatorFaults(SimulatedOperator operator, Counters counters) {
        this.operator = operator;
        this.simulation = operator.getSimulation();
        this.random = simulation.getRandom();
        this.counters = counters;
        while (enabledKinds.isEmpty()) {
            Arrays.stream(Kind.values()).filter(_ -> random.nextBoolean()).forEach(enabledKinds::add);
        }
        if (random.nextBoolean()) {
            operator.getNodeIds()
                    .forEach(nodeId -> operator.getMachine(nodeId).setDiskLatency(DelayRange.ofMillis(1, 20)));
        }
        simulation.getNetwork().addObserver(this::observeMessage);
        superviseNodes();
    }

    /** The instant after a vote is the one at which an early acknowledgement would lose its record. */
    private void observeMessage(Message message) {
        if (cutPowerAtNextVote
                && message.findResponse(GuarantorMethods.VOTE)
                        .map(VoteResponse::signature)
                        .isPresent()) {
            cutPowerAtNextVote = false;
            simulation.schedule(Duration.ZERO, this::cutAllPower);
        }
    }

    void injectFault() {
        String nodeId = pickRandom(operator.getNodeIds());
        Kind kind = pickRandom(enabledKinds);
        boolean losesDisk = kind == Kind.OLD_DISK || kind == Kind.EMPTY_DISK;
        if (!losesDisk || tryReserveDiskLoss()) {
            counters.increment("fault", kind);
            applyFault(kind, nodeId, operator.getMachine(nodeId));
        }
    }

    private void applyFault(Kind kind, String nodeId, SimulatedMachine machine) {
        SimulatedNetwork network = simulation.getNetwork();
        SimulatedDisk disk = machine.getDisk();
        switch (kind) {
            case KILL -> machine.kill();
            case POWER_LOSS -> machine.losePower();
            case POWER_LOSS_IN_WRITE -> machine.losePowerAfterDiskOperations(random.nextInt(8));
            case POWER_LOSS_ON_ALL -> cutPowerAtNextVote = true;
            case PAUSE -> applyTemporarily(machine::pause, machine::resume);
            case PARTITION -> applyTemporarily(() -> network.isolate(List.of(machine.getEndpoint())), network::heal);
            case ONE_WAY_PARTITION -> {
                Endpoint destination =
                        pickRandom(List.copyOf(simulation.getMachines().keySet()));
                applyTemporarily(() -> network.blockLink(machine.getEndpoint(), destination), network::heal);
            }
            case SLOW_DISK ->
                applyTemporarily(
                        () -> machine.setDiskLatency(DelayRange.ofMillis(20, 200)),
                        () -> machine.setDiskLatency(NORMAL_DISK));
            case FULL_DISK -> applyTemporarily(() -> disk.setFull(true), () -> disk.setFull(false));
            case FAILED_FSYNC -> disk.failNextSync();
            case OLD_DISK -> {
                loseDiskPower(machine);
                List<SimulatedDisk> oldDisks = backups.getOrDefault(nodeId, List.of());
                // A recent backup is the most dangerous, because it holds the current install record.
                int firstIndex = random.nextInt(4) == 0 ? 0 : Math.max(0, oldDisks.size() - 2);
                machine.replaceDisk(pickRandom(oldDisks.subList(firstIndex, oldDisks.size()))
                        .copyDurable());
            }
            case EMPTY_DISK -> {
                loseDiskPower(machine);
                operator.installEmptyDisk(nodeId);
            }
            case CLOCK_STEP -> machine.setWallClockOffset(Duration.ofSeconds(random.nextLong(-86_400, 86_400)));
            case SLOW_CPU ->
                operator.throttleNode(
                        nodeId,
                        Duration.ofMillis(random.nextLong(30, 300)),
                        Duration.ofMillis(random.nextLong(5, 50)),
                        Duration.ofMillis(random.nextLong(1_000, 5_000)));
        }
    }

    void cutAllPower() {
        operator.getNodeIds().forEach(nodeId -> operator.getMachine(nodeId).losePower());
    }

    /** A lost disk is hardest to survive when no process that knows better keeps running. */
    private void loseDiskPower(SimulatedMachine machine) {
        if (random.nextBoolean()) {
            cutAllPower();
        } else {
            machine.losePower();
        }
    }

    /** Allows one lost or rolled-back disk for each shard between two of its activations. */
    private boolean tryReserveDiskLoss() {
        ShardMap map = operator.getShardMap().getMap();
        boolean allowed = map.shards().stream().allMatch(shard -> shard.epoch() >= minEpochAfterDiskLoss);
        if (allowed) {
            minEpochAfterDiskLoss = map.version() + 2;
        }
        return allowed;
    }

    private void applyTemporarily(Runnable apply, Runnable undo) {
        apply.run();
        simulation.schedule(Duration.ofMillis(random.nextLong(10, 1_500)), undo);
    }

    /** Acts as the service manager and the backup job. */
    private void superviseNodes() {
        for (String nodeId : operator.getNodeIds()) {
            if (enabledKinds.contains(Kind.OLD_DISK)) {
                backups.computeIfAbsent(nodeId, _ -> new ArrayList<>())
                        .add(operator.getMachine(nodeId).getDisk().copyDurable());
            }
            if (!operator.getMachine(nodeId).isRunning() && random.nextInt(4) > 0) {
                operator.startNode(nodeId);
            }
        }
        simulation.schedule(RESTART_POLL_INTERVAL, this::superviseNodes);
    }

    private <T> T pickRandom(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}

package org.signonce.simulator.guarantor;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.signonce.guarantor.control.ControllerConfig;
import org.signonce.protocol.Payment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedNetwork;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.simulated.SimulationFailure;
import org.signonce.simulator.common.Counters;

/**
 * One seeded run of one operator with its production controller, under faults, competing drivers and a cheating sender.
 * Safety is checked at every vote and statement. When the faults stop, every shard must sign again and refuse a conflicting spend for
 * each vote and each settled spend of the run, and every spend that it has marked as reversed. In a third of the
 * seeds, locks close and the wall clocks run fast enough for the nodes to delete them. In half of them, spare nodes keep standby copies.
 */
public final class GuarantorScenario {
    static final String FORBIDDEN_VOTE = "vote for a reversed spend or for settled coins";
    static final String CLOSED_LOCK_VOTE = "vote for a closed lock";

    private static final Duration FAULT_PERIOD = Duration.ofSeconds(8);
    private static final Duration FEED_DEADLINE = Duration.ofSeconds(3);
    private static final Duration CLOSING_DEADLINE = Duration.ofSeconds(10);
    private static final int MAX_RECOVERY_ATTEMPTS = 30;
    private static final ControllerConfig CONTROLLER_CONFIG =
            new ControllerConfig(3, 100, 400, 10, 20_000, 2_000, 5_000, 4_000_000, 2, false, List.of());

    private final SimulatedOperator operator;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final Counters counters = new Counters();
    private final boolean closesLocks;
    private boolean faultsActive = true;
    private Duration clockOffset = Duration.ZERO;

    /** Prepares a run whose node processes get their environments through {@code nodeDecorator}. */
    public GuarantorScenario(long seed, UnaryOperator<Environment> nodeDecorator) {
        this(seed, nodeDecorator, Math.floorMod(seed / 18, 2) == 0 ? Map.of("standby_min_lock_count", 1) : Map.of());
    }

    private GuarantorScenario(long seed, UnaryOperator<Environment> nodeDecorator, Map<String, ?> settings) {
        operator = new SimulatedOperator(
                seed,
                4 + Math.floorMod(seed, 3),
                1 + Math.floorMod(seed, 2),
                CONTROLLER_CONFIG,
                nodeDecorator,
                settings);
        simulation = operator.getSimulation();
        random = simulation.getRandom();
        closesLocks = Math.floorMod(seed / 6, 3) == 1;
    }

    /** Prepares a run whose tables are so small that the nodes coalesce recent records. */
    static GuarantorScenario createWithFullTables(long seed, UnaryOperator<Environment> nodeDecorator) {
        return new GuarantorScenario(seed, nodeDecorator, Map.of("max_table_bytes", 4_096));
    }

    /** Runs {@code seed} and returns counts of what happened; throws {@link SimulationFailure} on a violation. */
    public static Map<String, Long> runSeed(long seed) {
        return new GuarantorScenario(seed, UnaryOperator.identity()).run();
    }

    public Map<String, Long> run() {
        OperatorFaults faults = new OperatorFaults(operator, counters);
        CheatingSender sender = new CheatingSender(operator);
        setUnreliability(random.nextInt(3) * 0.01);
        repeatDuringFaults(50, sender::sendRandomPayment);
        repeatDuringFaults(400, sender::settleOrReversePayment);
        repeatDuringFaults(300, sender::requestRelease);
        repeatDuringFaults(random.nextLong(400, 2_500), faults::injectFault);
        repeatDuringFaults(random.nextLong(60, 2_000), new RandomDriver(operator, counters)::startReconfiguration);
        if (closesLocks) {
            repeatDuringFaults(1_500, sender::closeLock);
            repeatDuringFaults(1_500, () -> advanceClocks(Duration.ofSeconds(70)));
        }
        simulation.runFor(FAULT_PERIOD);

        faultsActive = false;
        setUnreliability(0);
        if (random.nextBoolean()) {
            faults.cutAllPower();
        }
        checkRecovery(sender);
        if (closesLocks) {
            checkClosedLocks(sender, faults);
        }
        counters.add("votes", operator.getMonitor().getVotedPayments().size());
        counters.add("statements", operator.getMonitor().getStatements().size());
        counters.add("conflict_refusals", operator.getMonitor().getConflictRefusalCount());
        counters.add("activations", operator.getShardMap().getMap().version() - 1);
        counters.add("events", simulation.getEventCount());
        return counters.toMap();
    }

    private void checkRecovery(CheatingSender sender) {
        List<Payment> probes = operator.getMonitor().getVotedPayments().stream()
                .map(sender::createConflictingPayment)
                .toList();
        sender.requestUntilAnswered(probes, MAX_RECOVERY_ATTEMPTS);
        List<Payment> honestPayments = sender.createHonestPayments();
        // With a false answer about these coins, a member whose clock is ahead would end their retries.
        operator.limitFalseSpentRanges(
                honestPayments.getFirst().spend().inputs().getFirst().offset());
        int voteCount = sender.requestUntilAnswered(honestPayments, MAX_RECOVERY_ATTEMPTS);
        if (voteCount != honestPayments.size()) {
            throw simulation.createFailure(
                    "liveness: %d of %d honest payments got a vote".formatted(voteCount, honestPayments.size()), null);
        }
        simulation.runFor(FEED_DEADLINE);
        List<Payment> forbiddenPayments = sender.createForbiddenPayments();
        int forbiddenVoteCount = sender.requestUntilAnswered(forbiddenPayments, MAX_RECOVERY_ATTEMPTS);
        if (forbiddenVoteCount > 0) {
            throw simulation.createFailure("%s: %d spends".formatted(FORBIDDEN_VOTE, forbiddenVoteCount), null);
        }
        counters.add("forbidden_spends_refused", forbiddenPayments.size());
    }

    private void checkClosedLocks(CheatingSender sender, OperatorFaults faults) {
        // Beyond any record time that a clock fault has caused.
        advanceClocks(Duration.ofDays(2));
        simulation.runFor(CLOSING_DEADLINE);
        faults.cutAllPower();
        List<Payment> payments = sender.createClosedLockPayments();
        if (sender.requestUntilAnswered(payments, MAX_RECOVERY_ATTEMPTS) > 0) {
            throw simulation.createFailure(CLOSED_LOCK_VOTE, null);
        }
        counters.add("closed_locks_refused", payments.size());
    }

    private void advanceClocks(Duration step) {
        clockOffset = clockOffset.plus(step);
        operator.getNodeIds().forEach(nodeId -> operator.getMachine(nodeId).setWallClockOffset(clockOffset));
    }

    private void setUnreliability(double probability) {
        SimulatedNetwork network = simulation.getNetwork();
        network.setLossProbability(probability / 4);
        network.setDuplicateProbability(probability * 2);
        network.setReordering(probability * 2, DelayRange.ofMillis(1, 400));
    }

    private void repeatDuringFaults(long maxIntervalMillis, Runnable action) {
        simulation.schedule(Duration.ofMillis(random.nextLong(maxIntervalMillis)), () -> {
            if (faultsActive) {
                action.run();
                repeatDuringFaults(maxIntervalMillis, action);
            }
        });
    }
}

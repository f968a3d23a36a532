package org.signonce.testkit.fault;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.workload.FaultSpec;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;
import org.signonce.testkit.workload.OperatorSpec;
import org.signonce.testkit.workload.Workload;

/**
 * The node faults of a run on several machines. Their times and nodes are drawn before the run, so that each machine can
 * apply its own from a file and takes no orders over the network.
 */
public final class FaultPlan {
    private static final String FILE_NAME = "faults.txt";
    /** The first worker must be able to observe a fault, and a machine must not restart a node before it has lost power. */
    private static final long MIN_DURATION_MILLIS = 2_000;

    private static final long RETRY_DELAY_MILLIS = 1_000;
    private static final Set<FaultType> UNSUPPORTED_TYPES =
            EnumSet.of(FaultType.ROLLING_RESTART, FaultType.SLOW_CPU, FaultType.OLD_DISK, FaultType.DUPLICATE_PROCESS);

    /** {@code startMillis} is an offset in the measured interval. */
    public record PlannedFault(long startMillis, Action action, List<NodeSpec> nodes) {}

    private final Deployment deployment;
    private final Workload workload;
    private final long durationMillis;
    private final List<PlannedFault> faults = new ArrayList<>();

    /** Draws the plan, which depends only on the arguments. Timed faults come first, so no random one delays them. */
    public FaultPlan(Deployment deployment, Workload workload) {
        this.deployment = deployment;
        this.workload = workload;
        this.durationMillis = workload.traffic().sumDurationSeconds() * 1_000L;
        workload.faults().listActions().stream()
                .filter(action -> action.type().hitsNodes())
                .forEach(FaultPlan::requireSupported);
        var random = new SplittableRandom(workload.seed());
        workload.faults().timed().stream()
                .filter(timed -> timed.fault().type().hitsNodes())
                .sorted(Comparator.comparingDouble(FaultSpec.Timed::atSeconds))
                .forEach(timed ->
                        planFirstAdmissible(Math.round(timed.atSeconds() * 1_000), List.of(timed.fault()), random));
        workload.faults().random().forEach(sequence -> planSequence(sequence, random));
        faults.sort(Comparator.comparingLong(PlannedFault::startMillis));
    }

    public static boolean existsIn(Path clusterDirectory) {
        return Files.exists(clusterDirectory.resolve(FILE_NAME));
    }

    public List<PlannedFault> listFaults() {
        return List.copyOf(faults);
    }

    /** Returns whether {@code node} has a fault that must be applied inside its process. */
    public boolean needsWrapper(NodeSpec node) {
        return faults.stream().anyMatch(fault -> fault.action.type().needsWrappedNode() && fault.nodes.contains(node));
    }

    public void writeFile() throws IOException {
        Files.write(deployment.directory().resolve(FILE_NAME), formatLines());
    }

    /** Requires that the machines' file holds this plan, and that it has all the faults of {@code runWorkload}. */
    public void requireValidFor(Workload runWorkload) throws IOException {
        Path file = deployment.directory().resolve(FILE_NAME);
        if (!runWorkload.faults().equals(workload.faults())
                || !Files.readAllLines(file).equals(formatLines())) {
            throw new ConfigException(
                    file + " does not hold the faults of this workload; run 'bench prepare' again", null);
        }
        if (runWorkload.traffic().sumDurationSeconds() * 1_000L > durationMillis) {
            throw new ConfigException(
                    "%s covers %d s, but the run lasts %d s; run 'bench prepare' with a longer workload"
                            .formatted(
                                    file,
                                    durationMillis / 1_000,
                                    runWorkload.traffic().sumDurationSeconds()),
                    null);
        }
    }

    private List<String> formatLines() {
        return faults.stream()
                .flatMap(fault -> fault.nodes.stream()
                        .map(node -> "%s %s %s %s %s %s"
                                .formatted(
                                        node.host(),
                                        node.name(),
                                        node.role(),
                                        fault.action.type(),
                                        fault.startMillis,
                                        fault.action.durationMillis())))
                .toList();
    }

    /** If a choice has no admissible node at its time, another takes its turn, so that the faults keep their rate. */
    private void planSequence(FaultSpec.Sequence sequence, SplittableRandom random) {
        List<Action> nodeChoices = sequence.choices().stream()
                .filter(action -> action.type().hitsNodes())
                .toList();
        List<Action> remainingChoices = new ArrayList<>();
        for (long timeMillis = 0; timeMillis < durationMillis; ) {
            if (remainingChoices.isEmpty()) {
                remainingChoices.addAll(sequence.choices());
                Collections.shuffle(remainingChoices, random);
            }
            timeMillis += Math.round(sequence.meanIntervalMillis() * random.nextDouble(0.5, 1.5));
            Action choice = remainingChoices.removeLast();
            if (choice.type().hitsNodes()) {
                List<Action> substitutes = new ArrayList<>(nodeChoices);
                Collections.shuffle(substitutes, random);
                timeMillis = planFirstAdmissible(
                        timeMillis,
                        Stream.concat(Stream.of(choice), substitutes.stream()).toList(),
                        random);
            }
        }
    }

    /** Returns the start of the planned fault, or a time after the measured interval if none was admissible. */
    private long planFirstAdmissible(long earliestMillis, List<Action> actions, SplittableRandom random) {
        long startMillis = earliestMillis;
        for (; startMillis < durationMillis; startMillis += RETRY_DELAY_MILLIS) {
            for (Action action : actions) {
                Optional<List<NodeSpec>> nodes =
                        createTargets(startMillis, action).acquireNodes(action, random);
                if (nodes.isPresent()) {
                    faults.add(new PlannedFault(startMillis, action, nodes.get()));
                    return startMillis;
                }
            }
        }
        return startMillis;
    }

    /** Returns the targets of a fault at {@code startMillis}, without the nodes of the planned faults that overlap it. */
    private FaultTargets createTargets(long startMillis, Action action) {
        var targets = new FaultTargets(
                deployment,
                workload.sites(),
                workload.operators().stream().map(OperatorSpec::operator).collect(Collectors.toSet()));
        long recoveryMillis = workload.faults().getRecoveryMillis();
        for (PlannedFault fault : faults) {
            if (fault.startMillis < startMillis + action.durationMillis() + recoveryMillis
                    && startMillis < fault.startMillis + fault.action.durationMillis() + recoveryMillis) {
                targets.markFaulty(fault.nodes);
            }
        }
        return targets;
    }

    private static void requireSupported(Action action) {
        if (UNSUPPORTED_TYPES.contains(action.type())) {
            throw new ConfigException("fault type %s needs a private cluster".formatted(action.type()), null);
        }
        if (action.durationMillis() < MIN_DURATION_MILLIS) {
            throw new ConfigException(
                    "on several machines, duration_millis of a %s must be at least %d, got %d"
                            .formatted(action.type(), MIN_DURATION_MILLIS, action.durationMillis()),
                    null);
        }
    }
}

package org.signonce.testkit.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.testkit.fault.process.FaultController;
import org.signonce.testkit.fault.process.FaultyNodeMain;
import org.signonce.testkit.fault.process.LinkConditions;
import org.signonce.testkit.report.FaultEvent;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.FaultSpec;
import org.signonce.testkit.workload.FaultSpec.Action;
import org.signonce.testkit.workload.FaultType;

/** Runs a workload's timed and random faults during the measured interval. */
public final class FaultSchedule implements AutoCloseable {
    private static final long TARGET_POLL_INTERVAL_MILLIS = 100;
    private static final List<Role> RESTART_ORDER = List.of(Role.GATEWAY, Role.LEDGER, Role.WATCHTOWER, Role.GUARANTOR);

    private final RunContext context;
    private final FaultSpec faults;
    private final FaultTargets targets;
    private final FaultController controller;
    private final NodeFaults nodeFaults;
    private final RemoteNodeFaults remoteFaults;
    /** Null if the nodes run on this machine, where their faults are drawn during the run. */
    private final @Nullable FaultPlan plan;

    private final ShardChanges shardChanges;
    private final Consumer<FaultEvent> onHealed;
    private final Queue<RunContext.RunningTask> startedFaults = new ConcurrentLinkedQueue<>();
    private final Queue<FaultEvent> events = new ConcurrentLinkedQueue<>();
    private final AtomicInteger retiredCommitteeCount = new AtomicInteger();
    private final int durationSeconds;
    private long originNanos;

    public FaultSchedule(
            RunContext context,
            @Nullable FaultPlan plan,
            Set<Integer> unreliableOperators,
            Consumer<FaultEvent> onHealed) {
        this.plan = plan;
        this.context = context;
        this.faults = context.getWorkload().faults();
        this.targets = new FaultTargets(
                context.getCluster().getDeployment(), context.getWorkload().sites(), unreliableOperators);
        this.controller = new FaultController(context.getCluster().getDeployment());
        this.nodeFaults = new NodeFaults(context.getCluster(), controller);
        this.remoteFaults = new RemoteNodeFaults(context, controller);
        this.shardChanges = new ShardChanges(context.getCluster().getDeployment());
        this.onHealed = onHealed;
        this.durationSeconds = context.getWorkload().traffic().sumDurationSeconds();
        for (Action action : faults.listActions()) {
            if (action.node() != null) {
                context.getCluster().getDeployment().getNode(action.node());
            }
            if (action.site() != null) {
                targets.listSiteNodes(action.site(), action.role());
            }
        }
    }

    /** Makes the nodes of a private cluster run in the fault wrapper, if the link conditions or a fault need it. */
    public void configureCluster() {
        Topology topology = context.getWorkload().topology();
        var link = new LinkConditions(Duration.ofMillis(topology.linkDelayMillis()), topology.linkLossRatio());
        if (faults.needsWrappedNodes()
                || !link.equals(LinkConditions.PERFECT)
                || context.getWorkload().sites().hasDelay()) {
            for (NodeSpec node : context.getCluster().getDeployment().nodes()) {
                context.getCluster()
                        .setLaunchOptions(node, FaultyNodeMain.createLaunchOptions(context.getWorkload(), node));
            }
        }
    }

    /** Starts the faults from now on, and returns once all are healed. */
    public void runFaults() throws InterruptedException {
        originNanos = System.nanoTime();
        var seeds = new SplittableRandom(context.getWorkload().seed());
        List<RunContext.Task> tasks = new ArrayList<>();
        for (FaultSpec.Timed timed : faults.timed()) {
            SplittableRandom random = seeds.split();
            tasks.add(() -> startFaultAt(timed.atSeconds(), timed.fault(), random));
        }
        for (FaultSpec.Sequence sequence : faults.random()) {
            SplittableRandom random = seeds.split();
            tasks.add(() -> runSequence(sequence, random));
        }
        if (plan != null) {
            tasks.add(() -> startPlannedFaults(plan));
        }
        context.runTasks(tasks);
        for (RunContext.RunningTask fault : startedFaults) {
            fault.await();
        }
    }

    /** Returns the faults that happened. */
    public List<FaultEvent> listEvents() {
        return List.copyOf(events);
    }

    @Override
    public void close() {
        controller.close();
    }

    private void runSequence(FaultSpec.Sequence sequence, SplittableRandom random) throws InterruptedException {
        List<Action> remainingChoices = new ArrayList<>();
        double atSeconds = 0;
        while (atSeconds < durationSeconds) {
            if (remainingChoices.isEmpty()) {
                remainingChoices.addAll(sequence.choices());
                Collections.shuffle(remainingChoices, random);
            }
            atSeconds += sequence.meanIntervalMillis() * random.nextDouble(0.5, 1.5) / 1_000;
            startFaultAt(atSeconds, remainingChoices.removeLast(), random.split());
            atSeconds = Math.max(atSeconds, getElapsedSeconds());
        }
    }

    /** Waits for {@code atSeconds} and then for an admissible target; tries at least once, and until the measured interval ends. */
    private void startFaultAt(double atSeconds, Action action, SplittableRandom random) throws InterruptedException {
        if (atSeconds >= durationSeconds || (plan != null && action.type().hitsNodes())) {
            return;
        }
        sleepUntil(atSeconds);
        if (action.type() == FaultType.ROLLING_RESTART) {
            runRollingRestart(action);
            return;
        }
        if (action.type() == FaultType.RETIRE_COMMITTEE) {
            retireCommittee(action);
            return;
        }
        do {
            Optional<RunContext.Task> fault = action.type().isReconfiguration()
                    ? acquireOperator(action, random)
                    : targets.acquireNodes(action, random).map(nodes -> () -> runNodeFault(action, nodes));
            if (fault.isPresent()) {
                startedFaults.add(context.startTask(fault.get()));
                return;
            }
            Thread.sleep(TARGET_POLL_INTERVAL_MILLIS);
        } while (getElapsedSeconds() < durationSeconds);
    }

    private void startPlannedFaults(FaultPlan planned) throws InterruptedException {
        for (FaultPlan.PlannedFault fault : planned.listFaults()) {
            if (fault.startMillis() < durationSeconds * 1_000L) {
                sleepUntil(fault.startMillis() / 1_000.0);
                startedFaults.add(context.startTask(() -> runPlannedFault(fault)));
            }
        }
    }

    private void runPlannedFault(FaultPlan.PlannedFault fault) throws InterruptedException {
        double startSeconds = getElapsedSeconds();
        targets.markFaulty(fault.nodes());
        List<NodeSpec> hitNodes = remoteFaults.runFault(fault.action(), fault.nodes());
        targets.freeNodes(fault.nodes());
        if (!hitNodes.isEmpty()) {
            recordEvent(fault.action(), hitNodes.stream().map(NodeSpec::name).toList(), startSeconds);
        }
    }

    private void retireCommittee(Action action) throws InterruptedException {
        double startSeconds = getElapsedSeconds();
        int committeeId = retiredCommitteeCount.getAndIncrement();
        SignedOperation operation = context.getLedger()
                .signOperation(
                        new Operation.RetireCommittee(committeeId),
                        context.getCluster().getDeployment().readIssuerKey());
        Outcome outcome = context.getLedger()
                .submitOperations(List.of(operation))
                .getFirst()
                .outcome();
        if (outcome.isRefusal()) {
            throw new IllegalStateException(
                    "the ledger refused to retire committee %d: %s".formatted(committeeId, outcome.getExternalName()));
        }
        recordEvent(action, List.of("committee-" + committeeId), startSeconds);
    }

    /** Restarts one node at a time, and counts the nodes that remain when the measured interval ends. */
    private void runRollingRestart(Action action) throws InterruptedException {
        Queue<NodeSpec> remaining = new ArrayDeque<>();
        for (Role role : action.role() == null ? RESTART_ORDER : List.of(action.role())) {
            remaining.addAll(context.getCluster().getDeployment().listNodes(role));
        }
        while (!remaining.isEmpty() && getElapsedSeconds() < durationSeconds) {
            if (targets.tryAcquireNode(remaining.element())) {
                List<NodeSpec> nodes = List.of(remaining.remove());
                context.startTask(() -> runNodeFault(action, nodes)).await();
            } else {
                Thread.sleep(TARGET_POLL_INTERVAL_MILLIS);
            }
        }
        context.getCounters().add("nodes_not_restarted", remaining.size());
    }

    private Optional<RunContext.Task> acquireOperator(Action action, SplittableRandom random) {
        return targets.acquireOperator(action, random).map(operator -> () -> changeShard(action, operator, random));
    }

    /** A concurrent fault may make the controller refuse or abandon the change, which is counted but is no error. */
    private void changeShard(Action action, int operator, SplittableRandom random) throws InterruptedException {
        String organization = NodeLayout.getOrganization(Role.GUARANTOR, operator);
        double startSeconds = getElapsedSeconds();
        try {
            long pauseMillis =
                    shardChanges.changeShard(action.type(), operator, random).pauseMillis();
            context.getCounters().add("max_seal_pause_ms", pauseMillis);
            recordEvent(action, List.of(organization), startSeconds);
        } catch (CallFailedException e) {
            context.getCounters().increment("failed_reconfigurations");
            context.getProgress().accept("%s of %s failed: %s".formatted(action.type(), organization, e.getMessage()));
        } finally {
            targets.freeOperator(operator);
        }
    }

    private void runNodeFault(Action action, List<NodeSpec> nodes) throws IOException, InterruptedException {
        double startSeconds = getElapsedSeconds();
        nodeFaults.runFault(action, nodes);
        if (nodes.getFirst().role() == Role.GUARANTOR && action.node() == null && action.site() == null) {
            shardChanges.waitUntilRepaired(nodes.getFirst().group());
        }
        targets.freeNodes(nodes);
        recordEvent(action, nodes.stream().map(NodeSpec::name).toList(), startSeconds);
    }

    private void recordEvent(Action action, List<String> names, double startSeconds) {
        var event = new FaultEvent(action.type(), names, startSeconds, getElapsedSeconds());
        context.getProgress()
                .accept("%6.1f s to %.1f s: %s of %s"
                        .formatted(
                                startSeconds,
                                event.endSeconds(),
                                action.type(),
                                action.site() == null
                                        ? String.join(", ", names)
                                        : "%d nodes in site %d".formatted(names.size(), action.site())));
        context.getCounters().increment("fault." + action.type());
        events.add(event);
        onHealed.accept(event);
    }

    private void sleepUntil(double atSeconds) throws InterruptedException {
        Thread.sleep(Math.max(0, (long) ((atSeconds - getElapsedSeconds()) * 1_000)));
    }

    private double getElapsedSeconds() {
        return Math.round((System.nanoTime() - originNanos) / 1e6) / 1e3;
    }
}

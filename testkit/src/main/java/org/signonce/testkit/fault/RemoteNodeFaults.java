package org.signonce.testkit.fault;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.testkit.fault.process.FaultController;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.FaultSpec.Action;

/**
 * The first worker's part in a fault of a {@link FaultPlan}. It switches the faults inside a node's process. The node's
 * machine signals and restarts the process, and this class confirms from outside that it did. Thread-safe.
 */
final class RemoteNodeFaults {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    /** A paused node answers a probe when it resumes. */
    private static final Duration MAX_PROBE_DURATION = Duration.ofSeconds(1);

    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);

    private final RunContext context;
    private final FaultController controller;

    RemoteNodeFaults(RunContext context, FaultController controller) {
        this.context = context;
        this.controller = controller;
    }

    /** Blocks until the fault has ended and its nodes are ready again. Returns the nodes that it really hit. */
    List<NodeSpec> runFault(Action action, List<NodeSpec> nodes) throws InterruptedException {
        long endNanos = System.nanoTime() + action.durationMillis() * 1_000_000;
        Set<NodeSpec> hitNodes = ConcurrentHashMap.newKeySet();
        context.runTasks(nodes.stream()
                .<RunContext.Task>map(node -> () -> {
                    if (hitNode(action, node, endNanos)) {
                        hitNodes.add(node);
                    } else {
                        reportProblem(
                                "missed_node_faults",
                                "The %s of %s did not happen".formatted(action.type(), node.name()));
                    }
                    Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
                    if (hitNodes.contains(node) && action.type().needsWrappedNode()) {
                        callController(() -> controller.undoFault(action, node));
                    }
                    waitUntilReady(node);
                })
                .toList());
        return nodes.stream().filter(hitNodes::contains).toList();
    }

    private boolean hitNode(Action action, NodeSpec node, long endNanos) throws InterruptedException {
        if (action.type().needsWrappedNode()) {
            return callController(() -> controller.applyFault(action, node));
        }
        for (long probeNanos; (probeNanos = System.nanoTime()) - endNanos < 0; ) {
            if (!NodeProbe.isReady(node) || System.nanoTime() - probeNanos > MAX_PROBE_DURATION.toNanos()) {
                return true;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return false;
    }

    private boolean callController(Runnable call) {
        try {
            call.run();
            return true;
        } catch (CallFailedException e) {
            reportProblem("failed_fault_calls", "A node did not take a fault's call: " + e.getMessage());
            return false;
        }
    }

    private void waitUntilReady(NodeSpec node) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
        while (!NodeProbe.isReady(node)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                reportProblem(
                        "unrecovered_nodes",
                        "%s was not ready %d s after its fault".formatted(node.name(), READY_TIMEOUT.toSeconds()));
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** The run continues, because its history and its measurements still hold. */
    private void reportProblem(String counterName, String message) {
        context.getCounters().increment(counterName);
        context.getProgress().accept(message);
    }
}

package org.signonce.runtime.simulated;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.signonce.runtime.storage.IoQueue;

/** Runs each task after the machine's disk latency. */
final class SimulatedIoQueue implements IoQueue {
    private final SimulatedEnvironment environment;
    private final Deque<Action> pendingActions = new ArrayDeque<>();

    SimulatedIoQueue(SimulatedEnvironment environment) {
        this.environment = environment;
    }

    @Override
    public <T> void submit(Task<T> task, Consumer<T> callback) {
        pendingActions.add(() -> {
            T result = task.call();
            environment.execute(() -> callback.accept(result));
        });
        if (pendingActions.size() == 1) {
            scheduleNextAction();
        }
    }

    private void scheduleNextAction() {
        environment.scheduleAfter(environment.getMachine().getDiskLatency(), () -> {
            Action action = pendingActions.remove();
            if (!pendingActions.isEmpty()) {
                scheduleNextAction();
            }
            try {
                action.run();
            } catch (SimulatedCrash crash) {
                // The queue is serial, so no later task can have started when this one is cut short.
                pendingActions.clear();
                throw crash;
            } catch (IOException exception) {
                pendingActions.clear();
                environment.halt("disk operation failed", exception);
            }
        });
    }

    /** Runs the task in progress for at most {@code operationCount} disk operations, as a crash would leave it. */
    void interruptAction(SimulatedDisk disk, int operationCount) {
        if (pendingActions.isEmpty()) {
            return;
        }
        disk.setOperationsUntilCrash(operationCount);
        try {
            pendingActions.element().run();
        } catch (SimulatedCrash | IOException _) {
            // The process is dead, so only the effect on the disk matters.
        }
        disk.setOperationsUntilCrash(-1);
        pendingActions.clear();
    }
}

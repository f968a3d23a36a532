package org.signonce.guarantor.control;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperationStatus.State;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationProgress;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.reconfiguration.Reconfigurer;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs reconfigurations and keeps their status, logs and metrics. */
final class AdminOperationRunner {
    private static final Logger LOG = LoggerFactory.getLogger(AdminOperationRunner.class);
    private static final int MAX_FINISHED_OPERATIONS = 64;

    static final class Operation {
        private final String id;
        private final OperationKind kind;
        private final ReconfigurationPlan plan;
        private final Map<ReconfigurationProgress.Step, Long> stepMillis =
                new EnumMap<>(ReconfigurationProgress.Step.class);
        private long progressMillis;
        private ReconfigurationProgress progress = new ReconfigurationProgress(ReconfigurationProgress.Step.PRECOPY, 0);
        private Cancellable attempt = () -> {};

        private Operation(String id, OperationKind kind, ReconfigurationPlan plan, long nowMillis) {
            this.progressMillis = nowMillis;
            this.id = id;
            this.kind = kind;
            this.plan = plan;
        }

        ReconfigurationPlan getPlan() {
            return plan;
        }

        /** Returns whether the parents were signing when the operation started. */
        boolean isVoluntary() {
            return kind != OperationKind.FAILOVER && kind != OperationKind.REOPEN;
        }

        /** Returns whether this is a rebalancing move that has not sealed its parent yet. */
        boolean isDispensable() {
            return kind == OperationKind.REBALANCE && progress.step() == ReconfigurationProgress.Step.PRECOPY;
        }

        OperationStatus getStatus() {
            return createStatus(State.RUNNING, progress.step().name().toLowerCase(Locale.ROOT), 0);
        }

        private void recordProgress(ReconfigurationProgress next, long nowMillis) {
            stepMillis.merge(progress.step(), nowMillis - progressMillis, Long::sum);
            progressMillis = nowMillis;
            progress = next;
        }

        private OperationStatus createStatus(State state, String detail, long pauseMillis) {
            var range = new KeyRange(
                    plan.parents().getFirst().range().start(),
                    plan.parents().getLast().range().end());
            return new OperationStatus(id, kind, range, state, detail, progress.copiedLockCount(), pauseMillis);
        }
    }

    private final Environment environment;
    private final Reconfigurer reconfigurer;
    private final BiConsumer<Operation, ReconfigurationResult> onResult;
    private final List<Operation> running = new ArrayList<>();
    private final Deque<OperationStatus> finished = new ArrayDeque<>();

    AdminOperationRunner(
            Environment environment, ShardMapStore store, BiConsumer<Operation, ReconfigurationResult> onResult) {
        this.environment = environment;
        this.reconfigurer = new Reconfigurer(environment, store);
        this.onResult = onResult;
    }

    /** Starts {@code plan}; only a {@code REOPEN} uses {@code minLockHeight}. */
    Operation startOperation(OperationKind kind, ReconfigurationPlan plan, long minLockHeight) {
        var operation = new Operation(
                Long.toHexString(environment.getRandom().nextLong()), kind, plan, environment.getMonotonicMillis());
        running.add(operation);
        Consumer<ReconfigurationProgress> onProgress =
                progress -> operation.recordProgress(progress, environment.getMonotonicMillis());
        Consumer<ReconfigurationResult> onDone = result -> {
            if (running.contains(operation)) {
                finishOperation(operation, describeResult(operation, result));
                onResult.accept(operation, result);
            }
        };
        operation.attempt = kind == OperationKind.REOPEN
                ? reconfigurer.reopen(plan, minLockHeight, onProgress, onDone)
                : reconfigurer.reconfigure(plan, onProgress, onDone);
        return operation;
    }

    void cancelOperation(Operation operation, String reason) {
        operation.attempt.cancel();
        finishOperation(operation, operation.createStatus(State.FAILED, reason, 0));
    }

    List<Operation> listRunning() {
        return List.copyOf(running);
    }

    boolean isBusy(KeyRange range) {
        return running.stream().anyMatch(operation -> ShardPlanner.overlaps(operation.plan, range));
    }

    List<OperationStatus> listStatuses() {
        return Stream.concat(finished.stream(), running.stream().map(Operation::getStatus))
                .toList();
    }

    private static OperationStatus describeResult(Operation operation, ReconfigurationResult result) {
        return switch (result) {
            case ReconfigurationResult.Activated activated ->
                operation.createStatus(State.ACTIVATED, "activated", activated.pauseMillis());
            case ReconfigurationResult.Superseded _ ->
                operation.createStatus(State.FAILED, "another reconfiguration replaced the shard", 0);
            case ReconfigurationResult.Unreadable unreadable ->
                operation.createStatus(State.FAILED, unreadable.message(), 0);
            case ReconfigurationResult.Failed failed -> operation.createStatus(State.FAILED, failed.message(), 0);
        };
    }

    private void finishOperation(Operation operation, OperationStatus status) {
        running.remove(operation);
        if (finished.size() == MAX_FINISHED_OPERATIONS) {
            finished.removeFirst();
        }
        finished.addLast(status);
        operation.recordProgress(operation.progress, environment.getMonotonicMillis());
        LOG.info(
                "{} to {}: {}; copied_locks={} pause_millis={} step_millis={}",
                status.kind(),
                operation.plan.children(),
                status.detail(),
                status.copiedLocks(),
                status.pauseMillis(),
                operation.stepMillis);
        environment
                .getMetrics()
                .getCounter(
                        "signonce_shard_reconfigurations_total",
                        "Reconfigurations that this node has driven.",
                        "kind",
                        status.kind().toString(),
                        "result",
                        status.state().name().toLowerCase(Locale.ROOT))
                .increment();
    }
}

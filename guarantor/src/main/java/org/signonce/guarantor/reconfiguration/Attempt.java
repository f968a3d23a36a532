package org.signonce.guarantor.reconfiguration;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** The calls, progress and outcome of one reconfiguration. Once it has ended, no continuation runs. */
final class Attempt implements Cancellable {
    private final Environment environment;
    private final Map<String, String> failedSourcesByTarget;
    private final Consumer<ReconfigurationProgress> onProgress;
    private final Consumer<ReconfigurationResult> onFinished;
    private ReconfigurationProgress.Step step = ReconfigurationProgress.Step.PRECOPY;
    private long copiedLockCount;
    private boolean ended;

    Attempt(
            Environment environment,
            Map<String, String> failedSourcesByTarget,
            Consumer<ReconfigurationProgress> onProgress,
            Consumer<ReconfigurationResult> onFinished) {
        this.environment = environment;
        this.failedSourcesByTarget = failedSourcesByTarget;
        this.onProgress = onProgress;
        this.onFinished = onFinished;
    }

    Environment getEnvironment() {
        return environment;
    }

    void recordFailedCopy(RangeCopy copy) {
        failedSourcesByTarget.put(copy.target().nodeId(), copy.source().nodeId());
    }

    @Nullable
    String findFailedSourceId(String targetId) {
        return failedSourcesByTarget.get(targetId);
    }

    @Override
    public void cancel() {
        ended = true;
    }

    boolean hasEnded() {
        return ended;
    }

    void finish(ReconfigurationResult result) {
        if (!ended) {
            ended = true;
            onFinished.accept(result);
        }
    }

    void beginStep(ReconfigurationProgress.Step nextStep) {
        step = nextStep;
        addCopiedLocks(0);
    }

    void addCopiedLocks(long lockCount) {
        copiedLockCount += lockCount;
        if (!ended) {
            onProgress.accept(new ReconfigurationProgress(step, copiedLockCount));
        }
    }

    /** Calls {@code node} and passes any result to {@code callback}. */
    <Q, R> void tryCall(
            NodeEntry node, Method<Q, R> method, Q request, Duration timeout, Consumer<CallResult<R>> callback) {
        environment.getNetwork().call(node.endpoint(), method, request, timeout, result -> {
            if (!ended) {
                callback.accept(result);
            }
        });
    }

    /** Returns a callback that continues with a success and ends the attempt on a failure of {@code nodeId}. */
    <R> Consumer<CallResult<R>> requireSuccess(@Nullable String nodeId, Consumer<R> continuation) {
        return result -> {
            if (result instanceof CallResult.Failure<R> failure) {
                finish(new ReconfigurationResult.Failed(nodeId, failure.code() + ": " + failure.message()));
            } else if (!ended) {
                continuation.accept(result.getOrThrow());
            }
        };
    }

    /** Starts {@code task} for all {@code items} at once, and runs {@code onAllDone} when each has reported. */
    static <T> void runAll(List<T> items, BiConsumer<T, Runnable> task, Runnable onAllDone) {
        int[] remainingCount = {items.size() + 1};
        Runnable onDone = () -> {
            if (--remainingCount[0] == 0) {
                onAllDone.run();
            }
        };
        items.forEach(item -> task.accept(item, onDone));
        onDone.run();
    }
}

package org.signonce.guarantor.reconfiguration;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.member.CopyRequest;
import org.signonce.guarantor.member.CopyResponse;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.protocol.KeyRange;
import org.signonce.runtime.rpc.CallResult;

/** Drives the copy of one key range from one source to one new member. */
record RangeCopy(ShardConfiguration parent, KeyRange range, NodeEntry source, NodeEntry target) {
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(5);
    /** A pass of this size takes a few milliseconds, and the pass after the seal is no larger. */
    private static final long SMALL_PASS_BYTES = 256 << 10;

    private static final int MAX_PASSES = 8;

    /** Copies while the parent signs, until a pass is small. The rate doubles with each pass to outrun the writes. */
    void precopy(Attempt attempt, long bytesPerSecond, int passNumber, Runnable onDone) {
        runPass(attempt, bytesPerSecond, response -> {
            if (response.finishedPassBytes() <= SMALL_PASS_BYTES || passNumber == MAX_PASSES) {
                onDone.run();
            } else {
                precopy(attempt, Math.max(bytesPerSecond, 2 * bytesPerSecond), passNumber + 1, onDone);
            }
        });
    }

    /** Copies from the sealed or restarted source until the target has verified its copy. */
    void complete(Attempt attempt, int passNumber, Runnable onDone) {
        runPass(attempt, 0, response -> {
            if (response.complete()) {
                onDone.run();
            } else if (passNumber == MAX_PASSES) {
                attempt.finish(new ReconfigurationResult.Failed(
                        source.nodeId(),
                        "the copy of range %s is incomplete after %d passes".formatted(range, passNumber)));
            } else {
                complete(attempt, passNumber + 1, onDone);
            }
        });
    }

    private void runPass(Attempt attempt, long bytesPerSecond, Consumer<CopyResponse> onPassFinished) {
        CopyRequest request = new CopyRequest(parent, range, source, bytesPerSecond);
        Consumer<CallResult<CopyResponse>> onResult = attempt.requireSuccess(target.nodeId(), response -> {
            attempt.addCopiedLocks(response.lockCount());
            if (response.isPassFinished()) {
                onPassFinished.accept(response);
            } else {
                runPass(attempt, bytesPerSecond, onPassFinished);
            }
        });
        attempt.tryCall(target, MemberMethods.COPY, request, STEP_TIMEOUT, result -> {
            if (result instanceof CallResult.Failure) {
                attempt.recordFailedCopy(this);
            }
            onResult.accept(result);
        });
    }
}

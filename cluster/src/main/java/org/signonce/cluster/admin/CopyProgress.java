package org.signonce.cluster.admin;

import java.time.Duration;
import org.signonce.guarantor.control.admin.OperationStatus;

/** Describes a running reconfiguration, and extrapolates its remaining time from the rate since it was first seen. It assumes one new member, as in a drain. */
final class CopyProgress {
    private static final long UPDATE_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    private String operationId = "";
    private long firstNanos;
    private long firstCopiedLocks;
    private long estimateNanos;
    private String estimate = "";

    String describeOperation(OperationStatus operation, long lockCount, long nowNanos) {
        if (!operation.id().equals(operationId)) {
            operationId = operation.id();
            firstNanos = nowNanos;
            estimateNanos = nowNanos;
            estimate = "";
            firstCopiedLocks = operation.copiedLocks();
        }
        long copiedLocks = operation.copiedLocks();
        if (copiedLocks >= lockCount) {
            estimate = "";
        } else if (copiedLocks > firstCopiedLocks && nowNanos - estimateNanos >= UPDATE_INTERVAL_NANOS) {
            double remainingSeconds =
                    (nowNanos - firstNanos) / 1e9 * (lockCount - copiedLocks) / (copiedLocks - firstCopiedLocks);
            estimate = ", %d of %d locks copied, about %d s left"
                    .formatted(copiedLocks, lockCount, (long) Math.ceil(remainingSeconds));
            estimateNanos = nowNanos;
        }
        return "%s of %s: %s%s".formatted(operation.kind(), operation.range(), operation.detail(), estimate);
    }
}

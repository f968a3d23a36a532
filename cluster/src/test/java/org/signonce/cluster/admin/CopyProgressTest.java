package org.signonce.cluster.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.control.admin.OperationKind;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.protocol.KeyRange;

class CopyProgressTest {
    private final CopyProgress progress = new CopyProgress();

    @Test
    void extrapolatesTheRemainingTimeEveryTwoSeconds() {
        assertThat(describeCopy(100, 50)).endsWith("precopy");
        assertThat(describeCopy(200, 52)).endsWith("200 of 1000 locks copied, about 16 s left");
        assertThat(describeCopy(300, 53)).endsWith("about 16 s left");
        assertThat(describeCopy(1_000, 54)).endsWith("precopy");
    }

    private String describeCopy(long copiedLocks, long nowSeconds) {
        var operation = new OperationStatus(
                "1", OperationKind.MOVE, KeyRange.ALL, OperationStatus.State.RUNNING, "precopy", copiedLocks, 0);
        return progress.describeOperation(
                operation, 1_000, Duration.ofSeconds(nowSeconds).toNanos());
    }
}

package org.signonce.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;

class LoadLayoutTest {
    @ParameterizedTest
    @CsvSource({
        "0,     80000, 20000,   1, 7",
        "14000, 12000, 1048576, 1, 4",
        "14000, 12000, 20000,   3, 2",
        "14000, 60000, 20000,   3, 6",
        "2,     60000, 20000,   1, 2"
    })
    void keepsEachProcessBelowTheFileDescriptorLimit(
            int terminalCount, int ratePerSecond, long limit, int expectedProcesses, int expectedThreads) {
        assertThat(computeLayout(terminalCount, ratePerSecond, limit))
                .isEqualTo(new LoadLayout(expectedProcesses, expectedThreads));
    }

    @Test
    void rejectsALimitThatWouldNeedTooManyProcesses() {
        assertThatThrownBy(() -> computeLayout(14_000, 1_000, 64)).hasMessageContaining("file descriptor limit is 64");
    }

    @Test
    void terminalsThatMayReconnectGetOneThreadPerThousand() {
        Workload workload = WorkloadFile.parse("test", """
                {"traffic": {"terminals": {"count": 14000}},
                 "faults": {"timed": [{"at_seconds": 1, "fault": {"type": "kill", "role": "gateway"}}]}}
                """, new WorkloadFile.Overrides(1_000.0, null, null));

        assertThat(LoadLayout.compute(workload, new WorkerShare(0, 1), 3, 1 << 20, 32))
                .isEqualTo(new LoadLayout(1, 14));
    }

    private static LoadLayout computeLayout(int terminalCount, double ratePerSecond, long fileDescriptorLimit) {
        Workload workload = WorkloadFile.parse(
                "test",
                "{\"traffic\": {\"terminals\": {\"count\": %d}}}".formatted(terminalCount),
                new WorkloadFile.Overrides(ratePerSecond, null, null));
        return LoadLayout.compute(workload, new WorkerShare(0, 1), 3, fileDescriptorLimit, 32);
    }
}

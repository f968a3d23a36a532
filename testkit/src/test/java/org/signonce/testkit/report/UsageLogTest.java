package org.signonce.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsageLogTest {
    @Test
    void interpolatesAtTheBoundariesAndRestartsTheCountersWithTheProcess(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("node.usage"), """
                ledger 1000 7 100 10 500 1
                ledger 2000 7 300 30 600 2
                ledger 25
                ledger 3000 8 50 5 700 3
                ledger 4000 8 450 45 900 4
                ledger 5000 8 950 95 999 5
                """);

        ResourceUsage usage = UsageLog.readInterval(file, 1_500, 3_250);

        assertThat(usage)
                .isEqualTo(new ResourceUsage(
                        Map.of("ledger", 100L + 50 + 100),
                        Map.of("ledger", 10L + 5 + 10),
                        Map.of("ledger", 50L + 100 + 50),
                        Map.of("ledger", 4L)));
    }
}

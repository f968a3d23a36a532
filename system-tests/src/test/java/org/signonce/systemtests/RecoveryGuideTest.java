package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of the manual's page on recovery and freezes. */
class RecoveryGuideTest {
    @Test
    void guideRecoversAndFreezesAWallet(@TempDir Path directory) throws Exception {
        String guide = Files.readString(Path.of("..", "docs", "recovery-and-freezes.md"));

        String output = ShellBlocks.runBlocks(guide, directory, directory.resolve(".signonce/desk/cluster"));

        assertThat(output)
                .containsSubsequence(
                        "can recover this wallet",
                        "Accepted 280",
                        "the key is recovered",
                        "the key is recovered",
                        "refused with exit code 4",
                        "can freeze owners",
                        "it can still pay 4720",
                        "A further 1000 is blocked",
                        "neither frozen nor recovered",
                        "Accepted 5720",
                        "deleted the cluster");
    }
}

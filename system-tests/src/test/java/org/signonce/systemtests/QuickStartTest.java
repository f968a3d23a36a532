package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.local.LocalCluster;

/** Runs the Quick start section of the README. */
class QuickStartTest {
    @Test
    void commandsPayAndLeaveNoState(@TempDir Path directory) throws Exception {
        String section = Files.readString(Path.of("..", "README.md"))
                .split("\n## Quick start\n", 2)[1]
                .split("\n## ", 2)[0];
        Path clusterDirectory = directory.resolve(".signonce/cluster");
        // 'cluster up' starts the cluster that it finds. The default one has 37 processes and a batch every 30 s.
        try (LocalCluster cluster = LocalCluster.create(
                clusterDirectory, ClusterExtension.createSmallDefaultTopology().build())) {
            // The script owns the processes; this object only keeps their ports reserved.
            cluster.detach();

            String output = ShellBlocks.runBlocks(section, directory, clusterDirectory);

            assertThat(output)
                    .containsSubsequence(
                            "Created wallet", "Accepted 280", "4720 left to spend", "\n4720 ", "deleted the cluster");
            assertThat(directory.resolve(".signonce")).isEmptyDirectory();
        }
    }
}

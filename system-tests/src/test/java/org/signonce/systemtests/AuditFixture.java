package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the black-box scripts under {@code audit}, which use neither the load generator nor the history checker. */
abstract class AuditFixture {
    @TempDir
    static Path sdkDirectory;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path workDirectory;

    @BeforeAll
    static void buildSdkCopy() throws Exception {
        SdkCopy.buildIn(sdkDirectory);
    }

    /** A script that times out is killed before it stops its cluster. */
    @AfterEach
    void stopCluster() {
        CommandResult.runCommand("cluster", "down", "--cluster", workDirectory.resolve("cluster"));
    }

    void assertSuitePasses(String suiteName) throws Exception {
        assertThat(runScript("known-faults.mjs", suiteName)).contains("ok   ").doesNotContain("FAIL");
    }

    String runScript(Object... arguments) throws Exception {
        List<Object> command = new ArrayList<>(List.of(
                "env", "SIGNONCE_AUDIT_SDK=" + sdkDirectory, "SIGNONCE_AUDIT_DIRECTORY=" + workDirectory, "node"));
        command.addAll(List.of(arguments));
        return runProcess(Path.of("audit"), command.toArray());
    }
}

package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launcher as PID 1, as a container does, with a stand-in for the JDK. */
class LauncherSignalTest {
    private static final String AS_PID_1 = "unshare --map-root-user --pid --fork ";

    @TempDir
    Path javaHome;

    @Test
    void stopsAtASigtermThatPrecedesTheServersJvm() throws Exception {
        assumeTrue(runShell(AS_PID_1 + "true").contains("exit code 0"), "the system allows no PID namespace");
        Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Path java =
                Files.writeString(Files.createDirectory(javaHome.resolve("bin")).resolve("java"), """
                #!/bin/sh
                case "$*" in
                  *LauncherOptions*) [ $$ -eq 1 ] || kill -TERM 1 ;;
                  *) echo "server started" ;;
                esac
                """);
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));

        assertThat(runShell("SIGNONCE_JAVA_HOME=$0 SIGNONCE_SKIP_BUILD=1 " + AS_PID_1 + "./signonce start"))
                .contains("exit code 143")
                .doesNotContain("server started");
    }

    private String runShell(String command) throws Exception {
        return Processes.runProcess(Path.of(".."), "bash", "-c", command + " 2>&1; echo \"exit code $?\"", javaHome);
    }
}

package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code signonce test} with a PATH that lacks Chromium, and on which Maven and apt-get are stubs. */
class TestCommandTest {
    @TempDir
    Path pathDirectory;

    @BeforeEach
    void createPath() throws Exception {
        runProcess(
                pathDirectory, "bash", "-c", "ln -s $(type -P bash cat dirname readlink grep locale nice sed sort) .");
        // The command must not delete the reports of the run that this test is part of.
        writeStub("rm", "");
        for (String name : List.of("mvn", "apt-get", "git", "curl", "jq", "npm", "promtool")) {
            writeStub(name, "echo \"ran " + name + " $*\"");
        }
        writeStub("node", "echo v22.1.0");
        writeStub("id", "echo 0");
        writeStub("nproc", "echo 2");
    }

    @Test
    void rootInstallsOnlyTheMissingPackageBeforeTheBuild() throws Exception {
        assertThat(runTestCommand())
                .containsSubsequence("ran apt-get install -y -qq chromium\n", "ran mvn", "exit code 0");
    }

    @Test
    void otherUserGetsTheInstallCommandInsteadOfABuild() throws Exception {
        writeStub("id", "echo 1000");

        assertThat(runTestCommand())
                .contains("sudo apt-get install chromium\n", "exit code 3")
                .doesNotContain("ran ");
    }

    @Test
    void failedInstallationPreventsTheBuild() throws Exception {
        writeStub("apt-get", "exit 100");

        assertThat(runTestCommand())
                .contains("could not install chromium", "exit code 3")
                .doesNotContain("ran mvn");
    }

    @Test
    void oldNodeVersionPreventsTheBuild() throws Exception {
        writeStub("google-chrome", "");
        writeStub("node", "echo v20.9.0");

        assertThat(runTestCommand()).contains("PATH has v20.9.0", "exit code 3").doesNotContain("ran ");
    }

    @Test
    void selectedTestRunsWithoutThePrerequisitesOfOtherTests() throws Exception {
        assertThat(runLauncher("test -Dtest=OutageTest"))
                .contains("ran mvn", "exit code 0")
                .doesNotContain("apt-get");
    }

    @Test
    void quickTierSkipsSlowTestsAndNeedsNoPrerequisites() throws Exception {
        assertThat(runLauncher("test --quick"))
                .contains(
                        "!system-tests -DexcludedGroups=slow spotless:check test\n",
                        "Slowest test classes",
                        "exit code 0")
                .doesNotContain("apt-get");
    }

    @ParameterizedTest
    @ValueSource(strings = {"spotless:check", "-Plint", "verify"})
    void failureOfAnyStepFailsTheCommand(String mavenArgument) throws Exception {
        writeStub("chromium", "");
        writeStub("mvn", "case \"$*\" in *" + mavenArgument + "*) exit 1 ;; esac");

        assertThat(runTestCommand()).contains("exit code 1");
    }

    @Test
    void smallMachineRunsAllTestsInOneMavenProcess() throws Exception {
        writeStub("chromium", "");

        assertThat(runTestCommand())
                .contains("ran mvn --batch-mode verify\n", "exit code 0")
                .doesNotContain("-Plongest-first");
    }

    @Test
    void largeMachineRunsUnitAndSystemTestsInSeparateMavenProcesses() throws Exception {
        writeStub("chromium", "");
        writeStub("nproc", "echo 16");

        assertThat(runTestCommand())
                .contains("!distribution,!system-tests", "-Plongest-first", "exit code 0")
                .doesNotContain("ran mvn --batch-mode verify\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"spotless:check", "-Plint", ",!system-tests", "-Plongest-first"})
    void failureOfAnyStepFailsTheCommandOnALargeMachine(String mavenArgument) throws Exception {
        writeStub("nproc", "echo 16");

        failureOfAnyStepFailsTheCommand(mavenArgument);
    }

    private String runTestCommand() throws Exception {
        return runLauncher("test");
    }

    private String runLauncher(String arguments) throws Exception {
        return runProcess(
                Path.of(".."), "bash", "-c", "PATH=$0 ./signonce $1; echo \"exit code $?\"", pathDirectory, arguments);
    }

    private void writeStub(String name, String script) throws IOException {
        Path file = Files.writeString(pathDirectory.resolve(name), "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
    }
}

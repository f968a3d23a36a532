package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a user whose default is JDK 17 sees. The machine need not have that JDK, so these tests imitate it. */
class OlderJdkTest {
    @TempDir
    Path olderJavaHome;

    @BeforeEach
    void createJavaHome() throws Exception {
        Files.writeString(olderJavaHome.resolve("release"), "JAVA_VERSION=\"17.0.15\"\n");
        Path bin = Files.createDirectory(olderJavaHome.resolve("bin"));
        Files.setPosixFilePermissions(
                Files.writeString(bin.resolve("java"), "#!/bin/sh\nexit 1\n"),
                PosixFilePermissions.fromString("rwx------"));
    }

    /** To JDK 17, some options in {@code .mvn/jvm.config} are as unknown as this one. */
    @Test
    void mavenStartsAndNamesTheRequiredJdk() throws Exception {
        assertThat(runShell("MAVEN_OPTS=--option-of-a-later-jdk=allow mvn -B -q -o -N -Djava.version=17.0.15 validate"))
                .contains("signonce needs JDK 25, but Maven runs on JDK 17.0.15", "Set JAVA_HOME", "exit code 1");
    }

    @Test
    void launcherRefusesAnOlderJdkThatTheUserHasNamed() throws Exception {
        assertThat(runShell("SIGNONCE_JAVA_HOME=$0 ./signonce version"))
                .contains("SIGNONCE_JAVA_HOME=%s is not a JDK 25 directory".formatted(olderJavaHome), "exit code 3");
    }

    @Test
    void launcherSkipsAnOlderDefaultJdk() throws Exception {
        assertThat(runShell(
                        "SIGNONCE_JAVA_HOME= JAVA_HOME=$0 PATH=$1/bin:$PATH SIGNONCE_SKIP_BUILD=1 ./signonce version"))
                .contains("(Java 25", "exit code 0");
    }

    private String runShell(String command) throws Exception {
        return Processes.runProcess(
                Path.of(".."),
                "bash",
                "-c",
                command + " 2>&1 | cat; echo \"exit code $PIPESTATUS\"",
                olderJavaHome,
                System.getProperty("java.home"));
    }
}

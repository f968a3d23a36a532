package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.local.JvmOptions;

/** The clients of the previous release pay through a new cluster, and the new clients open what they stored. */
class PreviousVersionClientsTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    private static PublishedVersion oldVersion;

    @BeforeAll
    static void buildPreviousVersion() throws Exception {
        oldVersion = PublishedVersion.PREVIOUS.build();
    }

    @Test
    void commandLineWalletPaysAndItsDirectoryOpensWhole() throws Exception {
        Path directory = CLUSTER.createDirectory("user");
        Path wallet = directory.resolve("wallet");
        oldVersion.runCommand(
                directory,
                "wallet",
                "create",
                "-w",
                wallet,
                "--cluster",
                CLUSTER.getDeployment().directory());
        oldVersion.runCommand(directory, "wallet", "fund", "-w", wallet, "--issue", "--amount", 1_000);

        assertThat(oldVersion.runCommand(
                        directory, "wallet", "pay", "-w", wallet, "--amount", 280, "--timeout-ms", 20_000))
                .contains("Accepted 280", "720 left");
        assertThat(CommandResult.runCommand("wallet", "pay", "-w", wallet, "--amount", 100, "--timeout-ms", 20_000)
                        .requireSuccess()
                        .stdout())
                .contains("Accepted 100", "620 left");
    }

    @Test
    void javaProgramPaysAndReversesWithEitherSdkOnTheSameDirectories() throws Exception {
        try (var program = new TapProgramRunner(oldVersion, CLUSTER.getDeployment(), CLUSTER.createDirectory("user"))) {
            for (String classPath : new String[] {oldVersion.getClassPath(), JvmOptions.getClassPath()}) {
                program.start(classPath);
                program.waitForMoreTaps(30);
                program.stop();
                program.assertTapsSettled();
            }
        }
    }

    /** The release's own system test pays, refunds, reverses, transfers and reclaims. */
    @Test
    void typeScriptSdkPassesItsOwnSystemTest() throws Exception {
        Path directory = CLUSTER.createDirectory("user");
        Path apiKeyFile = directory.resolve("merchant.key");
        CLUSTER.runCommand("merchant", "api-key", "--write", apiKeyFile).requireSuccess();
        Path script = oldVersion.directory().resolve("sdk/typescript/target/test/system/cluster.js");
        assertThat(script).matches(Files::exists);

        assertThat(runProcess(
                        directory,
                        "node",
                        "--test-reporter=tap",
                        script,
                        CLUSTER.getDeployment().directory(),
                        apiKeyFile))
                .contains("# pass 9", "# fail 0");
    }
}

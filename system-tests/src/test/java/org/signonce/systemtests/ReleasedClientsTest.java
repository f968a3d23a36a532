package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.cluster.local.JvmOptions;

/** The clients of the two previous releases pay through a new cluster, and the new clients open what they stored. */
@ParameterizedClass
@MethodSource("listReleases")
class ReleasedClientsTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    @Parameter
    Release release;

    static List<Release> listReleases() {
        return List.of(Release.PREVIOUS, Release.VERSION_0_2);
    }

    @BeforeParameterizedClassInvocation
    static void buildRelease(Release release) throws Exception {
        release.build();
        if (release.equals(Release.VERSION_0_2)) {
            // Wallets of that release cannot prove their keys.
            CLUSTER.runCommand("access", "set-mode", "public").requireSuccess();
        }
    }

    @Test
    void commandLineWalletPaysAndItsDirectoryOpensWhole() throws Exception {
        Path directory = CLUSTER.createDirectory("user");
        Path wallet = directory.resolve("wallet");
        release.runCommand(
                directory,
                "wallet",
                "create",
                "-w",
                wallet,
                "--cluster",
                CLUSTER.getDeployment().directory());
        release.runCommand(directory, "wallet", "fund", "-w", wallet, "--issue", "--amount", 1_000);

        assertThat(release.runCommand(
                        directory, "wallet", "pay", "-w", wallet, "--amount", 280, "--timeout-ms", 20_000))
                .contains("Accepted 280", "720 left");
        assertThat(CommandResult.runCommand("wallet", "pay", "-w", wallet, "--amount", 100, "--timeout-ms", 20_000)
                        .requireSuccess()
                        .stdout())
                .contains("Accepted 100", "620 left");
    }

    @Test
    void javaProgramPaysAndReversesWithEitherSdkOnTheSameDirectories() throws Exception {
        try (var program = new TapProgramRunner(release, CLUSTER.getDeployment(), CLUSTER.createDirectory("user"))) {
            for (String classPath : new String[] {release.getClassPath(), JvmOptions.getClassPath()}) {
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
        Path script = release.directory().resolve("sdk/typescript/target/test/system/cluster.js");
        assertThat(script).matches(Files::exists);

        assertThat(runProcess(
                        directory,
                        "node",
                        "--test-reporter=tap",
                        script,
                        CLUSTER.getDeployment().directory(),
                        apiKeyFile))
                .contains(release.equals(Release.PREVIOUS) ? "# pass 7" : "# pass 6", "# fail 0");
    }
}

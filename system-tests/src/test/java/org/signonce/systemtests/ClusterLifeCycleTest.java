package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cli.SignonceCommand;
import org.signonce.cli.common.ExitCode;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.SoftwareVersion;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.Json;

/** The {@code cluster} commands, the health endpoints, and the end of the nodes with their launcher. */
class ClusterLifeCycleTest {
    static final String TOPOLOGY = """
            {"operators": 1, "committee_size": 1, "threshold": 1, "nodes_per_operator": 1,
             "ledger_partitions": 1, "ledger_mirrors": false, "watchtowers": 1}""";

    @TempDir
    Path directory;

    @AfterEach
    void deleteCluster() {
        runCommand("cluster", "down", "--delete", "--cluster", directory);
    }

    @Test
    void nodesEndWithAKilledLauncherAndTheClusterResumesFromItsData(@TempDir Path workDirectory) throws Exception {
        // The alert rules also use a metric that only a ledger mirror exports. Funding a wallet waits for a batch.
        String topology = TOPOLOGY.replace(
                "\"ledger_mirrors\": false", "\"ledger_mirrors\": true, \"batch_interval_millis\": 1000");
        Path topologyFile = Files.writeString(directory.resolve("topology.json"), topology);
        Process launcher = startCommand("cluster", "up", "--foreground", "--topology", topologyFile.toString());
        try {
            waitUntil(
                    "the cluster is ready",
                    () -> !launcher.isAlive() || getStatus().exitCode() == ExitCode.OK);
            getStatus().requireSuccess();
            try (LocalCluster cluster = LocalCluster.attach(directory)) {
                cluster.pauseNode(cluster.getDeployment().getNode("ledger-0-0"));
            }
        } finally {
            launcher.destroyForcibly();
        }
        waitUntil("every node has ended", () -> listStates().stream().allMatch("stopped"::equals));

        runCommand("cluster", "up", "--cluster", directory).requireSuccess();
        assertThat(listStates()).hasSize(7).containsOnly("ready");
        assertThat(getStatus().parseStdout().findValuesAsText("version"))
                .hasSize(7)
                .containsOnly(SoftwareVersion.CURRENT);
        Deployment deployment = Deployment.load(directory);
        for (NodeSpec node : deployment.nodes()) {
            assertThat(NodeProbe.fetchPage(node, "/livez")).isEqualTo("ok\n");
            assertThat(NodeProbe.fetchPage(node, "/metrics")).contains("\nsignonce_ready 1.0\n");
            assertThat(Json.parse("status", NodeProbe.fetchPage(node, "/status"), JsonNode.class))
                    .hasSizeGreaterThan(1);
        }
        // Ctrl-C at a later command reaches the nodes that it has started.
        Processes.runProcess(directory, "sh", "-c", "kill -INT $(cat nodes/watchtower-0/node.pid) && sleep 1");
        assertThat(listStates()).containsOnly("ready");
        assertAlertRulesUseExportedMetrics(deployment);
        // The series of payment outcomes and of operators exist only after a payment.
        makePayment(workDirectory.resolve("wallet"));
        GrafanaDashboard.assertEveryQueryReturnsSeries(deployment, workDirectory);
        assertThat(runCommand("start", "--config", deployment.getConfigFile(deployment.getNode("operator-0-0")))
                        .stderr())
                .containsIgnoringCase("lock");

        runCommand("cluster", "kill", "watchtower-0", "--cluster", directory).requireSuccess();
        assertThat(runCommand("cluster", "kill", "watchtower-0", "--cluster", directory)
                        .exitCode())
                .isEqualTo(ExitCode.USAGE);
        assertThat(getStatus().exitCode()).isEqualTo(ExitCode.UNAVAILABLE);
        runCommand("cluster", "down", "--cluster", directory).requireSuccess();
        assertThat(listStates()).containsOnly("stopped");
        assertLogIsJsonWithoutSecrets(deployment, deployment.getNode("operator-0-0"));

        runCommand("cluster", "down", "--delete", "--cluster", directory).requireSuccess();
        assertThat(directory.toFile().list()).containsExactlyInAnyOrder("topology.json", "launcher.log");
    }

    private void makePayment(Path wallet) {
        runCommand("wallet", "create", "-w", wallet, "--cluster", directory).requireSuccess();
        runCommand("wallet", "fund", "-w", wallet, "--issue", "--amount", 1_000).requireSuccess();
        runCommand("wallet", "pay", "-w", wallet, "--amount", 280, "--timeout-ms", 20_000)
                .requireSuccess();
    }

    private static void assertAlertRulesUseExportedMetrics(Deployment deployment) throws Exception {
        var exported = new StringBuilder();
        for (NodeSpec node : deployment.nodes()) {
            exported.append(NodeProbe.fetchPage(node, "/metrics"));
        }
        List<String> names = Pattern.compile("signonce_[a-z_]+")
                .matcher(Files.readString(Path.of("..", "deploy", "alerts.yml")))
                .results()
                .map(MatchResult::group)
                .toList();
        assertThat(names)
                .isNotEmpty()
                .allSatisfy(name ->
                        assertThat(exported.indexOf("\n" + name)).as(name).isPositive());
    }

    private static void assertLogIsJsonWithoutSecrets(Deployment deployment, NodeSpec node) throws Exception {
        String log = Files.readString(deployment.getLogFile(node));
        String secret = Files.readString(deployment.getNodeDirectory(node).resolve("signing.key"));
        assertThat(log).doesNotContain(secret.strip(), "PRIVATE KEY");
        assertThat(log.lines().filter(line -> line.startsWith("{")))
                .extracting(line ->
                        Json.parse("log", line, JsonNode.class).get("message").asText())
                .containsSubsequence("Stopping", "Stopped");
    }

    private CommandResult getStatus() {
        return runCommand("cluster", "status", "--cluster", directory, "--output", "json");
    }

    private List<String> listStates() {
        return getStatus().parseStdout().findValuesAsText("state");
    }

    private Process startCommand(String... arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable(), "-XX:TieredStopAtLevel=1"));
        command.addAll(JvmOptions.REQUIRED);
        command.addAll(List.of("-cp", JvmOptions.getClassPath(), SignonceCommand.class.getName()));
        command.addAll(List.of(arguments));
        command.addAll(List.of("--cluster", directory.toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("launcher.log").toFile())
                .start();
    }
}

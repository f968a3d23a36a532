package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cli.common.ExitCode;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.Json;

/** What {@code cluster generate} writes, and what {@code init} and {@code start} refuse. */
class NodeFilesTest {
    @TempDir
    Path directory;

    private Path cluster;
    private Path configFile;

    @BeforeEach
    void generateCluster() throws IOException {
        Path hostsFile = Files.writeString(directory.resolve("hosts"), "# one machine\n127.0.0.1\n");
        Path topologyFile = Files.writeString(
                directory.resolve("topology.json"), "{\"operators\": 1, \"committee_size\": 1, \"threshold\": 1}");
        cluster = directory.resolve("cluster");
        runCommand("cluster", "generate", "--cluster", cluster, "--hosts", hostsFile, "--topology", topologyFile)
                .requireSuccess();
        configFile = cluster.resolve("nodes/operator-0-0/node.json");
    }

    @Test
    void keyFilesArePrivateAndNodesHoldNeitherTheAuthorityNorTheIssuerKey() throws IOException {
        List<Path> secrets;
        try (Stream<Path> paths = Files.walk(cluster)) {
            secrets = paths.filter(Files::isRegularFile)
                    .filter(path -> !path.toString().endsWith(".json"))
                    .toList();
        }

        assertThat(secrets)
                .isNotEmpty()
                .allSatisfy(path -> assertThat(Files.getPosixFilePermissions(path))
                        .isEqualTo(PosixFilePermissions.fromString("rw-------")));
        assertThat(secrets)
                .filteredOn(path -> path.startsWith(cluster.resolve("nodes")))
                .extracting(path -> path.getFileName().toString())
                .containsOnly("tls.pem", "signing.key", "token.secret");
        assertThat(cluster.resolve("network.json")).content().doesNotContain("PRIVATE KEY");
    }

    @Test
    void startNeverInitializes() {
        assertRefused(runCommand("start", "--config", configFile), "is not initialized");
        assertThat(configFile.resolveSibling("data")).doesNotExist();
    }

    @Test
    void initNeverOverwritesAndStartRefusesAnotherNodesDirectory() {
        Path volume = directory.resolve("volume");
        runCommand("init", "--genesis", "--config", configFile, "--data-directory", volume)
                .requireSuccess();

        assertRefused(runCommand("init", "--config", configFile, "--data-directory", volume), "is not empty");
        assertRefused(
                runCommand(
                        "start",
                        "--config",
                        cluster.resolve("nodes/operator-0-1/node.json"),
                        "--data-directory",
                        volume),
                "belongs to");
    }

    @Test
    void unknownKeysAreRejectedByName() throws IOException {
        String config = Files.readString(configFile);

        Files.writeString(configFile, config.replace("\"listen_host\"", "\"listen_hots\""));
        assertRefused(runCommand("init", "--config", configFile), "unknown key \"listen_hots\"");

        Files.writeString(configFile, config.replace("\"replication_factor\"", "\"replicas\""));
        assertRefused(runCommand("init", "--config", configFile), "unknown key \"replicas\"");
        assertThat(configFile.resolveSibling("data")).doesNotExist();
    }

    @Test
    void initRefusesValuesThatStartCannotUse() throws IOException {
        String config = Files.readString(configFile);
        Files.writeString(configFile, config.replace("127.0.0.1:7100", "127.0.0.1"));
        assertRefused(runCommand("init", "--config", configFile), "address must be host:port");

        Files.writeString(configFile, config.replace("\"data\"", "\"~/data\""));
        assertRefused(runCommand("init", "--config", configFile), "only a shell expands");
    }

    @Test
    void startWithoutTheVoteLogExitsWithTheCodeThatIsNotRestarted() throws Exception {
        Topology topology = Json.parse("topology", ClusterLifeCycleTest.TOPOLOGY, Topology.class);
        try (LocalCluster local = LocalCluster.create(directory.resolve("local"), topology)) {
            String output = Processes.runProcess(
                    Path.of(".."),
                    "bash",
                    "-c",
                    "rm $0/data/guarantor.*.log; SIGNONCE_SKIP_BUILD=1 SIGNONCE_JAVA_OPTS=-Xmx256m ./signonce start --config $0/node.json 2>&1 | cat; echo \"exit code $PIPESTATUS\"",
                    local.getDeployment().getNodesDirectory().resolve("operator-0-0"));

            assertThat(output).contains("exit code 2");
        }
    }

    @Test
    void guarantorWithAChangedAddressNamesTheRecordedOne() throws Exception {
        Topology topology =
                Topology.builder().operators(1).committeeSize(1).threshold(1).build();
        try (LocalCluster local = LocalCluster.create(directory.resolve("local"), topology)) {
            NodeSpec node = local.getDeployment().getNode("operator-0-1");
            Path file = local.getDeployment().getConfigFile(node);
            String address = node.toEndpoint().toAddress();
            Files.writeString(file, Files.readString(file).replace(address, node.host() + ":" + node.servicePort()));

            local.startNode(node);

            ClusterExtension.waitUntil(
                    "the node names its recorded address",
                    () -> String.valueOf(NodeProbe.fetchUnreadyReason(node)).contains(address));
        }
    }

    /** A young generation that exceeds the heap makes the JVM log a warning. */
    @Test
    void warningOfTheJvmStaysOutOfTheResult() throws Exception {
        Path resultFile = directory.resolve("result.json");

        String stderr = Processes.runProcess(
                Path.of(".."),
                "bash",
                "-c",
                "SIGNONCE_SKIP_BUILD=1 SIGNONCE_JAVA_OPTS='-Xmx128m -Xmn256m' ./signonce version --output json 2>&1 >$0 | cat",
                resultFile);

        assertThat(stderr).contains("[warning]");
        assertThat(resultFile).content().startsWith("{").hasLineCount(1);
    }

    @ParameterizedTest
    @CsvSource({
        "JAVA_TOOL_OPTIONS=-XX:+UseG1GC, version, signonce, 0",
        "JDK_JAVA_OPTIONS=-XX:+UseParallelGC, version, signonce, 0",
        "SIGNONCE_JAVA_OPTS=-XX:+UseParallelGC, version, signonce, 0",
        "SIGNONCE_JAVA_OPTS=-XX:MaxRAM=700m, start, this gateway needs, 2",
        "JAVA_TOOL_OPTIONS=-XX:+NoSuchFlag, start, NoSuchFlag, 2"
    })
    void launcherAppliesTheUsersJvmOptionsOrNamesTheObstacle(
            String variable, String command, String expectedText, int expectedExitCode) throws Exception {
        String output = Processes.runProcess(
                Path.of(".."),
                "bash",
                "-c",
                "env SIGNONCE_SKIP_BUILD=1 SIGNONCE_CONFIG=$0 $1 ./signonce $2 2>&1 | cat; echo \"exit code $PIPESTATUS\"",
                Files.writeString(directory.resolve("gateway.json"), "{\"role\":\n\"gateway\"}"),
                variable,
                command);

        assertThat(output).contains(expectedText, "exit code " + expectedExitCode);
    }

    @Test
    void demoRefusesToKeepAnotherClusterRunning() {
        assertRefused(runCommand("demo", "--cluster", cluster, "--keep-running"), "omit it or --cluster");
    }

    @Test
    void aKeyFileThatOthersCanReadIsRefused() throws IOException {
        Files.setPosixFilePermissions(
                configFile.resolveSibling("signing.key"), PosixFilePermissions.fromString("rw-r--r--"));

        assertRefused(runCommand("init", "--config", configFile), "chmod 600");
    }

    @Test
    void generateNeverOverwritesKeysAndReportsTheErrorAsJson() {
        CommandResult result = runCommand(
                "cluster", "generate", "--cluster", cluster, "--hosts", directory.resolve("hosts"), "--output", "json");

        assertRefused(result, "another cluster");
        assertThat(Json.parse("stderr", result.stderr().lines().toList().getLast(), JsonNode.class)
                        .at("/error/code")
                        .asText())
                .isEqualTo("file_exists");
        assertThat(configFile).exists();
    }

    @Test
    void generatePrintsWhatTheCommitteesTolerateAndWhichOperatorsTheyOmit() throws IOException {
        CommandResult result = generateFromTopology("{\"operators\": 8, \"committee_size\": 7, \"committees\": 1}");

        assertThat(result.requireSuccess().stderr())
                .contains("5-of-7: a double spend needs 3 colluding operators, and payments continue with 2 down")
                .contains("In no genesis committee: operator-7\n");
    }

    @Test
    void generateRefusesAnUnsafeDefaultAndAMisspelledSetting() throws IOException {
        assertRefused(generateFromTopology("{\"operators\": 2}"), "no threshold is safe");
        assertRefused(
                generateFromTopology("{\"settings\": {\"ledger\": {\"min_bond\": 5}}}"), "unknown key \"min_bond\"");
        assertThat(directory.resolve("second")).doesNotExist();
    }

    @Test
    void backupRestoresEveryKeyAndNoDataDirectory() throws IOException {
        Map<Path, String> expectedFiles = readFiles(cluster);
        runCommand("init", "--genesis", "--config", configFile).requireSuccess();
        Path backup = directory.resolve("backup.json");
        Path restored = directory.resolve("restored");
        String passphrase =
                "--passphrase-file=" + Files.writeString(directory.resolve("passphrase"), "sixteen characters\n");

        runCommand("keys", "backup", backup, passphrase, "--cluster", cluster).requireSuccess();
        assertThat(backup).content().doesNotContain("PRIVATE KEY");
        assertRefused(runCommand("keys", "backup", backup, passphrase, "--cluster", cluster), "never overwritten");
        assertRefused(runCommand("keys", "restore", backup, passphrase, "--cluster", cluster), "never overwritten");
        assertRefused(
                runCommand(
                        "keys",
                        "restore",
                        backup,
                        "--passphrase-file",
                        directory.resolve("hosts"),
                        "--cluster",
                        restored),
                "passphrase is wrong");
        runCommand("keys", "restore", backup, passphrase, "--cluster", restored).requireSuccess();

        assertThat(readFiles(restored)).isEqualTo(expectedFiles);
    }

    /** The offsets select the RPC, admin and HTTP ports. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void startFailsRetryablyWhileAPortIsInUse(int portOffset) throws Exception {
        Topology topology = Json.parse("topology", ClusterLifeCycleTest.TOPOLOGY, Topology.class);
        try (LocalCluster local = LocalCluster.create(directory.resolve("local"), topology)) {
            NodeSpec node = local.getDeployment().getNode("gateway-0-0");
            try (var _ = new ServerSocket(node.port() + portOffset, 1, InetAddress.getLoopbackAddress())) {
                String output = Processes.runProcess(
                        Path.of(".."),
                        "bash",
                        "-c",
                        "SIGNONCE_SKIP_BUILD=1 SIGNONCE_JAVA_OPTS=-Xmx256m ./signonce start --config $0 2>&1 | cat; echo \"exit code $PIPESTATUS\"",
                        local.getDeployment().getConfigFile(node));

                assertThat(output).contains("cannot listen on 127.0.0.1:" + (node.port() + portOffset), "exit code 3");
            }
        }
    }

    @Test
    void totalLossTakesTheCurrentNodes() {
        String[] arguments = {
            "init", "--after-total-loss", "--config=" + configFile, "--nodes=operator-0-9=127.0.0.1:7100"
        };
        assertRefused(runCommand((Object[]) arguments), "is not one of");

        arguments[3] = "--nodes=operator-0-0=127.0.0.1:7100,operator-0-9=127.0.0.1:7900";
        runCommand((Object[]) arguments).requireSuccess();
    }

    /** Returns the permissions and content of each file, by relative path. */
    private static Map<Path, String> readFiles(Path root) throws IOException {
        Map<Path, String> files = new HashMap<>();
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                files.put(
                        root.relativize(path),
                        PosixFilePermissions.toString(Files.getPosixFilePermissions(path)) + Files.readString(path));
            }
        }
        return files;
    }

    private CommandResult generateFromTopology(String topology) throws IOException {
        Path topologyFile = Files.writeString(directory.resolve("second.json"), topology);
        return runCommand(
                "cluster",
                "generate",
                "--cluster",
                directory.resolve("second"),
                "--hosts",
                directory.resolve("hosts"),
                "--topology",
                topologyFile);
    }

    private static void assertRefused(CommandResult result, String expectedMessage) {
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(ExitCode.USAGE);
        assertThat(result.stderr()).contains(expectedMessage).doesNotContain("\tat ");
        assertThat(result.stdout()).isEmpty();
    }
}

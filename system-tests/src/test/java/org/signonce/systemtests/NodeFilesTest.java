package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cli.common.ExitCode;
import org.signonce.runtime.config.Json;

/** What {@code cluster generate} writes, and what {@code init} and {@code start} refuse. No node runs. */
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

package org.signonce.systemtests;

import static org.signonce.systemtests.CommandResult.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.cluster.local.PortReservation;

/** An operator with four local nodes and its own cluster directory, which has no key of the issuer. */
record JoinedOperator(ClusterExtension network, String name, Path directory) {
    static JoinedOperator generateFiles(ClusterExtension network, String name) throws IOException {
        var operator = new JoinedOperator(network, name, network.createDirectory(name));
        Path hostsFile = Files.writeString(operator.directory.resolve("hosts"), "127.0.0.1\n".repeat(4));
        int firstPort = network.closeAfterTest(PortReservation.reserve(4, NodeSpec.PORT_COUNT))
                .getFirstPort(0, NodeSpec.PORT_COUNT);
        Path networkFile = network.getDeployment().getNetworkFile();
        operator.runCommand(
                        "operator",
                        "create",
                        name,
                        "--network=" + networkFile,
                        "--hosts=" + hostsFile,
                        "--first-port=" + firstPort,
                        "--committee=1")
                .requireSuccess();
        return operator;
    }

    /** The nodes end after the test. */
    void startNodes() throws Exception {
        LocalCluster nodes = network.closeAfterTest(LocalCluster.attach(directory));
        nodes.takeOwnership();
        for (NodeSpec node : nodes.getDeployment().nodes()) {
            CommandResult.runCommand(
                            "init",
                            "--genesis",
                            "--config",
                            nodes.getDeployment().getConfigFile(node))
                    .requireSuccess();
        }
        nodes.startAll(_ -> {});
    }

    /** Pays the minimum bond from a new account that the issuer funds, and returns that account's key file. */
    Path postBond() {
        Path keyFile = directory.resolve("treasury.key");
        String account = CommandResult.runCommand("account", "create", "--key-file", keyFile)
                .requireSuccess()
                .stdout()
                .strip();
        network.runCommand("account", "issue", "--to", account, "--amount", 1_000_000)
                .requireSuccess();
        runCommand("bond", "post", name, "--payer-key", keyFile).requireSuccess();
        return keyFile;
    }

    Path getPublicFile() {
        return directory.resolve("operator.json");
    }

    CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory))
                .toArray());
    }
}

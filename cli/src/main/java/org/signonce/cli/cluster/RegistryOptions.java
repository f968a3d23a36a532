package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of commands that read or change the ledger's operators, committees, bonds and policy. */
final class RegistryOptions {
    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Mixin
    final Output output = new Output();

    @Option(names = "--network", paramLabel = "FILE", description = "A network.json. Default: the cluster's.")
    private @Nullable Path networkFile;

    @Option(names = "--issuer-key", paramLabel = "FILE", description = "The issuer's key. Default: the cluster's.")
    private @Nullable Path issuerKeyFile;

    RegistryClient connect() throws IOException {
        NetworkDirectory network = networkFile != null
                ? NetworkDirectory.read(networkFile)
                : Deployment.load(cluster.getDirectory()).readNetworkDirectory();
        return new RegistryClient(network, output::printProgress);
    }

    SigningKey readIssuerKey() throws IOException {
        return issuerKeyFile != null
                ? KeyFiles.readSigningKey(issuerKeyFile)
                : Deployment.load(cluster.getDirectory()).readIssuerKey();
    }

    /** Signs {@code operation} with the issuer's key, waits until its batch is confirmed, and prints the result. */
    void applyOperation(Operation operation, String resultText) throws IOException {
        try (RegistryClient registry = connect()) {
            long height = registry.applyOperation(operation, readIssuerKey(), RegistryClient::describeRefusal);
            output.printResult(Map.of("height", height), resultText);
        }
    }
}

package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.Output;
import org.signonce.client.Ledger;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of commands that read or change the ledger's registry of operators and committees. */
final class RegistryOptions {
    private static final Duration CONFIRMATION_SLACK = Duration.ofMinutes(2);

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Mixin
    final Output output = new Output();

    @Option(names = "--network", paramLabel = "FILE", description = "A network.json. Default: the cluster's.")
    private @Nullable Path networkFile;

    @Option(names = "--issuer-key", paramLabel = "FILE", description = "The issuer's key. Default: the cluster's.")
    private @Nullable Path issuerKeyFile;

    NetworkDirectory readNetwork() throws IOException {
        return networkFile != null
                ? NetworkDirectory.read(networkFile)
                : Deployment.load(cluster.getDirectory()).readNetworkDirectory();
    }

    Registry fetchRegistry() throws IOException {
        NetworkDirectory network = readNetwork();
        try (ProductionEnvironment environment =
                ProductionEnvironment.builder("registry", network).build()) {
            CallResult<Registry> registry =
                    environment.await(callback -> new LedgerClient(environment, network).getRegistry(callback));
            return registry.getOrThrow();
        }
    }

    /** Signs {@code operation} with the issuer's key and waits until its batch is confirmed. */
    void applyOperation(Operation operation, String resultText) throws IOException {
        NetworkDirectory network = readNetwork();
        SigningKey issuerKey = issuerKeyFile != null
                ? KeyFiles.readSigningKey(issuerKeyFile)
                : Deployment.load(cluster.getDirectory()).readIssuerKey();
        NetworkParameters parameters = network.parameters();
        try (Ledger ledger = Ledger.connect(network)) {
            long height = ledger.apply(operation, issuerKey).height();
            output.printProgress("Waiting for batch %d to be confirmed".formatted(height));
            ledger.awaitConfirmed(height, CONFIRMATION_SLACK.plusMillis(parameters.getSettlementMarginMillis()));
            output.printResult(Map.of("height", height), resultText);
        }
    }
}

package org.signonce.cli.gate;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.client.Terminal;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name one terminal: its network, directory and API key. */
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
final class GateOptions {
    @Mixin
    private final NetworkOptions network = new NetworkOptions();

    @Option(
            names = "--directory",
            paramLabel = "DIRECTORY",
            description = "The terminal's store (default: ${DEFAULT-VALUE}).")
    Path directory = Path.of(".signonce", "gate");

    @Option(names = "--api-key-file", paramLabel = "FILE", required = true, description = "The terminal's API key.")
    private Path apiKeyFile;

    @Option(
            names = "--acquirer",
            paramLabel = "NAME",
            description = "The issuer of the API key, if the network has several acquirers.")
    private @Nullable String acquirer;

    NetworkDirectory readNetwork() throws IOException {
        return network.readNetwork();
    }

    Terminal openTerminal(@Nullable OfflineLimits limits) throws IOException {
        NetworkDirectory networkDirectory = readNetwork();
        return Terminal.open(
                networkDirectory,
                directory,
                GatewayCredential.parseApiKey(
                        AtomicFiles.readPrivate(apiKeyFile).strip()),
                TerminalConfig.DEFAULT
                        .withAcquirer(networkDirectory.resolveAcquirer(acquirer))
                        .withOfflineLimits(limits));
    }
}

package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.ApiClient;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that issue and revoke the acquirer's own API keys. */
@SuppressWarnings("NullAway.Init") // picocli injects the required parameters.
public final class AcquirerKeyCommands {
    private AcquirerKeyCommands() {}

    /** {@code signonce acquirer api-key}. */
    @Command(name = "api-key", description = "Issue a key for the acquirer's API. It needs no running node.")
    public static final class Issue implements Callable<Integer> {
        @Mixin
        private final NetworkOptions network = new NetworkOptions();

        @Mixin
        private final Output output = new Output();

        @Parameters(paramLabel = "NAME", description = "Names the key in a revocation. A revoked name stays invalid.")
        private String name;

        @Option(
                names = "--scope",
                required = true,
                split = ",",
                paramLabel = "SCOPE",
                description = "What the key may do: ${COMPLETION-CANDIDATES}.")
        private Set<AcquirerKey.Scope> scopes;

        @Option(
                names = "--token-secret",
                paramLabel = "FILE",
                description = "The acquirer's token.secret. Default: the local cluster's.")
        private @Nullable Path secretFile;

        @Option(
                names = "--write",
                paramLabel = "FILE",
                description = "Write the key to a private file instead of printing it.")
        private @Nullable Path keyFile;

        @Override
        public Integer call() throws IOException {
            Path file = secretFile != null
                    ? secretFile
                    : TokenFiles.ofAcquirer(network.loadLocalCluster("--token-secret"))
                            .secretFile();
            String apiKey = new TokenAuthority(KeyFiles.readSecret(file))
                    .issueAcquirerKey(name, scopes)
                    .toApiKey();
            if (keyFile == null) {
                output.printResult(Map.of("name", name, "api_key", apiKey), apiKey);
            } else {
                OutputFile.API_KEY.requireReplaceable(keyFile);
                AtomicFiles.writePrivate(keyFile, apiKey + "\n");
                output.printResult(Map.of("name", name, "file", keyFile.toString()), "Wrote " + keyFile);
            }
            return ExitCode.OK;
        }
    }

    /** {@code signonce acquirer revoke-api-key}. */
    @Command(name = "revoke-api-key", description = "Revoke the acquirer's API keys with one name, for ever.")
    public static final class Revoke extends AcquirerApiCommand {
        @Parameters(paramLabel = "NAME", description = "The part of the key after soa1_.")
        private String name;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                new AcquirerClient(client).revokeAcquirerKey(name);
            }
            output.printResult(Map.of("name", name), "Revoked.");
        }
    }
}

package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.OptionVariables;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.TextTable;
import org.signonce.client.api.ApiClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.StoredRevocations;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that calls the HTTP API. */
abstract class GatewayCommand implements Callable<Integer> {
    @Mixin
    final NetworkOptions network = new NetworkOptions();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--api-key-file",
            paramLabel = "FILE",
            description = "The API key. Default: $SIGNONCE_API_KEY_FILE, or a key of the local cluster.")
    private @Nullable Path apiKeyFile;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description =
                    "A gateway's HTTP API or its proxy, with any path prefix; repeatable. Default: each gateway's port plus 2.")
    List<URI> urls = new ArrayList<>();

    @Option(
            names = "--acquirer",
            paramLabel = "NAME",
            description = "The issuer of the API key, if the network has several acquirers.")
    private @Nullable String acquirer;

    abstract void execute() throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        execute();
        return ExitCode.OK;
    }

    /** Returns the key to use without a key file. */
    abstract String issueLocalKey(TokenAuthority authority) throws IOException;

    /** Throws unless {@code apiKey}, the content of {@code file}, is of the right kind for this command. */
    abstract void requireUsableKey(Path file, String apiKey);

    ApiClient openClient() throws IOException {
        return ApiClient.open(network.readNetwork(), acquirer, urls, readApiKey(), output::printProgress);
    }

    private String readApiKey() throws IOException {
        Path file =
                OptionVariables.findPath(apiKeyFile, "SIGNONCE_API_KEY_FILE").orElse(null);
        if (file == null) {
            Deployment deployment = network.loadLocalCluster("--api-key-file");
            return issueLocalKey(
                    TokenFiles.ofAcquirer(deployment).readAuthority(StoredRevocations.findInCluster(deployment)));
        }
        String apiKey = AtomicFiles.readPrivate(file).strip();
        requireUsableKey(file, apiKey);
        return apiKey;
    }

    /** Returns one row for each of {@code items}, with its {@code fields}. Control characters of a merchant's text become spaces. */
    static String formatTable(Iterable<JsonNode> items, String... fields) {
        var table = new TextTable(
                Stream.of(fields).map(field -> field.toUpperCase(Locale.ROOT)).toArray(String[]::new));
        for (JsonNode item : items) {
            table.addRow(Stream.of(fields)
                    .map(field -> item.path(field).asText("-").replaceAll("\\p{Cc}", " "))
                    .toArray());
        }
        return table.toString();
    }
}

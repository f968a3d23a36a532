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
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that calls the acquirer's HTTP API with the merchant's API key. */
abstract class ApiCommand implements Callable<Integer> {
    @Mixin
    final NetworkOptions network = new NetworkOptions();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--api-key-file",
            paramLabel = "FILE",
            description =
                    "The merchant's API key. Default: $SIGNONCE_API_KEY_FILE, or the local cluster's key for --merchant.")
    private @Nullable Path apiKeyFile;

    @Option(names = "--merchant", paramLabel = "KEY", description = MerchantCommand.MERCHANT_HELP)
    @Nullable
    String merchantHex;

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

    ApiClient openClient() throws IOException {
        return ApiClient.open(network.readNetwork(), acquirer, urls, readCredential(), output);
    }

    private GatewayCredential readCredential() throws IOException {
        Path file =
                OptionVariables.findPath(apiKeyFile, "SIGNONCE_API_KEY_FILE").orElse(null);
        if (file == null) {
            return TokenFiles.ofAcquirer(network.loadLocalCluster("--api-key-file"))
                    .readAuthority()
                    .issueMerchantCredential(MerchantCommand.getMerchant(network, merchantHex));
        }
        GatewayCredential credential =
                GatewayCredential.parseApiKey(AtomicFiles.readPrivate(file).strip());
        if (merchantHex != null && !credential.merchant().equals(PublicKey.fromHex(merchantHex))) {
            throw new IllegalArgumentException(
                    "%s is the API key of merchant %s, not of %s".formatted(file, credential.merchant(), merchantHex));
        }
        return credential;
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

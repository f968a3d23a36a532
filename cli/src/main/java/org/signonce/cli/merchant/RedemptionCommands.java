package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.signonce.cli.common.RedemptionOptions;
import org.signonce.client.api.ApiClient;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The merchant's commands that redeem to a bank reference. */
final class RedemptionCommands {
    private RedemptionCommands() {}

    @Command(name = "redeem", description = "Redeem available balance to a bank reference. This cannot be reversed.")
    @SuppressWarnings("NullAway.Init") // picocli injects the required option.
    static final class Redeem extends ApiCommand {
        private record Body(String reference, long amount, String nonce, String signature) {}

        @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "The merchant's key.")
        private Path keyFile;

        @Mixin
        private final RedemptionOptions redemption = new RedemptionOptions();

        @Option(
                names = "--sign-only",
                description = "Print the body for POST /v1/redemptions, without using the network.")
        private boolean isOffline;

        @Override
        void execute() throws IOException, InterruptedException {
            SigningKey key = KeyFiles.readSigningKey(keyFile);
            if (merchantHex != null && !PublicKey.fromHex(merchantHex).equals(key.getPublicKey())) {
                throw new IllegalArgumentException(
                        "%s is the key of merchant %s, not of %s".formatted(keyFile, key.getPublicKey(), merchantHex));
            }
            Operation.Redeem operation = redemption.createOperation();
            SignedOperation signed = SignedOperation.sign(
                    network.readNetwork().parameters().networkId(), operation, new SecureRandom().nextLong(), key);
            var body = new Body(
                    operation.reference().text(),
                    operation.amount(),
                    HexFormat.of().toHexDigits(signed.nonce()),
                    HexFormat.of().formatHex(signed.signature().encode()));
            if (isOffline) {
                output.printResult(body, Json.format(body));
                return;
            }
            merchantHex = key.getPublicKey().toString();
            try (ApiClient client = openClient()) {
                JsonNode answer = client.fetchJson("/v1/redemptions", body);
                output.printResult(
                        answer,
                        redemption.describeSuccess(answer.path("repeated").asBoolean()));
            }
        }
    }

    @Command(name = "redemption", description = "Look up the merchant's redemption with a bank reference.")
    @SuppressWarnings("NullAway.Init") // picocli injects the parameter.
    static final class Lookup extends ApiCommand {
        @Parameters(paramLabel = "REFERENCE", description = "The bank reference.")
        private String reference;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                JsonNode answer =
                        client.fetchJson("/v1/redemptions?reference=" + ApiClient.encodeComponent(reference), null);
                output.printResult(answer, formatTable(List.of(answer), "ledger_time", "amount", "reference", "id"));
            }
        }
    }
}

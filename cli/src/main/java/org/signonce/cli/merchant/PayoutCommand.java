package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.IdConverter;
import org.signonce.cli.common.SelfCheckingKeys;
import org.signonce.client.api.ApiClient;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "payout", description = "Pay accounts or wallets from the available balance. This cannot be reversed.")
@SuppressWarnings("NullAway.Init") // picocli injects the required options.
final class PayoutCommand extends ApiCommand {
    private record TransferBody(PublicKey recipient, long amount, String signature) {}

    private record PayoutBody(String payoutId, List<TransferBody> transfers) {}

    @Option(names = "--key-file", required = true, paramLabel = "FILE", description = "The merchant's key.")
    private Path keyFile;

    @Option(
            names = "--payout-id",
            converter = IdConverter.class,
            required = true,
            paramLabel = "TEXT",
            description = "Commands with one ID pay once.")
    private String payoutId;

    @Option(names = "--to", paramLabel = "KEY", description = "The one recipient.")
    private @Nullable String recipientHex;

    @Option(names = "--amount", paramLabel = "N", description = "Its amount, in minor units.")
    private @Nullable Long amount;

    @Option(
            names = "--file",
            paramLabel = "CSV",
            description = "Up to 1,000 rows with the columns recipient and amount.")
    private @Nullable Path file;

    @Option(
            names = "--no-checksum",
            description = "Accept keys without a checksum. Use it only for those that a program supplies.")
    private boolean skipsChecksum;

    @Option(names = "--sign-only", description = "Print the body for POST /v1/payouts, without using the network.")
    private boolean isOffline;

    @Override
    void execute() throws IOException, InterruptedException {
        SigningKey key = KeyFiles.readSigningKey(keyFile);
        NetworkParameters parameters = network.readNetwork().parameters();
        PayoutBody body = signPayout(parameters.networkId(), key, readAmounts());
        if (isOffline) {
            output.printResult(body, Json.format(body));
            return;
        }
        merchantHex = key.getPublicKey().toString();
        try (ApiClient client = openClient()) {
            printPayout(client.fetchJson("/v1/payouts", body), parameters);
        }
    }

    private Map<PublicKey, Long> readAmounts() throws IOException {
        if (file != null && recipientHex == null && amount == null) {
            return PayoutFile.readAmounts(file, this::parseRecipient);
        }
        if (file == null && recipientHex != null && amount != null) {
            return Map.of(parseRecipient(recipientHex), amount);
        }
        throw new IllegalArgumentException("pass either --file, or both --to and --amount");
    }

    private PublicKey parseRecipient(String hex) {
        return SelfCheckingKeys.parseRecipient(hex, skipsChecksum);
    }

    private PayoutBody signPayout(NetworkId networkId, SigningKey key, Map<PublicKey, Long> amounts) {
        long nonce = PayoutTransfers.computeNonce(networkId, payoutId);
        List<TransferBody> transfers = new ArrayList<>();
        amounts.forEach((recipient, value) -> {
            SignedOperation signed =
                    SignedOperation.sign(networkId, new Operation.Transfer(recipient, value), nonce, key);
            transfers.add(new TransferBody(
                    recipient,
                    value,
                    HexFormat.of().formatHex(signed.signature().encode())));
        });
        return new PayoutBody(payoutId, transfers);
    }

    private void printPayout(JsonNode payout, NetworkParameters parameters) {
        List<JsonNode> unpaid = payout.path("transfers")
                .valueStream()
                .filter(transfer -> !transfer.path("status").asText().equals("paid"))
                .toList();
        if (!unpaid.isEmpty()) {
            output.printResult(payout, formatTable(unpaid, "recipient", "amount", "status"));
            throw new CommandException(
                    ExitCode.REFUSED,
                    "payout_incomplete",
                    "%d of the transfers are not paid, because %s"
                            .formatted(
                                    unpaid.size(),
                                    unpaid.getFirst().path("status").asText().equals("unauthorized")
                                            ? "the merchant is frozen or recovered; 'signonce owner show' says which"
                                            : "another debit used the balance; pay them under a new --payout-id"));
        }
        String detail = payout.path("repeated").asBoolean()
                ? "An earlier command had started this payout; nothing was paid twice."
                : "The ledger confirms it within %d s."
                        .formatted(Math.ceilDiv(parameters.getSettlementMarginMillis(), 1000));
        output.printResult(
                payout,
                "Paid %s to %d recipient(s). %s"
                        .formatted(
                                payout.path("paid_amount").asText(),
                                payout.path("transfers").size(),
                                detail));
    }
}

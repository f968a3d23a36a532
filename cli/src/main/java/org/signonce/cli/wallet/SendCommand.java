package org.signonce.cli.wallet;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.IdConverter;
import org.signonce.cli.common.RetryRecord;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Transfer;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "send", description = "Pay another wallet. This cannot be reversed.")
final class SendCommand extends WalletSubcommand {
    /** {@code resumed} is true if this run has completed an earlier one. */
    private record Sent(Hash spendId, long amount, PublicKey recipient, boolean resumed) {}

    @Mixin
    private final RecipientOptions recipientOptions = new RecipientOptions();

    @Option(names = "--amount", required = true, paramLabel = "N", description = "The amount.")
    private long amount;

    @Option(
            names = "--request-id",
            converter = IdConverter.class,
            paramLabel = "ID",
            description =
                    "Commands with one ID send once. Default: that of an unfinished run with the same KEY and N, or a new one.")
    private @Nullable String requestId;

    @Option(
            names = "--only-copy",
            description =
                    "Send even if the ledger does not register the transfer. Another copy of the wallet could then pay the same ID.")
    private boolean isOnlyCopy;

    @Override
    void execute() throws IOException {
        PublicKey recipient = recipientOptions.parseRecipient(this::readNetwork);
        try (Wallet wallet = openWallet(CONFIG.withOnlyCopy(isOnlyCopy))) {
            if (requestId != null) {
                sendTransfer(wallet, recipient, requestId, false);
            } else {
                RetryRecord.runOnce(
                        directory,
                        List.of("send", recipient, amount),
                        output,
                        retry -> sendTransfer(wallet, recipient, "send-" + retry.getNonce(), retry.isResumed()));
            }
        }
    }

    private void sendTransfer(Wallet wallet, PublicKey recipient, String sendId, boolean isResumed) {
        Transfer transfer = signWithCurrentFunds(wallet, () -> wallet.send(recipient, amount, sendId));
        Hash spendId = transfer.spend().id();
        if (!transfer.isAccepted()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "pending",
                    "spend %s is pending; repeat this command, which sends it once. If it stays pending, run 'wallet sync'"
                            .formatted(spendId));
        }
        String text = "Sent %d in spend %s. The recipient can pay with it at once.".formatted(amount, spendId);
        output.printResult(
                new Sent(spendId, amount, recipient, isResumed),
                isResumed
                        ? text
                                + "\nThis completed the earlier send. To send the amount a second time, run the command again."
                        : text);
    }
}

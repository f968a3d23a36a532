package org.signonce.cli.wallet;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cli.common.SelfCheckingKeys;
import org.signonce.client.Ledger;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Transfer;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "send", description = "Pay another wallet. This cannot be reversed.")
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
final class SendCommand extends WalletSubcommand {
    /** {@code resumed} is true if this run has completed an earlier one. */
    private record Sent(Hash spendId, long amount, PublicKey recipient, boolean resumed) {}

    @Option(
            names = "--to",
            required = true,
            paramLabel = "KEY",
            description = "The recipient's public key, as 'wallet key' prints it.")
    private String recipientHex;

    @Option(names = "--amount", required = true, paramLabel = "N", description = "The amount.")
    private long amount;

    @Option(
            names = "--no-checksum",
            description = "Accept a KEY without a checksum. Use it only for one that a program supplies.")
    private boolean skipsChecksum;

    @Option(
            names = "--request-id",
            paramLabel = "ID",
            description =
                    "Commands with one ID send once. Default: that of an unfinished run with the same KEY and N, or a new one.")
    private @Nullable String requestId;

    @Override
    void execute() throws IOException {
        PublicKey recipient = PublicKey.fromHex(recipientHex);
        if (!skipsChecksum
                && !recipientHex.equals(recipient.toChecksummedHex())
                && !SelfCheckingKeys.isSelfChecking(recipient)) {
            requireKnownKey(recipient);
        }
        try (Wallet wallet = openWallet()) {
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

    /** A mistyped key holds no funds, so a key that does needs no checksum. */
    private void requireKnownKey(PublicKey recipient) {
        try (Ledger ledger = Ledger.connect(readNetwork())) {
            if (!isKnownToHoldFunds(ledger, recipient)) {
                throw new CommandException(
                        ExitCode.USAGE,
                        "checksum_required",
                        ("--to %s has no checksum and is not known to hold funds, so it may be mistyped; use the mixed-case key that the recipient's"
                                        + " 'signonce wallet key' prints, or pass --no-checksum")
                                .formatted(recipientHex));
            }
        }
    }

    /** A private network does not tell whether another key holds funds. */
    private static boolean isKnownToHoldFunds(Ledger ledger, PublicKey recipient) {
        try {
            return ledger.holdsFunds(recipient);
        } catch (CallFailedException exception) {
            if (exception.getCode() == ErrorCode.UNAUTHENTICATED) {
                return false;
            }
            throw exception;
        }
    }

    private void sendTransfer(Wallet wallet, PublicKey recipient, String sendId, boolean isResumed) {
        Transfer transfer = signWithMergedFunds(wallet, () -> wallet.send(recipient, amount, sendId));
        Hash spendId = transfer.spend().id();
        if (!transfer.isAccepted()) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "pending",
                    "spend %s is pending; repeat this command, which sends it once. If it stays pending, run 'wallet sync'"
                            .formatted(spendId));
        }
        String text =
                "Sent %d in spend %s. The recipient can pay with it once it is confirmed.".formatted(amount, spendId);
        output.printResult(
                new Sent(spendId, amount, recipient, isResumed),
                isResumed
                        ? text
                                + "\nThis completed the earlier send. To send the amount a second time, run the command again."
                        : text);
    }
}

package org.signonce.cli.wallet;

import java.util.function.Supplier;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.SelfCheckingKeys;
import org.signonce.client.Ledger;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Option;

/** The recipient of an irreversible transfer, whose key is checked for typing errors. */
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
final class RecipientOptions {
    @Option(
            names = "--to",
            required = true,
            paramLabel = "KEY",
            description = "The recipient's public key, as 'wallet key' prints it.")
    private String recipientHex;

    @Option(
            names = "--no-checksum",
            description = "Accept a KEY without a checksum. Use it only for one that a program supplies.")
    private boolean skipsChecksum;

    PublicKey parseRecipient(Supplier<NetworkDirectory> network) {
        PublicKey recipient = PublicKey.fromHex(recipientHex);
        if (!skipsChecksum
                && !recipientHex.equals(recipient.toChecksummedHex())
                && !SelfCheckingKeys.isSelfChecking(recipient)) {
            requireKnownKey(recipient, network.get());
        }
        return recipient;
    }

    /** A mistyped key holds no funds, so a key that does needs no checksum. */
    private void requireKnownKey(PublicKey recipient, NetworkDirectory network) {
        try (Ledger ledger = Ledger.connect(network)) {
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
}

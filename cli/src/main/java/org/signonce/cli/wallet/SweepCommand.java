package org.signonce.cli.wallet;

import java.util.StringJoiner;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Sweep;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "sweep",
        description =
                "Move all funds to the key of a new wallet. After losing a device, 'wallet restore' its key, then run this.")
final class SweepCommand extends WalletSubcommand {
    @Mixin
    private final RecipientOptions recipientOptions = new RecipientOptions();

    @Override
    void execute() {
        PublicKey recipient = recipientOptions.parseRecipient(this::readNetwork);
        try (Wallet wallet = openWallet()) {
            Sweep sweep = wallet.sweep(recipient);
            if (sweep.remainingAmount() > 0) {
                createWaiter(wallet).finishShortWaits();
                Sweep rest = wallet.sweep(recipient);
                sweep = new Sweep(sweep.movedAmount() + rest.movedAmount(), rest.remainingAmount(), rest.waits());
            }
            if (sweep.remainingAmount() > 0) {
                StringJoiner message = new StringJoiner("; ");
                message.add("moved %d, and %d cannot move yet".formatted(sweep.movedAmount(), sweep.remainingAmount()));
                sweep.waits().forEach(wait -> message.add(wait.describe()));
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "pending",
                        message.add("repeat this command later").toString());
            }
            output.printResult(
                    sweep,
                    "Moved %d to %s; nothing is left.%nKeep this wallet: later refunds and transfers still reach its key, and another sweep moves them."
                            .formatted(sweep.movedAmount(), recipient.toChecksummedHex()));
        }
    }
}

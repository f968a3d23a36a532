package org.signonce.cli.bank;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.TextTable;
import org.signonce.client.Bank;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce bank}, and its smaller subcommands. */
@Command(
        name = "bank",
        description = "Mint money for bank transfers, list the redemptions to pay out, and reconcile both.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {MintCommand.class, RedemptionsCommand.class, StatementCommand.class})
public final class BankCommand {
    private record MinterView(PublicKey key, long cap, long minted, long remaining, boolean revoked) {}

    @Command(name = "lookup", description = "Print the mint or the redemption that has a bank reference.")
    void lookUpReference(
            @Mixin BankOptions options,
            @Option(names = "--reference", required = true, paramLabel = "TEXT", description = "The bank reference.")
                    String text,
            @Option(
                            names = "--account",
                            paramLabel = "KEY",
                            description = "Find this account's redemption instead of a mint.")
                    @Nullable
                    String account)
            throws IOException {
        var reference = new BankReference(text);
        NetworkDirectory network = options.network.readNetwork();
        try (Bank bank = options.connect()) {
            SupplyChange change = (account == null
                            ? bank.findMint(reference)
                            : bank.findRedemption(PublicKey.fromHex(account), reference))
                    .orElseThrow(() -> new CommandException(
                            ExitCode.REFUSED,
                            "reference_not_found",
                            account == null
                                    ? "no mint has the reference '%s'; for a redemption, add --account".formatted(text)
                                    : "account %s has no redemption with the reference '%s'".formatted(account, text)));
            ChangeView view = ChangeView.of(network.parameters(), change);
            options.output.printResult(view, ChangeView.formatTable(List.of(view)));
        }
    }

    @Command(name = "minters", description = "List the minting keys, with their caps and what they have minted.")
    void listMinters(@Mixin BankOptions options) throws IOException {
        try (Bank bank = options.connect()) {
            List<MinterView> minters = bank.listMinters().stream()
                    .map(minter -> new MinterView(
                            minter.key(),
                            minter.cap(),
                            minter.mintedAmount(),
                            minter.getRemainingAmount(),
                            minter.isRevoked()))
                    .toList();
            var table = new TextTable("KEY", "CAP", "MINTED", "REMAINING", "STATE");
            minters.forEach(minter -> table.addRow(
                    minter.key().toChecksummedHex(),
                    minter.cap(),
                    minter.minted(),
                    minter.remaining(),
                    minter.revoked() ? "revoked" : "active"));
            options.output.printResult(
                    Map.of("minters", minters),
                    minters.isEmpty()
                            ? "No minting key. The issuer adds one with 'signonce minter set'."
                            : table.toString());
        }
    }
}

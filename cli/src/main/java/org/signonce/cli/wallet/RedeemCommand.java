package org.signonce.cli.wallet;

import org.signonce.cli.common.RedemptionOptions;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Redemption;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "redeem",
        description =
                "Redeem funds to a bank reference, from the account and then from the locks. This cannot be reversed.")
final class RedeemCommand extends WalletSubcommand {
    private record Redeemed(Hash id, String reference, long amount, long height, boolean repeated) {}

    @Mixin
    private final RedemptionOptions options = new RedemptionOptions();

    @Override
    void execute() {
        Operation.Redeem operation = options.createOperation();
        try (Wallet wallet = openWallet()) {
            if (wallet.getBalance().account() < operation.amount()) {
                output.printProgress(
                        "Redeeming. If that needs coins of locks, it takes until the end of the ledger's batch");
            }
            Redemption redemption = wallet.redeem(operation.reference(), operation.amount());
            output.printResult(
                    new Redeemed(
                            redemption.id(),
                            operation.reference().text(),
                            operation.amount(),
                            redemption.height(),
                            redemption.isRepeated()),
                    options.describeSuccess(redemption.isRepeated()));
        }
    }
}

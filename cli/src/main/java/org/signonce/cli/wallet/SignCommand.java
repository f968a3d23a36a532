package org.signonce.cli.wallet;

import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "sign", description = "Sign a payment for a given payment ID, offline, and print it as hex.")
@SuppressWarnings("NullAway.Init") // picocli injects the required options.
final class SignCommand extends WalletSubcommand {
    @Option(names = "--merchant", paramLabel = "KEY", required = true, description = "The merchant's public key.")
    private String merchantHex;

    @Option(names = "--amount", paramLabel = "N", required = true, description = "The price, in minor units.")
    private long amount;

    @Option(
            names = "--payment-id",
            paramLabel = "ID",
            required = true,
            description = "The terminal's ID, a hyphen and 32 random hexadecimal digits.")
    private String paymentId;

    @Override
    void execute() {
        var invoice = new Invoice(PublicKey.fromHex(merchantHex), amount, PaymentId.parse(paymentId));
        try (Wallet wallet = openWallet()) {
            printPayment(wallet, invoice);
        }
    }
}

package example;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.directory.NetworkDirectory;

/** Plays both sides of one tap: a funded wallet pays 2.80 at a terminal. */
public final class FirstPayment {
    private FirstPayment() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 4) {
            System.err.println("usage: first-payment NETWORK_FILE WALLET_DIRECTORY API_KEY_FILE TERMINAL_DIRECTORY");
            System.exit(2);
        }
        NetworkDirectory network = NetworkDirectory.read(Path.of(arguments[0]));
        GatewayCredential credential = GatewayCredential.parseApiKey(
                Files.readString(Path.of(arguments[2])).strip());

        try (Wallet wallet = Wallet.open(network, Path.of(arguments[1]));
                Terminal terminal = Terminal.open(network, Path.of(arguments[3]), credential)) {
            terminal.connect();

            if (!terminal.hasCapacity()) {
                throw new IOException("the gateways are overloaded or unreachable; tap again");
            }
            Tap tap = terminal.beginTap(280);
            Payment payment = wallet.pay(tap.getInvoice());
            // A gate waits 300 ms. The first tap of a new JVM needs longer.
            TapResult result = terminal.submit(tap, payment, Duration.ofSeconds(20));

            System.out.println(result.status() + " " + payment.id());
            System.out.println("spendable: " + wallet.getBalance().spendable());
            terminal.awaitReversals(Duration.ofSeconds(30));
        }
    }
}

import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Random;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.directory.NetworkDirectory;

/** Arguments: NETWORK_FILE WALLET_DIRECTORY TERMINAL_DIRECTORY API_KEY END_MILLIS. Prints one JSON line for each tap. */
void main(String[] arguments) throws Exception {
    var network = NetworkDirectory.read(Path.of(arguments[0]));
    var random = new Random();
    try (var wallet = Wallet.open(network, Path.of(arguments[1]));
            var terminal = Terminal.open(network, Path.of(arguments[2]), GatewayCredential.parseApiKey(arguments[3]))) {
        terminal.connect();
        Payment previousPayment = null;
        while (System.currentTimeMillis() < Long.parseLong(arguments[4])) {
            int amount = random.nextInt(1, 900);
            var tap = terminal.beginTap(amount);
            boolean isReplay = previousPayment != null && random.nextInt(10) == 0;
            Payment payment = isReplay ? previousPayment : wallet.pay(tap.getInvoice());
            int timeoutMillis = random.nextInt(8) == 0 ? random.nextInt(1, 30) : 1000;
            var result = terminal.submit(tap, payment, Duration.ofMillis(timeoutMillis));
            System.out.printf(
                    "{\"payment\":\"%s\",\"amount\":%d,\"isReplay\":%b,\"isAccepted\":%b,\"answer\":\"%s\"}%n",
                    HexFormat.of().formatHex(payment.encode()), amount, isReplay, result.isAccepted(), result);
            previousPayment = payment;
            Thread.sleep(100);
        }
        terminal.awaitReversals(Duration.ofSeconds(90));
    }
}

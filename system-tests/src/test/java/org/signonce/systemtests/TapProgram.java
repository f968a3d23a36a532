package org.signonce.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * A user's program that follows the previous release's SDK manual. It runs from source, against the libraries of either
 * release. It pays until its standard input has a byte, and prints one line for each tap.
 */
final class TapProgram {
    static final long PRICE = 10;
    private static final int TAPS_PER_FAILED_TAP = 10;

    private TapProgram() {}

    /** Takes the network file, the wallet's directory, the API key file and the terminal's directory. */
    static void main(String[] arguments) throws IOException, InterruptedException {
        NetworkDirectory network = NetworkDirectory.read(Path.of(arguments[0]));
        GatewayCredential credential = GatewayCredential.parseApiKey(
                Files.readString(Path.of(arguments[2])).strip());
        try (Wallet wallet = Wallet.open(network, Path.of(arguments[1]));
                Terminal terminal = Terminal.open(network, Path.of(arguments[3]), credential)) {
            terminal.connect();
            for (int tapCount = 1; System.in.available() == 0; tapCount++) {
                // No payment completes within a millisecond, so the terminal has to reverse these taps.
                boolean isExpectedToFail = tapCount % TAPS_PER_FAILED_TAP == 0;
                Tap tap = terminal.beginTap(PRICE);
                TapResult result = terminal.submit(
                        tap, wallet.pay(tap.getInvoice()), Duration.ofMillis(isExpectedToFail ? 1 : 20_000));
                System.out.println(
                        result.isAccepted()
                                ? "tap accepted"
                                : isExpectedToFail ? "tap cancelled" : "tap failed " + result);
                Thread.sleep(20);
            }
            terminal.awaitReversals(Duration.ofMinutes(2));
        }
    }
}

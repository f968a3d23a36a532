package example.metro;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.directory.NetworkDirectory;

/** Plays one rider's day: four trips with distance fares, of which the last two reach the daily cap. See docs/holds.md. */
public final class Metro {
    private Metro() {}

    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 5) {
            System.err.println("usage: Metro NETWORK_FILE WALLET_DIRECTORY ENTRY_KEY_FILE EXIT_KEY_FILE DATA_DIRECTORY");
            System.exit(2);
        }
        NetworkDirectory network = NetworkDirectory.read(Path.of(arguments[0]));
        NetworkId networkId = network.parameters().networkId();
        Path directory = Files.createDirectories(Path.of(arguments[4]));
        // The whole run falls on one day.
        Clock clock = Clock.fixed(Instant.now(), ZoneOffset.UTC);

        try (Wallet wallet = Wallet.open(network, Path.of(arguments[1]));
                Terminal entry = openTerminal(network, directory.resolve("entry"), arguments[2]);
                Terminal exit = openTerminal(network, directory.resolve("exit"), arguments[3])) {
            var trips = new TripStore(directory.resolve("trips.json"));
            List<String> route = List.of("Harbor", "Market", "Airport", "Harbor", "Market");
            for (int index = 1; index < route.size(); index++) {
                var entryGate = new Gate(route.get(index - 1), networkId, entry, trips, clock);
                var exitGate = new Gate(route.get(index), networkId, exit, trips, clock);
                if (!entryGate.admitRider(wallet::pay)) {
                    throw new IOException("the entry at " + entryGate.station() + " was not accepted; tap again");
                }
                long fare = exitGate.releaseRider(wallet::signChallenge).amount();
                System.out.println(entryGate.station() + " to " + exitGate.station() + ": " + fare);
            }

            var gate = new Gate("Market", networkId, exit, trips, clock);
            Challenge.Response recorded = wallet.signChallenge(exit.createChallenge());
            new Gate("Harbor", networkId, entry, trips, clock).admitRider(wallet::pay);
            System.out.println("A replayed response opens the gate: " + (gate.releaseRider(_ -> recorded) != null));
            gate.releaseRider(wallet::signChallenge);
            System.out.println("An exit without an entry opens the gate: " + (gate.releaseRider(wallet::signChallenge) != null));

            // The fares survive a restart of the gate, and are captured in one request.
            var restarted = new Gate("Market", networkId, exit, new TripStore(directory.resolve("trips.json")), clock);
            while (!restarted.trips().listPendingFares().isEmpty()) {
                restarted.captureFares();
            }
            System.out.println("Charged today: " + restarted.trips().getChargedAmount(wallet.getPublicKey().toString(), clock.millis()));
            System.out.println("spendable: " + wallet.refresh().spendable());
        }
    }

    private static Terminal openTerminal(NetworkDirectory network, Path directory, String keyFile) throws IOException {
        GatewayCredential credential = GatewayCredential.parseApiKey(Files.readString(Path.of(keyFile)).strip());
        Terminal terminal = Terminal.open(network, directory, credential);
        terminal.connect();
        return terminal;
    }
}

import java.nio.file.Files;
import java.nio.file.Path;
import org.signonce.client.Wallet;
import org.signonce.runtime.directory.NetworkDirectory;

/** Arguments: NETWORK_FILE WALLET_DIRECTORY LAUNCHER. Keeps the wallet open, and prints whether other openers succeed. */
void main(String[] arguments) throws Exception {
    var network = NetworkDirectory.read(Path.of(arguments[0]));
    try (var _ = Wallet.open(network, Path.of(arguments[1]))) {
        for (String path : new String[] {arguments[1], arguments[1] + "-link"}) {
            try (var _ = Wallet.open(network, Path.of(path))) {
                System.out.print("same process: opened; ");
            } catch (RuntimeException _) {
                System.out.print("same process: refused; ");
            }
        }
        System.out.print("second process: " + openWithCommand(arguments) + "; ");
        try (var paths = Files.walk(Path.of(arguments[1]))) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Files.readAllBytes(file);
            }
        }
        System.out.print("second process after reading the files: " + openWithCommand(arguments));
    }
}

String openWithCommand(String[] arguments) throws Exception {
    var process = new ProcessBuilder(arguments[2], "wallet", "balance", "-w", arguments[1]).start();
    return process.waitFor() == 0 ? "opened" : "refused";
}

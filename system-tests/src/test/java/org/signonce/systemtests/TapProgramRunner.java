package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.signonce.client.Ledger;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** A wallet, a merchant and a terminal that the previous release has created, and the {@link TapProgram} that uses them. */
final class TapProgramRunner implements AutoCloseable {
    private static final long FUNDS = 10_000_000;
    private static final Path SOURCE_FILE = Path.of("src/test/java/org/signonce/systemtests/TapProgram.java");

    private final Deployment deployment;
    private final Path directory;
    private final Path logFile;
    private final PublicKey merchant;
    private Process process;

    TapProgramRunner(PublishedVersion oldVersion, Deployment deployment, Path directory) throws Exception {
        this.deployment = deployment;
        this.directory = directory;
        this.logFile = directory.resolve("taps.log");
        Path cluster = deployment.directory();
        oldVersion.runCommand(directory, "wallet", "create", "--cluster", cluster, "-w", "wallet");
        oldVersion.runCommand(directory, "wallet", "fund", "-w", "wallet", "--issue", "--amount", FUNDS);
        merchant = oldVersion.createTerminal(deployment, directory).merchant();
    }

    /** Starts the program with the SDK on {@code classPath}. */
    void start(String classPath) throws IOException {
        // In a directory of its own, the source launcher finds no other source to compile.
        Path sourceFile = directory.resolve("source/org/signonce/systemtests/TapProgram.java");
        Files.createDirectories(sourceFile.getParent());
        Files.write(sourceFile, Files.readAllBytes(SOURCE_FILE));
        process = new ProcessBuilder(
                        JvmOptions.getJavaExecutable(),
                        "--enable-native-access=ALL-UNNAMED",
                        "-cp",
                        classPath,
                        sourceFile.toString(),
                        deployment.getNetworkFile().toString(),
                        "wallet",
                        "terminal.key",
                        "terminal")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .start();
    }

    void waitForMoreTaps(int count) throws Exception {
        int expectedCount = listTaps("").size() + count;
        waitUntil(
                "the program makes more taps",
                () -> !process.isAlive() || listTaps("").size() >= expectedCount);
        assertThat(process.isAlive()).as(Files.readString(logFile)).isTrue();
    }

    /** Ends the program once it has reversed its cancelled taps. */
    void stop() throws Exception {
        process.getOutputStream().write('\n');
        process.getOutputStream().flush();
        assertThat(process.waitFor()).as(Files.readString(logFile)).isZero();
    }

    /** Asserts that no tap failed, that the merchant holds exactly the accepted ones, and that the others cost nothing. */
    void assertTapsSettled() throws Exception {
        assertThat(listTaps("failed")).isEmpty();
        assertThat(listTaps("cancelled")).isNotEmpty();
        long paidAmount = listTaps("accepted").size() * TapProgram.PRICE;
        long returnedAmount = listTaps("cancelled").size() * TapProgram.PRICE;
        SigningKey ownerKey = Wallet.readKey(directory.resolve("wallet").resolve(Wallet.KEY_FILE_NAME));
        PublicKey owner = ownerKey.getPublicKey();
        NetworkDirectory network = deployment.readNetworkDirectory();
        try (Ledger ledger = Ledger.connect(network, deployment.readIssuerKey());
                ProductionEnvironment environment =
                        ProductionEnvironment.builder("owner", network).build()) {
            LedgerClient client = new LedgerClient(environment, network).setReaderKey(() -> ownerKey);
            // The returned total is cumulative, so it counts coins again whose merge the wallet has voided.
            waitUntil(
                    "the merchant holds %d and the shopper has %d back".formatted(paidAmount, returnedAmount),
                    () -> ledger.getAccount(merchant).balance() == paidAmount
                            && ledger.getAccount(owner).balance() + ledger.getReturnedTotal(owner) >= returnedAmount
                            && ledger.getAccount(owner).balance() + sumUsableCoins(environment, client, owner)
                                    == FUNDS - paidAmount);
        }
    }

    /** Sums the return balances, and the coins above each lock's last spent one. A stranded tap below that does not count. */
    private long sumUsableCoins(ProductionEnvironment environment, LedgerClient client, PublicKey owner) {
        long amount = 0;
        for (Committee committee : deployment.readNetworkDirectory().committees()) {
            var query = new FundsQuery(committee.id(), owner, List.of(), 0, 0);
            amount += environment
                    .<CallResult<Funds>>await(callback -> client.watchFunds(query, callback))
                    .getOrThrow()
                    .returnBalance();
            amount += environment
                    .<CallResult<List<LockStatus>>>await(callback -> client.getLocks(committee.id(), owner, callback))
                    .getOrThrow()
                    .stream()
                    .mapToLong(status ->
                            status.lock().amount() - status.spentRanges().getHighestEnd())
                    .sum();
        }
        return amount;
    }

    @Override
    public void close() {
        if (process != null) {
            process.destroyForcibly();
        }
    }

    private List<String> listTaps(String outcome) throws IOException {
        return Files.readAllLines(logFile).stream()
                .filter(line -> line.startsWith("tap " + outcome))
                .toList();
    }
}

package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.TestRandom.RANDOM;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;
import org.signonce.client.Ledger;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * One cluster of real processes for a test class. Register it in a static field. Nodes that a test has stopped are
 * started again before the next test. After a failure the directory, with each node's log, is kept under {@code
 * target/clusters}.
 */
public final class ClusterExtension
        implements BeforeAllCallback,
                BeforeEachCallback,
                TestExecutionExceptionHandler,
                AfterEachCallback,
                AfterAllCallback {
    /** For any wait that must succeed. It is long because tests run on few, busy cores. */
    public static final Duration TIMEOUT = Duration.ofMinutes(2);
    /** For a tap that must be accepted. */
    public static final Duration TAP_TIMEOUT = Duration.ofSeconds(20);

    private final Topology topology;
    private final Consumer<LocalCluster> beforeStart;
    private final Deque<AutoCloseable> testResources = new ArrayDeque<>();
    private Path directory;
    private LocalCluster cluster;
    private NetworkDirectory network;
    private Ledger ledger;
    private boolean hasFailed;

    public ClusterExtension(Topology topology) {
        this(topology, _ -> {});
    }

    /** {@code beforeStart} may set launch options. */
    public ClusterExtension(Topology topology, Consumer<LocalCluster> beforeStart) {
        this.topology = topology;
        this.beforeStart = beforeStart;
    }

    /** Returns the fewest processes that form an explicit 3-of-5 network, with a batch every second. */
    public static Topology.Builder createSmallTopology() {
        return createSmallDefaultTopology().operators(5).committeeSize(5).threshold(3);
    }

    /** Returns the fewest processes that form a network with the default 5-of-7 committee, with a batch every second. */
    public static Topology.Builder createSmallDefaultTopology() {
        return Topology.builder()
                .nodesPerOperator(1)
                .ledgerPartitions(1)
                .watchtowers(1)
                .batchIntervalMillis(1_000);
    }

    /** Polls until {@code condition} holds, and fails the test after {@link #TIMEOUT}. */
    public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
        long startNanos = System.nanoTime();
        while (!condition.call()) {
            if (System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new AssertionError("timed out waiting until " + description);
            }
            Thread.sleep(100);
        }
    }

    public LocalCluster getCluster() {
        return cluster;
    }

    public Deployment getDeployment() {
        return cluster.getDeployment();
    }

    public NetworkDirectory getNetwork() {
        return network;
    }

    public Ledger getLedger() {
        return ledger;
    }

    /** Returns a new directory that is deleted with the cluster. */
    public Path createDirectory(String prefix) throws IOException {
        return Files.createTempDirectory(directory, prefix + "-");
    }

    /** Runs a command in this JVM with {@code --cluster} set to this cluster. */
    public CommandResult runCommand(Object... arguments) {
        return CommandResult.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory))
                .toArray());
    }

    /** Closes {@code resource} after the current test. */
    public <T extends AutoCloseable> T closeAfterTest(T resource) {
        testResources.push(resource);
        return resource;
    }

    /** Returns the account's balance, plus everything that has returned to a wallet with that key. */
    public long sumReceivedFunds(PublicKey key) {
        return ledger.getAccount(key).balance() + ledger.getReturnedTotal(key);
    }

    /** Waits until exactly {@code amount} has reached the return balance of {@code wallet}, which then pays all its {@code funds}. */
    public void assertReturnIsSpendable(Wallet wallet, long amount, long funds) throws Exception {
        PublicKey owner = wallet.getPublicKey();
        waitUntil("the return balance has received " + amount, () -> ledger.getReturnedTotal(owner) == amount);
        assertThat(ledger.getAccount(owner).balance()).isZero();
        assertSpendable(wallet, funds);
    }

    /** Waits until {@code wallet} can spend exactly {@code funds}, and pays them to a new merchant. */
    public void assertSpendable(Wallet wallet, long funds) throws Exception {
        Terminal terminal = openTerminal(createMerchant().getPublicKey());
        waitUntil("the wallet can spend " + funds, () -> wallet.synchronize().spendable() == funds);
        Tap tap = terminal.beginTap(funds);
        TapResult result = terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT);
        assertThat(result.isAccepted()).as("%s", result).isTrue();
    }

    public void issueFunds(PublicKey account, long amount) {
        ledger.apply(new Operation.Issue(account, amount), getDeployment().readIssuerKey());
    }

    /** Returns a wallet with one spendable lock and without background maintenance. It is closed after the test. */
    public Wallet createFundedWallet(SigningKey ownerKey, long amount) throws IOException {
        Wallet wallet = closeAfterTest(Wallet.create(
                network, createDirectory("wallet"), ownerKey, WalletConfig.DEFAULT.withAutomaticMaintenance(false)));
        issueFunds(ownerKey.getPublicKey(), amount);
        wallet.fund(amount);
        wallet.awaitPendingFunds(TIMEOUT);
        return wallet;
    }

    public Wallet createFundedWallet(long amount) throws IOException {
        return createFundedWallet(generateKey(), amount);
    }

    /** Returns the key of a new merchant whose payments the acquirer can reverse. */
    public SigningKey createMerchant() {
        SigningKey merchantKey = generateKey();
        PublicKey reversalKey = getDeployment().readReversalKey().getPublicKey();
        long height = ledger.apply(new Operation.RegisterReversalKey(reversalKey), merchantKey)
                .height();
        ledger.awaitConfirmed(height, TIMEOUT);
        return merchantKey;
    }

    /** Returns a connected terminal with a new ID. It is closed after the test. */
    public Terminal openTerminal(PublicKey merchant) throws Exception {
        var credential = new TokenAuthority(getDeployment().readTokenSecret())
                .issueTerminalCredential(merchant, RANDOM.nextLong(1, Long.MAX_VALUE));
        Terminal terminal = closeAfterTest(Terminal.open(network, createDirectory("terminal"), credential));
        waitUntil("a gateway takes payments", () -> terminal.connect() > 0);
        return terminal;
    }

    public static SigningKey generateKey() {
        return SigningKey.generate(RANDOM);
    }

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        hasFailed = true;
        directory = Path.of("target", "clusters", context.getRequiredTestClass().getSimpleName())
                .toAbsolutePath();
        Directories.deleteRecursively(directory);
        cluster = LocalCluster.create(directory, topology, RANDOM);
        beforeStart.accept(cluster);
        cluster.startAll(_ -> {});
        network = getDeployment().readNetworkDirectory();
        ledger = Ledger.connect(network, getDeployment().readIssuerKey());
        hasFailed = false;
    }

    @Override
    public void beforeEach(ExtensionContext context) throws Exception {
        cluster.startAll(_ -> {});
    }

    /** Adds the exit status and log of each node that ended by itself, since a build server keeps only the message. */
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure) throws Throwable {
        List<String> exits = cluster.describeUnexpectedExits();
        if (exits.isEmpty() || failure instanceof TestAbortedException) {
            throw failure;
        }
        throw new AssertionError(failure + "\n" + String.join("\n", exits), failure);
    }

    @Override
    public void afterEach(ExtensionContext context) throws Exception {
        hasFailed |= context.getExecutionException().isPresent();
        while (!testResources.isEmpty()) {
            testResources.pop().close();
        }
    }

    @Override
    public void afterAll(ExtensionContext context) throws Exception {
        try (LocalCluster _ = cluster;
                Ledger _ = ledger) {
            hasFailed |= context.getExecutionException().isPresent();
        }
        if (!hasFailed) {
            Directories.deleteRecursively(directory);
        }
    }
}

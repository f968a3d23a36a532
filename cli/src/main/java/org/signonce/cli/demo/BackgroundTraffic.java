package org.signonce.cli.demo;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.cli.merchant.MerchantRegistration;
import org.signonce.client.Ledger;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.WalletException;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** About 20 taps a second until closed. They pay their own merchant, so the demo's balance check is unaffected. */
public final class BackgroundTraffic implements AutoCloseable {
    private static final int WALLET_COUNT = 4;
    private static final long FUNDING_AMOUNT = 10_000_000_000L;
    private static final long MIN_FARE = 100;
    private static final long MAX_FARE = 900;
    private static final long MAX_PAUSE_MILLIS = 350;
    private static final Duration FUNDING_TIMEOUT = Duration.ofMinutes(5);
    /** A tap that would miss a gate's deadline still completes, so its latency appears in the plot. */
    private static final Duration TAP_TIMEOUT = Duration.ofSeconds(5);

    private final Deployment deployment;
    private final NetworkDirectory network;
    private final Path directory;
    private final PublicKey merchant;
    private final List<Thread> threads;
    private volatile boolean stopping;

    /** Keeps its wallets in {@code directory}, and reports a wallet that has failed to {@code errorListener}. */
    public BackgroundTraffic(Deployment deployment, Path directory, Consumer<String> errorListener) {
        this.deployment = deployment;
        this.directory = directory;
        network = deployment.readNetworkDirectory();
        merchant = MerchantRegistration.register(
                network,
                directory.resolve("traffic-merchant.key"),
                deployment.readReversalKey().getPublicKey());
        threads = IntStream.rangeClosed(1, WALLET_COUNT)
                .mapToObj(terminalId -> Thread.startVirtualThread(() -> {
                    try {
                        payUntilClosed(terminalId);
                    } catch (RuntimeException | InterruptedException exception) {
                        errorListener.accept("background wallet %d stopped: %s".formatted(terminalId, exception));
                    }
                }))
                .toList();
    }

    @Override
    public void close() {
        stopping = true;
        try {
            for (Thread thread : threads) {
                thread.join(TAP_TIMEOUT.multipliedBy(2));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private void payUntilClosed(int terminalId) throws InterruptedException {
        var credential =
                TokenFiles.ofAcquirer(deployment).readAuthority().issueTerminalCredential(merchant, terminalId);
        try (Wallet wallet = Wallet.create(network, directory.resolve("traffic-wallet-" + terminalId));
                Terminal gate = Terminal.open(network, directory.resolve("traffic-gate-" + terminalId), credential)) {
            try (Ledger ledger = Ledger.connect(network)) {
                ledger.apply(new Operation.Issue(wallet.getPublicKey(), FUNDING_AMOUNT), deployment.readIssuerKey());
            }
            wallet.fund(FUNDING_AMOUNT);
            wallet.awaitPendingFunds(FUNDING_TIMEOUT);
            gate.connect();
            while (!stopping) {
                Tap tap = gate.beginTap(ThreadLocalRandom.current().nextLong(MIN_FARE, MAX_FARE));
                try {
                    gate.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT);
                } catch (WalletException refused) {
                    // The wallet cannot pay while it moves its funds away from a convicted operator.
                    gate.abort(tap);
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_PAUSE_MILLIS));
            }
        }
    }
}

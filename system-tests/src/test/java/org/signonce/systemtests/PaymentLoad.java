package org.signonce.systemtests;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Payment;

/** Wallets that pay one unit at a terminal again and again, each on its own thread. */
final class PaymentLoad implements AutoCloseable {
    private static final long PAYMENT_INTERVAL_MILLIS = 40;

    private final Queue<Payment> accepted = new ConcurrentLinkedQueue<>();
    private final Queue<TapResult> failures = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Future<?>> payers = new ArrayList<>();
    private volatile boolean stopped;

    PaymentLoad(List<Wallet> wallets, Terminal terminal) {
        for (Wallet wallet : wallets) {
            payers.add(threads.submit(() -> {
                while (!stopped) {
                    Tap tap = terminal.beginTap(1);
                    Payment payment = wallet.pay(tap.getInvoice());
                    TapResult result = terminal.submit(tap, payment, ClusterExtension.TAP_TIMEOUT);
                    var _ = result.isAccepted() ? accepted.add(payment) : failures.add(result);
                    Thread.sleep(PAYMENT_INTERVAL_MILLIS);
                }
                return null;
            }));
        }
    }

    void waitForMorePayments(int count) throws Exception {
        int expectedCount = accepted.size() + count;
        ClusterExtension.waitUntil(count + " more payments are accepted", () -> accepted.size() >= expectedCount);
    }

    List<Payment> listAccepted() {
        return List.copyOf(accepted);
    }

    List<TapResult> listFailures() {
        return List.copyOf(failures);
    }

    /** Waits for the taps in progress, and throws if a payer has failed. */
    @Override
    public void close() throws ExecutionException, InterruptedException {
        stopped = true;
        threads.close();
        for (Future<?> payer : payers) {
            payer.get();
        }
    }
}

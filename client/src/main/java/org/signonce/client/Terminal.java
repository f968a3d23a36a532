package org.signonce.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.wallet.Futures;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.UnrevertedWriteException;

/**
 * One gate or till, with its intent log in a directory. Thread-safe; methods block. Keep it open: it reverses failed
 * taps in the background, and resumes those reversals when it is opened again.
 *
 * {@snippet :
 * Tap tap = terminal.beginTap(280);
 * Payment payment = wallet.pay(tap.getInvoice());
 * if (terminal.submit(tap, payment).isAccepted()) {
 *     gate.open();
 * }
 * }
 */
public final class Terminal implements AutoCloseable {
    public static final Duration DEFAULT_TAP_TIMEOUT = Duration.ofMillis(300);
    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(15);

    private final BlockingLoop loop;
    private final TerminalHost host;
    private final GatewayCredential credential;

    private Terminal(BlockingLoop loop, TerminalHost host, GatewayCredential credential) {
        this.loop = loop;
        this.host = host;
        this.credential = credential;
    }

    public static Terminal open(NetworkDirectory network, Path directory, GatewayCredential credential) {
        return open(network, directory, credential, TerminalConfig.DEFAULT);
    }

    /** Opens the terminal that {@code credential} names, and creates {@code directory} on first use. */
    public static Terminal open(
            NetworkDirectory network, Path directory, GatewayCredential credential, TerminalConfig config) {
        if (credential.isMerchantWide()) {
            throw new IllegalArgumentException("credential must name one terminal, not a whole merchant");
        }
        ProductionEnvironment environment = ProductionEnvironment.builder("terminal", network)
                .createDataDirectory(directory)
                .build();
        BlockingLoop loop = new BlockingLoop(environment);
        TerminalHost host = loop.initialize(() -> TerminalHost.openSingle(environment, network, config, credential));
        environment.execute(() -> host.connect(_ -> {}));
        return new Terminal(loop, host, credential);
    }

    /** Waits until the nearest gateways are connected, so that the first tap need not. Returns how many take payments. */
    public int connect() {
        return loop.environment().await(host::connect);
    }

    /**
     * Returns false if the next shopper should be asked to tap again, because the gateways are overloaded or silent. Ask once
     * before each {@link #beginTap}: the shopper's money then does not wait for a reversal.
     */
    public boolean hasCapacity() {
        return loop.environment().callOnLoop(host::hasCapacity);
    }

    /** Issues an invoice for {@code amount} minor units, with a payment ID that is valid for this tap alone. */
    public Tap beginTap(long amount) {
        return loop.environment().callOnLoop(() -> host.beginTap(credential, amount));
    }

    /**
     * Issues an invoice for a hold. After its acceptance, keep the payment's {@link Payment#spend spend} for the {@link #capture}. The owner
     * gets back what is not captured within {@code duration}.
     */
    public Tap beginHold(long amount, Duration duration) {
        return loop.environment().callOnLoop(() -> host.beginHold(credential, amount, duration));
    }

    /** Issues an invoice that adds {@code amount} to {@code hold}. After its acceptance, list its spend in the {@link Capture}. */
    public Tap beginIncrement(Spend hold, long amount) {
        return loop.environment().callOnLoop(() -> host.beginIncrement(credential, hold, amount));
    }

    /** Captures or cancels a hold of any of the merchant's terminals. Keep and repeat {@code capture} while the outcome is retryable. */
    public SettlementOutcome capture(Capture capture) {
        return captureAll(List.of(capture), QUERY_TIMEOUT).getFirst();
    }

    /** Like {@link #capture}, with one outcome for each of {@code captures}. Each is repeated until {@code timeout} has passed. */
    public List<SettlementOutcome> captureAll(List<Capture> captures, Duration timeout) {
        List<CaptureRequest> requests = captures.stream()
                .map(capture -> new CaptureRequest(credential, capture))
                .toList();
        return loop.environment().await(callback -> host.getCaptureSender().captureHolds(requests, timeout, callback));
    }

    /** Returns a new challenge, with which a wallet proves its key and pays nothing. It needs no network. */
    public Challenge createChallenge() {
        return loop.environment()
                .callOnLoop(() -> Challenge.createRandom(
                        credential.merchant(), loop.environment().getRandom()));
    }

    public TapResult submit(Tap tap, Payment payment) {
        return submit(tap, payment, DEFAULT_TAP_TIMEOUT);
    }

    /**
     * Decides the tap. The result is final: the shopper pays if it is accepted, and otherwise does not. After any exception but {@link
     * UnknownOutcomeException} the tap has failed, and the next {@link #open} reverses it.
     */
    public TapResult submit(Tap tap, Payment payment, Duration timeout) {
        requireOwnTap(tap);
        return awaitDecision(callback -> host.submit(tap, payment, timeout, callback));
    }

    /**
     * Decides a tap whose invoice {@linkplain Invoice#isOffline is offline}, without the network. A deferred tap is on the disk, and the terminal
     * collects it in the background, also after a restart. It throws like {@link #submit}.
     */
    public DeferralResult defer(Tap tap, OfflinePayment payment) {
        requireOwnTap(tap);
        return awaitDecision(callback -> host.defer(tap, payment, callback));
    }

    public OfflineStatus getOfflineStatus() {
        return loop.environment().callOnLoop(host::getOfflineStatus);
    }

    /** Returns the last 1,000 lost taps and then the uncollected ones, each the oldest first. */
    public List<DeferredTap> listDeferredTaps() {
        return loop.environment().callOnLoop(host::listDeferredTaps);
    }

    /** Waits until every deferred tap is collected, lost or blocked. */
    public void awaitCollections(Duration timeout) {
        loop.await(
                () -> Futures.<Boolean>capture(callback -> host.awaitCollections(() -> callback.accept(true))),
                timeout);
    }

    /** Only a halt for a failed write, which the log has removed, proves that the decision is not stored. */
    private <T> T awaitDecision(Consumer<Consumer<T>> decision) {
        boolean wasStopped = loop.environment().isStopped();
        try {
            return loop.environment().await(decision);
        } catch (IllegalStateException exception) {
            Throwable cause = exception.getCause();
            boolean isReverted = cause instanceof IOException && !(cause instanceof UnrevertedWriteException);
            if (wasStopped || cause == null || isReverted) {
                throw exception;
            }
            throw new UnknownOutcomeException(
                    "open the terminal again, await its reversals and collections, and refund the tap if getPaymentStatus shows it as paid",
                    exception);
        }
    }

    private void requireOwnTap(Tap tap) {
        if (!tap.getCredential().equals(credential)) {
            throw new IllegalArgumentException("tap was issued with another credential: " + tap.getCredential());
        }
    }

    /** Cancels the tap. Returns whether it was submitted and still undecided. */
    public boolean abort(Tap tap) {
        return loop.environment().callOnLoop(() -> host.abort(tap));
    }

    /** Returns what the ledger has recorded about a payment to this terminal. */
    public SettlementOutcome getPaymentStatus(Spend spend) {
        return loop.environment()
                .await(callback ->
                        host.getPaymentStatus(new StatusRequest(credential, spend), QUERY_TIMEOUT, callback));
    }

    /** Refunds part or all of a settled payment. Repeat the same request while the outcome is retryable. */
    public SettlementOutcome refund(RefundRequest request) {
        return loop.environment().await(callback -> host.refund(request, QUERY_TIMEOUT, callback));
    }

    /**
     * Refunds a tap of any of the merchant's terminals, as an exit gate does. All calls with one {@code refundId} refund once.
     *
     * @param merchant the merchant's own credential
     * @throws CallFailedException with {@code NOT_FOUND} if the ledger has no such payment within {@code timeout}
     */
    public SettlementOutcome refund(
            GatewayCredential merchant, PaymentId paymentId, long refundId, long amount, Duration timeout) {
        CallResult<Spend> found = loop.environment()
                .await(callback -> host.findPayment(new PaymentLookup(merchant, paymentId), timeout, callback));
        return refund(new RefundRequest(merchant, found.getOrThrow(), refundId, amount));
    }

    public int getPendingReversalCount() {
        return loop.environment().callOnLoop(host::getPendingReversalCount);
    }

    /** Waits until every failed tap's reversal has a ledger receipt. */
    public void awaitReversals(Duration timeout) {
        loop.await(
                () -> Futures.<Boolean>capture(callback -> host.awaitReversals(() -> callback.accept(true))), timeout);
    }

    /** Waits for the results of the taps in flight. Pending reversals resume at the next {@link #open}. */
    @Override
    public synchronized void close() {
        try (ProductionEnvironment environment = loop.environment()) {
            if (!environment.isStopped()) {
                environment.<Boolean>await(callback -> host.close(() -> callback.accept(true)));
            }
        }
    }
}

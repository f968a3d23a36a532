package org.signonce.client.terminal;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Any number of terminals that share one log and one connection per gateway. All methods run on the event loop.
 *
 * <p>The host alone decides a tap's outcome. It logs the intent before it sends the spend, and logs an acceptance before
 * it reports it. Every other intent is reversed until the ledger gives a receipt, after a restart too.
 */
public final class TerminalHost {
    private static final int MAX_UNDECIDED_TAPS = 100_000;
    private static final long MIN_HEDGE_DELAY_MILLIS = 150;
    private static final Duration REVERSAL_POLL_INTERVAL = Duration.ofMillis(50);

    private final Environment environment;
    private final TerminalConfig config;
    private final TerminalObserver observer;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final PaymentDispatcher dispatcher;
    private final PaymentFinder finder;
    private final IntentLog intents;
    private final ReversalQueue reversals;

    private @Nullable SuccessorIds successors;
    private int undecidedTapCount;
    private int pendingReversalCount;

    private TerminalHost(
            Environment environment, NetworkDirectory directory, TerminalConfig config, TerminalObserver observer) {
        this.environment = environment;
        this.config = config;
        this.observer = observer;
        this.router = new GatewayRouter(environment, directory, config.acquirer());
        this.client = new GatewayClient(environment);
        this.dispatcher = new PaymentDispatcher(environment, router, MIN_HEDGE_DELAY_MILLIS);
        this.finder = new PaymentFinder(environment, router, client);
        this.intents = new IntentLog(environment, config.flushIntervalMicros());
        this.reversals =
                new ReversalQueue(environment, directory.parameters().networkId(), router, this::finishReversal);
    }

    /** Opens or creates the intent log and starts to reverse the intents that it holds. */
    public static TerminalHost open(
            Environment environment,
            NetworkDirectory directory,
            TerminalConfig config,
            CredentialSource credentials,
            TerminalObserver observer) {
        TerminalHost host = new TerminalHost(environment, directory, config, observer);
        host.recoverIntents(directory, credentials);
        return host;
    }

    /** Like {@link #open} for one terminal, which also detects an outdated copy of its log: see {@link SuccessorIds}. */
    public static TerminalHost openSingle(
            Environment environment, NetworkDirectory directory, TerminalConfig config, GatewayCredential credential) {
        TerminalHost host = new TerminalHost(environment, directory, config, TerminalObserver.NONE);
        host.successors = new SuccessorIds(environment, directory.parameters().networkId(), host.finder);
        host.recoverIntents(
                directory,
                (merchant, terminalId) ->
                        merchant.equals(credential.merchant()) && terminalId == credential.terminalId()
                                ? credential
                                : null);
        return host;
    }

    /** Finds the nearest gateways and connects to them, so that the first tap need not. Reports how many take payments. */
    public void connect(Consumer<Integer> callback) {
        router.probeAll(callback);
    }

    /**
     * Returns false if the next shopper should be turned away, because the gateways are overloaded or silent. Ask once before
     * each {@link #beginTap}: a tap that is refused there needs no signature, request or reversal.
     */
    public boolean hasCapacity() {
        return hasMemory() && (!config.throttlesTaps() || dispatcher.tryAdmitTap());
    }

    /** Issues an invoice with a fresh payment ID. The host keeps no state for it, so an unused tap costs nothing. */
    public Tap beginTap(GatewayCredential terminal, long amount) {
        PaymentId paymentId = successors == null
                ? PaymentId.createRandom(terminal.terminalId(), environment.getRandom())
                : successors.createPaymentId(terminal);
        return new Tap(terminal, new Invoice(terminal.merchant(), amount, paymentId));
    }

    /** Decides the tap within {@code timeout}, plus one log write if it is accepted. The callback runs once. */
    public void submit(Tap tap, Payment payment, Duration timeout, Consumer<TapResult> callback) {
        Arguments.requireInRange("timeout in milliseconds", timeout.toMillis(), 1, PaymentRequest.MAX_TIMEOUT_MILLIS);
        RefusalCode mismatch = tap.checkSpend(payment.spend());
        tap.consumed = true;
        if (mismatch != null || !hasMemory()) {
            RefusalCode refusal = mismatch != null ? mismatch : RefusalCode.OVERLOADED;
            environment.execute(() -> callback.accept(new TapResult(TapResult.Status.REFUSED, refusal, false)));
            return;
        }
        var attempt = new Tap.Attempt(payment, environment.getMonotonicMillis() + timeout.toMillis(), callback);

        tap.attempt = attempt;
        undecidedTapCount++;
        attempt.intentId = intents.openIntent(payment.signedSpend(), () -> sendPayment(tap, attempt));
    }

    /** Consumes the tap's payment ID. Returns whether a submitted tap was still undecided and so ends as aborted. */
    public boolean abort(Tap tap) {
        tap.consumed = true;
        Tap.Attempt attempt = tap.attempt;
        if (attempt == null) {
            return false;
        }
        tap.attempt = null;
        undecidedTapCount--;
        if (attempt.dispatch != null) {
            attempt.dispatch.cancel();
            environment.execute(() -> failTap(tap, attempt, TapResult.ABORTED));
        }
        return true;
    }

    /**
     * Relays a spend to a new lock or to its owner's account. Such a spend is irreversible and needs no intent: after
     * {@code PENDING} or a retryable refusal its wallet submits the same bytes again.
     */
    public void submitTransfer(Payment payment, Duration timeout, Consumer<PaymentOutcome> callback) {
        PaymentRequest request = PaymentRequest.ofWallet(payment, Math.toIntExact(timeout.toMillis()));
        dispatcher.dispatch(request, environment.getMonotonicMillis() + timeout.toMillis(), callback);
    }

    /** Refunds part or all of a settled payment. It needs the merchant's own credential, and is safe to repeat. */
    public void refund(RefundRequest request, Duration timeout, Consumer<SettlementOutcome> callback) {
        callWithFailover(client::refundPayments, request, request.spend(), timeout, 0, callback);
    }

    /** Fetches the ledger's state of a payment. */
    public void getPaymentStatus(StatusRequest request, Duration timeout, Consumer<SettlementOutcome> callback) {
        callWithFailover(client::getPaymentStatus, request, request.spend(), timeout, 0, callback);
    }

    /** Finds the spend of a tap, and waits up to {@code timeout} for it to reach the ledger. */
    public void findPayment(PaymentLookup lookup, Duration timeout, Consumer<CallResult<Spend>> callback) {
        finder.findPayment(
                lookup, /* awaitsArrival= */ true, environment.getMonotonicMillis() + timeout.toMillis(), callback);
    }

    /** Returns the number of reversals that have no receipt yet. */
    public int getPendingReversalCount() {
        return pendingReversalCount;
    }

    /** Runs {@code onFinished} when no reversal is pending. */
    public void awaitReversals(Runnable onFinished) {
        if (pendingReversalCount == 0) {
            environment.execute(onFinished);
        } else {
            environment.schedule(REVERSAL_POLL_INTERVAL, () -> awaitReversals(onFinished));
        }
    }

    /** Runs {@code onDurable} when the log holds every event so far. */
    public void awaitDurable(Runnable onDurable) {
        intents.awaitDurable(onDurable);
    }

    private void recoverIntents(NetworkDirectory directory, CredentialSource credentials) {
        Map<Long, SignedSpend> recovered =
                intents.recover(directory.parameters().networkId());
        int uncheckedCount = recovered.size() - SuccessorIds.MAX_CHECKED_INTENTS;
        for (Map.Entry<Long, SignedSpend> intent : recovered.entrySet()) {
            resumeReversal(intent.getKey(), intent.getValue(), credentials, uncheckedCount-- <= 0);
        }
    }

    private boolean hasMemory() {
        return undecidedTapCount < MAX_UNDECIDED_TAPS && pendingReversalCount < config.maxPendingReversals();
    }

    private void sendPayment(Tap tap, Tap.Attempt attempt) {
        if (tap.attempt == null) {
            // The result promises a reversal, so it had to wait until the intent would survive a crash.
            failTap(tap, attempt, TapResult.ABORTED);
            return;
        }
        long amount = tap.getInvoice().amount();
        int extraVotes = amount >= config.extraVotesMinAmount() ? config.extraVotes() : 0;
        var request = new PaymentRequest(
                tap.credential, attempt.payment, amount, PaymentRequest.MAX_TIMEOUT_MILLIS, extraVotes, false);
        attempt.dispatch =
                dispatcher.dispatch(request, attempt.deadlineMillis, outcome -> decideTap(tap, attempt, outcome));
        observer.onSent(tap, attempt.payment);
    }

    private void decideTap(Tap tap, Tap.Attempt attempt, PaymentOutcome outcome) {
        tap.attempt = null;
        undecidedTapCount--;

        if (outcome.isAccepted()) {
            intents.closeIntent(attempt.intentId, () -> {
                if (successors != null) {
                    successors.recordAcceptance(tap.getInvoice().paymentId());
                }
                attempt.callback.accept(TapResult.ACCEPTED);
            });
        } else if (outcome.refusal() != null) {
            failTap(tap, attempt, new TapResult(TapResult.Status.REFUSED, outcome.refusal(), true));
        } else {
            failTap(tap, attempt, TapResult.TIMED_OUT);
        }
    }

    /** Needs no log write: an intent that is open at a restart is reversed. */
    private void failTap(Tap tap, Tap.Attempt attempt, TapResult result) {
        pendingReversalCount++;
        reversals.add(attempt.intentId, new ReversalRequest(tap.credential, attempt.payment));
        attempt.callback.accept(result);
    }

    private void resumeReversal(
            long intentId, SignedSpend signedSpend, CredentialSource credentials, boolean isRecent) {
        PaymentId paymentId = signedSpend.spend().paymentId();
        GatewayCredential credential =
                credentials.findCredential(signedSpend.spend().payee().key(), paymentId.terminalId());
        if (credential == null) {
            throw new IllegalArgumentException(
                    "the log holds an intent of merchant=%s terminalId=%d, which has no credential"
                            .formatted(signedSpend.spend().payee().key(), paymentId.terminalId()));
        }
        pendingReversalCount++;
        observer.onIntentRecovered(signedSpend);
        Consumer<Boolean> finisher = wasAccepted -> {
            if (wasAccepted) {
                intents.closeIntent(intentId, () -> pendingReversalCount--);
            } else {
                reversals.add(intentId, new ReversalRequest(credential, signedSpend, List.of()));
            }
        };
        if (successors != null && isRecent) {
            successors.checkAcceptance(credential, paymentId, finisher);
        } else {
            finisher.accept(false);
        }
    }

    private void finishReversal(ReversalQueue.Reversal reversal, SettlementOutcome outcome) {
        intents.closeIntent(reversal.intentId(), () -> pendingReversalCount--);
        observer.onReversalFinished(reversal.request().signedSpend(), outcome);
    }

    private <Q> void callWithFailover(
            SettlementCall<Q> call,
            Q request,
            Spend spend,
            Duration timeout,
            int attemptIndex,
            Consumer<SettlementOutcome> callback) {
        var gateway = router.selectGateway(spend.partitionKey(), attemptIndex);
        call.send(gateway, List.of(request), timeout.dividedBy(3), (_, outcome) -> {
            if (outcome.refusal() == RefusalCode.UNAVAILABLE && attemptIndex < 2) {
                callWithFailover(call, request, spend, timeout, attemptIndex + 1, callback);
            } else {
                callback.accept(outcome);
            }
        });
    }

    @FunctionalInterface
    private interface SettlementCall<Q> {
        void send(
                Endpoint gateway,
                List<Q> requests,
                Duration timeout,
                GatewayClient.OutcomeCallback<SettlementOutcome> callback);
    }
}

package org.signonce.client.terminal;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineGate;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.dispatch.PaymentDispatcher;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.hold.CaptureSender;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Capture;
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
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Any number of terminals that share one log and one connection per gateway. All methods run on the event loop.
 *
 * <p>The host alone decides a tap's outcome. It logs the intent before it sends the spend, and logs an acceptance before
 * it reports it. Every other intent is reversed until the ledger gives a receipt, after a restart too.
 */
public final class TerminalHost {
    private static final int MAX_UNDECIDED_TAPS = 100_000;
    private static final long HEDGE_DELAY_MILLIS = 150;
    private static final Duration REVERSAL_POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration CLOSE_POLL_INTERVAL = Duration.ofMillis(5);

    /** Lets the probes of gateways that refuse connections fail. */
    private static final Duration PROBE_WAIT = Duration.ofMillis(250);

    private static final long CLOSE_NOTE_TIMEOUT_MILLIS = 2_000;
    /** A log of version 1 does not mark failed taps, and only its newest intents can have been undecided. */
    private static final int MAX_CHECKED_VERSION_1_INTENTS = 4;

    private static final Logger LOGGER = LoggerFactory.getLogger(TerminalHost.class);

    private final Environment environment;
    private final NetworkId networkId;
    private final TerminalConfig config;
    private final TerminalObserver observer;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final PaymentDispatcher dispatcher;
    private final PaymentFinder finder;
    private final CaptureSender captureSender;
    private final IntentLog intents;
    private final ReversalQueue reversals;
    private final AcceptanceRecorder acceptances;

    private @Nullable SuccessorIds successors;
    private @Nullable OfflineGate offline;
    private int undecidedTapCount;
    private int pendingReversalCount;
    private int unreportedTapCount;
    private boolean isClosed;

    private TerminalHost(
            Environment environment, NetworkDirectory directory, TerminalConfig config, TerminalObserver observer) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.config = config;
        this.observer = observer;
        this.router = new GatewayRouter(environment, directory, directory.resolveAcquirer(config.acquirer()));
        this.client = new GatewayClient(environment);
        this.dispatcher = new PaymentDispatcher(environment, router, HEDGE_DELAY_MILLIS);
        this.finder = new PaymentFinder(environment, router, client);
        this.captureSender = new CaptureSender(environment, router);
        environment.getStorage().deferHalts();
        this.intents = new IntentLog(environment, config.flushIntervalMicros());
        this.reversals = new ReversalQueue(
                environment,
                networkId,
                new ReturnTiming(directory.parameters().batchIntervalMillis()),
                router,
                this::finishReversal);
        this.acceptances = new AcceptanceRecorder(environment, router, intents);
    }

    /** Opens or creates the intent log and starts to reverse the intents that it holds. */
    public static TerminalHost open(
            Environment environment,
            NetworkDirectory directory,
            TerminalConfig config,
            CredentialSource credentials,
            TerminalObserver observer) {
        if (config.offlineLimits() != null) {
            throw new IllegalArgumentException("offlineLimits apply to one terminal, so they need openSingle");
        }
        TerminalHost host = new TerminalHost(environment, directory, config, observer);
        host.recoverIntents(credentials);
        return host;
    }

    /** Like {@link #open} for one terminal, which also detects an outdated copy of its log: see {@link SuccessorIds}. */
    public static TerminalHost openSingle(
            Environment environment, NetworkDirectory directory, TerminalConfig config, GatewayCredential credential) {
        TerminalHost host = new TerminalHost(environment, directory, config, TerminalObserver.NONE);
        host.successors = new SuccessorIds(environment.getRandom(), host.networkId);
        Set<Hash> intentSpendIds = host.recoverIntents((merchant, terminalId) ->
                merchant.equals(credential.merchant()) && terminalId == credential.terminalId() ? credential : null);
        host.offline = OfflineGate.open(
                environment,
                directory.parameters(),
                host.router,
                credential,
                config.offlineLimits(),
                new OfflineGate.Reverser() {
                    @Override
                    public boolean hasReversal(Payment payment) {
                        return intentSpendIds.contains(payment.id());
                    }

                    @Override
                    public void reversePayment(Payment payment, Runnable onDurable) {
                        host.reverseOfflineTap(credential, payment, onDurable);
                    }
                });
        return host;
    }

    /** Finds the nearest gateways and connects to them, so that the first tap need not. Reports how many take payments. */
    public void connect(Consumer<Integer> callback) {
        router.probeAll(callback);
    }

    /**
     * Returns false if the next shopper should be turned away, because the gateways are overloaded or silent. Ask once before
     * each {@link #beginTap}: a tap that is refused there needs no signature, request or reversal. An offline terminal has capacity
     * while it can defer taps.
     */
    public boolean hasCapacity() {
        return hasMemory()
                && (!config.throttlesTaps() || (offline != null && offline.canDefer(1)) || dispatcher.tryAdmitTap());
    }

    /**
     * Issues an invoice with a fresh payment ID, whose home group is near and healthy. The host keeps no state for it, so an unused
     * tap costs nothing. The invoice {@linkplain Invoice#isOffline is offline} if no gateway answers and the offline limits allow {@code amount}.
     */
    public Tap beginTap(GatewayCredential terminal, long amount) {
        return beginTap(terminal, amount, 0, null);
    }

    /** Like {@link #beginTap}, for a hold of {@code amount} that expires after {@code duration}, rounded up to seconds. A hold is never deferred. */
    public Tap beginHold(GatewayCredential terminal, long amount, Duration duration) {
        long seconds = duration.plusNanos(999_999_999).toSeconds();
        Arguments.requireInRange("duration in seconds", seconds, 1, PaymentId.MAX_HOLD_SECONDS);
        return beginTap(terminal, amount, (int) seconds, null);
    }

    /** Like {@link #beginHold}, for a tap that only the wallet of {@code hold} can pay. */
    public Tap beginIncrement(GatewayCredential terminal, Spend hold, long amount) {
        return beginTap(terminal, amount, Capture.requireHold(hold).paymentId().getHoldSeconds(), hold);
    }

    public CaptureSender getCaptureSender() {
        return captureSender;
    }

    private Tap beginTap(GatewayCredential terminal, long amount, int holdSeconds, @Nullable Spend incrementedHold) {
        Predicate<PaymentId> homeFilter = router.createHomeFilter(terminal.merchant());
        PaymentId paymentId = successors == null
                ? SuccessorIds.createRandomId(terminal.terminalId(), holdSeconds, environment.getRandom(), homeFilter)
                : successors.createPaymentId(terminal.terminalId(), holdSeconds, homeFilter);
        long consentEndMillis =
                holdSeconds == 0 && offline != null && offline.canDefer(amount) ? offline.computeConsentEndMillis() : 0;
        Tap tap = new Tap(terminal, new Invoice(terminal.merchant(), amount, paymentId, consentEndMillis));
        tap.incrementedHold = incrementedHold;
        return tap;
    }

    /** Decides a tap with an offline invoice, within one log write. It logs a deferred tap or a reversal, never both. */
    public void defer(Tap tap, OfflinePayment payment, Consumer<DeferralResult> callback) {
        if (isClosed) {
            throw new IllegalStateException("the terminal is closed");
        }
        boolean isMatch = tap.getInvoice().isOffline() && tap.checkSpend(payment.spend()) == null;
        tap.consumed = true;
        unreportedTapCount++;
        Consumer<DeferralResult> report = result -> {
            unreportedTapCount--;
            callback.accept(result);
        };
        OfflineRefusal refusal = offline != null && isMatch
                ? offline.deferTap(payment, () -> report.accept(DeferralResult.DEFERRED))
                : OfflineRefusal.WRONG_INVOICE;
        if (refusal == null) {
            return;
        }
        if (!OfflineGate.needsReversal(refusal) || !hasMemory()) {
            environment.execute(() -> report.accept(new DeferralResult(refusal)));
            return;
        }
        OfflineGate gate = Objects.requireNonNull(offline);
        reverseOfflineTap(
                tap.credential,
                payment.payment(),
                () -> gate.awaitSeenCoins(() -> report.accept(new DeferralResult(refusal))));
    }

    private void reverseOfflineTap(GatewayCredential credential, Payment payment, Runnable onDurable) {
        pendingReversalCount++;
        long intentId = intents.openIntent(networkId, payment.signedSpend(), List.of(), onDurable);
        intents.awaitDurable(
                () -> reversals.add(intentId, new ReversalRequest(credential, payment), /* isNetworkFailure= */ true));
    }

    public OfflineStatus getOfflineStatus() {
        return offline == null ? OfflineStatus.DISABLED : offline.getStatus();
    }

    /** See {@link OfflineGate#listTaps}. */
    public List<DeferredTap> listDeferredTaps() {
        return offline == null ? List.of() : offline.listTaps();
    }

    /** Runs {@code onFinished} when every deferred tap is collected, lost or blocked. */
    public void awaitCollections(Runnable onFinished) {
        OfflineStatus status = getOfflineStatus();
        if (status.pendingCount() == status.blockedCount()) {
            environment.execute(onFinished);
        } else {
            environment.schedule(REVERSAL_POLL_INTERVAL, () -> awaitCollections(onFinished));
        }
    }

    /** Decides the tap within {@code timeout}, plus one log write if it is accepted. The callback runs once. */
    public void submit(Tap tap, Payment payment, Duration timeout, Consumer<TapResult> callback) {
        Arguments.requireInRange("timeout in milliseconds", timeout.toMillis(), 1, PaymentRequest.MAX_TIMEOUT_MILLIS);
        if (isClosed) {
            throw new IllegalStateException("the terminal is closed");
        }
        RefusalCode mismatch = tap.checkSpend(payment.spend());
        tap.consumed = true;
        if (mismatch != null || !hasMemory()) {
            RefusalCode refusal = mismatch != null ? mismatch : RefusalCode.OVERLOADED;
            environment.execute(() -> callback.accept(new TapResult(TapResult.Status.REFUSED, refusal, false)));
            return;
        }
        var attempt = new Tap.Attempt(
                payment,
                environment.getMonotonicNanos(),
                environment.getMonotonicMillis() + timeout.toMillis(),
                callback);

        tap.attempt = attempt;
        undecidedTapCount++;
        unreportedTapCount++;
        List<Hash> seeds = successors == null
                ? List.of()
                : successors.recordSubmission(tap, router.createHomeFilter(tap.credential.merchant()));
        Runnable send = () -> sendPayment(tap, attempt);
        OfflineGate gate = offline;
        attempt.intentId = intents.openIntent(
                networkId, payment.signedSpend(), seeds, gate == null ? send : () -> gate.awaitSeenCoins(send));
        if (gate != null) {
            gate.recordOnlineTap(payment);
        }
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
        callWithFailover(
                client::refundPayments,
                request,
                request.spend(),
                timeout,
                environment.getMonotonicMillis() + timeout.toMillis(),
                0,
                callback);
    }

    /** Fetches the ledger's state of a payment. */
    public void getPaymentStatus(StatusRequest request, Duration timeout, Consumer<SettlementOutcome> callback) {
        callWithFailover(
                client::getPaymentStatus,
                request,
                request.spend(),
                timeout,
                environment.getMonotonicMillis() + timeout.toMillis(),
                0,
                callback);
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

    /**
     * Refuses further taps, and runs {@code onClosed} once each submitted tap has its result and the log is durable. It waits up
     * to 2 s for the ledger to note the last acceptances, which the next opening otherwise repeats.
     */
    public void close(Runnable onClosed) {
        isClosed = true;
        if (unreportedTapCount == 0) {
            acceptances.startFlush();
            awaitNotes(environment.getMonotonicMillis() + CLOSE_NOTE_TIMEOUT_MILLIS, onClosed);
        } else {
            environment.schedule(CLOSE_POLL_INTERVAL, () -> close(onClosed));
        }
    }

    private void awaitNotes(long deadlineMillis, Runnable onDurable) {
        if (acceptances.hasPendingNotes() && environment.getMonotonicMillis() < deadlineMillis) {
            environment.schedule(CLOSE_POLL_INTERVAL, () -> awaitNotes(deadlineMillis, onDurable));
        } else {
            OfflineGate gate = offline;
            intents.awaitDurable(gate == null ? onDurable : () -> gate.close(onDurable));
        }
    }

    /** Returns the IDs of the intents' spends. */
    private Set<Hash> recoverIntents(CredentialSource credentials) {
        Map<Long, IntentLog.Intent> recovered = intents.recover(networkId);
        int uncheckedCount = recovered.size() - MAX_CHECKED_VERSION_1_INTENTS;
        for (Map.Entry<Long, IntentLog.Intent> intent : recovered.entrySet()) {
            boolean isRecent = uncheckedCount-- <= 0;
            if (intent.getValue().isAccepted()) {
                resumeAcceptance(intent.getKey(), intent.getValue(), credentials);
            } else if (checkNetwork(intent.getValue())) {
                resumeReversal(intent.getKey(), intent.getValue(), credentials, isRecent);
            }
        }
        return recovered.values().stream()
                .map(intent -> intent.signedSpend().id())
                .collect(Collectors.toSet());
    }

    /** Another network would refuse the spend as invalid, which would end its reversal. */
    private boolean checkNetwork(IntentLog.Intent intent) {
        Spend spend = intent.signedSpend().spend();
        if (intent.networkId() == null
                && !spend.owner().verify(spend.id(), intent.signedSpend().signature())) {
            LOGGER.warn(
                    "The log keeps paymentId={} unreversed: it is forged, or not of networkId={}",
                    spend.paymentId(),
                    networkId);
            return false;
        }
        if (intent.networkId() != null && !intent.networkId().equals(networkId)) {
            throw new IllegalArgumentException(
                    "the log holds a pending reversal of networkId=%s, but was opened with networkId=%s"
                            .formatted(intent.networkId(), networkId));
        }
        return true;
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
        attempt.sendNanos = environment.getMonotonicNanos();
        attempt.dispatch =
                dispatcher.dispatch(request, attempt.deadlineMillis, outcome -> decideTap(tap, attempt, outcome));
        observer.onSent(tap, attempt.payment);
    }

    private void decideTap(Tap tap, Tap.Attempt attempt, PaymentOutcome outcome) {
        tap.attempt = null;
        undecidedTapCount--;
        if (offline != null) {
            offline.recordOnlineOutcome(outcome);
        }
        if (outcome.isAccepted()) {
            acceptTap(tap, attempt);
        } else if (outcome.code() != null) {
            // The reversal turns the reason of a pending outcome into a true refusal.
            failTap(tap, attempt, new TapResult(TapResult.Status.REFUSED, outcome.code(), true));
        } else {
            failTap(tap, attempt, TapResult.TIMED_OUT);
        }
    }

    private void acceptTap(Tap tap, Tap.Attempt attempt) {
        long replyNanos = environment.getMonotonicNanos();
        SuccessorIds successorIds = successors;
        if (successorIds == null) {
            intents.closeIntent(attempt.intentId, () -> reportAcceptance(tap, attempt, replyNanos));
            return;
        }
        successorIds.listProvenIntents(tap).forEach(acceptances::removeAcceptance);
        intents.markAccepted(attempt.intentId, () -> {
            successorIds.recordAcceptance(tap, attempt.intentId);
            acceptances.addAcceptance(
                    attempt.intentId,
                    new PaymentLookup(tap.credential, tap.getInvoice().paymentId()));
            reportAcceptance(tap, attempt, replyNanos);
        });
    }

    private void reportAcceptance(Tap tap, Tap.Attempt attempt, long replyNanos) {
        observer.onAccepted(
                tap,
                new TapStages(
                        attempt.sendNanos - attempt.submitNanos,
                        replyNanos - attempt.sendNanos,
                        environment.getMonotonicNanos() - replyNanos));
        reportResult(attempt, TapResult.ACCEPTED);
    }

    /** Waits for no log write: an intent that is open at a restart is reversed. */
    private void failTap(Tap tap, Tap.Attempt attempt, TapResult result) {
        if (successors != null) {
            successors.recordFailure(tap);
            intents.markFailed(attempt.intentId);
        }
        pendingReversalCount++;
        RefusalCode refusal = result.refusal();
        boolean isNetworkFailure = refusal == null ? result.equals(TapResult.TIMED_OUT) : refusal.isRetryable();
        reversals.add(attempt.intentId, new ReversalRequest(tap.credential, attempt.payment), isNetworkFailure);
        reportResult(attempt, result);
    }

    private void reportResult(Tap.Attempt attempt, TapResult result) {
        unreportedTapCount--;
        attempt.callback.accept(result);
    }

    /** Unlike a reversal, a pending note does not tie the log to its network and terminal. */
    private void resumeAcceptance(long intentId, IntentLog.Intent intent, CredentialSource credentials) {
        Spend spend = intent.signedSpend().spend();
        GatewayCredential credential = credentials.findCredential(
                spend.payee().key(), spend.paymentId().terminalId());
        if (credential != null && networkId.equals(intent.networkId())) {
            acceptances.addAcceptance(intentId, new PaymentLookup(credential, spend.paymentId()));
        } else {
            intents.closeIntent(intentId, () -> {});
        }
    }

    private void resumeReversal(
            long intentId, IntentLog.Intent intent, CredentialSource credentials, boolean isRecent) {
        SignedSpend signedSpend = intent.signedSpend();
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
        Encodable version1Seed = writer -> writer.write(credential).write(paymentId);
        List<? extends Encodable> seeds =
                intent.networkId() == null && successors != null && isRecent ? List.of(version1Seed) : intent.seeds();
        findAcceptance(new PaymentLookup(credential, paymentId), seeds, wasAccepted -> {
            if (wasAccepted) {
                LOGGER.warn(
                        "The terminal's log is an outdated copy: paymentId={} was accepted, so it is not reversed",
                        paymentId);
                intents.closeIntent(intentId, () -> pendingReversalCount--);
            } else {
                reversals.add(
                        intentId,
                        new ReversalRequest(credential, signedSpend, List.of()),
                        /* isNetworkFailure= */ false);
            }
        });
    }

    /** A tap without {@code seeds} is known to have failed. */
    private void findAcceptance(PaymentLookup tap, List<? extends Encodable> seeds, Consumer<Boolean> callback) {
        finder.findAny(
                SuccessorIds.listLookups(
                        networkId, tap.credential(), tap.paymentId().getHoldSeconds(), seeds),
                hasSuccessor -> {
                    if (hasSuccessor || seeds.isEmpty()) {
                        callback.accept(hasSuccessor);
                    } else {
                        acceptances.findAcceptance(tap, callback);
                    }
                });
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
            long deadlineMillis,
            int attemptIndex,
            Consumer<SettlementOutcome> callback) {
        var gateway = router.selectGateway(spend.partitionKey(), attemptIndex);
        call.send(gateway, List.of(request), timeout.dividedBy(3), (_, outcome) -> {
            RefusalCode refusal = outcome.refusal();
            boolean isRepeated = refusal == RefusalCode.UNAVAILABLE || refusal == RefusalCode.REVERSAL_KEY_UNREGISTERED;
            Runnable repeat =
                    () -> callWithFailover(call, request, spend, timeout, deadlineMillis, attemptIndex + 1, callback);
            if (!isRepeated || attemptIndex > 2) {
                callback.accept(outcome);
            } else if (attemptIndex < 2) {
                repeat.run();
            } else {
                router.probeKeptGateways();
                boolean hasTimeLeft = deadlineMillis - environment.getMonotonicMillis()
                        > timeout.dividedBy(3).plus(PROBE_WAIT).toMillis();
                environment.schedule(hasTimeLeft ? PROBE_WAIT : Duration.ZERO, () -> {
                    if (hasTimeLeft && router.usesFurtherGateways()) {
                        repeat.run();
                    } else {
                        callback.accept(outcome);
                    }
                });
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

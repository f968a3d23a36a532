package org.signonce.gateway.deferred;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Metrics;

/** Queues deferred taps, and submits them like online taps. The {@link CollectionQueue}s take turns. Used on the event loop. */
final class DeferredCollector {
    private static final int MAX_OPEN_TAPS = 8_192;
    private static final int PAYMENT_TIMEOUT_MILLIS = 2_000;

    /** Overdue taps free their windows without an outcome. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final DeferredOutcome OVERLOADED = DeferredOutcome.ofPending(RefusalCode.OVERLOADED);

    /** Nobody would capture a collected hold, so it would expire unpaid. */
    private static final DeferredOutcome HOLD_REFUSED =
            new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.WRONG_PAYMENT_ID, null);

    /** All unknown committees share the ID -1, which bounds the number of queues. */
    private record QueueKey(int committeeId, int homeIndex) {}

    private final Environment environment;
    private final DeferredService.Dependencies dependencies;
    private final long deadlineMillis;
    private final DoubleSpendFinder finder;
    private final FairShareLimiter<PublicKey> openTaps = new FairShareLimiter<>();
    private final Map<QueueKey, CollectionQueue> queuesByKey = new HashMap<>();

    /** The queues that may hold taps, in the order of their next turns. */
    private final SequencedSet<CollectionQueue> activeQueues = new LinkedHashSet<>();

    private final Counter collectedCounter;
    private final Counter lostCounter;
    private int runningCount;
    private boolean isStartScheduled;
    private boolean isPollScheduled;

    /** @param deadlineMillis that of an online tap */
    DeferredCollector(
            Environment environment,
            DeferredService.Dependencies dependencies,
            long deadlineMillis,
            DoubleSpendFinder finder) {
        this.environment = environment;
        this.dependencies = dependencies;
        this.deadlineMillis = deadlineMillis;
        this.finder = finder;
        Metrics metrics = environment.getMetrics();
        collectedCounter =
                metrics.getCounter("signonce_gateway_deferred_collected_total", "Deferred taps that were collected.");
        lostCounter = metrics.getCounter(
                "signonce_gateway_deferred_lost_total", "Deferred taps that can never be collected.");
        metrics.registerGauge(
                "signonce_gateway_deferred_window",
                "How many deferred taps may be in progress.",
                () -> Math.clamp(
                        queuesByKey.values().stream()
                                .mapToLong(CollectionQueue::getWindowSize)
                                .sum(),
                        1,
                        CollectionWindow.MAX_SIZE));
    }

    /** Passes one outcome for each payment to {@code callback}, possibly inside this call. */
    void collectTaps(
            long connectionId, DeferredMethods.CollectRequest request, Consumer<List<DeferredOutcome>> callback) {
        List<DeferredOutcome> outcomes =
                new ArrayList<>(Collections.nCopies(request.payments().size(), OVERLOADED));
        GatewayCredential credential = request.credential();
        BitSet undecided = new BitSet();
        for (int index = 0; index < outcomes.size(); index++) {
            OfflinePayment payment = request.payments().get(index);
            int outcomeIndex = index;
            if (dependencies.authorizer().checkPayee(credential, payment.spend())
                    instanceof Validation.Refused(RefusalCode code)) {
                // These refusals concern the credential. With the right one, the tap may still be collected.
                outcomes.set(index, DeferredOutcome.ofPending(code));
            } else if (payment.spend().isHold()) {
                countOutcome(HOLD_REFUSED);
                outcomes.set(index, HOLD_REFUSED);
            } else if (openTaps.tryAcquire(credential.merchant(), MAX_OPEN_TAPS)) {
                undecided.set(index);
                queueTap(connectionId, credential, payment, outcome -> {
                    openTaps.free(credential.merchant());
                    countOutcome(outcome);
                    outcomes.set(outcomeIndex, outcome);
                    undecided.clear(outcomeIndex);
                    if (undecided.isEmpty()) {
                        callback.accept(outcomes);
                    }
                });
            }
        }
        if (undecided.isEmpty()) {
            callback.accept(outcomes);
        }
        scheduleStart();
    }

    private void queueTap(
            long connectionId,
            GatewayCredential credential,
            OfflinePayment payment,
            Consumer<DeferredOutcome> callback) {
        Spend spend = payment.spend();
        boolean isKnown = dependencies.receiver().getRegistry().findCommittee(spend.committeeId()) != null;
        int homeIndex = PaymentIdHome.selectGroup(
                dependencies.networkId(), credential.merchant(), spend.paymentId(), dependencies.groupCount());
        CollectionQueue queue = queuesByKey.computeIfAbsent(
                new QueueKey(isKnown ? spend.committeeId() : -1, homeIndex),
                _ -> new CollectionQueue(
                        environment,
                        new CollectionWindow(deadlineMillis, dependencies.isCongested()),
                        this::submitTap));
        queue.addTap(new CollectionQueue.Tap(
                connectionId,
                PaymentRequest.ofTerminal(credential, payment.payment(), spend.amount(), PAYMENT_TIMEOUT_MILLIS),
                environment.getMonotonicMillis(),
                outcome -> translateOutcome(payment, outcome, callback)));
        activeQueues.add(queue);
    }

    /** An outcome arrives inside the payment service, which must not be entered again. */
    private void scheduleStart() {
        if (!isStartScheduled && !activeQueues.isEmpty()) {
            isStartScheduled = true;
            environment.execute(this::startTaps);
        }
    }

    private void startTaps() {
        isStartScheduled = false;
        int skippedCount = 0;
        while (skippedCount < activeQueues.size() && runningCount < CollectionWindow.MAX_SIZE) {
            CollectionQueue queue = activeQueues.getFirst();
            boolean hasStarted = queue.tryStartTap();
            if (queue.isEmpty()) {
                activeQueues.remove(queue);
            } else {
                activeQueues.addLast(queue);
                skippedCount = hasStarted ? 0 : skippedCount + 1;
            }
        }
        if (!activeQueues.isEmpty() && !isPollScheduled) {
            isPollScheduled = true;
            environment.schedule(POLL_INTERVAL, () -> {
                isPollScheduled = false;
                scheduleStart();
            });
        }
    }

    private void submitTap(CollectionQueue.Tap tap, Consumer<PaymentOutcome> callback) {
        runningCount++;
        dependencies
                .payments()
                .submitPayment(
                        new PaymentOrigin(
                                tap.connectionId(), environment.getMonotonicNanos(), PaymentOrigin.UNSTATED_PERCENT),
                        tap.request(),
                        outcome -> {
                            runningCount--;
                            scheduleStart();
                            callback.accept(outcome);
                            return true;
                        });
    }

    private void translateOutcome(OfflinePayment payment, PaymentOutcome outcome, Consumer<DeferredOutcome> callback) {
        RefusalCode refusal = outcome.refusal();
        boolean isFinal = refusal != null && !refusal.isRetryable() && refusal != RefusalCode.UNAUTHENTICATED;
        if (outcome.isAccepted()) {
            callback.accept(DeferredOutcome.COLLECTED);
        } else if (outcome.code() == RefusalCode.CONFLICT) {
            finder.resolveConflict(payment, isFinal, callback);
        } else {
            callback.accept(new DeferredOutcome(
                    isFinal ? DeferredOutcome.Status.LOST : DeferredOutcome.Status.PENDING, outcome.code(), null));
        }
    }

    private void countOutcome(DeferredOutcome outcome) {
        switch (outcome.status()) {
            case COLLECTED -> collectedCounter.increment();
            case LOST -> lostCounter.increment();
            case PENDING -> {}
        }
    }
}

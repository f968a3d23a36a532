package org.signonce.gateway.deferred;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.lane.PaymentForwarder;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Metrics;

/** Queues deferred taps, and submits them like online taps as far as the {@link CollectionWindow} allows. Used on the event loop. */
final class DeferredCollector {
    private static final int MAX_OPEN_TAPS = 8_192;
    private static final long MAX_WAIT_MILLIS = 3_000;
    private static final int PAYMENT_TIMEOUT_MILLIS = 2_000;
    private static final DeferredOutcome OVERLOADED = DeferredOutcome.ofPending(RefusalCode.OVERLOADED);

    private record QueuedTap(
            long connectionId,
            GatewayCredential credential,
            OfflinePayment payment,
            long arrivalMillis,
            Consumer<DeferredOutcome> callback) {}

    private final Environment environment;
    private final Authorizer authorizer;
    private final PaymentForwarder payments;
    private final CollectionWindow window;
    private final DoubleSpendFinder finder;
    private final FairShareLimiter<PublicKey> openTaps = new FairShareLimiter<>();
    private final ArrayDeque<QueuedTap> queue = new ArrayDeque<>();
    private final Counter collectedCounter;
    private final Counter lostCounter;
    private int runningCount;
    private boolean isStartScheduled;

    DeferredCollector(
            Environment environment,
            Authorizer authorizer,
            PaymentForwarder payments,
            CollectionWindow window,
            DoubleSpendFinder finder) {
        this.environment = environment;
        this.authorizer = authorizer;
        this.payments = payments;
        this.window = window;
        this.finder = finder;
        Metrics metrics = environment.getMetrics();
        collectedCounter =
                metrics.getCounter("signonce_gateway_deferred_collected_total", "Deferred taps that were collected.");
        lostCounter = metrics.getCounter(
                "signonce_gateway_deferred_lost_total", "Deferred taps that can never be collected.");
        metrics.registerGauge(
                "signonce_gateway_deferred_window", "How many deferred taps may be in progress.", window::getSize);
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
            if (authorizer.checkPayee(credential, payment.spend()) instanceof Validation.Refused(RefusalCode code)) {
                // These refusals concern the credential. With the right one, the tap may still be collected.
                outcomes.set(index, DeferredOutcome.ofPending(code));
            } else if (openTaps.tryAcquire(credential.merchant(), MAX_OPEN_TAPS)) {
                undecided.set(index);
                queue.add(
                        new QueuedTap(connectionId, credential, payment, environment.getMonotonicMillis(), outcome -> {
                            openTaps.free(credential.merchant());
                            countOutcome(outcome);
                            outcomes.set(outcomeIndex, outcome);
                            undecided.clear(outcomeIndex);
                            if (undecided.isEmpty()) {
                                callback.accept(outcomes);
                            }
                        }));
            }
        }
        if (undecided.isEmpty()) {
            callback.accept(outcomes);
        }
        scheduleStart();
    }

    /** An outcome arrives inside the payment service, which must not be entered again. */
    private void scheduleStart() {
        if (!isStartScheduled && !queue.isEmpty()) {
            isStartScheduled = true;
            environment.execute(this::startTaps);
        }
    }

    private void startTaps() {
        isStartScheduled = false;
        long nowMillis = environment.getMonotonicMillis();
        while (!queue.isEmpty()) {
            if (nowMillis - queue.getFirst().arrivalMillis() > MAX_WAIT_MILLIS) {
                queue.removeFirst().callback().accept(OVERLOADED);
            } else if (window.hasRoom(runningCount, nowMillis)) {
                submitTap(queue.removeFirst(), nowMillis);
            } else {
                return;
            }
        }
    }

    private void submitTap(QueuedTap tap, long startMillis) {
        runningCount++;
        payments.submitPayment(
                new PaymentOrigin(tap.connectionId(), environment.getMonotonicNanos(), PaymentOrigin.UNSTATED_PERCENT),
                PaymentRequest.ofTerminal(
                        tap.credential(),
                        tap.payment().payment(),
                        tap.payment().spend().amount(),
                        PAYMENT_TIMEOUT_MILLIS),
                outcome -> {
                    runningCount--;
                    window.recordOutcome(outcome, environment.getMonotonicMillis() - startMillis);
                    scheduleStart();
                    translateOutcome(tap, outcome);
                    return true;
                });
    }

    private void translateOutcome(QueuedTap tap, PaymentOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        boolean isFinal = refusal != null && !refusal.isRetryable() && refusal != RefusalCode.UNAUTHENTICATED;
        if (outcome.isAccepted()) {
            tap.callback().accept(DeferredOutcome.COLLECTED);
        } else if (outcome.code() == RefusalCode.CONFLICT) {
            finder.resolveConflict(tap.payment(), isFinal, tap.callback());
        } else {
            tap.callback()
                    .accept(new DeferredOutcome(
                            isFinal ? DeferredOutcome.Status.LOST : DeferredOutcome.Status.PENDING,
                            outcome.code(),
                            null));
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

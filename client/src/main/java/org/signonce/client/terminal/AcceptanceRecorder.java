package org.signonce.client.terminal;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Has the ledger note each acceptance that none of the {@link SuccessorIds} has proven in time, and looks such notes up. The
 * intent of an accepted tap stays in the log until one of the two has happened.
 */
final class AcceptanceRecorder {
    /** A busy terminal accepts a successor within this time, and so sends no note. */
    private static final long NOTE_DELAY_MILLIS = 2_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_PENDING_COUNT = 1024;

    private record Acceptance(PaymentLookup tap, long dueMillis) {}

    private final Environment environment;
    private final GatewayRouter router;
    private final IntentLog intents;
    private final Backoff backoff;
    private final SequencedMap<Long, Acceptance> pendingByIntentId = new LinkedHashMap<>();
    private Cancellable timer = Cancellable.NONE;
    private long retryMillis;
    private int failureCount;
    private boolean isCallPending;
    private boolean isFlushing;

    AcceptanceRecorder(Environment environment, GatewayRouter router, IntentLog intents) {
        this.environment = environment;
        this.router = router;
        this.intents = intents;
        this.backoff = createBackoff(Duration.ofSeconds(10));
        this.retryMillis = environment.getMonotonicMillis();
    }

    void addAcceptance(long intentId, PaymentLookup tap) {
        if (pendingByIntentId.size() == MAX_PENDING_COUNT) {
            removeAcceptance(pendingByIntentId.firstEntry().getKey());
        }
        pendingByIntentId.put(intentId, new Acceptance(tap, environment.getMonotonicMillis() + NOTE_DELAY_MILLIS));
        scheduleNote();
    }

    void removeAcceptance(long intentId) {
        if (pendingByIntentId.remove(intentId) != null) {
            intents.closeIntent(intentId, () -> {});
            scheduleNote();
        }
    }

    /** From now on, notes wait for no successor. */
    void startFlush() {
        isFlushing = true;
        backoff.reset();
        retryMillis = environment.getMonotonicMillis();
        scheduleNote();
    }

    boolean hasPendingNotes() {
        return !pendingByIntentId.isEmpty();
    }

    /** Reports whether the ledger has a note of {@code tap}. It repeats the lookup until the ledger has answered. */
    void findAcceptance(PaymentLookup tap, Consumer<Boolean> callback) {
        attemptLookup(tap, createBackoff(Duration.ofSeconds(2)), 0, callback);
    }

    private void attemptLookup(PaymentLookup tap, Backoff lookupBackoff, int attemptIndex, Consumer<Boolean> callback) {

        environment
                .getNetwork()
                .call(
                        router.selectGateway(0, attemptIndex),
                        GatewayMethods.FIND_ACCEPTANCE,
                        tap,
                        CALL_TIMEOUT,
                        result -> {
                            if (!(result instanceof CallResult.Failure<Empty> failure)) {
                                callback.accept(true);
                            } else if (failure.code() == ErrorCode.NOT_FOUND) {
                                callback.accept(false);
                            } else {
                                environment.schedule(
                                        lookupBackoff.nextDelay(),
                                        () -> attemptLookup(tap, lookupBackoff, attemptIndex + 1, callback));
                            }
                        });
    }

    private void scheduleNote() {
        timer.cancel();
        if (!isCallPending && hasPendingNotes()) {
            long dueMillis = isFlushing
                    ? retryMillis
                    : Math.max(
                            retryMillis,
                            pendingByIntentId.firstEntry().getValue().dueMillis());
            timer = environment.schedule(
                    Duration.ofMillis(Math.max(0, dueMillis - environment.getMonotonicMillis())), this::sendNote);
        }
    }

    private void sendNote() {
        Map.Entry<Long, Acceptance> oldest = pendingByIntentId.firstEntry();
        PaymentLookup tap = oldest.getValue().tap();
        isCallPending = true;
        environment
                .getNetwork()
                .call(
                        router.selectGateway(
                                Math.floorMod(tap.paymentId().nonceLow(), PartitionKey.LIMIT), failureCount),
                        GatewayMethods.RECORD_ACCEPTANCE,
                        tap,
                        CALL_TIMEOUT,
                        result -> {
                            isCallPending = false;

                            if (result instanceof CallResult.Success<Empty>) {
                                backoff.reset();
                                failureCount = 0;
                                removeAcceptance(oldest.getKey());
                            } else {
                                failureCount++;
                                retryMillis = environment.getMonotonicMillis()
                                        + backoff.nextDelay().toMillis();
                            }
                            scheduleNote();
                        });
    }

    private Backoff createBackoff(Duration maxDelay) {
        return new Backoff(Duration.ofMillis(100), maxDelay, environment.getRandom());
    }
}

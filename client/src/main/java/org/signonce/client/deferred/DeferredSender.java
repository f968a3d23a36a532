package org.signonce.client.deferred;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Repeats each deferred tap until it is collected or lost. One request is in flight, so the gateways' answers pace a backlog. A tap that is
 * {@linkplain DeferredOutcome#isBlocked blocked} waits by itself, and delays no other.
 *
 * <p>It passes over the taps oldest first, and skips those that a gateway leaves pending, so that a silent committee holds up no other.
 * The oldest skipped tap is the probe of further rounds. Once it finishes, the pass starts again.
 */
final class DeferredSender {
    private static final int FIRST_ROUND_SIZE = 8;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FIRST_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_DELAY = Duration.ofSeconds(4);
    private static final Duration FIRST_BLOCKED_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_BLOCKED_DELAY = Duration.ofMinutes(10);

    /** A probe that fails delays its whole round, so rounds that make progress rarely repeat it. */
    private static final long PROBE_INTERVAL_MILLIS = 10_000;

    private record BlockedTap(DeferredOutcome outcome, Backoff backoff) {}

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayCredential credential;
    private final Consumer<List<DeferredTap>> onFinished;
    private final Backoff backoff;
    private final ArrayDeque<OfflinePayment> queue = new ArrayDeque<>();
    private final ArrayDeque<OfflinePayment> skippedTaps = new ArrayDeque<>();
    private final Map<Hash, BlockedTap> blockedBySpendId = new HashMap<>();
    private long blockedAmount;
    private long nextProbeMillis = Long.MIN_VALUE;
    private int roundSize = FIRST_ROUND_SIZE;
    private int failureCount;
    private boolean isRoundPending;
    private boolean isStopped;

    DeferredSender(
            Environment environment,
            GatewayRouter router,
            GatewayCredential credential,
            Consumer<List<DeferredTap>> onFinished) {
        this.environment = environment;
        this.router = router;
        this.credential = credential;
        this.onFinished = onFinished;
        this.backoff = new Backoff(FIRST_DELAY, MAX_DELAY, environment.getRandom());
    }

    /** Requires that the tap is durable. */
    void add(OfflinePayment payment) {
        queue.addLast(payment);
        scheduleRound();
    }

    void stop() {
        isStopped = true;
    }

    int getBlockedCount() {
        return blockedBySpendId.size();
    }

    long getBlockedAmount() {
        return blockedAmount;
    }

    DeferredOutcome getLastOutcome(OfflinePayment payment) {
        BlockedTap blocked = blockedBySpendId.get(payment.spend().id());
        return blocked == null ? DeferredOutcome.ofPending(null) : blocked.outcome();
    }

    private void scheduleRound() {
        if (!isRoundPending && !queue.isEmpty()) {
            isRoundPending = true;
            environment.schedule(backoff.nextDelay(), this::sendRound);
        }
    }

    private void sendRound() {
        if (isStopped) {
            return;
        }
        List<OfflinePayment> batch = new ArrayList<>();
        boolean hasProbe =
                !skippedTaps.isEmpty() && (failureCount > 0 || environment.getMonotonicMillis() >= nextProbeMillis);
        if (hasProbe) {
            batch.add(skippedTaps.removeFirst());
        }
        while (batch.size() < roundSize && !queue.isEmpty()) {
            batch.add(queue.removeFirst());
        }
        // Two taps that have split their votes are found only at a gateway that has seen both, so blocked ones rotate.
        int attemptIndex = blockedBySpendId.containsKey(batch.getFirst().spend().id())
                ? environment.getRandom().nextInt(3)
                : failureCount;
        environment
                .getNetwork()
                .call(
                        router.selectGateway(batch.getFirst().spend().partitionKey(), attemptIndex),
                        DeferredMethods.COLLECT_DEFERRED_TAPS,
                        new DeferredMethods.CollectRequest(credential, batch),
                        CALL_TIMEOUT,
                        result -> finishRound(
                                batch,
                                hasProbe,
                                result instanceof CallResult.Success<List<DeferredOutcome>>(var outcomes)
                                                && outcomes.size() == batch.size()
                                        ? outcomes
                                        : List.of()));
    }

    /** {@code outcomes} is empty if the call has failed. */
    private void finishRound(List<OfflinePayment> batch, boolean hasProbe, List<DeferredOutcome> outcomes) {
        if (isStopped) {
            return;
        }
        List<DeferredTap> finished = new ArrayList<>();
        int answeredCount = 0;
        int admittedCount = 0;
        boolean restartsPass = hasProbe;
        for (int index = 0; index < outcomes.size(); index++) {
            OfflinePayment payment = batch.get(index);
            DeferredOutcome outcome = outcomes.get(index);
            admittedCount += outcome.code() == RefusalCode.OVERLOADED ? 0 : 1;
            if (outcome.status() != DeferredOutcome.Status.PENDING || outcome.equals(DeferredOutcome.NEEDS_REVERSAL)) {
                blockedAmount -= blockedBySpendId.remove(payment.spend().id()) == null
                        ? 0
                        : payment.spend().amount();
                finished.add(new DeferredTap(payment, outcome));
                answeredCount++;
            } else if (outcome.isBlocked()) {
                blockTap(payment, outcome);
                answeredCount++;
            } else if (hasProbe && index == 0) {
                skippedTaps.addFirst(payment);
                nextProbeMillis = environment.getMonotonicMillis() + PROBE_INTERVAL_MILLIS;
                restartsPass = false;
            } else {
                skippedTaps.addLast(payment);
            }
        }
        if (outcomes.isEmpty()) {
            for (int index = batch.size() - 1; index >= 0; index--) {
                (hasProbe && index == 0 ? skippedTaps : queue).addFirst(batch.get(index));
            }
        } else if (restartsPass || queue.isEmpty()) {
            while (!skippedTaps.isEmpty()) {
                queue.addFirst(skippedTaps.removeLast());
            }
        }
        if (!finished.isEmpty()) {
            onFinished.accept(finished);
        }
        roundSize = Math.clamp(2L * admittedCount, FIRST_ROUND_SIZE, DeferredMethods.MAX_BATCH_SIZE);
        failureCount = answeredCount > 0 ? 0 : failureCount + 1;
        if (answeredCount > 0) {
            backoff.reset();
        }
        if (answeredCount == batch.size() && !queue.isEmpty()) {
            sendRound();
        } else {
            isRoundPending = false;
            scheduleRound();
        }
    }

    private void blockTap(OfflinePayment payment, DeferredOutcome outcome) {
        BlockedTap earlier = blockedBySpendId.get(payment.spend().id());
        BlockedTap blocked = earlier == null
                ? new BlockedTap(outcome, new Backoff(FIRST_BLOCKED_DELAY, MAX_BLOCKED_DELAY, environment.getRandom()))
                : new BlockedTap(
                        outcome.proof() == null && earlier.outcome().proof() != null ? earlier.outcome() : outcome,
                        earlier.backoff());
        blockedAmount += earlier == null ? payment.spend().amount() : 0;
        blockedBySpendId.put(payment.spend().id(), blocked);
        environment.schedule(blocked.backoff().nextDelay(), () -> add(payment));
    }
}

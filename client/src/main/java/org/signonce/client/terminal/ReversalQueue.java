package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Repeats reversals until each has a ledger receipt. The number in flight is bounded, and rounds slow down while no
 * reversal succeeds, so a backlog cannot keep a recovering gateway or ledger down.
 */
final class ReversalQueue {
    private static final int MIN_WINDOW = 4;
    private static final int MAX_WINDOW = 1024;

    /** Later reversals wait without their lock proofs, which are most of their memory, and fetch them when sent. */
    private static final int MAX_QUEUED_WITH_PROOFS = 50_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** One pending reversal. */
    record Reversal(long intentId, ReversalRequest request, int attemptIndex) {
        Reversal withLocks(List<ProvenLock> locks) {
            return new Reversal(
                    intentId, new ReversalRequest(request.credential(), request.signedSpend(), locks), attemptIndex);
        }
    }

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final LockLookup lockLookup;
    private final BiConsumer<Reversal, SettlementOutcome> onFinished;
    private final Backoff backoff;
    private final ArrayDeque<Reversal> queue = new ArrayDeque<>();

    /** Counted as in flight, and sent with the next round. */
    private final List<Reversal> ready = new ArrayList<>();

    /** Grows with each receipt and shrinks with each refusal for overload, which costs the gateway a decode. */
    private int window = MAX_WINDOW;

    private int inFlightCount;
    private boolean roundScheduled;

    ReversalQueue(
            Environment environment,
            GatewayRouter router,
            LockLookup lockLookup,
            BiConsumer<Reversal, SettlementOutcome> onFinished) {
        this.environment = environment;
        this.router = router;
        this.lockLookup = lockLookup;
        this.client = new GatewayClient(environment);
        this.onFinished = onFinished;
        this.backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1), environment.getRandom());
    }

    void add(long intentId, ReversalRequest request) {
        Reversal reversal = new Reversal(intentId, request, 0);
        queue.addLast(queue.size() < MAX_QUEUED_WITH_PROOFS ? reversal : reversal.withLocks(List.of()));
        scheduleRound();
    }

    private void scheduleRound() {
        if (!roundScheduled && (!ready.isEmpty() || (!queue.isEmpty() && inFlightCount < window))) {
            roundScheduled = true;
            environment.schedule(backoff.nextDelay(), this::sendRound);
        }
    }

    private void sendRound() {
        roundScheduled = false;
        for (; inFlightCount < window && !queue.isEmpty(); inFlightCount++) {
            prepareReversal(queue.removeFirst());
        }
        Map<Endpoint, List<Reversal>> batches = new LinkedHashMap<>();
        for (Reversal reversal : ready) {
            long partitionKey = reversal.request().signedSpend().spend().partitionKey();
            batches.computeIfAbsent(router.selectGateway(partitionKey, reversal.attemptIndex()), _ -> new ArrayList<>())
                    .add(reversal);
        }
        ready.clear();
        batches.forEach((gateway, batch) -> client.reversePayments(
                gateway,
                batch.stream().map(Reversal::request).toList(),
                CALL_TIMEOUT,
                (index, outcome) -> handleOutcome(batch.get(index), outcome)));
    }

    private void prepareReversal(Reversal reversal) {
        if (reversal.request().locks().isEmpty()) {
            lockLookup.fetchLocks(reversal.request().signedSpend().spend(), locks -> {
                ready.add(reversal.withLocks(locks));
                scheduleRound();
            });
        } else {
            ready.add(reversal);
        }
    }

    private void handleOutcome(Reversal reversal, SettlementOutcome outcome) {
        inFlightCount--;
        // A final refusal means that the spend is invalid and can never be settled. A rejected credential says
        // nothing about the spend, so that reversal stays queued.
        RefusalCode refusal = outcome.refusal();
        if (outcome.isReversed()
                || (refusal != null && !refusal.isRetryable() && refusal != RefusalCode.UNAUTHENTICATED)) {
            backoff.reset();
            window = Math.min(MAX_WINDOW, window + 1);
            onFinished.accept(reversal, outcome);
        } else {
            window = Math.max(MIN_WINDOW, window - (refusal == RefusalCode.OVERLOADED ? 2 : 0));
            queue.addLast(new Reversal(reversal.intentId(), reversal.request(), reversal.attemptIndex() + 1));
        }
        scheduleRound();
    }
}

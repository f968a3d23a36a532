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
    private static final int MAX_IN_FLIGHT = 1024;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** One pending reversal. */
    record Reversal(long intentId, ReversalRequest request, int attemptIndex) {}

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final LockLookup lockLookup;
    private final BiConsumer<Reversal, SettlementOutcome> onFinished;
    private final Backoff backoff;
    private final ArrayDeque<Reversal> queue = new ArrayDeque<>();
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
        enqueue(new Reversal(intentId, request, 0));
    }

    private void enqueue(Reversal reversal) {
        ReversalRequest request = reversal.request();
        if (request.locks().isEmpty()) {
            lockLookup.fetchLocks(request.signedSpend().spend(), locks -> {
                var completed = new ReversalRequest(request.credential(), request.signedSpend(), locks);
                queue.addLast(new Reversal(reversal.intentId(), completed, reversal.attemptIndex()));
                scheduleRound();
            });
        } else {
            queue.addLast(reversal);
            scheduleRound();
        }
    }

    private void scheduleRound() {
        if (!roundScheduled && !queue.isEmpty() && inFlightCount < MAX_IN_FLIGHT) {
            roundScheduled = true;
            environment.schedule(backoff.nextDelay(), this::sendRound);
        }
    }

    private void sendRound() {
        roundScheduled = false;
        Map<Endpoint, List<Reversal>> batches = new LinkedHashMap<>();
        for (; inFlightCount < MAX_IN_FLIGHT && !queue.isEmpty(); inFlightCount++) {
            Reversal reversal = queue.removeFirst();
            long partitionKey = reversal.request().signedSpend().spend().partitionKey();
            batches.computeIfAbsent(router.selectGateway(partitionKey, reversal.attemptIndex()), _ -> new ArrayList<>())
                    .add(reversal);
        }
        batches.forEach((gateway, batch) -> client.reversePayments(
                gateway,
                batch.stream().map(Reversal::request).toList(),
                CALL_TIMEOUT,
                (index, outcome) -> handleOutcome(batch.get(index), outcome)));
    }

    private void handleOutcome(Reversal reversal, SettlementOutcome outcome) {
        inFlightCount--;
        // A final refusal means that the spend is invalid and can never be settled. A rejected credential says
        // nothing about the spend, so that reversal stays queued.
        RefusalCode refusal = outcome.refusal();
        if (outcome.isReversed()
                || (refusal != null && !refusal.isRetryable() && refusal != RefusalCode.UNAUTHENTICATED)) {
            backoff.reset();
            onFinished.accept(reversal, outcome);
        } else {
            enqueue(new Reversal(reversal.intentId(), reversal.request(), reversal.attemptIndex() + 1));
        }
        scheduleRound();
    }
}

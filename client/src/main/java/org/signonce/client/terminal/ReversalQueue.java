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
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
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
    /** Later reversals drop their lock proofs, which are most of their memory. The gateway fetches them again. */
    private static final int MAX_QUEUED_WITH_PROOFS = 50_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);
    /** Each call to a silent gateway blocks a part of the window until its timeout, so such calls must be rare. */
    private static final long EXCLUSION_MILLIS = 10_000;

    /** One pending reversal. */
    record Reversal(long intentId, ReversalRequest request) {
        /** Only a spend of the tap's own payment ID becomes an intent, and a terminal never submits it again. */
        NamedReversal toNamedReversal() {
            return NamedReversal.ofCheckedSpend(request, /* awaitsFinality= */ false);
        }
    }

    /** Decoded, a request is dozens of objects, and collecting a large backlog of those would pause the taps. */
    @SuppressWarnings("ArrayRecordComponent")
    private record EncodedReversal(long intentId, byte[] request) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final BiConsumer<Reversal, SettlementOutcome> onFinished;
    private final Backoff backoff;
    private final ArrayDeque<EncodedReversal> queue = new ArrayDeque<>();
    /** The monotonic time at which each gateway last failed a reversal for a reason of its own. */
    private final Map<Endpoint, Long> failureTimesMillis = new LinkedHashMap<>();

    /** Grows with each receipt and shrinks with each refusal for overload, which costs the gateway a decode. */
    private int window = MAX_WINDOW;

    private int inFlightCount;
    private boolean roundScheduled;

    ReversalQueue(
            Environment environment,
            NetworkId networkId,
            GatewayRouter router,
            BiConsumer<Reversal, SettlementOutcome> onFinished) {
        this.environment = environment;
        this.networkId = networkId;
        this.router = router;
        this.client = new GatewayClient(environment);
        this.onFinished = onFinished;
        this.backoff = new Backoff(Duration.ofMillis(20), Duration.ofSeconds(1), environment.getRandom());
    }

    void add(long intentId, ReversalRequest request) {
        ReversalRequest queued = queue.size() < MAX_QUEUED_WITH_PROOFS
                ? request
                : new ReversalRequest(request.credential(), request.signedSpend(), List.of());
        queue.addLast(new EncodedReversal(intentId, queued.encode()));
        scheduleRound();
    }

    private void scheduleRound() {
        if (!roundScheduled && !queue.isEmpty() && inFlightCount < window) {
            roundScheduled = true;
            environment.schedule(backoff.nextDelay(), this::sendRound);
        }
    }

    private void sendRound() {
        roundScheduled = false;
        long nowMillis = environment.getMonotonicMillis();
        failureTimesMillis.values().removeIf(timeMillis -> nowMillis - timeMillis >= EXCLUSION_MILLIS);
        List<Endpoint> excluded = new ArrayList<>(failureTimesMillis.keySet());
        Map<Endpoint, List<Reversal>> batches = new LinkedHashMap<>();
        for (; inFlightCount < window && !queue.isEmpty(); inFlightCount++) {
            EncodedReversal encoded = queue.removeFirst();
            Reversal reversal = new Reversal(
                    encoded.intentId(),
                    new ByteReader(networkId, encoded.request()).readFully(ReversalRequest::readFrom));
            batches.computeIfAbsent(selectGateway(reversal, excluded), _ -> new ArrayList<>())
                    .add(reversal);
        }
        batches.forEach((gateway, batch) -> client.reverseTaps(
                gateway,
                batch.stream().map(Reversal::toNamedReversal).toList(),
                CALL_TIMEOUT,
                (index, outcome) -> handleOutcome(gateway, batch.get(index), outcome)));
    }

    /** Once every gateway has failed, the fault is probably elsewhere, and all are tried again in order. */
    private Endpoint selectGateway(Reversal reversal, List<Endpoint> excluded) {
        long partitionKey = reversal.request().signedSpend().spend().partitionKey();
        Endpoint gateway = router.selectGateway(partitionKey, excluded);
        if (gateway != null) {
            return gateway;
        }
        failureTimesMillis.clear();
        excluded.clear();
        return selectGateway(reversal, excluded);
    }

    private void handleOutcome(Endpoint gateway, Reversal reversal, SettlementOutcome outcome) {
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
            if (refusal == RefusalCode.OVERLOADED) {
                window = Math.max(MIN_WINDOW, window - 2);
            } else if (refusal == RefusalCode.UNAVAILABLE || refusal == RefusalCode.UNAUTHENTICATED) {
                failureTimesMillis.put(gateway, environment.getMonotonicMillis());
            }
            queue.addLast(
                    new EncodedReversal(reversal.intentId(), reversal.request().encode()));
        }
        scheduleRound();
    }
}

package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Repeats reversals until each has a ledger receipt. One request at a time carries all that are pending, and a randomized
 * backoff, which no new reversal resets, keeps thousands of terminals from holding a recovering network down.
 */
final class ReversalQueue {
    private static final int FIRST_ROUND_SIZE = 16;
    private static final Duration FIRST_DELAY = Duration.ofMillis(250);
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);
    /** Spreads the reversals of an outage, which would otherwise all be waiting when the gateways resume. */
    private static final Duration MAX_OUTAGE_DELAY = Duration.ofSeconds(9);
    /** Later reversals drop their lock proofs, which are most of their memory. The gateway fetches them again. */
    private static final int MAX_QUEUED_WITH_PROOFS = 50_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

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
    /** The gateways that have failed a round since the queue was last empty. */
    private final List<Endpoint> failedGateways = new ArrayList<>();

    private long firstFailureMillis;
    private int inFlightCount;
    private int receiptCount;
    private boolean hasRoundFailed;
    /** Whether one of {@link #failedGateways} lacks the current reversal key or revocations. */
    private boolean isGatewayOutdated;

    /** Twice the receipts of the last round, so that a gateway decodes little that it must refuse. */
    private int maxRoundSize = FIRST_ROUND_SIZE;

    private boolean isRoundPending;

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
        this.backoff = new Backoff(FIRST_DELAY, MAX_DELAY, environment.getRandom());
    }

    void add(long intentId, ReversalRequest request) {
        ReversalRequest queued = queue.size() < MAX_QUEUED_WITH_PROOFS
                ? request
                : new ReversalRequest(request.credential(), request.signedSpend(), List.of());
        var encoded = new EncodedReversal(intentId, queued.encode());
        // After a refused round only the first one is sent, and a new one must not wait for those that keep failing.
        if (maxRoundSize < FIRST_ROUND_SIZE) {
            queue.addFirst(encoded);
        } else {
            queue.addLast(encoded);
        }
        scheduleRound();
    }

    private void scheduleRound() {
        if (!isRoundPending && !queue.isEmpty()) {
            isRoundPending = true;
            environment.schedule(backoff.nextDelay(), this::startRound);
        }
    }

    /** Gateways that seem down may still take reversals, so the round is only postponed. */
    private void startRound() {
        if (router.areAllDown()) {
            environment.schedule(
                    Duration.ofMillis(environment.getRandom().nextLong(MAX_OUTAGE_DELAY.toMillis())), this::sendRound);
        } else {
            sendRound();
        }
    }

    private void sendRound() {
        List<Reversal> batch = new ArrayList<>();

        while (batch.size() < maxRoundSize && !queue.isEmpty()) {
            EncodedReversal encoded = queue.removeFirst();
            batch.add(new Reversal(
                    encoded.intentId(),
                    new ByteReader(networkId, encoded.request()).readFully(ReversalRequest::readFrom)));
        }
        inFlightCount = batch.size();
        receiptCount = 0;
        Endpoint gateway =
                selectGateway(batch.getFirst().request().signedSpend().spend().partitionKey());
        hasRoundFailed = false;
        client.reverseTaps(
                gateway,
                batch.stream().map(Reversal::toNamedReversal).toList(),
                CALL_TIMEOUT,
                (index, outcome) -> handleOutcome(gateway, batch.get(index), outcome));
    }

    /** Once every gateway has failed, the fault is probably elsewhere, and all are tried again in order. */
    private Endpoint selectGateway(long partitionKey) {
        // Silence and overload do not count, because the handshakes with further gateways would overload those too.
        Endpoint gateway = isGatewayOutdated
                ? router.selectAmongAll(partitionKey, failedGateways)
                : router.selectGateway(partitionKey, failedGateways);
        if (gateway != null) {
            return gateway;
        }
        clearFailures();
        // A gateway that has answered meanwhile is overloaded, and probes would add to that.
        if (hasRoundFailed && !router.hasAnswerSince(firstFailureMillis)) {
            router.probeKeptGateways();
        }
        return selectGateway(partitionKey);
    }

    private void handleOutcome(Endpoint gateway, Reversal reversal, SettlementOutcome outcome) {
        // A final refusal means that the spend is invalid and can never be settled. A rejected credential says
        // nothing about the spend, so that reversal stays queued.
        RefusalCode refusal = outcome.refusal();
        if (outcome.isReversed()
                || (refusal != null && !refusal.isRetryable() && refusal != RefusalCode.UNAUTHENTICATED)) {

            receiptCount++;
            onFinished.accept(reversal, outcome);
        } else {
            hasRoundFailed |= refusal != RefusalCode.OVERLOADED;
            isGatewayOutdated |=
                    refusal == RefusalCode.REVERSAL_KEY_UNREGISTERED || refusal == RefusalCode.UNAUTHENTICATED;
            queue.addLast(
                    new EncodedReversal(reversal.intentId(), reversal.request().encode()));
        }
        if (--inFlightCount == 0) {
            // A gateway that refuses only the excess of a round is making progress.
            if (hasRoundFailed || receiptCount == 0) {
                firstFailureMillis = failedGateways.isEmpty() ? environment.getMonotonicMillis() : firstFailureMillis;
                failedGateways.add(gateway);
            }
            finishRound();
        }
    }

    private void finishRound() {
        boolean continuesAtOnce = receiptCount == maxRoundSize && !queue.isEmpty();
        maxRoundSize =
                Math.clamp(2L * receiptCount, queue.isEmpty() ? FIRST_ROUND_SIZE : 1, GatewayMethods.MAX_BATCH_SIZE);
        if (receiptCount > 0) {
            backoff.reset();
        }
        if (queue.isEmpty()) {
            clearFailures();
        }
        if (continuesAtOnce) {
            sendRound();
        } else {
            isRoundPending = false;
            scheduleRound();
        }
    }

    private void clearFailures() {
        failedGateways.clear();
        isGatewayOutdated = false;
    }
}

package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.ReturnTiming;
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

    /** A gateway that answers {@code overloaded} only after this time has submitted the reversal, and the ledger is slow. */
    private static final long SLOW_LEDGER_MILLIS = 1_500;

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
    private final long roundIntervalMillis;
    private final ArrayDeque<EncodedReversal> queue = new ArrayDeque<>();
    /** The gateways that have failed a round since the queue was last empty. */
    private final List<Endpoint> failedGateways = new ArrayList<>();

    private long firstFailureMillis;
    private int inFlightCount;
    private int receiptCount;

    /** The reversals of the round that wait for a slow ledger. Smaller rounds or another gateway would only delay or repeat them. */
    private int submittedCount;

    /** The gateway that has those reversals, or null. */
    private @Nullable Endpoint submittingGateway;

    private long roundStartMillis;

    /** While the network fails taps, the first reversal is sent at once and the following ones share requests. */
    private long nextRoundMillis = Long.MIN_VALUE;

    private boolean hasRoundFailed;
    /** Whether one of {@link #failedGateways} lacks the current reversal key or revocations. */
    private boolean isGatewayOutdated;

    /** Twice the receipts and submissions of the last round, so that a gateway decodes little that it must refuse. */
    private int maxRoundSize = FIRST_ROUND_SIZE;

    private boolean isRoundPending;

    ReversalQueue(
            Environment environment,
            NetworkId networkId,
            ReturnTiming timing,
            GatewayRouter router,
            BiConsumer<Reversal, SettlementOutcome> onFinished) {
        this.environment = environment;
        this.networkId = networkId;
        this.router = router;
        this.client = new GatewayClient(environment);
        this.onFinished = onFinished;
        this.backoff = new Backoff(FIRST_DELAY, MAX_DELAY, environment.getRandom());
        this.roundIntervalMillis = timing.getReversalInterval().toMillis();
    }

    /** @param isNetworkFailure whether the tap timed out or got a retryable refusal, as many others then do */
    void add(long intentId, ReversalRequest request, boolean isNetworkFailure) {
        nextRoundMillis = isNetworkFailure ? nextRoundMillis : Long.MIN_VALUE;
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
            long nowMillis = environment.getMonotonicMillis();
            long delayMillis =
                    Math.max(nextRoundMillis, nowMillis + backoff.nextDelay().toMillis()) - nowMillis;
            environment.schedule(Duration.ofMillis(delayMillis), this::startRound);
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
        submittedCount = 0;
        roundStartMillis = environment.getMonotonicMillis();
        // Taps that fail together are mostly of one overloaded lane, so the terminals spread such rounds over all
        // lanes.
        ReversalRequest first = batch.getFirst().request();
        Spend spend = first.signedSpend().spend();
        long partitionKey = batch.size() == 1
                ? spend.partitionKey()
                : PartitionKey.of(
                        spend.committeeId(),
                        PartitionKey.getKeyHash(first.credential().token().word0()));
        Endpoint gateway = submittingGateway != null ? submittingGateway : selectGateway(partitionKey);
        nextRoundMillis =
                roundStartMillis + environment.getRandom().nextLong(roundIntervalMillis / 2, roundIntervalMillis);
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
            boolean isLate = environment.getMonotonicMillis() - roundStartMillis >= SLOW_LEDGER_MILLIS;
            submittedCount += refusal == RefusalCode.OVERLOADED && isLate ? 1 : 0;
            isGatewayOutdated |=
                    refusal == RefusalCode.REVERSAL_KEY_UNREGISTERED || refusal == RefusalCode.UNAUTHENTICATED;
            queue.addLast(
                    new EncodedReversal(reversal.intentId(), reversal.request().encode()));
        }
        if (--inFlightCount == 0) {
            // A gateway that refuses only the excess of a round is making progress.
            if (hasRoundFailed || receiptCount + submittedCount == 0) {
                firstFailureMillis = failedGateways.isEmpty() ? environment.getMonotonicMillis() : firstFailureMillis;
                failedGateways.add(gateway);
            }
            submittingGateway = submittedCount > 0 && !hasRoundFailed ? gateway : null;
            finishRound();
        }
    }

    private void finishRound() {
        boolean continuesAtOnce = receiptCount == maxRoundSize && !queue.isEmpty();
        maxRoundSize = Math.clamp(
                2L * (receiptCount + submittedCount),
                queue.isEmpty() || continuesAtOnce ? FIRST_ROUND_SIZE : 1,
                GatewayMethods.MAX_BATCH_SIZE);
        if (receiptCount > 0) {
            backoff.reset();
        } else if (hasRoundFailed || failedGateways.size() == 1) {
            // Once a second gateway has refused for overload, a prompt repetition would only add to that.
            nextRoundMillis = Long.MIN_VALUE;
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

package org.signonce.client.deferred;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Keeps a terminal's copy of the {@link OfflinePolicy} current, and thereby tells whether it is offline. Nothing is stored, because a bound on
 * ledger time does not survive a restart.
 */
final class PolicyPoller {
    private static final long ONLINE_INTERVAL_MILLIS = 5_000;
    private static final long RETRY_INTERVAL_MILLIS = 1_000;
    private static final Duration CALL_TIMEOUT = Duration.ofMillis(1_500);

    /** The router's retries rotate through this many gateways. */
    private static final int GATEWAY_COUNT = 3;

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayCredential credential;
    private final LedgerTimeBound timeBound;

    /** Spreads the terminals over the gateways, and keeps each at the one that knows its cursor. */
    private final long partitionKey;

    private final SequencedMap<PublicKey, Long> denialEndsByOwner = new LinkedHashMap<>();
    private final Map<Endpoint, OfflinePolicy.Cursor> cursorsByGateway = new HashMap<>();
    private Set<Integer> committeeIds = Set.of();
    private Cancellable timer = Cancellable.NONE;
    private int attemptIndex;
    private int failureCount;
    private boolean hasPolicy;
    private boolean isOffline;
    private boolean isLastTapAccepted;
    private boolean isPolling;

    /** The ledger time of the last answer. Denials lapse by it, so that no step of the wall clock ends one. */
    private long answerTimeMillis;

    PolicyPoller(Environment environment, GatewayRouter router, GatewayCredential credential) {
        this.environment = environment;
        this.router = router;
        this.credential = credential;
        this.timeBound = new LedgerTimeBound(environment);
        this.partitionKey = environment.getRandom().nextLong(PartitionKey.HASH_COUNT);
        timer = environment.schedule(Duration.ZERO, this::poll);
    }

    boolean hasPolicy() {
        return hasPolicy;
    }

    /** Requires {@link #hasPolicy}. */
    long getTimeBoundMillis() {
        return timeBound.getBoundMillis().orElseThrow();
    }

    boolean isDenied(PublicKey owner) {
        return denialEndsByOwner.getOrDefault(owner, 0L) > answerTimeMillis;
    }

    boolean acceptsCommittee(int committeeId) {
        return committeeIds.contains(committeeId);
    }

    /** Stays true until a gateway answers. The router alone would send a tap to each gateway that it has not tried lately. */
    boolean isOffline() {
        // Slow gateways whose hedges overtake each other can all count as silent, although they accept every payment.
        if (!isOffline && !isLastTapAccepted && router.areAllDown()) {
            isOffline = true;
            pollNow();
        }
        return isOffline;
    }

    /** Notes the outcome of an online tap. */
    void recordOutcome(PaymentOutcome outcome) {
        isLastTapAccepted = outcome.isAccepted();
        if (outcome.isAccepted()) {
            isOffline = false;
        } else if (!isOffline() && outcome.code() == RefusalCode.UNAVAILABLE) {
            pollNow();
        }
    }

    private void pollNow() {
        if (!isPolling) {
            timer.cancel();
            poll();
        }
    }

    private void poll() {
        isPolling = true;
        LedgerTimeBound.QueryTime queryTime = timeBound.beginQuery();
        Endpoint gateway = router.selectGateway(partitionKey, attemptIndex);
        environment
                .getNetwork()
                .call(
                        gateway,
                        DeferredMethods.GET_OFFLINE_POLICY,
                        new DeferredMethods.PolicyRequest(
                                credential, cursorsByGateway.getOrDefault(gateway, OfflinePolicy.Cursor.START)),
                        CALL_TIMEOUT,
                        result -> {
                            isPolling = false;
                            long delayMillis = switch (result) {
                                case CallResult.Success<OfflinePolicy>(OfflinePolicy policy) ->
                                    applyPolicy(gateway, queryTime, policy);
                                case CallResult.Failure<OfflinePolicy> failure -> applyFailure(failure.code());
                            };
                            timer = environment.schedule(
                                    Duration.ofMillis(
                                            environment.getRandom().nextLong(delayMillis / 2, delayMillis + 1)),
                                    this::poll);
                        });
    }

    /** Returns the longest delay until the next poll. */
    private long applyPolicy(Endpoint gateway, LedgerTimeBound.QueryTime queryTime, OfflinePolicy policy) {
        timeBound.offerBound(queryTime, policy.timeBoundMillis());
        answerTimeMillis = getTimeBoundMillis();
        committeeIds = Set.copyOf(policy.committeeIds());
        for (OfflinePolicy.Denial denial : policy.denials()) {
            denialEndsByOwner.putLast(
                    denial.owner(), Math.max(denial.endMillis(), denialEndsByOwner.getOrDefault(denial.owner(), 0L)));
            if (denialEndsByOwner.size() > OfflinePolicy.MAX_DENIALS) {
                denialEndsByOwner.pollFirstEntry();
            }
        }
        cursorsByGateway.put(gateway, policy.cursor());
        hasPolicy |= !policy.hasMore();
        long delayMillis = recordAnswer();
        return policy.hasMore() ? 0 : delayMillis;
    }

    private long recordAnswer() {
        failureCount = 0;
        isOffline &= router.areAllDown();
        return isOffline ? RETRY_INTERVAL_MILLIS : ONLINE_INTERVAL_MILLIS;
    }

    private long applyFailure(ErrorCode code) {
        attemptIndex = (attemptIndex + 1) % GATEWAY_COUNT;
        // A terminal whose key is revoked could collect nothing.
        hasPolicy &= code != ErrorCode.UNAUTHENTICATED;
        if (code != ErrorCode.TIMEOUT && code != ErrorCode.UNAVAILABLE) {
            return recordAnswer();
        }
        if (++failureCount < GATEWAY_COUNT) {
            return 0;
        }
        isOffline = true;
        isLastTapAccepted = false;
        router.probeKeptGateways();
        return hasPolicy ? RETRY_INTERVAL_MILLIS : 2 * RETRY_INTERVAL_MILLIS;
    }
}

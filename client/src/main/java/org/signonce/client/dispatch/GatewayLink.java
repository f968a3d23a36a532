package org.signonce.client.dispatch;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** What a client knows about one gateway: whether it takes payments, and how far away it is. */
final class GatewayLink {
    /** Gateways whose round trips differ by less are equally near. */
    static final long ROUND_TRIP_TOLERANCE_MILLIS = 5;

    /** The first sample includes the handshake, and any may include a queue. */
    private static final int ROUND_TRIP_SAMPLES = 5;

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FIRST_PROBE_DELAY = Duration.ofMillis(250);

    /** Terminals return to a restarted gateway spread over this time. */
    private static final Duration MAX_PROBE_DELAY = Duration.ofSeconds(4);

    private static final Duration MAX_URGENT_PROBE_DELAY = Duration.ofSeconds(1);

    /**
     * An overloaded or paused gateway answers its probe within this time. If its clients connected to further gateways
     * sooner, their handshakes would overload those too. See journal/decisions/gateway-routing.md.
     */
    private static final long MAX_SILENCE_MILLIS = 4_000;

    /** Every reply renews the weights, so an outdated one costs one payment a detour. */
    static final long WEIGHT_VALIDITY_MILLIS = 10_000;

    /** A gateway that is reported silent for longer may restart, so it must answer a probe before it gets payments again. */
    private static final long MAX_REPORTED_SILENCE_MILLIS = 1_000;

    private static final int MIN_PROBED_PERCENT = 10;

    /** Spreads the handshakes of a gateway's terminals over its warm-up, which takes about ten times {@link #MAX_PROBE_DELAY}. */
    private static final double WARM_UP_PROBE_PROBABILITY = 0.15;

    /** From best to worst. */
    enum State {
        READY,
        /** It answers, but is warming up or has just refused a payment as unavailable. */
        DEGRADED,
        /** It is silent, unreachable or takes no payments. */
        DOWN
    }

    final Endpoint endpoint;
    final int groupIndex;
    private final Environment environment;
    private final GatewayRouter router;
    private final Backoff backoff;
    private State state = State.READY;
    private long roundTripMillis = Long.MAX_VALUE;
    private long lastAnswerMillis = Long.MIN_VALUE;
    private long silenceDeadlineMillis = Long.MIN_VALUE;
    private int weightPercent = GatewayWeight.FULL_PERCENT;
    private long weightExpiryMillis;
    private long reportedSilentSinceMillis;
    private int sampleCount;
    private boolean isRecovering;
    private boolean isFailureForgotten;

    GatewayLink(Environment environment, GatewayRouter router, Endpoint endpoint, int groupIndex) {
        this.environment = environment;
        this.router = router;
        this.endpoint = endpoint;
        this.groupIndex = groupIndex;
        this.backoff = new Backoff(FIRST_PROBE_DELAY, MAX_PROBE_DELAY, environment.getRandom());
    }

    State getState() {
        return state;
    }

    /** Returns the state for a payment that has drawn {@code drawnPercent}, which is below the full weight. */
    State getState(int drawnPercent) {
        if (drawnPercent < getWeightPercent() || state == State.DOWN) {
            return state;
        }
        return isReportedSilent() ? State.DOWN : State.DEGRADED;
    }

    int getWeightPercent() {
        return weightPercent == GatewayWeight.FULL_PERCENT || environment.getMonotonicMillis() >= weightExpiryMillis
                ? GatewayWeight.FULL_PERCENT
                : weightPercent;
    }

    boolean isReportedSilent() {
        return getWeightPercent() == GatewayWeight.SILENT_PERCENT;
    }

    /** Returns whether the gateway is reported silent now, and was not before. */
    boolean recordWeight(int percent) {
        long nowMillis = environment.getMonotonicMillis();
        boolean hasFallenSilent = percent == GatewayWeight.SILENT_PERCENT && !isReportedSilent();
        weightPercent = percent;
        weightExpiryMillis = nowMillis + WEIGHT_VALIDITY_MILLIS;
        if (hasFallenSilent) {
            reportedSilentSinceMillis = nowMillis;
        } else if (isReportedSilent()
                && state == State.READY
                && nowMillis >= reportedSilentSinceMillis + MAX_REPORTED_SILENCE_MILLIS
                && router.listKeptLinks().contains(this)) {
            recordSilence(reportedSilentSinceMillis + MAX_REPORTED_SILENCE_MILLIS);
        }
        return hasFallenSilent;
    }

    /** Returns the shortest round trip so far, or {@link Long#MAX_VALUE} before the first. */
    long getRoundTripMillis() {
        return roundTripMillis;
    }

    /** Like {@link #getRoundTripMillis}, but 0 before the first. */
    long getKnownRoundTripMillis() {
        return roundTripMillis == Long.MAX_VALUE ? 0 : roundTripMillis;
    }

    /** Returns whether it is not ready for a reason other than a short silence. */
    boolean hasFailed() {
        return state != State.READY && environment.getMonotonicMillis() >= silenceDeadlineMillis;
    }

    /** Unlike the state, this stays false through an idle period, until the gateway answers again. */
    boolean isHealthy() {
        return state == State.READY && !isFailureForgotten;
    }

    void recordAnswer() {
        isFailureForgotten = false;
        lastAnswerMillis = environment.getMonotonicMillis();
    }

    void recordUnavailable() {
        if (state == State.READY) {
            state = State.DEGRADED;
        }
        scheduleRecovery(backoff.nextDelay());
    }

    /** One late payment must not move all traffic away from a gateway that has answered others since {@code sinceMillis}. */
    void recordSilence(long sinceMillis) {
        if (lastAnswerMillis < sinceMillis) {
            if (state == State.READY) {
                silenceDeadlineMillis = environment.getMonotonicMillis() + MAX_SILENCE_MILLIS;
            }
            state = State.DOWN;
            // The probe waits in the socket, so a paused gateway answers it as soon as it resumes.
            scheduleRecovery(Duration.ZERO);
        }
    }

    /** Probes the gateway unless that is in progress. Its state stays as it is until the probe ends. */
    void scheduleProbe() {
        scheduleRecovery(Duration.ZERO);
    }

    /** Takes new samples of the round trip, which can only lower it. */
    void measureRoundTrip() {
        sampleCount = 0;
        scheduleProbe();
    }

    boolean hasAnsweredSince(long sinceMillis) {
        return lastAnswerMillis >= sinceMillis;
    }

    /** Updates the state and the round trip. A gateway that is not ready is probed again until it is. */
    void probeGateway(Runnable onFinished) {
        long startMillis = environment.getMonotonicMillis();
        new GatewayClient(environment).probeGateway(endpoint, PROBE_TIMEOUT, result -> {
            silenceDeadlineMillis = Long.MIN_VALUE;
            if (result instanceof CallResult.Failure<?> failure) {
                state = failure.code() == ErrorCode.OVERLOADED ? State.DEGRADED : State.DOWN;
                onFinished.run();
                Duration delay = backoff.nextDelay();
                scheduleRecovery(router.areAllDown() ? Collections.min(List.of(delay, MAX_URGENT_PROBE_DELAY)) : delay);
                return;
            }
            state = State.READY;
            backoff.reset();
            recordAnswer();
            roundTripMillis = Math.min(roundTripMillis, lastAnswerMillis - startMillis);
            if (++sampleCount < ROUND_TRIP_SAMPLES && roundTripMillis > ROUND_TRIP_TOLERANCE_MILLIS) {
                probeGateway(onFinished);
            } else {
                router.selectNearest();
                onFinished.run();
            }
        });
    }

    /**
     * A probe of a paused gateway would time out and close the connection. One that is warming up has a low weight, and gets only the probe
     * that opens the connection, at a random time.
     */
    private boolean isProbeUseless() {
        if (getWeightPercent() >= MIN_PROBED_PERCENT || router.areAllDown()) {
            return false;
        }
        return isReportedSilent()
                || state == State.DEGRADED
                || (state == State.DOWN && environment.getRandom().nextDouble() >= WARM_UP_PROBE_PROBABILITY);
    }

    private void scheduleRecovery(Duration delay) {
        if (isRecovering) {
            return;
        }
        isRecovering = true;
        environment.schedule(delay, () -> {
            if (router.isIdle()) {
                isRecovering = false;
                isFailureForgotten = state != State.READY;
                state = State.READY;
            } else if (isProbeUseless()) {
                isRecovering = false;
                scheduleRecovery(backoff.nextDelay());
            } else {
                probeGateway(() -> isRecovering = false);
            }
        });
    }
}

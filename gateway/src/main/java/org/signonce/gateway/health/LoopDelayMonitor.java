package org.signonce.gateway.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Finds out whether this gateway is starved: its timers run late, and much later than those of a peer. The taps' latency shows that only
 * once they fail, and then at the peers too, which wait for this gateway's outbox copies. See journal/decisions/starved-gateways.md.
 */
final class LoopDelayMonitor {
    /** Returns the recent peak of the event loop's mean delay in microseconds. A peer without this method is not compared. */
    static final Method<Empty, Long> GET_LOOP_DELAY = new Method<>(
            749, "gateway.get_loop_delay", Access.SAME_ORGANIZATION, Empty.CODEC, HealthReport.METHOD.responseCodec());

    private static final double DELAY_GAIN = 0.25;

    /** The peak halves in about 1.7 s. Near the capacity, or on equally starved hosts, any peer has a low mean for a moment. */
    private static final double PEAK_DECAY_FACTOR = 0.99;

    /** With this limit, a single stall does not exceed {@link #MAX_DELAY_MICROS}. */
    private static final long MAX_SAMPLE_MICROS = 30_000;

    /** A host that withholds 40% of the CPU time causes a mean of 2 to 5 ms while the gateway still keeps up. */
    private static final double MAX_DELAY_MICROS = 11_000;

    /** With a lower delay, the peers are not asked. */
    private static final long MIN_COMPARED_MICROS = 3_000;

    private static final int MIN_STARVED_FACTOR = 2;
    private static final long QUERY_INTERVAL_MILLIS = 100;
    private static final long ANSWER_VALIDITY_MILLIS = 500;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final Map<Endpoint, Answer> answersByPeer = new HashMap<>();
    private double meanDelayMicros;
    private double peakDelayMicros;
    private long nextQueryMillis = Long.MIN_VALUE;

    private record Answer(long delayMicros, long expiryMillis) {}

    LoopDelayMonitor(Environment environment) {
        this.environment = environment;
    }

    void start() {
        environment
                .getNetwork()
                .register(GET_LOOP_DELAY, (_, _, responder) -> responder.respond((long) peakDelayMicros));
    }

    /** Schedules {@code task}, and takes its lateness as a sample. */
    void scheduleSample(Duration delay, Runnable task) {
        long dueNanos = environment.getMonotonicNanos() + delay.toNanos();
        environment.schedule(delay, () -> {
            long delayMicros = Math.clamp((environment.getMonotonicNanos() - dueNanos) / 1_000, 0, MAX_SAMPLE_MICROS);
            meanDelayMicros += DELAY_GAIN * (delayMicros - meanDelayMicros);
            peakDelayMicros = Math.max(meanDelayMicros, PEAK_DECAY_FACTOR * peakDelayMicros);
            task.run();
        });
    }

    /** Returns by which factor the delay is too high, or 1 unless {@code peers} is a single one with a far lower delay. Call it after each sample. */
    double computeExcessFactor(List<Endpoint> peers) {
        // Otherwise the peers can do without this gateway, and near the capacity the load would oscillate between them.
        if (peers.size() != 1) {
            return 1;
        }
        long nowMillis = environment.getMonotonicMillis();
        if (meanDelayMicros >= MIN_COMPARED_MICROS && nowMillis >= nextQueryMillis) {
            nextQueryMillis = nowMillis + QUERY_INTERVAL_MILLIS;
            peers.forEach(this::queryPeer);
        }
        for (Endpoint peer : peers) {
            Answer answer = answersByPeer.get(peer);
            if (answer != null
                    && nowMillis < answer.expiryMillis
                    && meanDelayMicros / MIN_STARVED_FACTOR > answer.delayMicros) {
                return Math.max(1, meanDelayMicros / MAX_DELAY_MICROS);
            }
        }
        return 1;
    }

    private void queryPeer(Endpoint peer) {
        environment.getNetwork().call(peer, GET_LOOP_DELAY, Empty.INSTANCE, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<Long>(Long delayMicros)) {
                answersByPeer.put(
                        peer, new Answer(delayMicros, environment.getMonotonicMillis() + ANSWER_VALIDITY_MILLIS));
            }
        });
    }
}

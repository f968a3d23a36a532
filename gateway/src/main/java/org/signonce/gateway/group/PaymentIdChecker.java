package org.signonce.gateway.group;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Compares the payment IDs of a batch with those of the acquirer's other groups, while the batch collects its votes.
 *
 * <p>A gateway reports the claims of its open checks like its assignments, so of two concurrent spends at least one learns of the other.
 * A group must accept without the others, so a gateway that misses the timeout is not awaited until it answers in time again.
 */
public final class PaymentIdChecker {
    private static final Method<PaymentIdClaims, PaymentIdClaims> CHECK = new Method<>(
            445,
            "gateway.check_payment_ids",
            Access.SAME_ORGANIZATION,
            Codec.of(PaymentIdClaims::readFrom),
            Codec.of(PaymentIdClaims::readFrom));
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** An empty check keeps the connections open, and finds the gateways that have stopped or returned. */
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private final RecentSpends recentSpends;
    private final List<Endpoint> gateways;
    private final Duration timeout;
    private final Set<Endpoint> unresponsiveGateways = new HashSet<>();
    private final Map<Long, List<Long>> openValuesByKey = new HashMap<>();

    /** {@code gateways} are the members of the other groups. A check waits for them for at most {@code timeout}. */
    public PaymentIdChecker(
            Environment environment, RecentSpends recentSpends, List<Endpoint> gateways, Duration timeout) {
        this.environment = environment;
        this.recentSpends = recentSpends;
        this.gateways = gateways;
        this.timeout = timeout;
    }

    public void start() {
        environment
                .getNetwork()
                .register(CHECK, (_, claims, responder) -> responder.respond(findContradictedClaims(claims)));
        if (!gateways.isEmpty()) {
            probePeriodically();
        }
    }

    /** Starts a check of the merchant payments among {@code spends}. The caller must close it. */
    public Check startCheck(Stream<Spend> spends) {
        var check = new Check(
                gateways.isEmpty()
                        ? PaymentIdClaims.NONE
                        : recentSpends.createClaims(
                                spends.filter(Spend::isMerchantPayment).toList()));
        if (!check.claims.isEmpty()) {
            check.sendClaims();
        }
        return check;
    }

    private void probePeriodically() {
        new Check(PaymentIdClaims.NONE).sendClaims();
        environment.schedule(PROBE_INTERVAL, this::probePeriodically);
    }

    private PaymentIdClaims findContradictedClaims(PaymentIdClaims claims) {
        LongStream.Builder contradicted = LongStream.builder();
        for (int index = 0; index < claims.getCount(); index++) {
            long key = claims.getKey(index);
            long value = claims.getValue(index);
            long assignedValue = recentSpends.getAssignment(key, value);
            if ((assignedValue != FingerprintTable.ABSENT && assignedValue != value)
                    || openValuesByKey.getOrDefault(key, List.of()).stream().anyMatch(open -> open != value)) {
                contradicted.add(key).add(value);
            }
        }
        return new PaymentIdClaims(contradicted.build().toArray());
    }

    /** One call to each gateway. */
    public final class Check {
        private final Set<Endpoint> awaitedGateways = new HashSet<>();
        private final Set<Long> contradictedValues = new HashSet<>();
        private final ArrayDeque<Runnable> callbacks = new ArrayDeque<>();
        private PaymentIdClaims claims;
        private Cancellable timer = Cancellable.NONE;

        private Check(PaymentIdClaims claims) {
            this.claims = claims;
        }

        /** Runs {@code callback} once no gateway is awaited, possibly inside this call. */
        public void awaitAnswers(Runnable callback) {
            callbacks.add(callback);
            runCallbacks();
        }

        /** Returns whether any answer so far, even a late one, names another spend for the payment ID of {@code spend}. */
        public boolean isContradicted(Spend spend) {
            return !contradictedValues.isEmpty() && contradictedValues.contains(recentSpends.computeSpendValue(spend));
        }

        /** Requires that each spend has been assigned its payment ID or has failed. Further calls have no effect. */
        public void close() {
            for (int index = 0; index < claims.getCount(); index++) {
                Long value = claims.getValue(index);
                openValuesByKey.computeIfPresent(
                        claims.getKey(index), (_, values) -> values.remove(value) && values.isEmpty() ? null : values);
            }
            claims = PaymentIdClaims.NONE;
        }

        private void sendClaims() {
            for (int index = 0; index < claims.getCount(); index++) {
                openValuesByKey
                        .computeIfAbsent(claims.getKey(index), _ -> new ArrayList<>(1))
                        .add(claims.getValue(index));
            }
            awaitedGateways.addAll(gateways);
            awaitedGateways.removeAll(unresponsiveGateways);
            long deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
            timer = environment.schedule(timeout, () -> {
                unresponsiveGateways.addAll(awaitedGateways);
                awaitedGateways.clear();
                runCallbacks();
            });
            for (Endpoint gateway : gateways) {
                environment.getNetwork().call(gateway, CHECK, claims, CALL_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<PaymentIdClaims>(PaymentIdClaims contradicted)) {
                        IntStream.range(0, contradicted.getCount())
                                .forEach(index -> contradictedValues.add(contradicted.getValue(index)));
                        if (environment.getMonotonicMillis() < deadlineMillis) {
                            unresponsiveGateways.remove(gateway);
                        }
                    }
                    awaitedGateways.remove(gateway);
                    runCallbacks();
                });
            }
        }

        private void runCallbacks() {
            if (awaitedGateways.isEmpty()) {
                timer.cancel();
                while (!callbacks.isEmpty()) {
                    callbacks.removeFirst().run();
                }
            }
        }
    }
}

package org.signonce.ledger.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReturnObstacle.Kind;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Compares {@link ReturnSchedule} with a plain model of its limits, while random gateways return, fail and lose the spends that they take.
 * At the end every attempt succeeds, and the schedule must become empty.
 */
class ReturnScheduleDifferentialTest {
    private static final long STEP_MILLIS = 50;
    private static final int GATEWAY_COUNT = 6;

    /** A fault between the model and the schedule, which shows that a check can fail. */
    enum Mutant {
        NONE,
        NO_FIRST_LEASE,
        REFUSAL_REPORTED_AS_SILENCE,
        RETURN_NOT_REPORTED
    }

    private static final class ModelSpend {
        long firstLeaseEndMillis;
        boolean isRefused;
        boolean isHeld;
    }

    private static final class Run {
        private final Mutant mutant;
        private final ReturnTiming timing;
        private final ReturnSchedule schedule;
        private final RandomGenerator random;
        private final List<PublicKey> merchants;
        private final Map<Hash, ModelSpend> spendsById = new LinkedHashMap<>();
        private final long retryIntervalMillis;

        /** With 2 operators all spends share few lanes, and with 12 they exceed the 256 lanes that one query visits. */
        private final int operatorCount;

        private long nowMillis;
        private long retryCount;
        private long returnedRefusalCount;

        Run(long seed, Mutant mutant) {
            var keys = new TestNetwork(seed);
            this.mutant = mutant;
            random = keys.random;
            timing = new ReturnTiming(List.of(1_000, 15_000, 30_000).get((int) (seed % 3)));
            schedule = new ReturnSchedule(timing);
            retryIntervalMillis = ReturnSchedule.POLLS_PER_REFUSED_PROBE
                    * timing.getPollInterval().toMillis();
            operatorCount = seed % 2 == 0 ? 2 : 12;
            merchants = IntStream.range(0, 3)
                    .mapToObj(_ -> keys.createKey().getPublicKey())
                    .toList();
        }

        void run() {
            double successRatio = random.nextBoolean() ? 0 : 0.05;
            int maxArrivalCount = random.nextInt(1, 4);
            for (; nowMillis < 60_000; nowMillis += STEP_MILLIS) {
                IntStream.range(0, random.nextInt(maxArrivalCount + 1)).forEach(_ -> addSpend());
                takeSpends(successRatio);
            }
            for (; nowMillis < 120_000; nowMillis += STEP_MILLIS) {
                takeSpends(1);
            }
            assertThat(spendsById.values()).as("liveness").allMatch(spend -> spend.isHeld);
        }

        private void addSpend() {
            var entry = new VoidedSpends.Entry(
                    Hash.createRandom(random),
                    merchants.getFirst(),
                    merchants.get(random.nextInt(merchants.size())),
                    random.nextLong(50),
                    List.of(),
                    1,
                    0);
            var spend = new ModelSpend();
            spend.firstLeaseEndMillis = nowMillis + timing.getFirstLeaseMillis();
            spendsById.put(entry.spendId(), spend);
            if (mutant == Mutant.NO_FIRST_LEASE) {
                schedule.addDue(entry, nowMillis);
            } else {
                schedule.addLeased(entry, nowMillis);
            }
            if (random.nextBoolean()) {
                reportFailure(entry.spendId(), random.nextInt(GATEWAY_COUNT));
            }
        }

        private void takeSpends(double successRatio) {
            int gateway = random.nextInt(GATEWAY_COUNT);
            int maxCount = random.nextInt(40);
            List<Hash> spendIds = new ArrayList<>(schedule.takeSpends(gateway, maxCount, true, nowMillis));
            assertThat(spendIds).hasSizeLessThanOrEqualTo(maxCount);
            for (Hash spendId : spendIds) {
                ModelSpend spend = spendsById.get(spendId);
                assertThat(spend).as("listing").isNotNull();
                assertThat(spend.firstLeaseEndMillis).as("first lease").isLessThanOrEqualTo(nowMillis);
                retryCount += spend.isRefused ? 1 : 0;
            }
            assertThat(retryCount)
                    .as("retry budget")
                    .isLessThanOrEqualTo(RetryBudget.ATTEMPTS_PER_INTERVAL * (2 + nowMillis / retryIntervalMillis)
                            + RetryBudget.ATTEMPTS_PER_RETURN * returnedRefusalCount);
            spendIds.forEach(spendId -> finishAttempt(spendId, gateway, successRatio));
            assertThat(schedule.getSize()).as("listing").isEqualTo(spendsById.size());
            assertThat(schedule.countUnheldSpends())
                    .isEqualTo(spendsById.values().stream()
                            .filter(spend -> !spend.isHeld)
                            .count());
        }

        private void finishAttempt(Hash spendId, int gateway, double successRatio) {
            ModelSpend spend = spendsById.get(spendId);
            if (random.nextDouble() < successRatio) {
                returnedRefusalCount += spend.isRefused ? 1 : 0;
                spendsById.remove(spendId);
                if (mutant != Mutant.RETURN_NOT_REPORTED) {
                    schedule.removeSpend(spendId);
                }
            } else if (spend.isRefused || random.nextInt(10) > 0) {
                // The other attempts are lost. The lease of a refused spend expires outside the budget, so none of
                // those is.
                reportFailure(spendId, gateway);
            }
        }

        private void reportFailure(Hash spendId, int gateway) {
            ModelSpend spend = spendsById.get(spendId);
            MemberSet answered = new MemberSet(random.nextLong(1L << operatorCount));
            ReturnObstacle obstacle = random.nextInt(50) == 0
                    ? ReturnObstacle.HELD
                    : new ReturnObstacle(
                            spend.isRefused || random.nextBoolean() ? Kind.CONTESTED : Kind.OPERATORS, answered);
            spend.firstLeaseEndMillis = 0;
            spend.isRefused |= obstacle.isRefusal();
            spend.isHeld |= obstacle.equals(ReturnObstacle.HELD);
            boolean isDisguised = mutant == Mutant.REFUSAL_REPORTED_AS_SILENCE && obstacle.kind() == Kind.CONTESTED;
            schedule.recordFailure(
                    spendId, isDisguised ? new ReturnObstacle(Kind.OPERATORS, answered) : obstacle, gateway, nowMillis);
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 18);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void scheduleKeepsTheLimitsOfTheModel(long seed) {
        new Run(seed, Mutant.NONE).run();
    }

    @ParameterizedTest
    @CsvSource({
        "NO_FIRST_LEASE, first lease",
        "REFUSAL_REPORTED_AS_SILENCE, retry budget",
        "RETURN_NOT_REPORTED, listing"
    })
    void mutantBreaksItsLimit(Mutant mutant, String limit) {
        assertThatThrownBy(() -> listSeeds().forEach(seed -> new Run(seed, mutant).run()))
                .hasMessageContaining(limit);
    }
}

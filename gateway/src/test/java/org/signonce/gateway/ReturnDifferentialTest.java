package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.gateway.SourceMutant.Edit;
import org.signonce.protocol.Payment;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * Compares real gateways and a real ledger with a plain model of which coins must be back by their deadline, and which must not be. Each
 * seed draws the committee, the batch interval and the split of each tap's votes. Each of its periods draws the operators that answer,
 * their delays, and the nodes that lose power.
 */
@Tag("slow")
class ReturnDifferentialTest {
    private static final int SEED_COUNT = 12;
    private static final int PERIOD_COUNT = 3;
    private static final String MISMATCH = "differs from the model";

    private static final int[][] QUORUMS = {{3, 5}, {5, 7}, {9, 15}};

    /** On both sides of the 100 ms in which a release groups its answers. */
    private static final List<Integer> DELAYS_MILLIS = List.of(0, 0, 40, 90, 110, 250, 700);

    /** On both sides of the 24 further attempts that a partition allows at once, and of the 32 ranges of a release round. */
    private static final List<Integer> RACE_COUNTS = List.of(3, 20, 45);

    /** On both sides of the 256 spends of a round. */
    private static final List<Integer> PLAIN_TAP_COUNTS = List.of(5, 5, 300);

    @TempDir
    Path outputDirectory;

    /** One tap, and the rivals that operators have recorded for its coins. */
    private static final class Tap {
        final Payment payment;
        final Map<Integer, Payment> rivalsByOperator = new HashMap<>();
        final Set<Payment> voidedRivals = new HashSet<>();
        boolean isConsumed;

        Tap(Payment payment) {
            this.payment = payment;
        }

        /** The coins return once k of the answering operators deny each unvoided rival. */
        void updateModel(Set<Integer> answeringOperators, int threshold) {
            long maxHolderCount = rivalsByOperator.values().stream()
                    .filter(rival -> !voidedRivals.contains(rival))
                    .mapToLong(rival -> answeringOperators.stream()
                            .filter(operator -> rival.equals(rivalsByOperator.get(operator)))
                            .count())
                    .max()
                    .orElse(0);
            isConsumed |= answeringOperators.size() - maxHolderCount >= threshold;
        }
    }

    private static final class Run {
        private final int threshold;
        private final Duration deadline;
        private final GatewayFixture fixture;
        private final RandomGenerator random;
        private final List<Payer> payers;
        private final List<Tap> taps = new ArrayList<>();
        private final List<Payment> settledPayments = new ArrayList<>();
        private final Map<Payment, SettlementOutcome.State> expectedStates = new HashMap<>();
        private final Map<Payment, SettlementOutcome.State> answeredStates = new HashMap<>();

        Run(long seed) {
            int[] quorum = QUORUMS[(int) (seed % QUORUMS.length)];
            long batchIntervalMillis = seed % 2 == 0 ? 1_000 : 30_000;
            threshold = quorum[0];
            deadline = Duration.ofMillis(Math.max(15_000, 2 * batchIntervalMillis));
            fixture = new GatewayFixture(
                    seed, Map.of(), 2, new TestNetwork(seed, threshold, quorum[1]), batchIntervalMillis);
            fixture.takesForwards = true;
            random = fixture.simulation.getRandom();
            payers = Stream.generate(fixture::createPayer).limit(4).toList();
            for (int count = 0; count < 8 * PERIOD_COUNT; count++) {
                settledPayments.add(drawElement(payers).signPayment());
                assertThat(fixture.submitPayment(settledPayments.getLast()).isAccepted())
                        .isTrue();
            }
            fixture.runBatches(1);
        }

        void runPeriod(int periodIndex) {
            Set<Integer> answeringOperators = drawOperators(periodIndex == PERIOD_COUNT - 1);
            taps.stream()
                    .filter(tap -> !tap.rivalsByOperator.isEmpty() && random.nextInt(8) == 0)
                    .forEach(this::voidRival);
            IntStream.range(0, drawElement(RACE_COUNTS)).forEach(_ -> addTap(/* isRaced= */ true));
            IntStream.range(0, drawElement(PLAIN_TAP_COUNTS)).forEach(_ -> addTap(/* isRaced= */ false));
            settledPayments
                    .subList(8 * periodIndex, 8 * periodIndex + 8)
                    .forEach(payment -> reversePayment(payment, SettlementOutcome.State.REFUND_DUE));
            fixture.simulation.runFor(Duration.ofMillis(random.nextLong(300, 1_500)));
            injectPowerLoss();

            fixture.simulation.runFor(deadline);

            assertThat(answeredStates).as("an answer " + MISMATCH).isEqualTo(expectedStates);
            taps.forEach(tap -> tap.updateModel(answeringOperators, threshold));
            taps.forEach(this::compareCoins);
            // No release may combine the answers of two periods.
            fixture.guarantors.forEach(guarantor -> guarantor.behavior = Behavior.UNAVAILABLE);
            fixture.simulation.runFor(Duration.ofSeconds(6));
        }

        /** Each of two voided rivals has more than n - k votes, and only a third spend needs the silent operators' denials. */
        void runVoidedRivals() {
            // Spends that are held for good take the probes of their group.
            for (int count = 0; count < 60; count++) {
                Payment held = payers.getFirst().signPayment();
                Payment holder = payers.getFirst().signConflict(held);
                fixture.guarantors.forEach(guarantor -> guarantor.tryRecord(holder.spend()));
                reversePayment(held, SettlementOutcome.State.VOIDED);
            }
            Tap tap = new Tap(payers.getFirst().signPayment());
            Payment voidedRival = payers.getFirst().signConflict(tap.payment);
            Payment unvoidedRival = payers.getFirst().signConflict(tap.payment);
            List<Payment> votes = List.of(
                    tap.payment, tap.payment, tap.payment, voidedRival, voidedRival, voidedRival, unvoidedRival);
            IntStream.range(0, votes.size())
                    .forEach(index -> fixture.guarantors
                            .get(index)
                            .tryRecord(votes.get(index).spend()));
            reversePayment(tap.payment, SettlementOutcome.State.VOIDED);
            fixture.simulation.runFor(deadline);
            fixture.guarantors.subList(4, 6).forEach(guarantor -> guarantor.behavior = Behavior.SILENT);
            reversePayment(voidedRival, SettlementOutcome.State.VOIDED);
            fixture.simulation.runFor(deadline.multipliedBy(2));
            compareCoins(tap);

            fixture.guarantors.forEach(guarantor -> guarantor.behavior = Behavior.HONEST);
            fixture.simulation.runFor(deadline);

            tap.isConsumed = true;
            compareCoins(tap);
        }

        private Set<Integer> drawOperators(boolean areAllHonest) {
            Set<Integer> answeringOperators = new HashSet<>();
            double failureRatio = areAllHonest ? 0 : random.nextDouble(0.1, 0.4);
            for (int index = 0; index < fixture.guarantors.size(); index++) {
                ScriptedGuarantor guarantor = fixture.guarantors.get(index);
                guarantor.delay = Duration.ofMillis(drawElement(DELAYS_MILLIS));
                if (random.nextDouble() < failureRatio) {
                    guarantor.behavior =
                            drawElement(List.of(Behavior.SILENT, Behavior.UNAVAILABLE, Behavior.INVALID_VOTES));
                } else {
                    guarantor.behavior = Behavior.HONEST;
                    answeringOperators.add(index);
                }
            }
            return answeringOperators;
        }

        private void addTap(boolean isRaced) {
            Payer payer = drawElement(payers);
            Tap tap = new Tap(payer.signPayment());
            List<Payment> rivals =
                    isRaced ? List.of(payer.signConflict(tap.payment), payer.signConflict(tap.payment)) : List.of();
            for (int index = 0; isRaced && index < fixture.guarantors.size(); index++) {
                int rivalIndex = random.nextInt(rivals.size() + 1);
                if (rivalIndex < rivals.size()) {
                    tap.rivalsByOperator.put(index, rivals.get(rivalIndex));
                    fixture.guarantors
                            .get(index)
                            .tryRecord(rivals.get(rivalIndex).spend());
                }
            }
            taps.add(tap);
            reversePayment(tap.payment, SettlementOutcome.State.VOIDED);
        }

        private void voidRival(Tap tap) {
            Payment rival = drawElement(List.copyOf(tap.rivalsByOperator.values()));
            tap.voidedRivals.add(rival);
            reversePayment(rival, SettlementOutcome.State.VOIDED);
        }

        private void reversePayment(Payment payment, SettlementOutcome.State expectedState) {
            expectedStates.put(payment, expectedState);
            fixture.simulation.schedule(Duration.ofMillis(random.nextLong(250)), () -> sendReversal(payment));
        }

        private void sendReversal(Payment payment) {
            fixture.client.reverseTaps(
                    fixture.getGateway(random.nextInt(fixture.gateways.length)),
                    List.of(NamedReversal.ofCheckedSpend(new ReversalRequest(fixture.terminal, payment), false)),
                    Duration.ofSeconds(3),
                    (_, outcome) -> {
                        if (outcome.isRetryable()) {
                            fixture.simulation.schedule(Duration.ofMillis(200), () -> sendReversal(payment));
                        } else {
                            answeredStates.put(payment, outcome.state());
                        }
                    });
        }

        private void injectPowerLoss() {
            int choice = random.nextInt(4);
            if (choice == 0) {
                fixture.ledgerMachines.forEach(SimulatedMachine::losePower);
                fixture.startLedger();
            } else if (choice < 3) {
                fixture.restartGateway(random.nextInt(fixture.gateways.length), /* isDiskLost= */ false);
            }
        }

        private void compareCoins(Tap tap) {
            CoinUse otherUse = fixture.simulation
                    .<CallResult<CoinUse>>await(
                            callback -> fixture.ledger.getCoinUse(tap.payment.signedSpend(), callback))
                    .getOrThrow();
            assertThat(otherUse != CoinUse.NONE
                            || fixture.getSpendStatus(tap.payment).certificate() != null)
                    .as("the return of a tap with rivals at %s %s", tap.rivalsByOperator.keySet(), MISMATCH)
                    .isEqualTo(tap.isConsumed);
        }

        private <T> T drawElement(List<T> elements) {
            return elements.get(random.nextInt(elements.size()));
        }
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.seedCount", SEED_COUNT));
    }

    static Stream<Edit> listMutants() {
        return Stream.of(
                new Edit(
                        "reversal/ReleaseRound.java",
                        "task.answers.size() > task.submittedCount",
                        "task.submittedCount == 0"),
                new Edit("reversal/ReleaseRound.java", "task.isHeld && !task.awaitsOperator()", "task.isHeld"),
                new Edit(
                        "reversal/ReleaseRound.java", "missingAnswerCount == 0", "groupedAnswers.removeLast() == null"),
                new Edit(
                        "lane/ReversalBatcher.java",
                        "subList(part.startIndex, part.endIndex)",
                        "subList(0, part.endIndex - part.startIndex)"),
                new Edit("ledger", "service/ReturnSchedule.java", "expireLeases(firstLeases, nowMillis);", ""),
                new Edit(
                        "ledger",
                        "service/ReturnSchedule.java",
                        "lane.openCount = opensLane",
                        "lane.openCount = false"),
                new Edit(
                        "ledger",
                        "service/RetryBudget.java",
                        "refillMillis = nowMillis;",
                        "refillMillis = Long.MAX_VALUE;"));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnsMatchTheModel(long seed) {
        IntStream.range(0, PERIOD_COUNT).forEach(new Run(seed)::runPeriod);
    }

    /** These seeds have 5-of-7 and short batches. */
    @ParameterizedTest
    @ValueSource(longs = {4, 10, 16})
    void voidedRivalDoesNotCountAsTheHolder(long seed) {
        new Run(seed).runVoidedRivals();
    }

    @ParameterizedTest
    @MethodSource("listMutants")
    void mutantDiffersFromTheModel(Edit edit) throws Exception {
        Class<?> mutated = new SourceMutant(outputDirectory, List.of(edit)).reloadClass(ReturnDifferentialTest.class);

        assertThatThrownBy(() -> SourceMutant.runScenario(mutated, "runSeeds")).hasMessageContaining(MISMATCH);
    }

    void runSeeds() {
        listSeeds().forEach(this::returnsMatchTheModel);
    }
}

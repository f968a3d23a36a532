package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.SourceMutant.Edit;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * A group in two sites takes payments while one random gateway and the ledger fail, and then loses a whole site. The model is the list of
 * accepted payments, all of which must settle, and the rule that one gateway's failure refuses none while the ledger runs.
 */
class TwoSiteDifferentialTest {
    private static final int SEED_COUNT = 12;
    private static final int PHASE_COUNT = 5;
    private static final int PAYMENTS_PER_PHASE = 4;

    @Test
    void oneGatewayStopsNoPaymentAndOneSiteLosesNone() {
        LongStream.rangeClosed(1, SEED_COUNT).forEach(seed -> new Run(seed).compareWithModel());
    }

    @ParameterizedTest
    @CsvSource({"true, the accepted payments that the ledger lacks", "false, the outcome beside one failed gateway"})
    void mutantThatAwaitsNoReceiptDiffersFromTheModel(boolean assumesReceipt, String violation, @TempDir Path directory)
            throws Exception {
        var edit = new Edit(
                "store/Outbox.java",
                "receiptCallbacks.put(entry.id, onReceipt);",
                "onReceipt.accept(%s);".formatted(assumesReceipt));
        Class<?> mutated = new SourceMutant(directory, List.of(edit)).reloadClass(getClass());

        assertThatThrownBy(() -> SourceMutant.runScenario(mutated, "oneGatewayStopsNoPaymentAndOneSiteLosesNone"))
                .hasMessageContaining(violation);
    }

    private static final class Run {
        private final long seed;
        private final Random random;
        private final List<String> sites = new ArrayList<>(List.of("east", "west", "east"));
        private final GatewayFixture fixture;
        private final GatewayFixture.Payer payer;
        private final List<Payment> acceptedPayments = new ArrayList<>();

        Run(long seed) {
            this.seed = seed;
            random = new Random(seed);
            Collections.shuffle(sites, random);
            fixture = new GatewayFixture(seed, Map.of("member_sites", sites));
            payer = fixture.createPayer();
        }

        void compareWithModel() {
            for (int phaseIndex = 1; phaseIndex <= PHASE_COUNT; phaseIndex++) {
                runPhase(/* losesSite= */ phaseIndex == PHASE_COUNT);
            }
            fixture.runBatches(20);

            assertThat(acceptedPayments)
                    .filteredOn(payment -> fixture.getSpendStatus(payment).certificate() == null)
                    .as("the accepted payments that the ledger lacks with seed=%d", seed)
                    .isEmpty();
        }

        private void runPhase(boolean losesSite) {
            int failedIndex = random.nextBoolean() ? sites.indexOf("west") : random.nextInt(sites.size());
            SimulatedMachine failed = fixture.gatewayMachines.get(failedIndex);
            boolean isPaused = random.nextBoolean();
            if (isPaused) {
                failed.pause();
            } else {
                failed.losePower();
            }
            boolean isLedgerCutOff = random.nextBoolean();
            Cancellable loss = isLedgerCutOff ? fixture.dropMethods("ledger.submit_certificates") : Cancellable.NONE;
            for (int count = 0; count < PAYMENTS_PER_PHASE; count++) {
                fixture.simulation.runFor(Duration.ofMillis(random.nextInt(800)));
                submitPayment((failedIndex + 1 + random.nextInt(2)) % sites.size(), isLedgerCutOff);
            }
            String lostSite = losesSite ? sites.get(random.nextInt(sites.size())) : "none";
            if (!isPaused) {
                fixture.startGateway(failedIndex);
            } else if (!sites.get(failedIndex).equals(lostSite)) {
                failed.resume();
            }
            IntStream.range(0, sites.size())
                    .filter(index -> sites.get(index).equals(lostSite))
                    .forEach(index -> fixture.gatewayMachines.get(index).kill());
            loss.cancel();
            fixture.runBatches(12);
        }

        private void submitPayment(int gatewayIndex, boolean isLedgerCutOff) {
            Payment payment = payer.signPayment();
            PaymentOutcome outcome = fixture.submitPayment(gatewayIndex, fixture.createRequest(payment));
            if (!isLedgerCutOff) {
                assertThat(outcome)
                        .as("the outcome beside one failed gateway with seed=%d", seed)
                        .isEqualTo(PaymentOutcome.ACCEPTED);
            }
            if (outcome.isAccepted()) {
                acceptedPayments.add(payment);
            }
        }
    }
}

package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.simulator.guarantor.Decorators;

/** Runs some seeds of the {@code offline} scenario, and shows with mutants that the audit can fail. */
@Tag("slow")
class OfflineSimulationTest {
    private static final NetworkScenario CALM = NetworkScenario.createScripted(
                    1, NetworkScenario.Behavior.HONEST, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS)
            .withQuorum(3, 4);
    private static final OfflineSimulation.ConsentGiver HONEST = (wallet, _, invoice) -> wallet.payOffline(invoice);

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2})
    void keepsEveryRuleUnderRandomFaults(long seed) {
        assertThat(OfflineSimulation.runSeed(seed)).containsKey("deferred_taps");
    }

    @Test
    void controlProvesBothDoubleSpenders() {
        assertThat(OfflineSimulation.runScenario(0, _ -> CALM, _ -> {}, HONEST, OfflineSimulation.LIMITS))
                .containsEntry("proven_cheaters", 2L);
    }

    @Test
    void findsAWalletThatSignsAConsentAndForgetsIt() {
        expectViolation(
                "HONEST_FARE_COLLECTED",
                _ -> {},
                (wallet, key, invoice) -> wallet.pay(invoice)
                        .thenApply(payment -> OfflinePayment.sign(payment, invoice.consentEndMillis(), key)));
    }

    @Test
    void findsAWalletThatKeepsCoinsBeyondItsConsent() {
        expectViolation(
                "CONSENT_ENDS",
                _ -> {},
                (wallet, key, invoice) -> wallet.payOffline(new Invoice(
                                invoice.merchant(),
                                invoice.amount(),
                                invoice.paymentId(),
                                invoice.consentEndMillis() + 600_000))
                        .thenApply(payment -> OfflinePayment.sign(payment.payment(), invoice.consentEndMillis(), key))
                        // A tap that never reaches its gate leaves its coins to the wallet.
                        .thenCompose(payment -> invoice.amount() % 4 == 0
                                ? new CompletableFuture<>()
                                : CompletableFuture.completedFuture(payment)));
    }

    @Test
    void findsAGateThatLosesItsLog() {
        expectViolation(
                "HONEST_FARE_COLLECTED",
                testbed -> testbed.simulation.getNetwork().addObserver(new PowerCutter(testbed)::observeMessage),
                HONEST);
    }

    @Test
    void findsAGateThatIgnoresItsTotal() {
        var unlimited = new OfflineLimits(
                OfflineSimulation.LIMITS.maxTapAmount(), 1_000_000, OfflineSimulation.LIMITS.consentDuration());
        assertThatThrownBy(() -> OfflineSimulation.runScenario(0, _ -> CALM, _ -> {}, HONEST, unlimited))
                .hasMessageContaining("OFFLINE_LIMITS: ");
    }

    @Test
    void findsAGatewayThatReportsAnUncollectedTapAsCollected() {
        expectViolation(
                "LOSS_REPORTED",
                rewriteOutcomes(
                        outcome -> outcome.code() == RefusalCode.CONFLICT ? DeferredOutcome.COLLECTED : outcome),
                HONEST);
    }

    @Test
    void findsAGatewayThatHasACollectableTapReversed() {
        expectViolation(
                "HONEST_FARE_COLLECTED",
                rewriteOutcomes(outcome ->
                        outcome.equals(DeferredOutcome.COLLECTED) ? DeferredOutcome.NEEDS_REVERSAL : outcome),
                HONEST);
    }

    @Test
    void findsAGatewayThatWithholdsTheProof() {
        expectViolation(
                "LOSS_REPORTED",
                rewriteOutcomes(outcome -> new DeferredOutcome(outcome.status(), outcome.code(), null)),
                HONEST);
    }

    @Test
    void findsAGatewayThatHidesItsDenyList() {
        expectViolation(
                "DENY_LIST",
                testbed -> testbed.environmentDecorator = (_, environment) -> Decorators.rewriteResponses(
                        environment,
                        DeferredMethods.GET_OFFLINE_POLICY,
                        policy -> new OfflinePolicy(
                                policy.timeBoundMillis(), policy.committeeIds(), List.of(), policy.cursor(), false)),
                HONEST);
    }

    private static Consumer<Testbed> rewriteOutcomes(UnaryOperator<DeferredOutcome> rewriter) {
        return testbed -> testbed.environmentDecorator = (_, environment) -> Decorators.rewriteResponses(
                environment,
                DeferredMethods.COLLECT_DEFERRED_TAPS,
                outcomes -> outcomes.stream().map(rewriter).toList());
    }

    private static void expectViolation(String rule, Consumer<Testbed> defect, OfflineSimulation.ConsentGiver wallets) {
        assertThatThrownBy(() -> OfflineSimulation.runScenario(0, _ -> CALM, defect, wallets, OfflineSimulation.LIMITS))
                .hasMessageContaining(rule + ": ");
    }

    /** Two seconds after a gate's first collection request, rolls its disk back to the state at its first policy request. */
    private static final class PowerCutter {
        private final Testbed testbed;
        private final Map<Endpoint, SimulatedDisk> disksByGate = new HashMap<>();
        private final Set<Endpoint> rolledBackGates = new HashSet<>();

        PowerCutter(Testbed testbed) {
            this.testbed = testbed;
        }

        void observeMessage(Message message) {
            if (!message.isRequest()) {
                return;
            }
            Endpoint gate = message.source();
            if (message.hasMethod(DeferredMethods.GET_OFFLINE_POLICY)) {
                disksByGate.computeIfAbsent(
                        gate, _ -> testbed.getMachine(gate).getDisk().copyDurable());
            } else if (message.hasMethod(DeferredMethods.COLLECT_DEFERRED_TAPS) && rolledBackGates.add(gate)) {
                testbed.simulation.schedule(Duration.ofSeconds(2), () -> {
                    testbed.getMachine(gate).losePower();
                    testbed.getMachine(gate).replaceDisk(disksByGate.get(gate));
                });
            }
        }
    }
}

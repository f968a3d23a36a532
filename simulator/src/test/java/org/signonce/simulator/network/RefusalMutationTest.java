package org.signonce.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Method;
import org.signonce.simulator.guarantor.Decorators;

/**
 * Shows that {@link RefusalMonitor} finds the weaker rules for final refusals. In every run the guarantors refuse a spend without a name
 * from 5 s after their vote, as if they had coalesced it, so that each late retry depends on the ledger's verdict.
 */
class RefusalMutationTest {
    private static final int SEED_COUNT = 2;
    private static final long COALESCING_DELAY_NANOS = 5_000_000_000L;
    private static final NetworkScenario SCENARIO = NetworkScenario.createScripted(
            1, NetworkScenario.Behavior.HONEST, NetworkScenario.LONG_LOCK_LIFETIME_MILLIS);

    @Test
    void controlWithALedgerThatLacksEverySpendHasNoViolation() {
        assertThat(listViolations(testbed -> replacePaidVerdict(testbed, SpendVerdict.UNDECIDED)))
                .isEmpty();
    }

    @Test
    void findsAGatewayThatTakesTheLackOfASpendForProof() {
        assertThat(listViolations(testbed -> {
                    replacePaidVerdict(testbed, SpendVerdict.UNDECIDED);
                    rewriteOutcomes(
                            testbed,
                            GatewayMethods.SUBMIT_PAYMENTS,
                            outcome -> outcome.reason() == null ? outcome : PaymentOutcome.ofRefusal(outcome.reason()));
                }))
                .isNotEmpty()
                .allMatch(violation -> violation.contains("ACCEPTED_RETRY: spend"));
    }

    @Test
    void findsALedgerThatTakesASpendsOwnConsumptionForARival() {
        assertThat(listViolations(testbed -> replacePaidVerdict(testbed, SpendVerdict.CONSUMED)))
                .isNotEmpty()
                .allMatch(violation -> violation.contains("ACCEPTED_RETRY: spend"));
    }

    private static List<String> listViolations(Consumer<Testbed> defect) {
        List<String> violations = new ArrayList<>();
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            try {
                NetworkSimulation.runScenario(seed, _ -> SCENARIO, defect.andThen(RefusalMutationTest::coalesceEarly));
            } catch (AssertionError failure) {
                violations.add(failure.getMessage());
            }
        }
        return violations;
    }

    private static void replacePaidVerdict(Testbed testbed, SpendVerdict replacement) {
        rewriteOutcomes(
                testbed,
                LedgerMethods.GET_SPEND_VERDICTS,
                verdict -> verdict == SpendVerdict.PAID ? replacement : verdict);
    }

    private static <Q, R> void rewriteOutcomes(Testbed testbed, Method<Q, List<R>> method, UnaryOperator<R> rewriter) {
        testbed.environmentDecorator = testbed.environmentDecorator.andThen(environment -> Decorators.rewriteResponses(
                environment, method, outcomes -> outcomes.stream().map(rewriter).toList()));
    }

    private static void coalesceEarly(Testbed testbed) {
        Map<Hash, Long> firstRequestsNanos = new HashMap<>();
        testbed.environmentDecorator = testbed.environmentDecorator.andThen(environment ->
                Decorators.wrapHandler(environment, GuarantorMethods.VOTE, handler -> (caller, request, responder) -> {
                    long nowNanos = testbed.simulation.getNowNanos();
                    List<Hash> spendIds =
                            request.payments().stream().map(Payment::id).toList();
                    spendIds.forEach(spendId -> firstRequestsNanos.putIfAbsent(spendId, nowNanos));
                    if (spendIds.size() == 1
                            && nowNanos > firstRequestsNanos.get(spendIds.getFirst()) + COALESCING_DELAY_NANOS) {
                        responder.respond(VoteResponse.sign(
                                testbed.networkId,
                                testbed.operatorKeys.getFirst(),
                                spendIds,
                                List.of(new VoteRefusal(0, RefusalCode.CONFLICT, null)),
                                null));
                    } else {
                        handler.handle(caller, request, responder);
                    }
                }));
    }
}

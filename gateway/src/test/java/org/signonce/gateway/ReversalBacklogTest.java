package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Repeated requests, bursts and reversals that cannot complete cause bounded work and delay no other reversal. */
@Tag("slow")
class ReversalBacklogTest {
    private final GatewayFixture fixture = new GatewayFixture(151);
    private final Payer payer = fixture.createPayer();
    private final List<SettlementOutcome> finalOutcomes = new ArrayList<>();
    private final Map<Method<?, ?>, Integer> callCountsByMethod = new HashMap<>();

    @BeforeEach
    void countCalls() {
        fixture.simulation
                .getNetwork()
                .addObserver(message -> callCountsByMethod.merge(
                        message.request().method(), message.isRequest() ? 1 : 0, Integer::sum));
    }

    @Test
    void repeatedRequestsDuringAnOutageAddNoEntryAndNoLedgerOperation() {
        List<Payment> payments = signCoins(1_000);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);
        payments.forEach(payment -> reverseUntilAnswered(List.of(payment), true));
        fixture.runBatches(1);
        Object entryCount = getEntryCount(0);
        int submissionCount = callCountsByMethod.get(LedgerMethods.SUBMIT_OPERATIONS);

        fixture.runBatches(45);
        assertThat(finalOutcomes).isEmpty();
        assertThat(getEntryCount(0)).isEqualTo(entryCount);
        fixture.setBehavior(Behavior.HONEST, 0);
        int voteCount = fixture.guarantors.getFirst().requestedCount;
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(payments.size());
        assertThat(finalOutcomes).hasSameSizeAs(payments).allMatch(SettlementOutcome::isReversed);
        assertThat(callCountsByMethod).containsEntry(LedgerMethods.SUBMIT_OPERATIONS, submissionCount);
        // One round returns the coins. If another gateway has run it, the one with the requests needs its own for the
        // marks.
        assertThat(fixture.guarantors.getFirst().requestedCount - voteCount)
                .isBetween(payments.size(), 2 * payments.size());
    }

    @Test
    void finalityCheckOfACompletedSpendStoresNothing() {
        ReversalRequest request = new ReversalRequest(fixture.terminal, payer.signPayment());
        fixture.reversePayment(0, request);
        fixture.runBatches(2);
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1, 2);

        assertThat(fixture.reversePayment(1, request, true).refusal()).isEqualTo(RefusalCode.REVERSAL_NOT_FINAL);
        assertThat(getEntryCount(1)).isEqualTo(0);

        fixture.setBehavior(Behavior.HONEST, 0);
        assertThat(fixture.reversePayment(1, request, true).isReversed()).isTrue();
    }

    /** Operators 0 and 1 stay down. The honest reversal fails its first round, because operator 2 is briefly down too. */
    @ParameterizedTest
    @CsvSource({"UNAVAILABLE, false", "UNAVAILABLE, true", "SILENT, false", "SILENT, true"})
    void reversalsThatCannotCompleteDelayNoOther(Behavior outage, boolean sharesTheBriefOutage) {
        Payer cheater = fixture.createPayer();
        while (getPartition(cheater) != getPartition(payer)) {
            cheater = fixture.createPayer();
        }
        fixture.setBehavior(outage, 0, 1);
        fixture.setBehavior(sharesTheBriefOutage ? Behavior.UNAVAILABLE : Behavior.HONEST, 2);
        for (int count = 0; count < 400; count++) {
            Payment raced = cheater.signPayment();
            fixture.guarantors.get(2).tryRecord(cheater.signConflict(raced).spend());
            reverseUntilAnswered(List.of(raced), false);
        }
        fixture.runBatches(20);
        fixture.setBehavior(Behavior.UNAVAILABLE, 2);
        reverseUntilAnswered(List.of(payer.signPayment()), false);
        fixture.runBatches(3);

        fixture.setBehavior(Behavior.HONEST, 2);
        fixture.runBatches(outage == Behavior.SILENT ? 4 : 2);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(GatewayFixture.PRICE);
        assertThat(fixture.getBalance(cheater.key)).isZero();
    }

    @Test
    void burstOfSmallRequestsSharesLedgerAndGuarantorCalls() {
        List<Payment> payments = signCoins(4_000);

        payments.stream().gather(Gatherers.windowFixed(4)).forEach(batch -> reverseUntilAnswered(batch, false));
        fixture.runBatches(4);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(payments.size());
        assertThat(callCountsByMethod.get(LedgerMethods.SUBMIT_OPERATIONS)).isLessThan(20);
        assertThat(callCountsByMethod.get(LedgerMethods.PROVE_REVERSALS)).isLessThan(40);
        assertThat(callCountsByMethod.get(GuarantorMethods.MARK_REVERSED)).isLessThan(4 * 40);
    }

    @Test
    void ledgerThatHasBecomeSlowDoesNotThrottleReturns() {
        List<Payment> payments = signCoins(4_000);
        reverseUntilAnswered(payments.subList(0, 1), false);
        fixture.runBatches(2);
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest()
                                && message.destination().organization().equals("ledger"),
                        Duration.ofMillis(400));

        payments.stream().skip(1).gather(Gatherers.windowFixed(4)).forEach(batch -> reverseUntilAnswered(batch, false));
        fixture.runBatches(10);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(payments.size());
    }

    @Test
    void fullQueueRefusesItsMerchantAtOnceAndEmptiesWhileTheLedgerIsSilent() {
        fixture.ledgerMachines.forEach(SimulatedMachine::pause);
        Payment payment = payer.signPayment();
        PublicKey otherMerchant = fixture.keys.createKey().getPublicKey();
        List<SettlementOutcome> outcomes = new ArrayList<>();
        Consumer<ReversalRequest> sendRequest = request -> fixture.gateways[0]
                .getSettlementService()
                .reverseTaps(List.of(NamedReversal.ofCheckedSpend(request, false)), outcomes::addAll);

        IntStream.range(0, 20_000).forEach(_ -> sendRequest.accept(new ReversalRequest(fixture.terminal, payment)));
        assertThat(outcomes)
                .hasSizeBetween(3_000, 10_000)
                .allMatch(outcome -> outcome.refusal() == RefusalCode.OVERLOADED);
        int refusedCount = outcomes.size();
        sendRequest.accept(new ReversalRequest(
                fixture.tokens.issueMerchantCredential(otherMerchant),
                payer.signPayment(new Payee.Account(otherMerchant))));
        assertThat(outcomes).hasSize(refusedCount);

        fixture.runBatches(2);
        assertThat(outcomes).hasSize(20_001).allMatch(SettlementOutcome::isRetryable);
    }

    @Test
    void reversalThatJoinsAWalletsQueryStillReachesTheLedger() {
        Payment payment = payer.signPayment();
        fixture.ledgerMachines.forEach(SimulatedMachine::pause);
        List<CompletionRequest> queries = List.of(new CompletionRequest(payment.signedSpend(), List.of()));
        fixture.client.completeSpends(fixture.getGateway(0), queries, GatewayFixture.LONG_TIMEOUT, (_, _) -> {});
        fixture.simulation.runFor(Duration.ofMillis(100));
        fixture.simulation.schedule(
                Duration.ofMillis(100), () -> fixture.ledgerMachines.forEach(SimulatedMachine::resume));

        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                        .isReversed())
                .isTrue();
    }

    private List<Payment> signCoins(int coinCount) {
        Payee payee = new Payee.Account(fixture.merchant.getPublicKey());
        return IntStream.range(0, coinCount)
                .mapToObj(offset -> payer.signRange(payee, offset, 1))
                .toList();
    }

    private void reverseUntilAnswered(List<Payment> payments, boolean awaitsFinality) {
        List<NamedReversal> reversals = payments.stream()
                .map(payment ->
                        NamedReversal.ofCheckedSpend(new ReversalRequest(fixture.terminal, payment), awaitsFinality))
                .toList();
        fixture.client.reverseTaps(fixture.getGateway(0), reversals, Duration.ofSeconds(3), (index, outcome) -> {
            if (outcome.isRetryable()) {
                fixture.simulation.schedule(
                        Duration.ofMillis(200),
                        () -> reverseUntilAnswered(List.of(payments.get(index)), awaitsFinality));
            } else {
                finalOutcomes.add(outcome);
            }
        });
    }

    private int getPartition(Payer owner) {
        return fixture.ledger.getRouting().getSpendPartition(owner.signPayment().spend());
    }

    private Object getEntryCount(int gatewayIndex) {
        return fixture.gateways[gatewayIndex].getStatus().get("completion_entries");
    }
}

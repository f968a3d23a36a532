package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.runtime.rpc.CallResult;

/** Failed taps return as fast as the network allows, with batches of 30 s. All times are simulated. */
@Tag("slow")
class ReturnRateTest {
    private final FailedTapFixture fixture = new FailedTapFixture(6, 1, 3, 3);
    private final GatewayFixture network = fixture.network;

    @Test
    void singleFailedTapReturnsWithinASecond() {
        network.simulation.getNetwork().dropMessages(message -> message.hasMethod(GuarantorMethods.VOTE));

        fixture.startTap(_ -> {});
        network.simulation.runFor(Duration.ofMillis(GatewayFixture.TIMEOUT_MILLIS + 1_000));

        assertThat(fixture.failedTaps).hasSize(1);
        assertThat(countUnreturnedTaps()).isZero();
    }

    @Test
    void overdueBacklogUsesAllSpareCapacity() {
        network.setBehavior(Behavior.UNAVAILABLE, 0);
        fixture.runTaps(200, 30);
        network.simulation.runFor(Duration.ofSeconds(40));
        assertThat(countUnreturnedTaps()).isEqualTo(6_000);

        network.setBehavior(Behavior.HONEST, 0);
        int elapsedSeconds = 0;
        for (; elapsedSeconds < 60 && countUnreturnedTaps() > 0; elapsedSeconds++) {
            network.simulation.runFor(Duration.ofSeconds(1));
        }

        assertThat(elapsedSeconds).isLessThanOrEqualTo(8);
    }

    /** One gateway gets 10,000 reversals a second for one partition, whose receipts take 0.8 s. It can submit about half of them. */
    @Test
    void overloadedGatewaySubmitsTheReversalsThatItCanAnswerBeforeTheirTimeout() {
        List<SignedOperation> operations = new ArrayList<>();
        network.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
                operations.addAll(SignedOperation.LIST_CODEC.decode(
                        message.networkId(), message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS)));
            }
        });
        network.simulation
                .getNetwork()
                .delayMessages(
                        message -> !message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS),
                        Duration.ofMillis(800));
        network.setBehavior(Behavior.UNAVAILABLE, 0);
        List<Payer> payers = fixture.payers.stream()
                .filter(payer -> getPartition(payer) == 0)
                .toList();
        List<SettlementOutcome> outcomes = new ArrayList<>();

        for (int index = 0; index < 500; index++) {
            reversePayments(payers.get(index % payers.size()), 100, outcomes);
            network.simulation.runFor(Duration.ofMillis(10));
        }
        network.simulation.runFor(Duration.ofSeconds(3));

        long receiptCount =
                outcomes.stream().filter(SettlementOutcome::isReversed).count();
        assertThat(receiptCount).isGreaterThan(25_000).isGreaterThan(operations.size() * 3L / 4);
    }

    private void reversePayments(Payer payer, int paymentCount, List<SettlementOutcome> outcomes) {
        List<NamedReversal> reversals = Stream.generate(payer::signPayment)
                .limit(paymentCount)
                .map(payment -> NamedReversal.ofCheckedSpend(
                        new ReversalRequest(network.terminal, payment), /* awaitsFinality= */ false))
                .toList();
        network.gateways[0].getSettlementService().reverseTaps(reversals, outcomes::addAll);
    }

    private int getPartition(Payer payer) {
        return network.ledger.getRouting().getSpendPartition(payer.signPayment().spend());
    }

    private long countUnreturnedTaps() {
        List<Spend> spends = fixture.failedTaps.stream()
                .map(FailedTapFixture.FailedTap::spend)
                .toList();
        return network
                .simulation
                .<CallResult<List<SpendStatus>>>await(callback -> network.ledger.getSpendStatuses(spends, callback))
                .getOrThrow()
                .stream()
                .filter(status -> status.certificate() == null)
                .count();
    }
}

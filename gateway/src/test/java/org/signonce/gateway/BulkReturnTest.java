package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Many reversals share their signature, their queries and their bundles. All times are simulated. */
@Tag("slow")
class BulkReturnTest {
    private final GatewayFixture fixture = new GatewayFixture(1);
    private final Payer payer = fixture.createPayer();

    @Test
    void reversalsShareOneSignatureAndReturnInCompactBundles() {
        List<SignedOperation> operations = new ArrayList<>();
        List<byte[]> bundles = new ArrayList<>();
        fixture.runBatches(5);
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
                operations.addAll(SignedOperation.LIST_CODEC.decode(
                        message.networkId(), message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS)));
            } else if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES)) {
                bundles.add(message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES));
            }
        });
        List<Payment> payments = Stream.generate(payer::signPayment).limit(50).toList();

        assertThat(reversePayments(payments)).allMatch(SettlementOutcome::isReversed);
        fixture.runBatches(2);

        assertThat(operations).hasSize(50);
        assertThat(operations.stream().map(SignedOperation::signature).distinct())
                .hasSize(1);
        assertThat(bundles).isNotEmpty().allMatch(CertificateBundle::isCompact);
        assertThat(payments).allMatch(payment -> fixture.getSpendStatus(payment).certificate() != null);
    }

    /** The amounts of 512 settled taps take eight queries, which in sequence would outlast the 2 s of the request. */
    @Test
    void slowQueriesOfAmountsDoNotAddUp() {
        List<Payment> payments = Stream.generate(payer::signPayment).limit(512).toList();
        payments.forEach(payment -> assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED));
        fixture.runBatches(2);
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> !message.isRequest() && message.hasMethod(LedgerMethods.GET_SPEND_DETAILS),
                        Duration.ofMillis(400));

        assertThat(reversePayments(payments))
                .hasSize(512)
                .allMatch(outcome -> outcome.state() == SettlementOutcome.State.REFUND_DUE
                        && outcome.paidAmount() == GatewayFixture.PRICE);
    }

    @Test
    void voidedSpendDoesNotWaitForTheAmountsOfAnotherReversal() {
        Payment settled = payer.signPayment();
        assertThat(fixture.submitPayment(settled)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);
        fixture.dropMethods("ledger.get_spend_details");

        fixture.gateways[0].getSettlementService().reverseTaps(List.of(createReversal(settled)), _ -> {});

        assertThat(reversePayments(List.of(payer.signPayment())))
                .containsExactly(SettlementOutcome.ofState(SettlementOutcome.State.VOIDED));
    }

    /** Five pages a second would return 38,400 spends within the deadline of 15 s. */
    @Test
    void oneGatewayReturnsTheListOfAnOutageWithinTheDeadline() {
        fixture.gatewayMachines.subList(1, 3).forEach(SimulatedMachine::pause);
        // The scripted guarantors would compare each spend with all earlier ones of its lock.
        fixture.guarantors.forEach(guarantor -> guarantor.recordsSpends = false);
        fixture.setBehavior(ScriptedGuarantor.Behavior.UNAVAILABLE, 0, 1, 2, 3, 4);
        new VoidedBacklog(fixture, 0, 1).listSpends(42_000);
        fixture.runBatches(3);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("completion_entries", 42_000);

        fixture.setBehavior(ScriptedGuarantor.Behavior.HONEST, 0, 1, 2, 3, 4);
        fixture.runBatches(15);

        assertThat(fixture.gateways[0].getStatus()).containsEntry("completion_entries", 0);
    }

    private NamedReversal createReversal(Payment payment) {
        return NamedReversal.ofCheckedSpend(
                new ReversalRequest(fixture.terminal, payment), /* awaitsFinality= */ false);
    }

    private List<SettlementOutcome> reversePayments(List<Payment> payments) {
        List<NamedReversal> reversals =
                payments.stream().map(this::createReversal).toList();
        return fixture.simulation.await(
                callback -> fixture.gateways[0].getSettlementService().reverseTaps(reversals, callback));
    }
}

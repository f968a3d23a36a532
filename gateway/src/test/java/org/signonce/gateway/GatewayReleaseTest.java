package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.ledger.LedgerConfig;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.Message;

/** Releases at 5-of-7, for completions and for wallets. */
class GatewayReleaseTest {
    private final GatewayFixture fixture = new GatewayFixture(27, Map.of(), 1, new TestNetwork(27, 5, 7));
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Payment payment = payer.signPayment();
    private final Payment rival = payer.signConflict(payment);

    @ParameterizedTest
    @EnumSource(names = {"SILENT", "UNAVAILABLE", "INVALID_VOTES", "FALSE_REFUSALS"})
    void splitCoinsReturnWithinASecondOfTheLastReversal(Behavior behavior) {
        splitVotes();
        fixture.setBehavior(behavior, 5, 6);
        reversePayment(0, rival);
        fixture.runBatches(5);
        assertThat(getSpentAmount()).isZero();

        reversePayment(1, payment);
        fixture.simulation.runFor(Duration.ofSeconds(1));

        assertThat(getSpentAmount()).isEqualTo(GatewayFixture.PRICE);
        fixture.runBatches(10);
        assertThat(fixture.gateways)
                .allMatch(node -> node.getStatus().get("completion_entries").equals(0));
        assertThat(fixture.watchtowers)
                .allSatisfy(watchtower -> assertThat(watchtower.statements)
                        .map(Statement::operator)
                        .hasSameElementsAs(fixture.keys.committee.operators().subList(0, 5)));
    }

    @Test
    void releaseOutlastsAnOutageOfOperatorsAndARestartOfTheGateways() {
        splitVotes();
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 5, 6);
        reversePayment(0, payment);
        reversePayment(0, rival);
        fixture.runBatches(10);
        fixture.reconfigureGateways(Map.of());
        assertThat(getSpentAmount()).isZero();

        fixture.setBehavior(Behavior.HONEST, 0);
        fixture.runBatches(5);

        assertThat(getSpentAmount()).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void orderUsesTheStatementsOfSlowOperatorsWhenTheFirstOnesDoNotSuffice() {
        fixture.guarantors.subList(0, 2).forEach(guarantor -> guarantor.tryRecord(payment.spend()));
        fixture.guarantors.getLast().delay = Duration.ofMillis(800);

        assertThat(releaseCoins(signOrder(payer.key, 0))).isEqualTo(ReleaseOutcome.CONSUMED);

        assertThat(getSpentAmount()).isEqualTo(GatewayFixture.PRICE);
    }

    @Test
    void releasesThatAnOverloadedLedgerRefusesAreRepeatedWithoutWaitingForSilentOperators() {
        fixture.stopLedger();
        fixture.ledgerConfig = Json.applyOverrides(
                "test",
                fixture.ledgerConfig,
                Json.getMapper().createObjectNode().put("max_backlog_bytes", 2 << 10),
                LedgerConfig.class);
        fixture.startLedger();
        fixture.runBatches(3);
        fixture.setBehavior(Behavior.SILENT, 5, 6);
        fixture.ledgerMachines.forEach(machine -> machine.setDiskLatency(DelayRange.ofMillis(150, 150)));
        List<Message> refusals = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.hasMethod(LedgerMethods.SUBMIT_RELEASES) && message.reply() instanceof CallResult.Failure) {
                refusals.add(message);
            }
        });
        List<ReleaseOutcome> outcomes = new ArrayList<>();

        for (int index = 0; index < 5; index++) {
            fixture.client.releaseCoins(
                    fixture.getGateway(0),
                    List.of(signOrder(payer.key, index * GatewayFixture.PRICE)),
                    GatewayFixture.LONG_TIMEOUT,
                    (_, outcome) -> outcomes.add(outcome));
            fixture.simulation.runFor(Duration.ofMillis(50));
        }
        fixture.simulation.runFor(Duration.ofSeconds(2));

        assertThat(refusals).isNotEmpty();
        assertThat(outcomes).hasSize(5).containsOnly(ReleaseOutcome.CONSUMED);
    }

    @Test
    void releaseAtAWideCommitteeSubmitsAndReportsItsStatementsInAFewMessages() {
        var wide = new GatewayFixture(27, Map.of(), 1, new TestNetwork(27, 36, 60));
        GatewayFixture.Payer owner = wide.createPayer();
        Payment held = owner.signPayment();
        for (int index = 0; index < wide.guarantors.size(); index++) {
            wide.guarantors.get(index).delay = Duration.ofMillis(index < 58 ? index : 400);
        }
        wide.guarantors.subList(0, 24).forEach(guarantor -> guarantor.tryRecord(held.spend()));
        List<Message> replies = new ArrayList<>();
        wide.simulation.getNetwork().addObserver(message -> {
            if (message.reply() != null) {
                replies.add(message);
            }
        });
        var order = ReleaseOrder.sign(wide.keys.networkId, owner.lock, 0, GatewayFixture.PRICE, owner.key);

        ReleaseOutcome outcome = wide.awaitOutcome(callback ->
                wide.client.releaseCoins(wide.getGateway(0), List.of(order), GatewayFixture.LONG_TIMEOUT, callback));

        assertThat(outcome).isEqualTo(ReleaseOutcome.CONSUMED);
        assertThat(replies)
                .filteredOn(reply -> reply.hasMethod(LedgerMethods.SUBMIT_RELEASES))
                .hasSize(2);
        assertThat(replies)
                .filteredOn(reply -> reply.hasMethod(WatchtowerMethods.REPORT_STATEMENTS))
                .hasSizeBetween(1, 4 * wide.watchtowers.size());
    }

    @Test
    void spendsThatNeedASilentOperatorShareOneProbeAndReturnWithIt() {
        var wide = new GatewayFixture(27, Map.of(), 1, new TestNetwork(27, 18, 30));
        RandomGenerator random = wide.simulation.getRandom();
        wide.guarantors.forEach(guarantor -> guarantor.randomDelay = () -> Duration.ofMillis(random.nextLong(40)));
        wide.setBehavior(Behavior.SILENT, 29);
        GatewayFixture.Payer owner = wide.createPayer();
        int spendCount = 20;
        for (int index = 0; index < spendCount; index++) {
            Payment reversed = owner.signPayment();
            Payment firstRival = owner.signConflict(reversed);
            Payment secondRival = owner.signConflict(reversed);
            wide.guarantors.subList(0, 12).forEach(guarantor -> guarantor.tryRecord(firstRival.spend()));
            wide.guarantors.subList(12, 24).forEach(guarantor -> guarantor.tryRecord(secondRival.spend()));
            wide.reversePayment(index % 3, new ReversalRequest(wide.terminal, reversed));
        }
        wide.simulation.runFor(Duration.ofSeconds(15));
        ScriptedGuarantor observed = wide.guarantors.getFirst();
        int earlierCount = observed.statementRequestCount;

        wide.simulation.runFor(Duration.ofSeconds(20));

        assertThat(observed.statementRequestCount - earlierCount).isBetween(10, 25);
        assertThat(countListedSpends(wide)).isEqualTo(spendCount);
        wide.setBehavior(Behavior.HONEST, 29);
        wide.simulation.runFor(Duration.ofSeconds(3));
        assertThat(countListedSpends(wide)).isZero();
    }

    private static int countListedSpends(GatewayFixture fixture) {
        return (int) Objects.requireNonNull(fixture.gateways[0].getStatus().get("completion_entries"));
    }

    @Test
    void orderCannotTakeBackAnAcceptedPayment() {
        fixture.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES));
        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(releaseCoins(signOrder(payer.key, 0))).isEqualTo(ReleaseOutcome.HELD);

        assertThat(getSpentAmount()).isZero();
    }

    @Test
    void failedOrderReportsItsCause() {
        assertThat(releaseCoins(signOrder(fixture.merchant, 0))).isEqualTo(ReleaseOutcome.INVALID);
        assertThat(fixture.guarantors).allMatch(guarantor -> guarantor.statementRequestCount == 0);
        fixture.stopLedger();
        assertThat(releaseCoins(signOrder(payer.key, 0))).isEqualTo(ReleaseOutcome.UNAVAILABLE);
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 0, 1, 2);
        assertThat(releaseCoins(signOrder(payer.key, 0))).isEqualTo(ReleaseOutcome.LOCK_CLOSED);
    }

    @Test
    void floodOfOrdersIsPacedAndDelaysNoOtherRelease() {
        GatewayClient cheater =
                new GatewayClient(fixture.simulation.addClientMachine("cheater").boot());
        GatewayFixture.Payer owner = fixture.createPayer();
        List<ReleaseOutcome> outcomes = new ArrayList<>();
        cheater.releaseCoins(
                fixture.getGateway(0),
                Collections.nCopies(5_000, ReleaseOrder.sign(fixture.keys.networkId, owner.lock, 0, 1, owner.key)),
                GatewayFixture.LONG_TIMEOUT,
                (_, outcome) -> outcomes.add(outcome));
        long startMillis = fixture.getNowMillis();
        fixture.simulation.runFor(Duration.ofMillis(20));

        assertThat(releaseCoins(signOrder(payer.key, 1_000))).isEqualTo(ReleaseOutcome.CONSUMED);

        assertThat(fixture.getNowMillis() - startMillis).isLessThan(200);
        fixture.runBatches(3);
        assertThat(outcomes).hasSize(5_000);
        assertThat(fixture.guarantors.getFirst().statementRequestCount).isBetween(1_000, 1_500);
    }

    private void splitVotes() {
        fixture.guarantors.subList(0, 3).forEach(guarantor -> guarantor.tryRecord(payment.spend()));
        fixture.guarantors.subList(3, 5).forEach(guarantor -> guarantor.tryRecord(rival.spend()));
    }

    private void reversePayment(int gatewayIndex, Payment reversed) {
        assertThat(fixture.reversePayment(gatewayIndex, new ReversalRequest(fixture.terminal, reversed))
                        .isReversed())
                .isTrue();
    }

    private ReleaseOrder signOrder(SigningKey key, long offset) {
        return ReleaseOrder.sign(fixture.keys.networkId, payer.lock, offset, GatewayFixture.PRICE, key);
    }

    private ReleaseOutcome releaseCoins(ReleaseOrder order) {
        return fixture.awaitOutcome(callback -> fixture.client.releaseCoins(
                fixture.getGateway(0), List.of(order), GatewayFixture.LONG_TIMEOUT, callback));
    }

    private long getSpentAmount() {
        Hash lockId = payment.spend().inputs().getFirst().lockId();
        return fixture.simulation
                .<CallResult<LockStatus>>await(
                        callback -> fixture.ledger.getLock(0, payer.key.getPublicKey(), lockId, callback))
                .getOrThrow()
                .spentAmount();
    }
}

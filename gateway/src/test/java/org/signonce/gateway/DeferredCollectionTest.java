package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.Invoice;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** What a gateway answers to deferred taps. */
class DeferredCollectionTest {
    private static final DeferredOutcome PENDING_CONFLICT = DeferredOutcome.ofPending(RefusalCode.CONFLICT);

    private final GatewayFixture fixture = new GatewayFixture(61, Map.of(), 2, new TestNetwork(61, 5, 7));
    private final Payer payer = fixture.createPayer();
    private final Network network =
            fixture.simulation.addClientMachine("gate").boot().getNetwork();

    @Test
    void tapWithTheIdOfAHoldIsLostWithoutAVote() {
        PaymentId holdId = PaymentId.createRandom(fixture.terminal.terminalId(), fixture.keys.random)
                .toHoldId(3);
        Payment hold = payer.signInvoice(new Invoice(fixture.merchant.getPublicKey(), 280, holdId));

        assertThat(collectTap(signConsent(payer, hold)))
                .isEqualTo(new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.WRONG_PAYMENT_ID, null));
        assertThat(fixture.countRequestedVotes()).isZero();
    }

    @Test
    void silentCommitteeHoldsUpNoOtherAndRecovers() {
        var committee = new Committee(1, fixture.keys.committee.operators(), 7);
        fixture.submitOperation(new Operation.RegisterCommittee(committee), fixture.keys.issuerKey);
        fixture.runBatches(3);
        Payer other = fixture.createPayer(1, GatewayFixture.LOCK_LIFETIME_MILLIS);
        fixture.setBehavior(Behavior.SILENT, 0);

        List<OfflinePayment> uncollected = collectMixedTaps(() -> signConsent(other, other.signPayment()));

        fixture.setBehavior(Behavior.HONEST, 0);
        for (int roundIndex = 0; roundIndex < 4; roundIndex++) {
            fixture.runBatches(3);
            uncollected = listUncollected(uncollected);
        }
        assertThat(uncollected).isEmpty();
    }

    @Test
    void silentHomeHoldsUpNoOther() {
        fixture.gatewayMachines
                .subList(3, 6)
                .forEach(machine -> fixture.simulation
                        .getNetwork()
                        .dropMessages(message -> message.destination().equals(machine.getEndpoint())));

        collectMixedTaps(() -> signConsent(payer, payer.signPaymentWithHome(1)));
    }

    /** With one operator silent, two refusals leave neither a quorum nor a conflict. */
    @Test
    void tapsThatTimeOutForTheirOwnVotesHoldUpNoOther() {
        fixture.setBehavior(Behavior.SILENT, 0);

        collectMixedTaps(() -> {
            Payment payment = payer.signPaymentWithHome(0);
            Payment rival = payer.signConflict(payment);
            IntStream.of(1, 2).forEach(index -> fixture.guarantors.get(index).tryRecord(rival.spend()));
            return signConsent(payer, payment);
        });
    }

    @Test
    void tapNeedsAReversalOnlyAfterItsConsentWithNamedRefusalsAndTheLedgersAnswer() {
        OfflinePayment tap =
                OfflinePayment.sign(payer.signPayment(), fixture.simulation.getWallMillis() + 10_000, payer.key);
        List<ScriptedGuarantor> refusers = fixture.guarantors.subList(0, 3);
        for (ScriptedGuarantor refuser : refusers) {
            refuser.behavior = Behavior.FALSE_REFUSALS;
            refuser.inventedSpendId = Statement.RELEASED;
        }
        assertThat(collectTap(tap)).as("before the consent's end").isEqualTo(PENDING_CONFLICT);

        fixture.runBatches(12);
        assertThat(collectTap(tap)).isEqualTo(DeferredOutcome.NEEDS_REVERSAL);

        refusers.getFirst().inventedSpendId = null;
        assertThat(collectTap(tap)).as("with an unnamed refusal").isEqualTo(PENDING_CONFLICT);

        refusers.getFirst().inventedSpendId = Statement.RELEASED;
        fixture.dropMethods("ledger.get_spend_verdicts");
        assertThat(collectTap(tap)).as("without the ledger's verdict").isEqualTo(PENDING_CONFLICT);
    }

    @Test
    void conflictDuringALedgerOutageIsAnsweredWithinATerminalsTimeout() {
        Payment payment = payer.signPayment();
        assertThat(fixture.submitPayment(payer.signConflict(payment)).isAccepted())
                .isTrue();
        fixture.dropMethods("ledger.find_double_spends");
        long startMillis = fixture.simulation.getWallMillis();

        assertThat(collectTaps(List.of(signConsent(payer, payment), signConsent(payer, payer.signPayment()))))
                .containsExactly(PENDING_CONFLICT, DeferredOutcome.COLLECTED);
        assertThat(fixture.simulation.getWallMillis() - startMillis).isLessThan(10_000);
    }

    @Test
    void pageOfALongDenyListHasAtMostSixKilobytes() {
        List<OfflinePayment> taps = new ArrayList<>();
        while (taps.size() < 200) {
            Payment payment = payer.signPayment();
            assertThat(fixture.submitPayment(payer.signConflict(payment)).isAccepted())
                    .isTrue();
            taps.add(signConsent(payer, payment));
        }
        fixture.runBatches(3);
        taps.forEach(tap -> assertThat(collectTap(tap).proof()).isNotNull());

        OfflinePolicy first = readPolicy(OfflinePolicy.Cursor.START);
        OfflinePolicy second = readPolicy(first.cursor());

        assertThat(first.encode()).hasSizeLessThan(6_000);
        assertThat(first.denials().size() + second.denials().size()).isEqualTo(200);
        assertThat(second.hasMore()).isFalse();
    }

    /** Sends 640 taps once, of which every second gets no answer. Returns those of the last request that are uncollected. */
    private List<OfflinePayment> collectMixedTaps(Supplier<OfflinePayment> failingSource) {
        List<OfflinePayment> failing = List.of();
        for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
            failing = new ArrayList<>();
            List<OfflinePayment> batch = new ArrayList<>();
            while (batch.size() < DeferredMethods.MAX_BATCH_SIZE) {
                failing.add(failingSource.get());
                batch.add(failing.getLast());
                batch.add(signConsent(payer, payer.signPaymentWithHome(0)));
            }
            assertThat(listUncollected(batch)).isEqualTo(failing);
        }
        return failing;
    }

    private List<OfflinePayment> listUncollected(List<OfflinePayment> taps) {
        List<DeferredOutcome> outcomes = collectTaps(taps);
        return IntStream.range(0, taps.size())
                .filter(index -> !outcomes.get(index).equals(DeferredOutcome.COLLECTED))
                .mapToObj(taps::get)
                .toList();
    }

    private DeferredOutcome collectTap(OfflinePayment tap) {
        return collectTaps(List.of(tap)).getFirst();
    }

    private List<DeferredOutcome> collectTaps(List<OfflinePayment> taps) {
        return fixture.simulation
                .<CallResult<List<DeferredOutcome>>>await(callback -> network.call(
                        fixture.getGateway(0),
                        DeferredMethods.COLLECT_DEFERRED_TAPS,
                        new DeferredMethods.CollectRequest(fixture.terminal, taps),
                        Duration.ofSeconds(30),
                        callback))
                .getOrThrow();
    }

    private OfflinePolicy readPolicy(OfflinePolicy.Cursor cursor) {
        return fixture.simulation
                .<CallResult<OfflinePolicy>>await(callback -> network.call(
                        fixture.getGateway(0),
                        DeferredMethods.GET_OFFLINE_POLICY,
                        new DeferredMethods.PolicyRequest(fixture.terminal, cursor),
                        Duration.ofSeconds(2),
                        callback))
                .getOrThrow();
    }

    private OfflinePayment signConsent(Payer owner, Payment payment) {
        return OfflinePayment.sign(payment, fixture.simulation.getWallMillis() + 600_000, owner.key);
    }
}

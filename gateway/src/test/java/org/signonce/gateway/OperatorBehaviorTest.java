package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** How a gateway treats slow, dishonest, convicted and new operators. Times are virtual. */
class OperatorBehaviorTest {
    @ParameterizedTest
    @EnumSource(names = "HONEST", mode = EnumSource.Mode.EXCLUDE)
    void twoFaultyOperatorsDelayAtMostTheFirstPayments(Behavior behavior) {
        for (boolean askAll : new boolean[] {true, false}) {
            GatewayFixture fixture = new GatewayFixture(2, Map.of("ask_all_guarantors", askAll));
            Payer payer = fixture.createPayer();
            fixture.setBehavior(behavior, 0, 1);

            long[] latenciesMillis = measureLatencies(fixture, payer, 100);

            assertThat(Arrays.stream(latenciesMillis).max().orElseThrow()).isLessThan(50);
            assertThat(Arrays.stream(latenciesMillis)
                            .filter(latency -> latency > 20)
                            .count())
                    .isLessThanOrEqualTo(askAll ? 0 : 3);
        }
    }

    @Test
    void healthyCommitteeIsAskedForLittleMoreThanAQuorum() {
        GatewayFixture fixture = new GatewayFixture(3, Map.of("ask_all_guarantors", false));

        measureLatencies(fixture, fixture.createPayer(), 200);

        assertThat(fixture.countRequestedVotes()).isBetween(600, 620);
    }

    @Test
    void operatorThatRecoversIsAskedFirstAgain() {
        GatewayFixture fixture = new GatewayFixture(3, Map.of("ask_all_guarantors", false));
        Payer payer = fixture.createPayer();
        fixture.setBehavior(Behavior.SILENT, 0);
        fixture.guarantors.subList(1, 5).forEach(guarantor -> guarantor.delay = Duration.ofMillis(30));
        measureLatencies(fixture, payer, 100);
        fixture.setBehavior(Behavior.HONEST, 0);
        measureLatencies(fixture, payer, 400);
        fixture.guarantors.getFirst().requestedCount = 0;

        measureLatencies(fixture, payer, 50);

        assertThat(fixture.guarantors.getFirst().requestedCount).isEqualTo(50);
    }

    @Test
    void operatorThatStallsNowAndThenDoesNotRaiseTheHedgeDelay() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        ScriptedGuarantor staller = fixture.guarantors.getFirst();
        staller.randomDelay = () -> Duration.ofMillis(staller.requestedCount % 25 == 0 ? 100 : 0);
        fixture.guarantors.subList(3, 5).forEach(guarantor -> guarantor.delay = Duration.ofMillis(25));

        long[] latenciesMillis = measureLatencies(fixture, payer, 800);

        assertThat(staller.requestedCount).isGreaterThan(700);
        assertThat(Arrays.stream(latenciesMillis).max().orElseThrow()).isLessThan(75);
    }

    @Test
    void operatorsThatAreAllSlowCauseFewHedges() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(170));
        measureLatencies(fixture, payer, 10);
        int previousCount = fixture.countRequestedVotes();

        measureLatencies(fixture, payer, 50);

        assertThat(fixture.countRequestedVotes() - previousCount).isLessThan(50 * 7 / 2);
    }

    @Test
    void delayThatAllOperatorsShareCausesNoHedge() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        measureLatencies(fixture, payer, 20);
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(120));

        measureLatencies(fixture, payer, 3);

        assertThat(fixture.metricsByGateway.get(0).collectSamples())
                .containsEntry("signonce_receiver_hedged_rounds_total", 0.0);
    }

    @Test
    void metricsNameTheOperatorThatIsLateTimesOutOrRefuses() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        measureLatencies(fixture, payer, 1);
        fixture.setBehavior(Behavior.SILENT, 0);
        fixture.setBehavior(Behavior.FALSE_REFUSALS, 1);

        measureLatencies(fixture, payer, 1);
        fixture.runBatches(3);

        Map<String, Double> samples = fixture.metricsByGateway.get(0).collectSamples();
        String series = "signonce_receiver_operator_%s{%soperator=\"%s\"}";
        List<String> names = fixture.guarantors.stream()
                .map(guarantor -> guarantor.endpoint.organization())
                .toList();
        assertThat(samples)
                .containsEntry(series.formatted("late_rounds_total", "", names.get(0)), 1.0)
                .containsEntry(series.formatted("timeouts_total", "", names.get(0)), 1.0)
                .containsEntry(series.formatted("refusals_total", "code=\"conflict\",", names.get(1)), 1.0)
                .containsEntry(series.formatted("latency_seconds_count", "", names.get(2)), 2.0)
                .containsEntry(series.formatted("late_rounds_total", "", names.get(2)), 0.0);
    }

    @Test
    void nodeGetsCompactEntriesOnlyWhileItStatesTheirFeatureLevel() {
        GatewayFixture fixture = new GatewayFixture(3, Map.of("ask_all_guarantors", true));
        Payer payer = fixture.createPayer();
        ScriptedGuarantor guarantor = fixture.guarantors.getFirst();
        List<Integer> entryTags = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()
                    && message.hasMethod(GuarantorMethods.VOTE)
                    && message.destination().equals(guarantor.endpoint)) {
                // The routing version and the entry count take one byte each.
                entryTags.add((int) message.request().body()[2]);
            }
        });

        guarantor.featureLevel = 0;
        measureLatencies(fixture, payer, 2);
        guarantor.featureLevel = GuarantorMethods.COMPACT_ENTRY_LEVEL;
        fixture.runBatches(6);
        measureLatencies(fixture, payer, 2);
        guarantor.featureLevel = 0;
        guarantor.behavior = Behavior.UNAVAILABLE;
        guarantor.errorCode = ErrorCode.MALFORMED;
        measureLatencies(fixture, payer, 2);

        assertThat(entryTags).containsExactly(1, 0, 0, 2, 2, 0);
    }

    @Test
    void secondRoundTripOfARacedSpendMakesNoOperatorLate() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(30));
        measureLatencies(fixture, payer, 1);
        Payment payment = payer.signPayment();
        fixture.guarantors.getFirst().tryRecord(payer.signConflict(payment).spend());

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        assertThat(fixture.countRequestedVotes()).isEqualTo(5 + 4);
        assertThat(fixture.metricsByGateway.get(0).collectSamples())
                .containsEntry("signonce_receiver_hedged_rounds_total", 0.0);
    }

    @Test
    void lateOperatorIsAskedForItsRoutingTableBeforeItsCallTimesOut() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        measureLatencies(fixture, payer, 1);
        List<Endpoint> destinations = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(GuarantorMethods.GET_ROUTING_TABLE)) {
                destinations.add(message.destination());
            }
        });
        fixture.setBehavior(Behavior.SILENT, 0);

        measureLatencies(fixture, payer, 1);

        assertThat(destinations).containsExactly(fixture.guarantors.getFirst().endpoint);
    }

    @Test
    void distantOperatorLeavesTheQuorumForANearerOne() {
        GatewayFixture fixture = new GatewayFixture(3);
        Payer payer = fixture.createPayer();
        fixture.guarantors.subList(2, 5).forEach(guarantor -> guarantor.delay = Duration.ofMillis(35));
        measureLatencies(fixture, payer, 100);
        ScriptedGuarantor standby = fixture.guarantors.stream()
                .min(Comparator.comparingInt(guarantor -> guarantor.requestedCount))
                .orElseThrow();

        standby.delay = Duration.ofMillis(18);
        measureLatencies(fixture, payer, 300);
        standby.requestedCount = 0;
        measureLatencies(fixture, payer, 50);

        assertThat(standby.requestedCount).isEqualTo(50);
    }

    @ParameterizedTest
    @EnumSource(names = "HONEST", mode = EnumSource.Mode.EXCLUDE)
    void wideCommitteeIsAskedOnlyForTheShortfall(Behavior behavior) {
        GatewayFixture fixture = new GatewayFixture(3, Map.of(), 1, new TestNetwork(3, 18, 30));
        Payer payer = fixture.createPayer();
        measureLatencies(fixture, payer, 5);
        fixture.guarantors.forEach(guarantor -> guarantor.requestedCount = 0);
        measureLatencies(fixture, payer, 1);
        assertThat(fixture.countRequestedVotes()).isEqualTo(19);

        fixture.guarantors.stream()
                .filter(guarantor -> guarantor.requestedCount > 0)
                .limit(3)
                .forEach(guarantor -> guarantor.behavior = behavior);
        measureLatencies(fixture, payer, 1);

        assertThat(fixture.countRequestedVotes()).isEqualTo(19 + 21);
    }

    @ParameterizedTest
    @EnumSource(names = "HONEST", mode = EnumSource.Mode.EXCLUDE)
    void twelveOfThirtyOperatorsFailAtOnceWithoutAFailedPayment(Behavior behavior) {
        GatewayFixture fixture = new GatewayFixture(3, Map.of(), 1, new TestNetwork(3, 18, 30));
        Payer payer = fixture.createPayer();
        measureLatencies(fixture, payer, 5);

        fixture.setBehavior(behavior, 0, 2, 5, 7, 10, 12, 15, 17, 20, 22, 25, 27);

        assertThat(Arrays.stream(measureLatencies(fixture, payer, 30)).filter(latency -> latency > 20))
                .hasSizeLessThanOrEqualTo(3);
    }

    @Test
    void lastMembersOfTheLargestCommitteeCertifyAndAreConvicted() {
        GatewayFixture fixture = new GatewayFixture(3, Map.of(), 1, new TestNetwork(3, 39, 64));
        Payer payer = fixture.createPayer();
        fixture.setBehavior(Behavior.UNAVAILABLE, IntStream.range(0, 25).toArray());
        Payment first = payer.signPayment();
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(3);
        fixture.stopLedger();
        fixture.startLedger();
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);

        int[] secondVoters = IntStream.concat(IntStream.range(0, 25), IntStream.range(50, 64))
                .toArray();
        Certificate second = fixture.keys.certify(payer.signConflict(first), secondVoters);
        fixture.ledger.submitCertificates(List.of(second), _ -> {});
        fixture.runBatches(4);

        Registry registry = fixture.simulation
                .<CallResult<Registry>>await(fixture.ledger::getRegistry)
                .getOrThrow();
        assertThat(registry.convictions().stream().map(Evidence::operator))
                .containsExactlyInAnyOrderElementsOf(
                        fixture.keys.committee.operators().subList(50, 64));
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.QUORUM_UNAVAILABLE);
        fixture.setBehavior(Behavior.HONEST, IntStream.range(0, 14).toArray());
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void lateAndSurplusVotesReachEveryWatchtower() {
        GatewayFixture fixture = new GatewayFixture(4, Map.of("ask_all_guarantors", true));
        Payment payment = fixture.createPayer().signPayment();
        fixture.guarantors.get(4).delay = Duration.ofMillis(1_500);

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.simulation.runFor(Duration.ofMillis(200));
        assertThat(fixture.watchtowers)
                .allMatch(watchtower -> watchtower.getVoters(payment.id()).size() == 4);
        fixture.runBatches(2);
        assertThat(fixture.watchtowers)
                .allMatch(watchtower -> watchtower.getVoters(payment.id()).size() == 5);
    }

    @Test
    void votesOfARacedSpendAreReportedAsAConflict() {
        GatewayFixture fixture = new GatewayFixture(5);
        Payer payer = fixture.createPayer();
        Payment payment = payer.signPayment();
        Spend rival = payer.signConflict(payment).spend();
        fixture.guarantors.subList(2, 5).forEach(guarantor -> guarantor.tryRecord(rival));

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));

        fixture.runBatches(1);
        assertThat(fixture.watchtowers.getFirst().conflictSpendIds).containsExactly(payment.id());
        assertThat(fixture.watchtowers.getFirst().getVoters(payment.id())).hasSize(2);
    }

    @Test
    void spendThatTheFirstQuorumRefusesGoesToNoOtherOperator() {
        GatewayFixture fixture = new GatewayFixture(5);
        Payer payer = fixture.createPayer();
        fixture.submitPayment(payer.signPayment());
        Payment payment = payer.signPayment();
        Spend rival = payer.signConflict(payment).spend();
        fixture.guarantors.forEach(guarantor -> guarantor.tryRecord(rival));
        int previousCount = fixture.countRequestedVotes();

        assertThat(fixture.submitPayment(payment)).isEqualTo(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
        fixture.runBatches(1);
        assertThat(fixture.countRequestedVotes() - previousCount).isEqualTo(3);
    }

    @Test
    void onlyValidEvidenceStopsAnOperatorFromCounting() {
        GatewayFixture fixture = new GatewayFixture(6);
        Payer payer = fixture.createPayer();
        Payment first = payer.signPayment();
        Payment second = payer.signConflict(first);
        Evidence evidence = Evidence.extract(fixture.keys.certify(first, 0), fixture.keys.certify(second, 0))
                .getFirst();
        var doubleVote = (Evidence.DoubleVote) evidence;
        SignedRoot root = doubleVote.secondVote().root();
        Vote forgedVote = new SignedRoot(
                        root.operator(),
                        root.tree(),
                        evidence.firstVote().root().signature())
                .getVote(0);
        fixture.setBehavior(Behavior.UNAVAILABLE, 3, 4);

        fixture.watchtowers
                .getFirst()
                .evidence
                .add(new Evidence.DoubleVote(
                        evidence.firstSpend(), evidence.firstVote(), doubleVote.secondSpend(), forgedVote));
        fixture.runBatches(1);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.watchtowers.getLast().evidence.add(evidence);
        fixture.runBatches(1);
        assertThat(fixture.submitPayment(payer.signPayment()).refusal()).isEqualTo(RefusalCode.QUORUM_UNAVAILABLE);
        fixture.setBehavior(Behavior.HONEST, 3);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void largeAmountsNeedExtraVotes() {
        GatewayFixture fixture = new GatewayFixture(7, Map.of("extra_vote_amount", 10_000, "extra_votes", 1));
        Payer payer = fixture.createPayer();
        Payee payee = new Payee.Account(fixture.merchant.getPublicKey());
        fixture.setBehavior(Behavior.UNAVAILABLE, 0, 1);

        assertThat(fixture.submitPayment(payer.signRange(payee, 0, 9_999))).isEqualTo(PaymentOutcome.ACCEPTED);
        PaymentRequest large = fixture.createRequest(payer.signRange(payee, 10_000, 10_000));
        assertThat(fixture.submitPayment(0, large).refusal()).isEqualTo(RefusalCode.QUORUM_UNAVAILABLE);
        fixture.setBehavior(Behavior.HONEST, 0);
        assertThat(fixture.submitPayment(0, large.withCertificate())
                        .certificate()
                        .votes())
                .hasSize(4);
    }

    @Test
    void committeeWithANewOperatorIsLearnedFromTheLedger() {
        GatewayFixture fixture = new GatewayFixture(8);
        ScriptedGuarantor joiner = new ScriptedGuarantor(fixture.simulation, "joiner", fixture.keys.createKey());
        PublicKey joinerKey = joiner.key.getPublicKey();
        OperatorRecord record = new OperatorRecord(joinerKey, "joiner", "", List.of(joiner.endpoint.toAddress()));
        Committee committee =
                new Committee(1, List.of(fixture.keys.committee.operators().getFirst(), joinerKey), 2);
        fixture.submitOperation(new Operation.RegisterOperator(record), fixture.keys.issuerKey);
        fixture.submitOperation(new Operation.SetMinBond(0), fixture.keys.issuerKey);
        fixture.runBatches(1);
        fixture.submitOperation(new Operation.RegisterCommittee(committee), fixture.keys.issuerKey);
        fixture.runBatches(1);
        Payer payer = fixture.createPayer(1, GatewayFixture.LOCK_LIFETIME_MILLIS);

        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);

        fixture.runBatches(2);
        assertThat(joiner.requestedCount).isOne();
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(PRICE);
    }

    private static long[] measureLatencies(GatewayFixture fixture, Payer payer, int paymentCount) {
        long[] latenciesMillis = new long[paymentCount];
        for (int index = 0; index < paymentCount; index++) {
            long startMillis = fixture.getNowMillis();
            assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            latenciesMillis[index] = fixture.getNowMillis() - startMillis;
            fixture.simulation.runFor(Duration.ofMillis(5));
        }
        return latenciesMillis;
    }
}

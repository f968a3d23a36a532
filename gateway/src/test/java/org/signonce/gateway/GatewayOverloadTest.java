package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** Open-loop load in virtual time, against guarantors that can vote for 200 payments per second each. The
 * lower bound of the limit is scaled down with that capacity. */
class GatewayOverloadTest {
    private static final int CAPACITY_PER_SECOND = 200;
    private static final PaymentOutcome OVERLOADED = PaymentOutcome.ofRefusal(RefusalCode.OVERLOADED);
    private static final int TICKS_PER_SECOND = 250;

    private final GatewayFixture fixture = new GatewayFixture(
            41, Map.of("ask_all_guarantors", true, "min_payments_in_flight", 24, "batch_interval_micros", 5_000));
    private final List<Payer> payers =
            Stream.generate(fixture::createPayer).limit(16).toList();

    /** One merchant's traffic. Every failed payment is reversed, as a terminal must. */
    private final class Source {
        final GatewayCredential credential;
        final boolean reversesFailures;
        int ratePerSecond;
        int timeoutMillis = GatewayFixture.TIMEOUT_MILLIS;
        /** Payments that are due, times {@code TICKS_PER_SECOND}. */
        int credit;

        int attemptedCount;
        int acceptedCount;

        Source(GatewayCredential credential, boolean reversesFailures, int ratePerSecond) {
            this.credential = credential;
            this.reversesFailures = reversesFailures;
            this.ratePerSecond = ratePerSecond;
        }

        void sendTick() {
            List<PaymentRequest> requests = new ArrayList<>();
            for (credit += ratePerSecond; credit >= TICKS_PER_SECOND; credit -= TICKS_PER_SECOND) {
                Payment payment = payers.get(attemptedCount++ % payers.size())
                        .signPayment(new Payee.Account(credential.merchant()));
                requests.add(PaymentRequest.ofTerminal(credential, payment, GatewayFixture.PRICE, timeoutMillis));
            }
            fixture.client.submitPayments(fixture.getGateway(0), requests, (index, outcome) -> {
                if (outcome.isAccepted()) {
                    acceptedCount++;
                } else if (reversesFailures) {
                    List<ReversalRequest> reversals = List.of(
                            new ReversalRequest(credential, requests.get(index).payment()));
                    fixture.client.reversePayments(
                            fixture.getGateway(0), reversals, Duration.ofSeconds(1), (_, _) -> {});
                }
            });
        }
    }

    @BeforeEach
    void limitCapacity() {
        fixture.guarantors.forEach(
                guarantor -> guarantor.serviceTime = Duration.ofSeconds(1).dividedBy(CAPACITY_PER_SECOND));
    }

    @Test
    void goodputHoldsAtThreeTimesCapacityAndServiceRecovers() {
        Source source = new Source(fixture.terminal, true, 3 * CAPACITY_PER_SECOND);
        runLoad(8, source);
        assertThat(source.acceptedCount).isGreaterThan(8 * CAPACITY_PER_SECOND * 9 / 10);

        source.ratePerSecond = CAPACITY_PER_SECOND / 2;
        runLoad(3, source);
        runLoad(2, source);

        assertThat(source.acceptedCount).isEqualTo(source.attemptedCount);
    }

    /** A terminal that is busy itself sends its payments with less time left. */
    @Test
    void goodputHoldsWhenPaymentsArriveWithHalfOfTheirTimeLeft() {
        Source source = new Source(fixture.terminal, false, 3 * CAPACITY_PER_SECOND);
        source.timeoutMillis = 150;
        runLoad(4, source);

        assertThat(source.acceptedCount).isGreaterThan(4 * CAPACITY_PER_SECOND * 8 / 10);
    }

    @Test
    void abusiveMerchantDoesNotStarveAnother() {
        Source honest = new Source(fixture.terminal, true, CAPACITY_PER_SECOND / 10);
        SigningKey abuserKey = fixture.keys.createKey();
        fixture.submitOperation(
                new Operation.RegisterReversalKey(fixture.secrets.reversalKey().getPublicKey()), abuserKey);
        fixture.runBatches(2);
        GatewayCredential abuserCredential = fixture.tokens.issueMerchantCredential(abuserKey.getPublicKey());
        Source abuser = new Source(abuserCredential, false, 3 * CAPACITY_PER_SECOND);
        runLoad(2, abuser, honest);

        runLoad(3, abuser, honest);

        assertThat(abuser.acceptedCount).isLessThan(abuser.attemptedCount / 3);
        assertThat(honest.acceptedCount).isEqualTo(honest.attemptedCount);
    }

    /** With a batch per 5 ms, the fixed costs alone would exceed the guarantors' capacity. */
    @Test
    void batchesGrowWhenTheirFixedCostIsTheBottleneck() {
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.serviceTime = Duration.ZERO;
            guarantor.requestTime = Duration.ofMillis(8);
        }
        Source source = new Source(fixture.terminal, true, 250);

        runLoad(3, source);

        assertThat(source.acceptedCount).isEqualTo(source.attemptedCount);
    }

    /** A lower limit cannot cure a delay that no queue causes. */
    @Test
    void temporaryDelayAboveTheTargetRefusesNothing() {
        fixture.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ZERO);
        Source source = new Source(fixture.terminal, true, 500);
        runLoad(1, source);
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(140));

        runLoad(2, source);

        assertThat(source.acceptedCount).isEqualTo(source.attemptedCount);
    }

    @Test
    void burstOverSlowLinksRefusesNothing() {
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.serviceTime = Duration.ZERO;
            guarantor.delay = Duration.ofMillis(110);
        }
        Source source = new Source(fixture.terminal, true, 100);
        runLoad(1, source);
        source.ratePerSecond = 600;
        runLoad(1, source);

        assertThat(source.acceptedCount).isEqualTo(source.attemptedCount);
    }

    @Test
    void stallShorterThanTheDeadlineRefusesNothing() {
        fixture.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ofMillis(1));
        Source source = new Source(fixture.terminal, true, 400);
        fixture.simulation.schedule(
                Duration.ofSeconds(1),
                () -> fixture.guarantors.forEach(guarantor -> guarantor.stall(Duration.ofMillis(240))));
        runLoad(2, source);

        assertThat(source.acceptedCount).isEqualTo(source.attemptedCount);
    }

    @Test
    void forgingTerminalIsLimitedWhileOtherTerminalsOfItsMerchantAreNot() {
        fixture.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ZERO);
        Payer payer = payers.getFirst();
        Signature signature = payer.key.sign(Hash.ZERO);
        List<PaymentRequest> forgeries = Stream.generate(payer::signPayment)
                .map(payment -> new Payment(new SignedSpend(payment.spend(), signature), payment.locks()))
                .map(fixture::createRequest)
                .limit(100)
                .toList();
        GatewayCredential otherCredential = fixture.tokens.issueMerchantCredential(fixture.merchant.getPublicKey());
        List<PaymentRequest> honest = Stream.generate(payer::signPayment)
                .map(payment -> PaymentRequest.ofTerminal(otherCredential, payment, GatewayFixture.PRICE, 300))
                .limit(100)
                .toList();

        assertThat(submitAll(forgeries)).containsOnly(PaymentOutcome.ofRefusal(RefusalCode.INVALID_SIGNATURE));
        assertThat(submitAll(forgeries)).filteredOn(OVERLOADED::equals).hasSizeGreaterThan(64);
        assertThat(submitAll(honest)).containsOnly(PaymentOutcome.ACCEPTED);
        assertThat(fixture.submitPayment(payer.signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void timeoutBelowTheCurrentLatencyIsRefusedWithoutAskingForVotes() {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(100));
        List<PaymentOutcome> outcomes = new ArrayList<>();
        PaymentRequest request =
                fixture.createRequest(fixture.createPayer().signPayment()).withTimeoutMillis(50);
        fixture.simulation.schedule(
                Duration.ofMillis(500),
                () -> fixture.client.submitPayments(
                        fixture.getGateway(0), List.of(request), (_, outcome) -> outcomes.add(outcome)));
        Source source = new Source(fixture.terminal, true, 100);
        runLoad(1, source);

        assertThat(outcomes).containsExactly(OVERLOADED);
        assertThat(fixture.guarantors.getFirst().requestedCount).isEqualTo(source.attemptedCount);
    }

    @Test
    void terminalThatStatesNoShareHasNoTimeToRepeatARefusedTap() {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(150));
        assertThat(fixture.submitPayment(payers.getFirst().signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
        PaymentRequest request =
                fixture.createRequest(payers.getFirst().signPayment()).withTimeoutMillis(120);
        long startMillis = fixture.getNowMillis();

        assertThat(fixture.submitPayment(0, request)).isEqualTo(OVERLOADED);
        assertThat(fixture.getNowMillis() - startMillis).isBetween(100L, 120L);
    }

    @Test
    void refusalForOverloadDoesNotMakeTheClientRepeatTheAdmittedPayments() {
        GatewayFixture small = new GatewayFixture(42, Map.of("min_payments_in_flight", 4, "max_payments_in_flight", 4));
        small.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(100));
        List<PaymentRequest> requests = Stream.generate(small.createPayer()::signPayment)
                .map(small::createRequest)
                .limit(8)
                .toList();
        Network network = small.simulation.addClientMachine("terminal").boot().getNetwork();

        CallResult<List<PaymentOutcome>> result = small.simulation.await(callback -> network.call(
                small.getGateway(0), GatewayMethods.SUBMIT_PAYMENTS, requests, GatewayFixture.LONG_TIMEOUT, callback));

        assertThat(result.getOrThrow()).containsOnly(PaymentOutcome.ACCEPTED, OVERLOADED);
    }

    private List<PaymentOutcome> submitAll(List<PaymentRequest> requests) {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        fixture.client.submitPayments(fixture.getGateway(0), requests, (_, outcome) -> outcomes.add(outcome));
        fixture.simulation.runUntil(() -> outcomes.size() == requests.size(), GatewayFixture.LONG_TIMEOUT);
        return outcomes;
    }

    /** Afterwards, the counts of each source cover this period only. */
    private void runLoad(int seconds, Source... sources) {
        for (Source source : sources) {
            source.attemptedCount = 0;
            source.acceptedCount = 0;
        }
        for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
            Arrays.stream(sources).forEach(Source::sendTick);
            fixture.simulation.runFor(Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND));
        }
        fixture.simulation.runFor(Duration.ofMillis(GatewayFixture.TIMEOUT_MILLIS + 1));
    }
}

package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;

/** The floors on 2k - n and the merchant's demand for extra votes. The committee is 3-of-5. */
class QuorumFloorTest {
    @Test
    void existingLockPaysAfterEveryChangeOfTheNetworkPolicy() {
        GatewayFixture fixture = new GatewayFixture(111);
        Payer payer = fixture.createPayer();
        for (Operation operation : List.of(
                new Operation.RegisterCommittee(new Committee(1, fixture.keys.committee.operators(), 4)),
                new Operation.SetMinBond(1_000_000_000),
                new Operation.SetMinQuorumOverlap(3),
                new Operation.RetireCommittee(0))) {
            fixture.submitOperation(operation, fixture.keys.issuerKey);
            fixture.runBatches(2);
            assertThat(fixture.submitPayment(payer.signPayment()))
                    .as("after %s", operation)
                    .isEqualTo(PaymentOutcome.ACCEPTED);
        }
    }

    @Test
    void committeeBelowTheAcquirersFloorPaysOnlyItsOwner() {
        GatewayFixture fixture = new GatewayFixture(111, Map.of("min_quorum_overlap", 3));
        Payer payer = fixture.createPayer();
        Payment payment = payer.signPayment();

        assertThat(fixture.submitPayment(payment).reason()).isEqualTo(RefusalCode.INSUFFICIENT_VOTES);
        assertThat(fixture.countRequestedVotes()).isZero();

        Payment toOwner = payer.signPayment(new Payee.Account(payer.key.getPublicKey()));
        assertThat(fixture.submitPayment(0, PaymentRequest.ofWallet(toOwner, 300)))
                .isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment));
        fixture.runBatches(3);
        assertThat(fixture.getBalance(payer.key)).isEqualTo(2 * PRICE);
    }

    @Test
    void transferBelowAFloorIsSettledButNotAccepted() {
        GatewayFixture fixture = new GatewayFixture(113, Map.of("min_quorum_overlap", 3));
        LockTerms terms = new LockTerms(
                fixture.keys.createKey().getPublicKey(),
                0,
                fixture.simulation.getWallMillis() + GatewayFixture.LOCK_LIFETIME_MILLIS);
        Payment transfer = fixture.createPayer().signPayment(new Payee.NewLock(terms));

        assertThat(fixture.submitPayment(0, PaymentRequest.ofWallet(transfer, 300)))
                .isEqualTo(PaymentOutcome.PENDING);

        fixture.runBatches(1);
        assertThat(fixture.getSpendStatus(transfer).certificate().outcome()).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void demandForMoreVotesThanThereAreUnconvictedMembersIsRefused() {
        GatewayFixture fixture = new GatewayFixture(112);
        Payer payer = fixture.createPayer();
        Function<Integer, PaymentOutcome> submitWithExtraVotes = extraVotes -> fixture.submitPayment(
                0, new PaymentRequest(fixture.terminal, payer.signPayment(), PRICE, 300, extraVotes, false));
        assertThat(submitWithExtraVotes.apply(3).refusal()).isEqualTo(RefusalCode.INSUFFICIENT_VOTES);
        assertThat(submitWithExtraVotes.apply(2)).isEqualTo(PaymentOutcome.ACCEPTED);

        Payment first = payer.signPayment();
        fixture.watchtowers
                .getFirst()
                .evidence
                .addAll(Evidence.extract(
                        fixture.keys.certify(first, 0), fixture.keys.certify(payer.signConflict(first), 0)));
        fixture.runBatches(1);

        assertThat(submitWithExtraVotes.apply(2).reason()).isEqualTo(RefusalCode.INSUFFICIENT_VOTES);
        assertThat(submitWithExtraVotes.apply(1)).isEqualTo(PaymentOutcome.ACCEPTED);
    }
}

package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

class SpendValidatorTest {
    private final TestNetwork network = new TestNetwork(1);
    private final SpendValidator validator = new SpendValidator(network.parameters);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 5000);
    private final Payment payment = network.createPayment(owner, lock, 0, 280);

    private RefusalCode validate(Certificate certificate) {
        return validator.validateCertificates(List.of(certificate), id -> network.committee)[0];
    }

    @Test
    void acceptsRangeUpToTheEndOfTheLock() {
        assertThat(validator.validatePayment(network.createPayment(owner, lock, 4999, 1)))
                .isSameAs(Validation.VALID);
        assertThat(validator.validatePayment(network.createPayment(owner, lock, 4999, 2)))
                .isSameAs(Validation.ofRefusal(RefusalCode.RANGE_OUT_OF_BOUNDS));
    }

    @Test
    void refusesLockOfAnotherOwner() {
        assertThat(validator.validatePayment(network.createPayment(network.createKey(), lock, 0, 1)))
                .isSameAs(Validation.ofRefusal(RefusalCode.LOCK_MISMATCH));
    }

    @Test
    void refusesLockThatTheInputDoesNotName() {
        Payment substituted = new Payment(payment.signedSpend(), List.of(network.createLock(owner, 5000)));
        assertThat(validator.validatePayment(substituted)).isSameAs(Validation.ofRefusal(RefusalCode.LOCK_MISMATCH));
    }

    @Test
    void refusesSpendThatNamesAnotherCommittee() {
        Spend valid = payment.spend();
        Spend spend = new Spend(network.networkId, valid.owner(), 1, valid.inputs(), valid.payee(), valid.paymentId());
        assertThat(validator.validatePayment(new Payment(spend.sign(owner), List.of(lock))))
                .isSameAs(Validation.ofRefusal(RefusalCode.LOCK_MISMATCH));
    }

    @Test
    void refusesUnconfirmedForgedAndUnrelatedProofs() {
        assertThat(validator.validatePayment(payment)).isSameAs(Validation.VALID);
        var sealed = (LockProof.BatchInclusion)
                network.prove(lock.lock(), SignedHeader.Status.SEALED).proof();
        var confirmed = (LockProof.BatchInclusion) lock.proof();
        SignedHeader relabelled = new SignedHeader(
                sealed.header().header(),
                SignedHeader.Status.CONFIRMED,
                sealed.header().signature());
        SignedHeader forged =
                SignedHeader.sign(network.networkId, confirmed.header().header(), SignedHeader.Status.CONFIRMED, owner);
        for (LockProof proof : List.of(
                sealed,
                new LockProof.BatchInclusion(sealed.path(), relabelled),
                new LockProof.BatchInclusion(confirmed.path(), forged),
                network.createLock(owner, 1).proof())) {
            Payment unproven = new Payment(payment.signedSpend(), List.of(new ProvenLock(lock.lock(), proof)));
            assertThat(validator.validatePayment(unproven))
                    .isSameAs(Validation.ofRefusal(RefusalCode.INVALID_LOCK_PROOF));
        }
    }

    @Test
    void reportsEachPaymentOfABatchSeparately() {
        Payment forged = new Payment(payment.spend().sign(network.createKey()), List.of(lock));
        Payment outOfBounds = network.createPayment(owner, lock, 5000, 1);
        assertThat(validator.validatePayments(List.of(outOfBounds, forged, payment)))
                .containsExactly(RefusalCode.RANGE_OUT_OF_BOUNDS, RefusalCode.INVALID_SIGNATURE, null);
    }

    @Test
    void requiresThresholdDistinctMembersWithValidVotes() {
        assertThat(validate(network.certify(payment, 0, 2, 4))).isNull();
        assertThat(validate(network.certify(payment, 0, 2, 2))).isEqualTo(RefusalCode.INSUFFICIENT_VOTES);
        Vote outsider = Vote.sign(network.networkId, payment.id(), owner);
        Vote forged = new SignedRoot(
                        network.committee.operators().get(4),
                        outsider.root().tree(),
                        outsider.root().signature())
                .getVote(0);
        List<Vote> votes = new ArrayList<>(network.certify(payment, 0, 2).votes());
        votes.addAll(List.of(outsider, forged));
        assertThat(validate(new Certificate(payment.signedSpend(), votes))).isEqualTo(RefusalCode.INSUFFICIENT_VOTES);
    }

    @Test
    void refusesCertificateWithoutTheOwnersSignatureEvenIfAllOperatorsVoted() {
        Certificate certificate = new Certificate(
                payment.spend().sign(network.createKey()),
                network.certify(payment, 0, 1, 2, 3, 4).votes());
        assertThat(validate(certificate)).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    }

    @Test
    void refusesCertificateOfUnknownCommittee() {
        assertThat(validator.validateCertificates(List.of(network.certify(payment, 0, 1, 2)), id -> null))
                .containsExactly(RefusalCode.UNKNOWN_COMMITTEE);
    }

    @Test
    void refusesCertificateReplayedOnAnotherNetwork() {
        Certificate replayed = Certificate.CODEC.decode(
                new NetworkId(Hash.ZERO), network.certify(payment, 0, 1, 2).encode());
        assertThat(validate(replayed)).isEqualTo(RefusalCode.INVALID_SIGNATURE);
    }

    @Test
    void rejectsUnsortedRepeatedAndOverflowingInputs() {
        Input low = new Input(Hash.ZERO, 0, Long.MAX_VALUE);
        Input high = new Input(new Hash(-1, 0, 0, 0), 0, 1);
        Spend valid = payment.spend();
        for (List<Input> inputs :
                List.of(List.<Input>of(), List.of(high, low), List.of(high, high), List.of(low, high))) {
            assertThatThrownBy(() ->
                            new Spend(network.networkId, valid.owner(), 0, inputs, valid.payee(), valid.paymentId()))
                    .isInstanceOf(IllegalArgumentException.class);
        }
    }

    @Test
    void rejectsThresholdWithoutStrictMajority() {
        assertThatThrownBy(() -> new Committee(0, network.committee.operators().subList(0, 4), 2))
                .hasMessage("threshold must be in [3, 4], got 2");
    }
}

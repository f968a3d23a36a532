package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;

class SignedLockProofTest {
    /** The last position in a batch after ten years. */
    private static final long LOCK_NUMBER = LockNumber.ofCertified(10_000_000, Integer.MAX_VALUE);

    private final TestNetwork network = new TestNetwork(1);
    private final SpendValidator validator = new SpendValidator(network.parameters);
    private final SigningKey ownerKey = network.createKey();

    @Test
    void encodesOneInputIn320BytesAndEightIn1200() {
        assertThat(createPayment(1).encode()).hasSizeLessThanOrEqualTo(320);
        Payment payment = createPayment(8);
        assertThat(payment.encode()).hasSizeLessThanOrEqualTo(1200);
        assertThat(copyPayment(payment)).isEqualTo(payment);
        assertThat(validator.validatePayment(copyPayment(payment))).isEqualTo(Validation.VALID);
    }

    @Test
    void refusesAlteredProofsBeforeAndAfterTheValidOneIsCached() {
        Payment valid = createPayment(1);
        Lock lock = valid.locks().getFirst().lock();
        Hash lockId = lock.computeId(network.networkId);
        var proof = (LockProof.LedgerSignature) valid.locks().getFirst().proof();
        List<Payment> payments = Stream.of(
                        new ProvenLock(lock, new LockProof.LedgerSignature(LOCK_NUMBER - 1, proof.signature())),
                        new ProvenLock(lock, proof),
                        new ProvenLock(
                                lock, LockProof.LedgerSignature.sign(network.networkId, lockId, LOCK_NUMBER, ownerKey)),
                        new ProvenLock(new Lock(lock.terms(), lock.amount() + 1, lock.fundingId()), proof))
                .map(proven -> network.createPayment(ownerKey, proven, 0, 1))
                .toList();
        for (int round = 0; round < 2; round++) {
            assertThat(validator.validatePayments(payments))
                    .containsExactly(
                            RefusalCode.INVALID_LOCK_PROOF,
                            null,
                            RefusalCode.INVALID_LOCK_PROOF,
                            RefusalCode.INVALID_LOCK_PROOF);
        }
        assertThat(validator.checkLocks(payments.getFirst()))
                .isEqualTo(Validation.ofRefusal(RefusalCode.INVALID_LOCK_PROOF));
    }

    @Test
    void refusesAnInvalidOwnerSignatureBesideValidProofs() {
        Payment valid = createPayment(3);
        Payment forged = new Payment(valid.spend().sign(network.createKey()), valid.locks());
        assertThat(validator.validatePayments(List.of(valid, forged, createPayment(2))))
                .containsExactly(null, RefusalCode.INVALID_SIGNATURE, null);
    }

    @Test
    void keepsMixedProofsAndMismatchedLocksThroughTheEncoding() {
        Payment payment = createPayment(2);
        Payment mixed = new Payment(
                payment.signedSpend(),
                List.of(
                        payment.locks().getFirst(),
                        network.prove(payment.locks().getLast().lock(), SignedHeader.Status.CONFIRMED)));
        Payment mismatched = new Payment(payment.signedSpend(), payment.locks().reversed());
        assertThat(validator.validatePayments(List.of(copyPayment(mixed), copyPayment(mismatched))))
                .containsExactly(null, RefusalCode.LOCK_MISMATCH);
    }

    private Payment copyPayment(Payment payment) {
        return Payment.CODEC.decode(network.networkId, payment.encode());
    }

    private Payment createPayment(int inputCount) {
        Map<Hash, ProvenLock> locksById = new TreeMap<>();
        while (locksById.size() < inputCount) {
            Lock lock = network.createLock(ownerKey, 100_000_000).lock();
            locksById.put(lock.computeId(network.networkId), network.signProof(lock, LOCK_NUMBER));
        }
        Spend spend = new Spend(
                network.networkId,
                ownerKey.getPublicKey(),
                0,
                locksById.keySet().stream()
                        .map(id -> new Input(id, 50_000_000, 50_000_000))
                        .toList(),
                new Payee.Account(network.issuerKey.getPublicKey()),
                PaymentId.createRandom(Long.MAX_VALUE, network.random));
        return new Payment(spend.sign(ownerKey), List.copyOf(locksById.values()));
    }
}

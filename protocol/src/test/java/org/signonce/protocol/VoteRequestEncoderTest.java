package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteRequestEncoder;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SignatureHint;
import org.signonce.protocol.crypto.SigningKey;

class VoteRequestEncoderTest {
    private final TestNetwork network = new TestNetwork(5);
    private final SigningKey owner = network.createKey();

    @Test
    void everySubsetDecodesToTheRequestThatTheOlderEntriesGive() {
        List<Payment> payments = IntStream.range(0, 70)
                .mapToObj(index -> createPayment(1 + index % Spend.MAX_INPUTS))
                .toList();
        VoteRequestEncoder encoder = VoteRequestEncoder.joinEncoders(List.of(
                new VoteRequestEncoder(network.networkId, payments.subList(0, 30)),
                new VoteRequestEncoder(network.networkId, List.of()),
                new VoteRequestEncoder(network.networkId, payments.subList(30, 70))));
        for (int round = 0; round < 100; round++) {
            BitSet indexes = drawIndexes(payments.size());
            BitSet prooflessIndexes = drawIndexes(payments.size());
            VoteRequest expected = new VoteRequest(
                    round,
                    indexes.stream()
                            .mapToObj(index -> prooflessIndexes.get(index)
                                    ? VoteRequest.withoutProofs(payments.get(index))
                                    : payments.get(index))
                            .toList());

            VoteRequest decoded = decodeRequest(encoder.encodeRequest(round, indexes, prooflessIndexes));

            assertThat(decoded).isEqualTo(expected);
            // The encoding also has the hints, which equality ignores.
            assertThat(decoded.encode()).isEqualTo(expected.encode());
        }
    }

    @Test
    void keepsALockThatDoesNotMatchItsInput() {
        Payment forged =
                new Payment(createPayment(1).signedSpend(), createPayment(1).locks());
        List<Payment> payments = List.of(createPayment(1), forged, VoteRequest.withoutProofs(createPayment(2)));
        BitSet indexes = BitSet.valueOf(new long[] {0b111});

        byte[] request = new VoteRequestEncoder(network.networkId, payments).encodeRequest(0, indexes, new BitSet());

        assertThat(decodeRequest(request).payments()).isEqualTo(payments);
    }

    @Test
    void entryWithoutAProofOmitsTheLockIdAndTheRepeatedTerms() {
        Payment payment = createPayment(1);
        BitSet indexes = BitSet.valueOf(new long[] {1});
        int olderByteCount = new VoteRequest(0, List.of(VoteRequest.withoutProofs(payment))).encode().length;

        assertThat(new VoteRequestEncoder(network.networkId, List.of(payment)).encodeRequest(0, indexes, indexes))
                .hasSize(olderByteCount - 68);
    }

    private VoteRequest decodeRequest(byte[] request) {
        return GuarantorMethods.VOTE.requestCodec().decode(network.networkId, request);
    }

    private BitSet drawIndexes(int count) {
        BitSet indexes = new BitSet();
        network.random.ints(count, 0, count).forEach(indexes::set);
        return indexes;
    }

    private Payment createPayment(int inputCount) {
        List<ProvenLock> locks = Stream.generate(() -> network.createLock(owner, 5000))
                .limit(inputCount)
                .map(lock -> network.random.nextBoolean() ? lock : network.signProof(lock.lock(), 1L << 40))
                .sorted(Comparator.comparing(lock -> lock.lock().computeId(network.networkId)))
                .toList();
        List<Input> inputs = new ArrayList<>();
        for (ProvenLock lock : locks) {
            inputs.add(new Input(lock.lock().computeId(network.networkId), network.random.nextInt(4000), 280));
        }
        SignedSpend signedSpend = new Spend(
                        network.networkId,
                        owner.getPublicKey(),
                        network.committee.id(),
                        inputs,
                        new Payee.Account(network.createKey().getPublicKey()),
                        PaymentId.createRandom(7, network.random))
                .sign(owner);
        if (network.random.nextBoolean()) {
            signedSpend.setHint(
                    new SignatureHint(Hash.createRandom(network.random), Hash.createRandom(network.random)));
        }
        return new Payment(signedSpend, locks);
    }
}

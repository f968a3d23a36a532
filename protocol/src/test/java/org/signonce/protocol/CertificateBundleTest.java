package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.SigningKey;

class CertificateBundleTest {
    private final TestNetwork network = new TestNetwork(2);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 5000);

    private List<Certificate> certifyTogether(int count) {
        List<Payment> payments = IntStream.range(0, count)
                .mapToObj(index -> network.createPayment(owner, lock, index, 1))
                .toList();
        VoteTree tree = VoteTree.build(
                network.networkId, payments.stream().map(Payment::id).toList());
        List<SignedRoot> roots = network.operatorKeys.stream()
                .limit(3)
                .map(key -> SignedRoot.sign(tree, key))
                .toList();
        return IntStream.range(0, count)
                .mapToObj(index -> new Certificate(
                        payments.get(index).signedSpend(),
                        roots.stream().map(root -> root.getVote(index)).toList()))
                .toList();
    }

    private List<Certificate> encodeAndDecode(List<Certificate> certificates) {
        return CertificateBundle.CODEC
                .decode(network.networkId, new CertificateBundle(certificates).encode())
                .certificates();
    }

    @Test
    void keepsEveryVoteValidThroughRepeatedPruningReorderingAndDuplication() {
        SpendValidator validator = new SpendValidator(network.parameters);
        for (int count = 1; count < 40; count++) {
            List<Certificate> certificates = certifyTogether(count);
            for (int round = 0; round < 3; round++) {
                List<Certificate> source = certificates;
                List<Certificate> selected = network.random
                        .ints(count, 0, count)
                        .mapToObj(source::get)
                        .toList();
                certificates = encodeAndDecode(selected);
                assertThat(certificates.stream().map(Certificate::signedSpend))
                        .isEqualTo(
                                selected.stream().map(Certificate::signedSpend).toList());
                assertThat(validator.validateCertificates(certificates, id -> network.committee))
                        .containsOnlyNulls();
            }
        }
    }

    @Test
    void hasTheSameRootAsAMerkleTreeWhosePathsAllVerify() {
        for (int count = 1; count < 70; count++) {
            List<Hash> values = Stream.generate(() -> Hash.createRandom(network.random))
                    .limit(count)
                    .toList();
            MerkleTree tree = MerkleTree.build(network.networkId, values);
            assertThat(VoteTree.build(network.networkId, values).getRoot()).isEqualTo(tree.getRoot());
            MerkleTree top = MerkleTree.buildAbove(network.networkId, List.of(Hash.ZERO, Hash.ZERO, tree.getRoot()));
            for (int index = 0; index < count; index++) {
                MerklePath path = tree.getPath(index).concat(top.getPath(2));
                assertThat(path.computeRoot(network.networkId, values.get(index)))
                        .isEqualTo(top.getRoot());
            }
        }
    }

    @Test
    void storesThreeVotesInUnder16BytesPerSpend() {
        List<Certificate> certificates = certifyTogether(128);
        int spendBytes = certificates.stream()
                .mapToInt(certificate -> certificate.signedSpend().encode().length)
                .sum();
        assertThat(new CertificateBundle(certificates).encode().length - spendBytes)
                .isLessThan(16 * 128);
    }

    @Test
    void neverAcceptsACertificateWithAFlippedBit() {
        SpendValidator validator = new SpendValidator(network.parameters);
        byte[] encoded = certifyTogether(5).get(2).encode();
        for (int index = 0; index < encoded.length; index++) {
            byte[] corrupted = encoded.clone();
            corrupted[index] ^= (byte) (1 << network.random.nextInt(8));
            Certificate certificate;
            try {
                certificate = Certificate.CODEC.decode(network.networkId, corrupted);
            } catch (DecodeException expected) {
                continue;
            }
            assertThat(validator.validateCertificates(List.of(certificate), id -> network.committee)[0])
                    .as("byte %d", index)
                    .isNotNull();
        }
    }
}

package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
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
        var signedTree = new SignedTree(tree, roots);
        boolean isShared = network.random.nextBoolean();
        return IntStream.range(0, count)
                .mapToObj(index -> new Certificate(
                        payments.get(index).signedSpend(),
                        isShared
                                ? VoteList.of(signedTree, index)
                                : roots.stream()
                                        .map(root -> root.getVote(index))
                                        .toList()))
                .toList();
    }

    private List<Certificate> encodeAndDecode(List<Certificate> certificates) {
        return CertificateBundle.CODEC
                .decode(network.networkId, new CertificateBundle(certificates).encode(network.random.nextBoolean()))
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
    void storesAWholeTreeInACompactBundleInConstantSpace() {
        List<Certificate> certificates = certifyTogether(1000);
        int spendBytes = certificates.stream()
                .mapToInt(certificate -> certificate.signedSpend().encode().length)
                .sum();
        assertThat(new CertificateBundle(certificates).encode(/* isCompact= */ true).length - spendBytes)
                .isLessThan(3 * (PublicKey.BYTES + Signature.BYTES) + 16);
    }

    /** Each operator votes for one of a few random subsets of the spends, and each bundle holds some of the certificates. */
    @Test
    void bothEncodingsAndTheScannerAgreeWithTheVotesThatWereCast() {
        for (int round = 0; round < 300; round++) {
            List<SignedSpend> spends = certifyTogether(1 + network.random.nextInt(40)).stream()
                    .map(Certificate::signedSpend)
                    .toList();
            List<VoteTree> trees = Stream.generate(() -> VoteTree.build(
                            network.networkId,
                            selectSome(spends).stream().map(SignedSpend::id).toList()))
                    .limit(1 + network.random.nextInt(3))
                    .toList();
            Map<Hash, List<Vote>> votesBySpend = new HashMap<>();
            Map<Hash, Long> expectedVoters = new HashMap<>();
            for (SigningKey key : network.operatorKeys) {
                SignedRoot root = SignedRoot.sign(trees.get(network.random.nextInt(trees.size())), key);
                for (int leaf = 0; leaf < root.tree().getLeafCount(); leaf++) {
                    Hash spendId = root.tree().getSpendId(leaf);
                    votesBySpend
                            .computeIfAbsent(spendId, _ -> new ArrayList<>())
                            .add(root.getVote(leaf));
                    expectedVoters.merge(spendId, getMask(key.getPublicKey()), Long::sum);
                }
            }
            List<Certificate> certificates = spends.stream()
                    .map(spend -> new Certificate(spend, votesBySpend.getOrDefault(spend.id(), List.of())))
                    .toList();
            for (int hop = 0; hop < 3; hop++) {
                boolean isCompact = network.random.nextBoolean();
                byte[] encoded = new CertificateBundle(selectSome(certificates)).encode(isCompact);
                certificates = CertificateBundle.CODEC
                        .decode(network.networkId, encoded)
                        .certificates();
                long[] scannedVoters = new ByteReader(network.networkId, encoded)
                        .readFully(reader -> VoterScanner.scanVoters(
                                reader,
                                isCompact,
                                CertificateBundle.readSpends(reader).size(),
                                this::getMask));
                for (int index = 0; index < certificates.size(); index++) {
                    Certificate certificate = certificates.get(index);
                    long expected = expectedVoters.getOrDefault(certificate.id(), 0L);
                    assertThat(certificate.findVoters(network.committee).bits()).isEqualTo(expected);
                    assertThat(scannedVoters[index]).isEqualTo(expected);
                    assertThat(certificate.votes())
                            .hasSize(Long.bitCount(expected))
                            .allMatch(vote -> vote.verify() && vote.spendId().equals(certificate.id()));
                }
            }
        }
    }

    @Test
    void storesARootOnceThatSeveralSignedTreesHold() {
        List<Certificate> whole = certifyTogether(8);
        List<SignedRoot> roots =
                whole.getFirst().votes().stream().map(Vote::root).toList();
        VoteTree tree = roots.getFirst().tree();
        List<SignedTree> signedTrees = List.of(new SignedTree(tree, roots), new SignedTree(tree, roots.subList(1, 3)));
        List<Certificate> decoded = decodeCompact(IntStream.range(0, 8)
                .mapToObj(index ->
                        new Certificate(whole.get(index).signedSpend(), VoteList.of(signedTrees.get(index % 2), index)))
                .toList());

        assertThat(decoded.stream()
                        .flatMap(certificate -> certificate.votes().stream())
                        .map(Vote::root)
                        .distinct())
                .hasSize(3);
        assertThat(decoded)
                .extracting(
                        certificate -> certificate.findVoters(network.committee).size())
                .containsExactly(3, 2, 3, 2, 3, 2, 3, 2);
    }

    @Test
    void yieldsEvidenceFromCompactBundles() {
        Certificate first = decodeCompact(certifyTogether(9)).get(4);
        Certificate second = decodeCompact(certifyTogether(6)).get(4);
        assertThat(Evidence.extract(first, second))
                .hasSize(3)
                .allMatch(evidence -> Evidence.CODEC
                        .decode(network.networkId, evidence.encode())
                        .verify());
    }

    @Test
    void neverAcceptsAllCertificatesOfACompactBundleWithAFlippedBit() {
        SpendValidator validator = new SpendValidator(network.parameters);
        byte[] encoded = new CertificateBundle(certifyTogether(7).subList(0, 5)).encode(/* isCompact= */ true);
        for (int index = 0; index < encoded.length; index++) {
            byte[] corrupted = encoded.clone();
            corrupted[index] ^= (byte) (1 << network.random.nextInt(8));
            List<Certificate> certificates;
            try {
                certificates = CertificateBundle.CODEC
                        .decode(network.networkId, corrupted)
                        .certificates();
            } catch (DecodeException expected) {
                continue;
            }
            assertThat(validator.validateCertificates(certificates, id -> network.committee))
                    .as("byte %d", index)
                    .anyMatch(refusal -> refusal != null);
        }
    }

    private List<Certificate> decodeCompact(List<Certificate> certificates) {
        return CertificateBundle.CODEC
                .decode(network.networkId, new CertificateBundle(certificates).encode(/* isCompact= */ true))
                .certificates();
    }

    private long getMask(PublicKey operator) {
        return 1L << network.committee.operators().indexOf(operator);
    }

    /** Keeps the order and the first value. */
    private <T> List<T> selectSome(List<T> values) {
        int omittedPercent = List.of(0, 5, 50).get(network.random.nextInt(3));
        return IntStream.range(0, values.size())
                .filter(index -> index == 0 || network.random.nextInt(100) >= omittedPercent)
                .mapToObj(values::get)
                .toList();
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

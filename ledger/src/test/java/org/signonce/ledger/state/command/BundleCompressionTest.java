package org.signonce.ledger.state.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.codec.DecodeException;

class BundleCompressionTest {
    private final TestNetwork network = new TestNetwork(1, 36, 60);

    @ParameterizedTest
    @ValueSource(ints = {15, 50, 75})
    void compressedCommandIsSmallerAndHoldsTheSameCertificates(int certificateCount) {
        CertificateBundle bundle = createBundle(certificateCount);
        MemberSet[] voters = new MemberSet[certificateCount];
        Arrays.fill(voters, MemberSet.ofAll(36));
        List<SignedSpend> spends =
                bundle.certificates().stream().map(Certificate::signedSpend).toList();

        byte[] logged = Command.SettleCertificates.create(bundle.encode(), /* isCompressed= */ true, spends, voters)
                .withAcquirerMark(true)
                .encode();

        var replayed = (Command.SettleCertificates) Command.CODEC.decode(network.networkId, logged);
        assertThat(replayed.encodedBundle()).isEqualTo(bundle.encode());
        assertThat(replayed.voters()).isEqualTo(voters);
        assertThat(replayed.isFromAcquirer()).isTrue();
        assertThat(Command.SettleCertificates.readCertificates(network.networkId, logged))
                .hasSize(certificateCount)
                .allMatch(
                        certificate -> certificate.findVoters(network.committee).size() == 36);
        assertThat(logged.length).isLessThan(bundle.encode().length * 4 / 5);
    }

    @Test
    void truncatedBundleDoesNotDecode() {
        byte[] compressed = BundleCompression.compressBundle(createBundle(1).encode());

        assertThatThrownBy(() -> BundleCompression.decompressBundle(Arrays.copyOf(compressed, compressed.length - 1)))
                .isInstanceOf(DecodeException.class);
    }

    /** Returns the half of a voted batch that belongs to one of two partitions. */
    private CertificateBundle createBundle(int certificateCount) {
        List<SignedSpend> spends = Stream.generate(network::createKey)
                .limit(2L * certificateCount)
                .map(owner -> network.createPayment(owner, network.createLock(owner, 1_000), 0, 280)
                        .signedSpend())
                .toList();
        VoteTree tree = VoteTree.build(
                network.networkId, spends.stream().map(SignedSpend::id).toList());
        List<SignedRoot> roots = network.operatorKeys.stream()
                .limit(36)
                .map(key -> SignedRoot.sign(tree, key))
                .toList();
        return new CertificateBundle(IntStream.range(0, certificateCount)
                .mapToObj(index -> new Certificate(
                        spends.get(index),
                        roots.stream().map(root -> root.getVote(index)).toList()))
                .toList());
    }
}

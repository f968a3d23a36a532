package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.crypto.SigningKey;

class EvidenceTest {
    private final TestNetwork network = new TestNetwork(3);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 5000);
    private final Certificate first = network.certify(network.createPayment(owner, lock, 100, 100), 0, 1, 2);

    @Test
    void namesExactlyTheSharedSignersAndSurvivesEncoding() {
        Certificate second = network.certify(network.createPayment(owner, lock, 199, 10), 1, 2, 3);
        List<Evidence> evidence = Evidence.extract(first, second);
        assertThat(evidence.stream().map(Evidence::operator))
                .isEqualTo(network.committee.operators().subList(1, 3));
        assertThat(Evidence.CODEC
                        .decode(network.networkId, evidence.getFirst().encode())
                        .verify())
                .isTrue();
    }

    @Test
    void findsNothingForAdjacentRangesAnotherLockOrTheSameSpend() {
        assertThat(Evidence.extract(first, network.certify(network.createPayment(owner, lock, 200, 10), 0)))
                .isEmpty();
        assertThat(Evidence.extract(
                        first,
                        network.certify(network.createPayment(owner, network.createLock(owner, 500), 100, 100), 0)))
                .isEmpty();
        assertThat(Evidence.extract(first, first)).isEmpty();
    }

    @Test
    void rejectsVoteForgedInAnHonestOperatorsName() {
        Certificate second = network.certify(network.createPayment(owner, lock, 100, 100), 4);
        SignedRoot root = second.votes().getFirst().root();
        Vote honest = first.votes().getFirst();
        Vote forged = new SignedRoot(honest.operator(), root.tree(), root.signature()).getVote(0);
        assertThat(new Evidence.DoubleVote(first.spend(), honest, second.spend(), forged).verify())
                .isFalse();
        assertThat(new Evidence.DoubleVote(first.spend(), honest, second.spend(), root.getVote(0)).verify())
                .isFalse();
    }
}

package org.signonce.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class CommitteeGuardTest {
    @Test
    void refusesACommitteeThatNeedsAConvictedVote() {
        var network = new TestNetwork(1, 4, 5);
        SigningKey owner = network.createKey();
        ProvenLock lock = network.createLock(owner, 100);
        List<Evidence> convictions = List.copyOf(Evidence.extract(
                network.certify(network.createPayment(owner, lock, 0, 10), 0),
                network.certify(network.createPayment(owner, lock, 0, 20), 0)));
        var registry = new Registry(List.of(network.committee), List.of(), List.of(), convictions);
        List<PublicKey> members = network.committee.operators().subList(0, 4);

        CommitteeGuard.requireQuorum(registry, new Committee(1, members, 3), "");
        assertThatThrownBy(() -> CommitteeGuard.requireQuorum(registry, new Committee(1, members, 4), ""))
                .hasMessageContaining("4-of-4");
    }
}

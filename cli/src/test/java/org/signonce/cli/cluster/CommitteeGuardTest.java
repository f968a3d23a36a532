package org.signonce.cli.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.PublicKey;

class CommitteeGuardTest {
    @Test
    void refusesACommitteeThatNeedsAnExcludedVote() {
        var network = new TestNetwork(1, 4, 5);
        Set<PublicKey> excludedOperators = Set.of(network.committee.operators().getFirst());
        List<PublicKey> members = network.committee.operators().subList(0, 4);

        CommitteeGuard.requireQuorum(excludedOperators, new Committee(1, members, 3), "");
        assertThatThrownBy(() -> CommitteeGuard.requireQuorum(excludedOperators, new Committee(1, members, 4), ""))
                .hasMessageContaining("4-of-4");
    }
}

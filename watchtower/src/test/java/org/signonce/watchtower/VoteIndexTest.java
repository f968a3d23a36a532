package org.signonce.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;

class VoteIndexTest {
    @Test
    void staysNearHalfOfTheShareByReleasingTheOldestBundles() {
        var network = new TestNetwork(1);
        var owner = network.createKey();
        var lock = network.createLock(owner, 1_000);
        var source = new ReportSource("acquirer", 400_000);
        var index = new VoteIndex(1, 1_000_000);
        List<Spend> spends = new ArrayList<>();

        for (int offset = 0; offset < 400; offset++) {
            spends.add(network.createPayment(owner, lock, offset, 1).spend());
            index.add(new VoteIndex.Bundle(new byte[1_000], true, source), 0, spends.getLast(), 1);
            index.advanceTick();
            assertThat(source.indexedBytes).isBetween(offset < 200 ? 0L : 190_000L, 200_000L);
        }

        assertThat(spends.subList(0, 200))
                .allMatch(spend -> index.findMatches(spend, 1).isEmpty());
        assertThat(spends.subList(240, 400))
                .allMatch(spend -> index.findMatches(spend, 1).size() == 1);
    }
}

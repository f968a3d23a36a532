package org.signonce.watchtower;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;

class VoteIndexTest {
    @Test
    void statementEntryIsKnownUntilItsBundleLeavesAndOnlyVotesFindIt() {
        var network = new TestNetwork(1);
        var owner = network.createKey();
        Spend spend = network.createPayment(owner, network.createLock(owner, 1_000), 0, 10)
                .spend();
        var source = new ReportSource("statements", 8_000);
        var index = new VoteIndex(1, 1_000_000);
        var entry = new Statement.Entry(0, 10, Statement.RELEASED);
        List<Statement> statements = network.operatorKeys.stream()
                .limit(3)
                .map(key -> Statement.sign(network.networkId, spend.inputs().getFirst(), List.of(entry), key))
                .toList();

        for (Statement statement : statements) {
            assertThat(index.containsStatementEntry(statement, entry)).isFalse();
            index.addStatementEntry(new VoteIndex.Bundle(new byte[1_500], true, source, true), statement, 0, 1);
        }

        assertThat(index.findMatches(spend, 1)).hasSize(3);
        assertThat(index.findDeniedVotes(statements.getFirst(), new Statement.Entry(0, 10, spend.id()), 1))
                .isEmpty();
        assertThat(index.containsStatementEntry(statements.getFirst(), new Statement.Entry(0, 9, Statement.RELEASED)))
                .isFalse();
        index.setTick(VoteIndex.TICKS_PER_RETENTION + 1);
        assertThat(statements)
                .map(statement -> index.containsStatementEntry(statement, entry))
                .containsExactly(false, true, true);
    }

    @Test
    void staysNearHalfOfTheShareByEvictingTheOldestBundles() {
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

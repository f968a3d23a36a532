package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;

/** Nodes that log the same votes start their checkpoints at different log sizes. */
class CheckpointJitterTest extends OperatorFixture {
    private static final long MIN_LOG_BYTES = 20_000;

    CheckpointJitterTest() {
        super(Map.of("checkpoint_min_log_bytes", MIN_LOG_BYTES, "checkpoint_bytes_per_second", 1 << 20));
    }

    @Test
    void startsTheCheckpointsOfAShardAtDifferentTimes() {
        List<String> nodeIds = getShard().getNodeIds();
        Map<String, Integer> firstCheckpointRounds = new HashMap<>();
        for (int round = 0; round < 200 && firstCheckpointRounds.size() < nodeIds.size(); round++) {
            Payment next = payments.createPayment(lock, round, 1);
            assertVoted(next, next, next);
            List<Long> previousBytes = nodeIds.stream().map(this::getLogBytes).toList();
            simulation.runFor(Duration.ofSeconds(4));
            for (int index = 0; index < nodeIds.size(); index++) {
                if (getLogBytes(nodeIds.get(index)) < previousBytes.get(index)) {
                    firstCheckpointRounds.putIfAbsent(nodeIds.get(index), round);
                }
            }
        }

        assertThat(firstCheckpointRounds).containsOnlyKeys(nodeIds);
        assertThat(Set.copyOf(firstCheckpointRounds.values())).hasSizeGreaterThan(1);
    }

    private long getLogBytes(String nodeId) {
        return (Long) operator.getNode(nodeId).getStatus().get("log_bytes");
    }
}

package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.ledger.LedgerMethods;

/** An operator whose spends do not settle, at its {@code max_table_bytes}. */
class TableLimitTest extends OperatorFixture {
    private static final long MAX_TABLE_BYTES = 20_000;
    private static final List<String> MEMBER_IDS = List.of("n0", "n1", "n2");

    TableLimitTest() {
        super(Map.of("max_table_bytes", MAX_TABLE_BYTES, "checkpoint_min_log_bytes", 1 << 30));
    }

    @Test
    void keepsVotingWithinTheLimitAndRestarts() {
        List<PaymentFactory.OwnedLock> locks = createLocks(40);
        for (int offset = 0; offset < 400; offset += 10) {
            assertVoted(spendEach(locks, offset));
        }
        MEMBER_IDS.forEach(nodeId -> assertThat(replayLog(nodeId)).isLessThan(MAX_TABLE_BYTES));

        restartNodes("n0", "n1", "n2");
        simulation.runFor(Duration.ofSeconds(1));
        moveShard("n1", "n2", "n3");

        for (int offset = 0; offset < 400; offset += 10) {
            assertRefused(RefusalCode.CONFLICT, spendEach(locks, offset));
        }
        assertVoted(spendEach(locks, 400));
    }

    @Test
    void logsTheCoalescingsOfTheSweep() {
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
        // 16,576 bytes, at which only the sweep coalesces.
        List<PaymentFactory.OwnedLock> locks = createLocks(28);
        for (int offset = 0; offset < 80; offset += 10) {
            assertVoted(spendEach(locks, offset));
        }

        simulation.runFor(Duration.ofSeconds(100));

        assertThat(replayLog("n0")).isLessThan(MAX_TABLE_BYTES / 2);
    }

    @Test
    void refusesNewLocksWhileTheLiveLocksFillTheTable() {
        List<PaymentFactory.OwnedLock> locks = new ArrayList<>();
        Payment lastVoted = payment;
        Payment refused = null;
        while (refused == null && locks.size() < 1_000) {
            PaymentFactory.OwnedLock newLock = payments.createLock();
            Payment next = payments.createPayment(newLock, 0, 10);
            if (requestVotes(List.of(next)).getFirst() instanceof VoteOutcome.Voted) {
                locks.add(newLock);
                lastVoted = next;
            } else {
                refused = next;
            }
        }
        assertThat(locks).hasSizeBetween(100, 200);
        assertRefused(RefusalCode.OVERLOADED, refused);
        assertVoted(lastVoted);
        assertVoted(spendEach(locks.subList(0, 1), 10));

        restartNodes("n0", "n1", "n2");
        simulation.runFor(Duration.ofSeconds(1));
        moveShard("n0", "n1", "n2");
        assertRefused(RefusalCode.OVERLOADED, refused);
        simulation.runFor(Duration.ofSeconds(70));

        assertVoted(refused);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
    }

    /** {@code n0} is the primary of one shard and a member of no other. {@code n1} is a backup of both shards. */
    @Test
    void backupOfTwoShardsStaysWithinTheLimit() {
        splitShard();
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(Duration.ofMillis(20));
        for (int round = 0; round < 60; round++) {
            requestVotes(spendEach(createLocks(10), 0));
        }

        assertThat(getTableBytes("n1")).isBetween(MAX_TABLE_BYTES * 9 / 10, MAX_TABLE_BYTES + 1_000);
        simulation.runFor(Duration.ofSeconds(10));
        assertRefused(RefusalCode.OVERLOADED, spendEach(createLocks(10), 0));

        // The backup coalesces its records, and then has room for more locks.
        simulation.runFor(Duration.ofSeconds(100));
        assertVoted(spendEach(createLocks(10), 0));
    }

    @Test
    void newMemberOfTwoShardsStaysWithinTheLimit() {
        reconfigure(new ReconfigurationPlan(
                List.of(getShard()),
                List.of(
                        new ReconfigurationPlan.Child(new KeyRange(0, PartitionKey.HASH_COUNT / 2), List.of("n0")),
                        new ReconfigurationPlan.Child(
                                new KeyRange(PartitionKey.HASH_COUNT / 2, PartitionKey.LIMIT), List.of("n1"))),
                10_000));
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(Duration.ofMillis(20));
        for (int round = 0; round < 60; round++) {
            requestVotes(spendEach(createLocks(10), 0));
        }
        assertThat(getTableBytes("n0")).isBetween(MAX_TABLE_BYTES / 2, MAX_TABLE_BYTES + 1_000);

        moveShard("n1");

        long memberBytes = getTableBytes("n1");
        expectFailure(
                "live locks that arrive in a failover exceed max_table_bytes",
                () -> assertThat(memberBytes).isLessThan(MAX_TABLE_BYTES + 1_000));
    }

    private long getTableBytes(String nodeId) {
        return operator.getMachine(nodeId)
                .getEnvironment()
                .getMetrics()
                .collectSamples()
                .get("signonce_guarantor_table_bytes")
                .longValue();
    }

    /** Returns the size of the table that the node's log describes, without a limit. */
    private long replayLog(String nodeId) {
        simulation.runFor(Duration.ofMillis(100));
        var machine = operator.addMachine("replay-" + nodeId);
        machine.replaceDisk(backUpDisk(nodeId));
        return LockStore.open(machine.boot(), simulation.getNetworkId(), Long.MAX_VALUE)
                .getTable()
                .getLiveBytes();
    }
}

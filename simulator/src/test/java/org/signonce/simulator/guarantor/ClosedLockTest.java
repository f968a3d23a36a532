package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.simulated.SimulatedDisk;

/** The operator votes for the coins 0 to 9 of each lock. Other operators' votes then consume the rest. */
class ClosedLockTest extends OperatorFixture {
    private final List<PaymentFactory.OwnedLock> locks = createLocks(20);

    @Test
    void votesForARetryDuringOneMinuteAndThenKeepsOnlyTheNumber() {
        assertVoted(payment);
        operator.closeLock(lock);
        simulation.runFor(Duration.ofSeconds(59));
        assertVoted(payment);

        simulation.runFor(Duration.ofSeconds(4));

        assertThat(getShard().getNodeIds())
                .allMatch(nodeId -> getLockCount(nodeId) == 0 && getClosedCount(nodeId) == 1);
        assertRefused(RefusalCode.CONFLICT, List.of(payment, conflictingPayment));
    }

    @Test
    void refusesWithoutTheLedgerThroughFailoversSplitsMergesAndCheckpoints() {
        closeLocks();
        disconnectLedger();

        restartWithEmptyDisk("n0");
        moveShard("n3", "n0", "n1");
        assertAllRefused();
        splitShard();
        assertAllRefused();
        mergeShards();
        assertAllRefused();
        for (int retry = 0; retry < 300; retry++) {
            assertVoted(payment);
        }
        simulation.runFor(Duration.ofSeconds(5));
        assertThat((Long) operator.getNode("n0").getStatus().get("log_bytes")).isLessThan(3_000);
        restartNodes("n0", "n1", "n2", "n3");
        moveShard("n0", "n1", "n2");

        assertAllRefused();
        assertVoted(spendEach(createLocks(20), 0));
    }

    @Test
    void refusesWhenAnOldDiskBringsBackSomeRecordsAndThenDeletesThemAgain() {
        assertVoted(spendEach(locks, 100));
        SimulatedDisk oldDisk = backUpDisk("n0");
        closeLocks();

        restartNode("n0", oldDisk);
        moveShard("n0", "n1", "n2");

        assertThat(getLockCount("n0")).isEqualTo(locks.size());
        var request = new VoteRequest(
                0, spendEach(locks, 0).stream().map(VoteRequest::withoutProofs).toList());
        assertThat(call("n0", GuarantorMethods.VOTE, request).getOrThrow().signature())
                .isNull();
        assertAllRefused();
        simulation.runUntil(() -> getLockCount("n0") == 0, Duration.ofSeconds(10));
    }

    @Test
    void refusesAfterReopening() {
        closeLocks();
        operator.getNodeIds().forEach(this::restartWithEmptyDisk);
        ReconfigurationPlan plan = ReconfigurationPlan.createFailover(getShard(), List.of("n0", "n1", "n2"));

        ReconfigurationResult result =
                simulation.await(callback -> reconfigurer.reopen(plan, operator.getLedgerHeight(), _ -> {}, callback));

        assertThat(result).isInstanceOf(ReconfigurationResult.Activated.class);
        assertRefused(RefusalCode.LOCK_EXPIRED, spendEach(locks, 0));
    }

    @Test
    void countsTheRefusalOfAReversedSpendAsAMark() {
        closeLocks();

        assertThat(markReversed(spendEach(locks, 500)))
                .allMatch(outcome -> outcome.isMark() && outcome instanceof VoteOutcome.Refused);

        simulation.runUntil(() -> getLockCount("n0") + getLockCount("n1") == 0, Duration.ofSeconds(70));
    }

    /** A gateway would take the name as proof that the settled payment has no certificate. */
    @Test
    void namesNoConflictingSpendAfterTheReversalOfAnotherSpendOfClosedCoins() {
        closeLocks();
        markReversed(spendEach(locks, 5));

        var request = new VoteRequest(0, spendEach(locks, 0));

        assertThat(call("n0", GuarantorMethods.VOTE, request).getOrThrow().refusals())
                .hasSameSizeAs(locks)
                .allMatch(refusal -> refusal.code() == RefusalCode.CONFLICT && refusal.conflictingSpendId() == null);
    }

    @Test
    void forgetsAClosedLockAfterItsFallbackTime() {
        var shortLock = payments.createLock(lock.ownerKey(), 0, 80_000);
        assertVoted(payments.createPayment(shortLock, 0, 10));
        operator.closeLock(shortLock);
        simulation.runFor(Duration.ofSeconds(79));
        assertThat(getClosedCount("n0")).isOne();

        simulation.runUntil(() -> getClosedCount("n0") + getClosedCount("n1") == 0, Duration.ofSeconds(10));

        assertRefused(RefusalCode.LOCK_EXPIRED, payments.createPayment(shortLock, 0, 10));
    }

    /** The locks close after the operator's own records have been coalesced, so only its audit can notice. */
    private void closeLocks() {
        assertVoted(spendEach(locks, 0));
        simulation.runFor(Duration.ofSeconds(70));
        locks.forEach(operator::closeLock);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(getShard().getNodeIds()).allMatch(nodeId -> getLockCount(nodeId) == 0);
    }

    private void disconnectLedger() {
        simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES)
                        || message.hasMethod(LedgerMethods.GET_CLOSED_LOCK_NUMBERS));
    }

    private void assertAllRefused() {
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 0));
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 500));
    }

    private long getClosedCount(String nodeId) {
        return (Long) operator.getNode(nodeId).getStatus().get("closed_lock_count");
    }
}

package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan.Child;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.runtime.Cancellable;

/** The spare {@code n3} follows the shard, and holds every record when it becomes a member. */
class StandbyCopyTest extends OperatorFixture {
    private static final int LOCK_COUNT = 40;
    private static final Duration COPY_DURATION = Duration.ofSeconds(5);

    private final List<PaymentFactory.OwnedLock> locks = createLocks(LOCK_COUNT);
    private long copiedLockCount;

    /** The locks that any node has read since the standby copy was complete. */
    private long pageLockCount;

    StandbyCopyTest() {
        super(Map.of("standby_min_lock_count", 20, "max_table_bytes", 30_000));
    }

    @BeforeEach
    void awaitStandbyCopy() {
        assertVoted(spendEach(locks, 0));
        simulation.runFor(COPY_DURATION);
        assertThat(getLockCount("n3")).isEqualTo(LOCK_COUNT);
        simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(MemberMethods.READ_PAGE)
                        .ifPresent(response ->
                                pageLockCount += response.page().locks().lockCount()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void readsOnlyTheChangesAfterAnyMemberFails(String failedNodeId) {
        List<PaymentFactory.OwnedLock> changedLocks = locks.subList(0, 5);
        List<Payment> lastPayments = spendEach(changedLocks, 10);
        assertVoted(lastPayments);
        operator.getMachine(failedNodeId).losePower();

        failOverToSpare(failedNodeId);

        assertThat(copiedLockCount).isLessThanOrEqualTo(changedLocks.size());
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
        assertRefused(RefusalCode.CONFLICT, spendEach(changedLocks, 15));
        assertVoted(lastPayments);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 600, 900, 5_000})
    void holdsTheRecordsOfABusyLockThatThePassesHaveDeferred(int idleMillis) {
        List<PaymentFactory.OwnedLock> busyLocks = locks.subList(0, 1);
        for (int offset = 10; offset <= 300; offset += 10) {
            assertVoted(spendEach(busyLocks, offset));
            simulation.runFor(Duration.ofMillis(100));
        }
        simulation.runFor(Duration.ofMillis(idleMillis));
        failOverToSpare("n2");
        assertThat(copiedLockCount).isLessThanOrEqualTo(idleMillis < COPY_DURATION.toMillis() ? 1 : 0);
        for (int offset = 15; offset <= 305; offset += 10) {
            assertRefused(RefusalCode.CONFLICT, spendEach(busyLocks, offset));
        }
    }

    @Test
    void copiesEverythingAfterTheSpareRestartsOnAnOldDisk() {
        var oldDisk = backUpDisk("n3");
        assertVoted(spendEach(locks, 10));
        simulation.runFor(COPY_DURATION);

        restartNode("n3", oldDisk);
        failOverToSpare("n0");

        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 15));
    }

    @Test
    void keepsItsRecordsThroughAPowerLossAfterTheFailover() {
        failOverToSpare("n0");

        restartNodes("n0", "n1", "n3");
        restartWithEmptyDisk("n2");
        moveShard("n3", "n1", "n0");

        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
    }

    @Test
    void startsAgainWhenManyOfItsLocksHaveClosed() {
        List<PaymentFactory.OwnedLock> closedLocks = locks.subList(0, 15);
        closedLocks.forEach(operator::closeLock);

        simulation.runFor(Duration.ofSeconds(90));

        assertThat(getLockCount("n3")).isEqualTo(LOCK_COUNT - closedLocks.size());
        failOverToSpare("n2");
        assertThat(copiedLockCount).isZero();
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
        assertRefused(RefusalCode.CONFLICT, spendEach(closedLocks, 500));
    }

    @Test
    void keepsNoCopyThatExceedsTheTableLimit() {
        // The members can hold this many locks only once they have coalesced the earlier records.
        for (int batch = 0; batch < 15; batch++) {
            simulation.runFor(Duration.ofSeconds(65));
            assertVoted(spendEach(createLocks(20), 0));
        }

        simulation.runFor(COPY_DURATION);

        assertThat(getLockCount("n3")).isZero();
    }

    @Test
    void keepsNoCopyOfASmallShard() {
        locks.subList(0, 25).forEach(operator::closeLock);

        simulation.runFor(Duration.ofSeconds(200));

        assertThat(getLockCount("n3")).isZero();
    }

    @Test
    void interruptsNoSlowMove() {
        assertVoted(spendEach(locks, 10));

        assertThat(reconfigure(ReconfigurationPlan.createMove(getShard(), List.of("n3", "n1", "n2"), 500)))
                .isInstanceOf(ReconfigurationResult.Activated.class);

        simulation.runFor(COPY_DURATION);
        assertThat(getLockCount("n0")).isEqualTo(LOCK_COUNT);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 15));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void makesTheTableOfAReplacedMemberTheStandbyCopy(String replacedNodeId) {
        failOverToSpare(replacedNodeId, Duration.ofMillis(50));
        List<PaymentFactory.OwnedLock> changedLocks = locks.subList(0, 5);
        assertVoted(spendEach(changedLocks, 10));

        failOver(List.of(replacedNodeId, "n3", replacedNodeId.equals("n2") ? "n1" : "n2"), Duration.ofSeconds(2));

        assertThat(copiedLockCount).isLessThanOrEqualTo(changedLocks.size());
        assertThat(pageLockCount).isLessThan(LOCK_COUNT);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
        assertRefused(RefusalCode.CONFLICT, spendEach(changedLocks, 15));
    }

    @Test
    void keepsTheCopyThroughASplitAMergeAndAChangeOfThePrimary() {
        long middleKey = PartitionKey.HASH_COUNT / 2;
        List<String> nodeIds = getShard().getNodeIds();
        reconfigure(new ReconfigurationPlan(
                List.of(getShard()),
                List.of(
                        new Child(new KeyRange(0, middleKey), nodeIds),
                        new Child(new KeyRange(middleKey, PartitionKey.LIMIT), nodeIds)),
                0));
        reconfigure(new ReconfigurationPlan(getMap().shards(), List.of(new Child(KeyRange.ALL, nodeIds)), 0));
        moveShard("n0", "n2", "n1");
        operator.getMachine("n1").losePower();

        failOverToSpare("n1");

        assertThat(pageLockCount).isZero();
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
    }

    /** The lower part is too small for passes of its own, so its position stays behind. */
    @Test
    void continuesAMergedCopyAtTheEarlierPosition() {
        long splitKey = PartitionKey.HASH_COUNT / 4;
        List<String> nodeIds = getShard().getNodeIds();
        reconfigure(new ReconfigurationPlan(
                List.of(getShard()),
                List.of(
                        new Child(new KeyRange(0, splitKey), nodeIds),
                        new Child(new KeyRange(splitKey, PartitionKey.LIMIT), nodeIds)),
                0));
        assertVoted(spendEach(locks, 10));
        simulation.runFor(COPY_DURATION);
        reconfigure(new ReconfigurationPlan(getMap().shards(), List.of(new Child(KeyRange.ALL, nodeIds)), 0));
        simulation.runFor(COPY_DURATION);

        failOverToSpare("n0");

        assertThat(copiedLockCount).isZero();
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 15));
    }

    /** The write reaches {@code n0} and {@code n1} only. Its repetition in the next epoch changes none of their records. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsARecordThatTheReplacedMemberHasMissedOnceItGetsAVote(boolean isRepeated) {
        Cancellable loss = simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE)
                        && message.destination()
                                .equals(operator.getMachine("n2").getEndpoint()));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        failOver(List.of("n0", "n3", "n1"), Duration.ofSeconds(2));
        loss.cancel();
        if (isRepeated) {
            assertVoted(payment);
        }

        failOver(List.of("n2", "n0", "n1"), Duration.ofSeconds(2));

        assertThat(pageLockCount).isLessThan(LOCK_COUNT);
        if (isRepeated) {
            assertRefused(RefusalCode.CONFLICT, conflictingPayment);
        } else {
            assertVoted(payment);
        }
    }

    /** Makes the spare the primary, so that its table decides the later votes. */
    private void failOverToSpare(String failedNodeId) {
        failOverToSpare(failedNodeId, Duration.ofSeconds(2));
    }

    private void failOverToSpare(String failedNodeId, Duration idleTime) {
        List<String> nodeIds = operator.getNodeIds().reversed().stream()
                .filter(nodeId -> !nodeId.equals(failedNodeId))
                .toList();
        failOver(nodeIds, idleTime);
    }

    private void failOver(List<String> nodeIds, Duration idleTime) {
        ReconfigurationResult result = simulation.await(callback -> reconfigurer.reconfigure(
                ReconfigurationPlan.createFailover(getShard(), nodeIds),
                progress -> copiedLockCount = progress.copiedLockCount(),
                callback));
        assertThat(result).isInstanceOf(ReconfigurationResult.Activated.class);
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(idleTime);
    }
}

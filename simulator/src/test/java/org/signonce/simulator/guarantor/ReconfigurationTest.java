package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationProgress;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.runtime.Cancellable;

/** Failover, repair, split, merge, move and reopen. */
class ReconfigurationTest extends OperatorFixture {

    @Test
    void failsAMoveToANodeThatLeavesTheMapBeforeTheActivation() {
        List<ReconfigurationResult> results = new ArrayList<>();
        Cancellable delay = simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(MemberMethods.INSTALL),
                        Duration.ofSeconds(1));
        reconfigurer.reconfigure(
                ReconfigurationPlan.createFailover(getShard(), List.of("n0", "n1", "n3")), _ -> {}, results::add);
        simulation.runFor(Duration.ofMillis(500));
        delay.cancel();

        operator.getShardMap()
                .createClient(driverEnvironment, "driver")
                .compareAndSet(getMap().withNodes(getMap().nodes().subList(0, 3)), _ -> {});
        simulation.runFor(TIMEOUT);

        assertThat(results).containsExactly(new ReconfigurationResult.Failed("n3", "the node is not in the shard map"));
    }

    @Test
    void keepsRecordsThroughASplitAndAMerge() {
        List<PaymentFactory.OwnedLock> locks = createLocks(40);
        assertVoted(spendEach(locks, 0));

        splitShard();
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
        assertVoted(spendEach(locks, 20));
        assertThat(getLockCount("n0") + getLockCount("n2")).isEqualTo(40);

        mergeShards();
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 25));
        assertVoted(spendEach(locks, 40));
        assertThat(getLockCount("n3")).isZero();
    }

    @Test
    void signsDuringAThrottledCopyAndCopiesOnlyTheChangesAfterTheSeal() {
        List<PaymentFactory.OwnedLock> locks = createLocks(60);
        assertVoted(spendEach(locks, 0));
        List<ReconfigurationProgress> progress = new ArrayList<>();
        List<ReconfigurationResult> results = new ArrayList<>();
        reconfigurer.reconfigure(
                ReconfigurationPlan.createMove(getShard(), List.of("n3", "n0", "n1"), 1_000),
                progress::add,
                results::add);

        simulation.runFor(Duration.ofSeconds(2));
        assertThat(getLockCount("n3")).isBetween(1L, 40L);
        assertVoted(spendEach(locks, 10));
        simulation.runUntil(() -> !results.isEmpty(), Duration.ofMinutes(1));

        ReconfigurationProgress atSeal = progress.stream()
                .filter(report -> report.step() == ReconfigurationProgress.Step.SEAL)
                .findFirst()
                .orElseThrow();
        assertThat(progress.getLast().copiedLockCount()).isEqualTo(atSeal.copiedLockCount());
        assertThat(((ReconfigurationResult.Activated) results.getFirst()).pauseMillis())
                .isLessThan(50);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 15));
    }

    @Test
    void failsOverWithoutWaitingForAPausedPrimaryWhichThenCannotSign() {
        assertVoted(payment);
        operator.getMachine("n0").pause();

        ReconfigurationResult result = tryMoveShard("n1", "n2", "n3");

        assertThat(((ReconfigurationResult.Activated) result).pauseMillis()).isLessThan(50);
        operator.getMachine("n0").resume();
        VoteRequest request = new VoteRequest(0, List.of(payments.createPayment(lock, 500, 1)));
        assertThat(call("n0", GuarantorMethods.VOTE, request).getOrThrow().signature())
                .isNull();
    }

    @ParameterizedTest
    @EnumSource(ReconfigurationProgress.Step.class)
    void recoversFromADriverThatStopsAtAnyStep(ReconfigurationProgress.Step lastStep) {
        assertVoted(payment);
        List<ReconfigurationProgress.Step> steps = new ArrayList<>();
        Cancellable attempt = reconfigurer.reconfigure(
                ReconfigurationPlan.createMove(getShard(), List.of("n3", "n1", "n2"), 1_000),
                progress -> steps.add(progress.step()),
                _ -> {});
        simulation.runUntil(() -> steps.contains(lastStep), TIMEOUT);
        attempt.cancel();
        simulation.runFor(Duration.ofMillis(100));

        moveShard("n2", "n3", "n0");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
        assertVoted(payment);
    }

    @Test
    void staysClosedWithOneDiskAndReopensOnlyForNewLocks() {
        assertVoted(payment);
        restartWithEmptyDisk("n0");
        restartWithEmptyDisk("n1");
        restartNodes("n2");
        assertThat(tryMoveShard("n0", "n1", "n2")).isInstanceOf(ReconfigurationResult.Unreadable.class);
        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);

        assertThat(reopenShard()).isInstanceOf(ReconfigurationResult.Activated.class);
        moveShard("n1", "n0", "n3");

        assertRefused(RefusalCode.LOCK_EXPIRED, conflictingPayment);
        PaymentFactory.OwnedLock newLock = payments.createLock(lock.ownerKey(), 7, 86_400_000);
        assertVoted(payments.createPayment(newLock, 0, 1));
        // The client omits the proof again after a while, and must resend it.
        simulation.runFor(Duration.ofSeconds(11));
        assertVoted(payments.createPayment(newLock, 1, 1));
    }

    @Test
    void refusesToReopenAShardThatHasItsRecords() {
        restartNodes("n0", "n1", "n2");

        assertThat(reopenShard()).isInstanceOf(ReconfigurationResult.Failed.class);

        assertThat(getShard().minLockHeight()).isZero();
    }

    private ReconfigurationResult reopenShard() {
        ReconfigurationPlan plan = ReconfigurationPlan.createFailover(getShard(), List.of("n0", "n1", "n3"));
        return simulation.await(callback -> reconfigurer.reopen(plan, 7, _ -> {}, callback));
    }
}

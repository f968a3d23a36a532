package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.member.InstallRequest;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;

/** Conditions of a vote or a deletion whose absence shows only together with a second fault, so each is tested directly. */
class VotePreconditionTest extends OperatorFixture {
    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void voteWaitsForTheFsyncOfEachMember(String nodeId) {
        operator.getMachine(nodeId).setDiskLatency(DelayRange.ofMillis(100, 100));
        long startNanos = simulation.getNowNanos();

        assertVoted(payment);

        assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isGreaterThan(Duration.ofMillis(100));
    }

    /** A second driver may install the same range and epoch on a process that the activated configuration does not name. */
    @Test
    void laterProcessOfABackupAcknowledgesNothing() {
        restartWithEmptyDisk("n2");
        call("n2", MemberMethods.INSTALL, new InstallRequest(getShard().getId(), List.of()))
                .getOrThrow();
        simulation.runFor(Duration.ofSeconds(2));

        assertRefused(RefusalCode.UNAVAILABLE, payment);
    }

    @Test
    void expiredLockIsKeptUntilEveryMemberHasTheFloor() {
        assertVoted(payments.createPayment(payments.createLock(lock.ownerKey(), 0, 5_000), 0, 10));
        operator.getMachine("n2").pause();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(List.of(getLockCount("n0"), getLockCount("n1"))).containsOnly(1L);

        operator.getMachine("n2").resume();
        simulation.runUntil(() -> getLockCount("n0") == 0, Duration.ofSeconds(20));
    }

    /** The new primary's disk knows the lock but not its newest record, and only a proof shows the lock's height. */
    @Test
    void reopenedShardNeedsTheProofOfALockThatItKnows() {
        assertVoted(payments.createPayment(lock, 500, 1));
        SimulatedDisk oldDisk = backUpDisk("n2");
        assertVoted(payment);
        restartWithEmptyDisk("n0");
        restartWithEmptyDisk("n1");
        restartNode("n2", oldDisk);
        ReconfigurationPlan plan = ReconfigurationPlan.createFailover(getShard(), List.of("n2", "n0", "n1"));
        ReconfigurationResult result = simulation.await(callback -> reconfigurer.reopen(plan, 7, _ -> {}, callback));
        assertThat(result).isInstanceOf(ReconfigurationResult.Activated.class);

        var request = new VoteRequest(0, List.of(VoteRequest.withoutProofs(conflictingPayment)));
        assertThat(call("n2", GuarantorMethods.VOTE, request).getOrThrow().refusals())
                .map(VoteRefusal::code)
                .containsExactly(RefusalCode.PROOF_REQUIRED);
    }
}

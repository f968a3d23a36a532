package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.LockPageResponse;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;

/** One test for each way in which sign-once signers have failed in production. */
class SignerIncidentsTest extends OperatorFixture {
    private boolean exportsNothing;

    @Override
    Environment decorateNode(Environment environment) {
        return Decorators.rewriteResponses(environment, MemberMethods.READ_PAGE, response -> {
            LockPage emptyPage = new LockPage(
                    new LogEntry.Locks(0, 0, new byte[0]), response.page().next());
            return exportsNothing
                    ? new LockPageResponse(
                            response.source(), response.state(), response.sequence(), emptyPage, response.summary())
                    : response;
        });
    }

    @Test
    void votesForOneOfTwoConflictingRequestsThatArriveBeforeEitherIsDurable() {
        operator.getMachine("n0").setDiskLatency(DelayRange.ofMillis(100, 100));
        List<VoteOutcome> outcomes = new ArrayList<>();

        client.requestVotes(operator.getOperatorKey(), List.of(payment), TIMEOUT, outcomes::addAll);
        client.requestVotes(operator.getOperatorKey(), List.of(conflictingPayment), TIMEOUT, outcomes::addAll);
        simulation.runUntil(() -> outcomes.size() == 2, TIMEOUT);

        assertThat(outcomes).filteredOn(VoteOutcome.Voted.class::isInstance).hasSize(1);
    }

    @Test
    void doesNotStartWithoutItsVolume() {
        SimulatedMachine machine = operator.getMachine("n0");
        machine.setHaltAllowed(true);

        restartNode("n0", new SimulatedDisk());

        assertThat(machine.getHaltReason().orElseThrow()).contains(MissingDataException.class.getSimpleName());
        assertThat(machine.getDisk().listFiles()).isEmpty();
    }

    @Test
    void doesNotStartWithACorruptRecord() {
        assertVoted(payment);
        assertVoted(payments.createPayment(lock, 500, 1));
        SimulatedMachine machine = operator.getMachine("n0");
        machine.setHaltAllowed(true);
        SimulatedDisk disk = backUpDisk("n0");
        disk.corruptByte(disk.listFiles().getFirst(), 100);

        restartNode("n0", disk);

        assertThat(machine.getHaltReason().orElseThrow()).contains(CorruptDataException.class.getSimpleName());
    }

    @Test
    void repairsItsLogWhileRunning() {
        assertVoted(payment);
        assertVoted(payments.createPayment(lock, 500, 1));
        List<String> nodeIds = List.of("n0", "n1", "n2");
        for (String nodeId : nodeIds) {
            SimulatedDisk disk = operator.getMachine(nodeId).getDisk();
            disk.corruptByte(disk.listFiles().getFirst(), 100);
        }

        simulation.runFor(Duration.ofSeconds(70));
        nodeIds.forEach(nodeId -> restartNode(nodeId, backUpDisk(nodeId)));

        moveShard("n0", "n1", "n2");
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void doesNotStartWithoutTheFirstSegmentOfItsLog() {
        assertVoted(spendEach(createLocks(100), 0));
        assertVoted(payment);
        assertVoted(payment);
        SimulatedMachine machine = operator.getMachine("n0");
        machine.setHaltAllowed(true);
        SimulatedDisk disk = backUpDisk("n0");
        disk.delete(disk.listFiles().getFirst());

        restartNode("n0", disk);

        assertThat(machine.getHaltReason().orElseThrow()).contains("its last checkpoint needs position 0");
    }

    @Test
    void catchesUpBeforeItVotesWithAnEmptyDisk() {
        assertVoted(payment);
        restartWithEmptyDisk("n0");
        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
        assertThat(operator.getNode("n0").isReady()).isFalse();

        moveShard("n0", "n1", "n2");

        assertThat(operator.getNode("n0").isReady()).isTrue();
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void neverTrustsARestoredDiskAlone() {
        SimulatedDisk oldDisk = backUpDisk("n0");
        assertVoted(payment);
        operator.getMachine("n1").kill();
        operator.getMachine("n2").kill();
        restartNode("n0", oldDisk);
        assertThat(tryMoveShard("n0", "n3")).isInstanceOf(ReconfigurationResult.Unreadable.class);
        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);

        operator.startNode("n1");
        moveShard("n0", "n1", "n3");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void doesNotSignFromACopiedDirectory() {
        SimulatedMachine duplicate = operator.addMachine("duplicate");
        duplicate.replaceDisk(backUpDisk("n0"));
        operator.startNode("n0", duplicate);
        assertVoted(payment);

        VoteResponse response = call(
                        duplicate.getEndpoint(), GuarantorMethods.VOTE, new VoteRequest(0, List.of(conflictingPayment)))
                .getOrThrow();

        assertThat(response.signature()).isNull();
    }

    @Test
    void refusesASpendWhoseRecordWasCoalesced() {
        assertVoted(payment);
        simulation.runFor(Duration.ofSeconds(1));
        assertVoted(IntStream.range(0, 24)
                .mapToObj(index -> payments.createPayment(lock, 100L + index, 1))
                .toList());
        assertVoted(payment);

        simulation.runFor(Duration.ofSeconds(63));

        assertRefused(RefusalCode.CONFLICT, List.of(payment, conflictingPayment));
        assertVoted(payments.createPayment(lock, 124, 100));
    }

    /** The nodes of this fixture keep 8 unsettled old records, and each of the two locks has 9. */
    @Test
    void keepsOldRecordsUpToItsLimitWhileTheLedgerIsUnreachable() {
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_SPENT_RANGES));
        List<Payment> oldestPayments = new ArrayList<>();
        for (var spentLock : List.of(lock, payments.createLock(lock.ownerKey(), 0, 3_600_000))) {
            List<Payment> batch = LongStream.range(0, 25)
                    .mapToObj(offset -> payments.createPayment(spentLock, offset, 1))
                    .toList();
            assertVoted(batch);
            oldestPayments.add(batch.getFirst());
        }

        simulation.runFor(Duration.ofSeconds(90));

        assertThat(requestVotes(oldestPayments))
                .filteredOn(VoteOutcome.Voted.class::isInstance)
                .hasSize(1);
    }

    @Test
    void refusesASpendOfADeletedLockAfterARestartWithoutTheLedger() {
        PaymentFactory.OwnedLock shortLock = payments.createLock(lock.ownerKey(), 0, 5_000);
        assertVoted(payments.createPayment(shortLock, 0, 10));
        simulation.runUntil(
                () -> getLockCount("n0") + getLockCount("n1") + getLockCount("n2") == 0, Duration.ofSeconds(20));
        simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.GET_TIME));

        restartNodes("n0", "n1", "n2", "n3");
        moveShard("n3", "n1", "n2");

        assertRefused(RefusalCode.LOCK_EXPIRED, payments.createPayment(shortLock, 0, 10));
    }

    @Test
    void losesNothingWhenAllNodesLosePowerRightAfterAReply() {
        for (int round = 0; round < 40; round++) {
            assertVoted(payments.createPayment(lock, round * 10L, 10));
            operator.getNodeIds().forEach(nodeId -> operator.getMachine(nodeId).losePower());
            operator.getNodeIds().forEach(operator::startNode);
            moveShard("n0", "n1", "n2");

            assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, round * 10L, 10));
        }
    }

    @Test
    void stopsWithoutAVoteWhenAnFsyncFails() {
        operator.getMachine("n1").getDisk().failNextSync();

        assertRefused(RefusalCode.UNAVAILABLE, payment);

        assertThat(operator.getMachine("n1").isRunning()).isFalse();
    }

    @Test
    void doesNotActivateAMigrationThatExportsNothing() {
        assertVoted(payment);
        exportsNothing = true;

        assertThat(tryMoveShard("n3", "n1", "n2"))
                .isInstanceOfSatisfying(
                        ReconfigurationResult.Failed.class,
                        failed -> assertThat(failed.message()).contains("lockCount=0"));

        exportsNothing = false;
        moveShard("n3", "n1", "n2");
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }
}

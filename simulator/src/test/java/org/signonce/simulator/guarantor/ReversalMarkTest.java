package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.ReplicateRequest;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** An operator that has marked a spend as reversed votes for it only to complete the reversal. */
class ReversalMarkTest extends OperatorFixture {

    @Test
    void refusesPlainVotesAfterTheMarkAndStillCompletesTheReversal() {
        Payment unseen = payments.createPayment(lock, 100, 100);
        assertVoted(payment);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(markReversed(List.of(payment, unseen)))
                    .allMatch(outcome -> outcome instanceof VoteOutcome.Voted voted
                            && voted.vote().verify());
            assertRefused(RefusalCode.REVERSED, List.of(payment, unseen));
        }
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
        assertVoted(payments.createPayment(lock, 200, 100));
    }

    @Test
    void refusesASettledSpendAlsoAfterItsIdIsForgotten() {
        List<Payment> batch = LongStream.range(0, 40)
                .mapToObj(index -> payments.createPayment(lock, 10 * index, 10))
                .toList();
        assertVoted(batch.subList(0, 39));
        batch.subList(0, 39).forEach(operator::settlePayment);
        simulation.runFor(Duration.ofSeconds(65));
        assertVoted(batch.getLast());
        operator.settlePayment(batch.getLast());

        List<VoteOutcome> outcomes = markReversed(List.of(batch.getFirst(), batch.getLast()));

        assertThat(outcomes).allMatch(VoteOutcome::isMark);
        assertThat(outcomes.getFirst()).isEqualTo(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
        assertRefused(RefusalCode.CONFLICT, batch.getFirst());
        assertRefused(RefusalCode.REVERSED, batch.getLast());
    }

    @Test
    void storesOneRecordForAnyNumberOfReversedSpendsOfOneCoin() {
        List<Payment> batch = Stream.generate(() -> payments.createPayment(lock, 0, 1))
                .limit(500)
                .toList();

        assertThat(markReversed(batch)).allMatch(VoteOutcome::isMark);

        assertThat(List.of("n0", "n1", "n2")).allMatch(nodeId -> getLockCount(nodeId) == 1);
        assertRefused(RefusalCode.REVERSED, batch.getFirst());
        assertRefused(RefusalCode.CONFLICT, batch.subList(1, batch.size()));
    }

    @Test
    void dropsAMarkWhenItsRecordCoalesces() {
        List<Payment> batch = LongStream.range(0, 40)
                .mapToObj(index -> payments.createPayment(lock, index, 1))
                .toList();
        markReversed(batch);
        batch.forEach(operator::settlePayment);
        simulation.runFor(Duration.ofSeconds(65));

        assertThat(getLockCount("n0")).isOne();
        assertThat(requestVotes(List.of(batch.getFirst())))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
    }

    /** The first configuration leaves the refusing record on n0 alone, and the second one is copied from n1. */
    @Test
    void replicatesTheRecordThatRefusesAReversedSpend() {
        call("n1", MemberMethods.SEAL, getShard());
        call("n2", MemberMethods.SEAL, getShard());
        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
        restartNodes("n0");
        moveShard("n0", "n1", "n2");

        assertThat(markReversed(List.of(payment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, conflictingPayment.id()));
        restartWithEmptyDisk("n0");
        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.CONFLICT, payment);
    }

    @Test
    void recordsNothingWithoutTheOwnersSignature() {
        Payment forged = new Payment(payment.spend().sign(payments.createKey()), payment.locks());

        assertThat(markReversed(List.of(forged))).noneMatch(VoteOutcome::isMark);

        assertVoted(conflictingPayment);
    }

    @Test
    void keepsTheSeparateMarkThatAnEarlierVersionStored() {
        List<Payment> batch = LongStream.range(0, 40)
                .mapToObj(index -> payments.createPayment(lock, index, 1))
                .toList();
        SpendRecord spend = SpendRecord.of(batch.getFirst());
        SpendRecord.Range range = spend.ranges().getFirst();
        LockKey markKey = LockKey.of(range.lock().partitionKey(), spend.spendId());
        var mark =
                new SpendRecord(Hash.ZERO, List.of(new SpendRecord.Range(markKey, range.fallbackTimeMillis(), 0, 1)));
        var request = new ReplicateRequest(
                getShard().getId(), getShard().members(), 0, new LogEntry.Spends(0, 0, List.of(mark, spend)));
        List.of("n0", "n1", "n2")
                .forEach(
                        nodeId -> call(nodeId, MemberMethods.REPLICATE, request).getOrThrow());

        markReversed(batch.subList(1, 39));
        batch.subList(0, 39).forEach(operator::settlePayment);
        simulation.runFor(Duration.ofSeconds(65));
        markReversed(batch.subList(39, 40));
        restartNodes("n0", "n1", "n2");
        moveShard("n3", "n1", "n2");

        assertThat(getLockCount("n3")).isEqualTo(2);
        assertRefused(RefusalCode.REVERSED, List.of(batch.getFirst(), batch.getLast()));
    }

    @Test
    void keepsMarksThroughCheckpointsRestartsSplitsAndMerges() {
        List<Payment> batch = spendEach(createLocks(40), 0);
        for (int attempt = 0; attempt < 10; attempt++) {
            markReversed(batch);
        }
        long initialLogBytes = (Long) operator.getNode("n1").getStatus().get("log_bytes");
        simulation.runFor(Duration.ofSeconds(10));
        assertThat((Long) operator.getNode("n1").getStatus().get("log_bytes")).isLessThan(initialLogBytes);

        restartWithEmptyDisk("n0");
        restartNodes("n1", "n2");
        moveShard("n3", "n0", "n1");
        assertRefused(RefusalCode.REVERSED, batch);
        splitShard();
        assertRefused(RefusalCode.REVERSED, batch);
        mergeShards();
        assertRefused(RefusalCode.REVERSED, batch);
    }

    @Test
    void answersNoMarkUntilItIsDurableOnAllMembers() {
        assertVoted(conflictingPayment);
        simulation
                .getNetwork()
                .blockLink(
                        operator.getMachine("n0").getEndpoint(),
                        operator.getMachine("n2").getEndpoint());

        assertThat(markReversed(List.of(payment, payments.createPayment(lock, 500, 1))))
                .noneMatch(VoteOutcome::isMark);
    }

    @Test
    void answersNoMarkFromAShardThatIsSealedDuringTheWrite() {
        assertVoted(conflictingPayment);
        call("n2", MemberMethods.SEAL, getShard());

        assertThat(markReversed(List.of(payment))).noneMatch(VoteOutcome::isMark);
    }

    @Test
    void marksNothingWithoutTheLedgersProofOfThatSpend() {
        VoteRequest request = new VoteRequest(0, List.of(payment));
        List<ReversalProof> forged =
                ReversalProof.signAll(simulation.getNetworkId(), List.of(payment.id()), lock.ownerKey());

        for (List<ReversalProof> proofs : List.of(forged, payments.proveReversals(List.of(conflictingPayment)))) {
            assertThat(call("n0", GuarantorMethods.MARK_REVERSED, new MarkRequest(request, proofs)))
                    .isInstanceOfSatisfying(
                            CallResult.Failure.class,
                            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.INVALID_ARGUMENT));
        }
        assertVoted(payment);
    }

    @Test
    void deletesAMarkWithItsLock() {
        Payment expiring = payments.createPayment(payments.createLock(payments.createKey(), 0, 20_000), 0, 1);
        markReversed(List.of(expiring));
        assertThat(getLockCount("n1")).isPositive();

        simulation.runFor(Duration.ofSeconds(30));

        assertThat(getLockCount("n1")).isZero();
        assertRefused(RefusalCode.LOCK_EXPIRED, expiring);
    }
}

package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.NodeStatus;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;

/** The behavior of a healthy shard, as a client sees it. */
class VotingTest extends OperatorFixture {
    @Test
    void votesAgainForARetryAndNamesTheConflictingSpend() {
        assertVoted(payment);
        assertVoted(payment, payment);

        assertThat(requestVotes(List.of(conflictingPayment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, payment.id()));
    }

    @Test
    void signsOnlyTheValidSpendsOfABatch() {
        Payment forged =
                new Payment(payments.createPayment(lock, 200, 10).spend().sign(payments.createKey()), payment.locks());
        Payment oversized = payments.createPayment(lock, 999_999, 2);
        Payment last = payments.createPayment(lock, 200, 10);

        List<VoteOutcome> outcomes = requestVotes(List.of(forged, payment, oversized, conflictingPayment, last));

        assertThat(outcomes.get(0)).isEqualTo(new VoteOutcome.Refused(0, RefusalCode.INVALID_SIGNATURE, null));
        assertThat(outcomes.get(2)).isEqualTo(new VoteOutcome.Refused(2, RefusalCode.RANGE_OUT_OF_BOUNDS, null));
        assertThat(outcomes.get(3)).isEqualTo(new VoteOutcome.Refused(3, RefusalCode.CONFLICT, payment.id()));
        Vote lastVote = ((VoteOutcome.Voted) outcomes.get(4)).vote();
        assertThat(lastVote.spendId()).isEqualTo(last.id());
        assertThat(lastVote.root().tree().getLeafCount()).isEqualTo(2);
        assertThat(lastVote.verify()).isTrue();
    }

    @Test
    void refusesALockWithTheProofOfAnother() {
        ProvenLock unproven = new ProvenLock(
                lock.provenLock().lock(), payments.createLock().provenLock().proof());

        assertRefused(RefusalCode.INVALID_LOCK_PROOF, new Payment(payment.signedSpend(), List.of(unproven)));

        assertThat(getLockCount("n0")).isZero();
    }

    @Test
    void sendsAProofOnlyUntilTheOperatorHasVotedForTheLock() {
        List<Boolean> sentProofs = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(GuarantorMethods.VOTE)) {
                sentProofs.add(VoteRequest.hasProofs(
                        message.decodeRequest(GuarantorMethods.VOTE).payments().getFirst()));
            }
        });

        assertVoted(payment);
        assertVoted(payments.createPayment(lock, 100, 10));

        assertThat(sentProofs).containsExactly(true, false);
    }

    @Test
    void checksAPaymentWithoutProofsAgainstAKnownLockAndItsTerms() {
        assertThat(requestWithoutProofs(payment)).containsExactly(RefusalCode.PROOF_REQUIRED);
        assertVoted(payment);
        Lock enlargedLock = new Lock(
                lock.provenLock().lock().terms(),
                2_000_000,
                lock.provenLock().lock().fundingId());
        Payment oversized = payments.createPayment(lock, 1_500_000, 1);

        assertThat(requestWithoutProofs(oversized)).containsExactly(RefusalCode.RANGE_OUT_OF_BOUNDS);
        assertThat(requestWithoutProofs(new Payment(
                        oversized.signedSpend(),
                        List.of(new ProvenLock(enlargedLock, lock.provenLock().proof())))))
                .containsExactly(RefusalCode.LOCK_MISMATCH);
    }

    @Test
    void refusalOfAnUnsignedPaymentDoesNotShowWhetherItsLockHasPaid() {
        var unproven = new ProvenLock(
                lock.provenLock().lock(), payments.createLock().provenLock().proof());
        var unsigned = new Payment(
                new SignedSpend(
                        payments.createPayment(lock, 500, 1).spend(),
                        payment.signedSpend().signature()),
                List.of(unproven));

        for (int round = 0; round < 2; round++) {
            assertThat(requestWithoutProofs(unsigned)).containsExactly(RefusalCode.INVALID_SIGNATURE);
            assertRefused(RefusalCode.INVALID_SIGNATURE, unsigned);
            assertVoted(payment);
        }
    }

    @Test
    void asksForTheProofOfAPaymentThatFollowsOneOfAnotherShard() {
        splitShard();
        Map<Boolean, List<Payment>> paymentsByIsLocal = spendEach(createLocks(40), 0).stream()
                .collect(Collectors.partitioningBy(
                        sent -> getShard().range().contains(sent.spend().partitionKey())));
        List<Payment> sent = List.of(
                paymentsByIsLocal.get(false).getFirst(),
                VoteRequest.withoutProofs(paymentsByIsLocal.get(true).getFirst()),
                paymentsByIsLocal.get(true).getLast());

        assertThat(call("n0", GuarantorMethods.VOTE, new VoteRequest(0, sent))
                        .getOrThrow()
                        .refusals())
                .containsExactly(
                        new VoteRefusal(0, RefusalCode.WRONG_SHARD, null),
                        new VoteRefusal(1, RefusalCode.PROOF_REQUIRED, null));
    }

    private List<RefusalCode> requestWithoutProofs(Payment sent) {
        VoteRequest request = new VoteRequest(0, List.of(VoteRequest.withoutProofs(sent)));
        return call("n0", GuarantorMethods.VOTE, request).getOrThrow().refusals().stream()
                .map(VoteRefusal::code)
                .toList();
    }

    @Test
    void keepsTheNewestRecordExactWhenTheClockStepsBack() {
        assertVoted(IntStream.range(0, 16)
                .mapToObj(index -> payments.createPayment(lock, index, 1))
                .toList());
        Payment newest = payments.createPayment(lock, 16, 1);
        operator.getMachine("n0").setWallClockOffset(Duration.ofDays(-1));
        assertVoted(newest);

        simulation.runFor(Duration.ofSeconds(2));
        moveShard("n1", "n2", "n3");

        assertVoted(newest);
    }

    @Test
    void recordsTheInputsOfASpendAllOrNone() {
        PaymentFactory.OwnedLock secondLock = payments.createLock(lock.ownerKey(), 0, 86_400_000);
        assertVoted(payment);

        assertRefused(RefusalCode.CONFLICT, payments.createPayment(List.of(lock, secondLock), 0, 100));

        assertVoted(payments.createPayment(secondLock, 0, 100));
    }

    @Test
    void acceptsSpendsInAnyOrderAndReportsTheHighestOffset() {
        assertVoted(payments.createPayment(lock, 500, 20));
        assertVoted(payment);
        OffsetRequest request = new OffsetRequest(payment.spend().partitionKey(), List.of(lock.id(), Hash.ZERO));

        CallResult<List<Long>> offsets =
                simulation.await(callback -> client.getOffsets(operator.getOperatorKey(), request, TIMEOUT, callback));

        assertThat(offsets.getOrThrow()).containsExactly(520L, 0L);
    }

    @Test
    void splitsAListThatExceedsOneRequest() {
        assertVoted(IntStream.range(0, VoteRequest.MAX_PAYMENTS + 1)
                .mapToObj(index -> payments.createPayment(lock, index, 1))
                .toList());
    }

    @Test
    void followsARedirectAfterAMove() {
        assertVoted(payment);

        assertThat(tryMoveShard("n3", "n1", "n2")).isInstanceOf(ReconfigurationResult.Activated.class);

        assertVoted(payment);
    }

    @Test
    void findsTheNewPrimaryWhenTheCachedOneIsDead() {
        operator.getMachine("n0").kill();
        assertThat(tryMoveShard("n1", "n2", "n3")).isInstanceOf(ReconfigurationResult.Activated.class);

        assertRefused(RefusalCode.UNAVAILABLE, payment);
        simulation.runFor(Duration.ofMillis(20));

        assertVoted(payment);
    }

    @Test
    void doesNotVoteWhileABackupIsUnreachableAndResumesByItself() {
        simulation.getNetwork().isolate(List.of(operator.getMachine("n2").getEndpoint()));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        simulation.runFor(Duration.ofSeconds(1));
        NodeStatus status = call("n0", MemberMethods.STATUS, Empty.INSTANCE).getOrThrow();
        assertThat(status.replicas().getFirst().stalledNodeIds()).containsExactly("n2");

        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(1));

        assertVoted(payment);
    }

    @Test
    void servesOtherClientsWhileOneFillsTheQueue() {
        operator.getMachine("n0").setOffloadLatency(DelayRange.ofMillis(50, 50));
        GuarantorClient greedyClient =
                new GuarantorClient(simulation.addClientMachine("greedy").boot(), operator.getDirectory());
        List<VoteOutcome> greedyOutcomes = new ArrayList<>();
        List<Payment> repeated = Collections.nCopies(64, payments.createPayment(payments.createLock(), 0, 1));
        for (int count = 0; count < 40; count++) {
            greedyClient.requestVotes(operator.getOperatorKey(), repeated, TIMEOUT, greedyOutcomes::addAll);
        }
        simulation.runFor(Duration.ofMillis(10));

        assertVoted(payment);

        assertThat(greedyOutcomes).contains(new VoteOutcome.Refused(0, RefusalCode.OVERLOADED, null));
    }

    @Test
    void floodOfAnonymousConnectionsDelaysNoGateway() {
        operator.getMachine("n0").setOffloadLatency(DelayRange.ofMillis(50, 50));
        var gateway = new GuarantorClient(
                simulation.addMachine(new Endpoint("acquirer", "gateway", 7000)).boot(), operator.getDirectory());
        List<VoteOutcome> outcomes = new ArrayList<>();
        gateway.requestVotes(operator.getOperatorKey(), List.of(payment), TIMEOUT, outcomes::addAll);
        simulation.runUntil(() -> !outcomes.isEmpty(), TIMEOUT);
        List<Payment> repeated = Collections.nCopies(64, payments.createPayment(payments.createLock(), 0, 1));
        for (int index = 0; index < 300; index++) {
            // The small requests take the space that the large ones leave.
            new GuarantorClient(simulation.addClientMachine("flooder-" + index).boot(), operator.getDirectory())
                    .requestVotes(
                            operator.getOperatorKey(), repeated.subList(0, index < 40 ? 64 : 1), TIMEOUT, _ -> {});
        }
        simulation.runFor(Duration.ofMillis(20));

        gateway.requestVotes(
                operator.getOperatorKey(), List.of(payments.createPayment(lock, 100, 1)), TIMEOUT, outcomes::addAll);
        simulation.runFor(Duration.ofMillis(300));

        assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(VoteOutcome.Voted.class);
    }

    @Test
    void boundsTheLogAndRecoversFromACheckpoint() {
        List<PaymentFactory.OwnedLock> locks = createLocks(5);
        List<Payment> batch = spendEach(locks, 0);
        for (int count = 0; count < 100; count++) {
            assertVoted(batch);
        }
        long logBytesBefore = (Long) operator.getNode("n1").getStatus().get("log_bytes");

        simulation.runFor(Duration.ofSeconds(4));

        assertThat((Long) operator.getNode("n1").getStatus().get("log_bytes")).isLessThan(logBytesBefore / 10);
        assertThat(operator.getMachine("n1").getDisk().listFiles())
                .filteredOn(name -> name.endsWith(".log"))
                .hasSizeLessThan(3);
        restartNodes("n0", "n1", "n2");
        moveShard("n0", "n1", "n2");
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
        assertVoted(batch);
    }
}

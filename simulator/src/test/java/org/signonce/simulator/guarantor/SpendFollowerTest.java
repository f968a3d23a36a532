package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.runtime.Cancellable;

/** One operator records the ledger's spends, whatever happens to its shards. */
class SpendFollowerTest extends OperatorFixture {
    private static final Duration POLL_DELAY = Duration.ofSeconds(1);

    @Test
    void refusesSettledCoinsAndStillVotesForTheirSpend() {
        settle(List.of(payment));

        assertThat(requestVotes(List.of(conflictingPayment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, payment.id()));
        assertVoted(payment);
    }

    @Test
    void refusesBothSpendsOfARaceInWhichItVotedForTheLoser() {
        assertVoted(conflictingPayment);

        settle(List.of(payment));

        assertRefused(RefusalCode.CONFLICT, List.of(payment, conflictingPayment));
    }

    @Test
    void learnsAPageThatNeedsSeveralWrites() {
        List<Payment> batch = LongStream.range(0, 2_500)
                .mapToObj(index -> payments.createPayment(lock, 2 * index, 1))
                .toList();
        operator.setFeedPageRanges(SpendFeedPage.MAX_RANGES);

        settle(batch);

        assertRefused(
                RefusalCode.CONFLICT,
                LongStream.of(0, 1_023, 1_024, 2_499)
                        .mapToObj(index -> payments.createPayment(lock, 2 * index, 1))
                        .toList());
    }

    @Test
    void learnsASpendThatOverlapsThousandsOfRecords() {
        voteForSingleCoins(1_500);

        settle(List.of(payments.createPayment(lock, 0, 4_000)));

        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 3_999, 1));
    }

    @Test
    void boundsEachCommitOfAReleaseThatOverlapsThousandsOfRecords() {
        voteForSingleCoins(5_000);
        List<Integer> commitSizes = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(MemberMethods.REPLICATE)) {
                commitSizes.add(message.decodeRequest(MemberMethods.REPLICATE)
                        .entry()
                        .spends()
                        .size());
            }
        });
        operator.setFeedPageRanges(SpendFeedPage.MAX_RANGES);

        for (long offset = 0; offset < 10_000; offset += 1_000) {
            operator.releaseCoins(payments.signOrder(lock, offset, 1_000));
        }
        simulation.runFor(POLL_DELAY.multipliedBy(3));

        assertThat(commitSizes).isNotEmpty().allMatch(size -> size <= 4_096);
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 9_999, 1));
    }

    private void voteForSingleCoins(int count) {
        // Mark bits are enabled after the first poll of the other nodes.
        simulation.runFor(POLL_DELAY.multipliedBy(3));
        for (long first = 0; first < count; first += 500) {
            assertVoted(LongStream.range(first, first + 500)
                    .mapToObj(index -> payments.createPayment(lock, 2 * index, 1))
                    .toList());
        }
    }

    @Test
    void writesNothingForSpendsThatItVotedFor() {
        List<Payment> batch = spendEach(createLocks(20), 0);
        assertVoted(batch);
        List<SpendRecord> replicated = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(MemberMethods.REPLICATE)) {
                replicated.addAll(
                        message.decodeRequest(MemberMethods.REPLICATE).entry().spends());
            }
        });

        settle(batch);

        assertThat(replicated).isEmpty();
    }

    @Test
    void resumesFromItsProgressAfterASplitAMergeAndARestartOfAllNodes() {
        List<PaymentFactory.OwnedLock> locks = createLocks(20);
        settle(spendEach(locks, 0));
        simulation.runFor(Duration.ofSeconds(7));
        List<Long> queriedIndexes = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(SpendFeedMethods.READ_SPEND_FEED)) {
                queriedIndexes.add(message.decodeRequest(SpendFeedMethods.READ_SPEND_FEED)
                        .cursor()
                        .next()
                        .index());
            }
        });

        splitShard();
        settle(spendEach(locks, 10));
        mergeShards();
        settle(spendEach(locks, 20));
        restartNodes("n0", "n1", "n2", "n3");
        moveShard("n3", "n1", "n2");
        settle(spendEach(locks, 30));

        for (long offset = 0; offset < 40; offset += 10) {
            assertRefused(RefusalCode.CONFLICT, spendEach(locks, offset));
        }
        assertThat(queriedIndexes).isNotEmpty().allMatch(index -> index >= locks.size());
    }

    /** The follower skips the spend as written, although its write has failed. */
    @Test
    void replicatesASettledSpendWhoseVoteFailed() {
        Cancellable loss = simulation.getNetwork().dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        settle(List.of(payment));
        loss.cancel();
        simulation.runFor(Duration.ofSeconds(4));

        operator.getMachine("n0").losePower();
        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    /** The primary's table holds the spend from a write of the previous configuration that reached no backup. */
    @Test
    void replicatesASettledSpendThatOnlyThePrimaryInherited() {
        Cancellable loss = simulation.getNetwork().dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        call("n0", MemberMethods.SEAL, getShard());
        loss.cancel();
        moveShard("n0", "n1", "n2");
        settle(List.of(payment));
        simulation.runFor(Duration.ofSeconds(2));

        operator.getMachine("n0").losePower();
        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void readsOnePageAheadAndClaimsNoProgressForIt() {
        List<PaymentFactory.OwnedLock> locks = createLocks(30);
        operator.setFeedPageRanges(8);
        List<Long> queriedIndexes = new ArrayList<>();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(SpendFeedMethods.READ_SPEND_FEED)) {
                queriedIndexes.add(message.decodeRequest(SpendFeedMethods.READ_SPEND_FEED)
                        .cursor()
                        .next()
                        .index());
            }
        });
        Cancellable loss = simulation.getNetwork().dropMessages(message -> message.hasMethod(MemberMethods.REPLICATE));

        settle(spendEach(locks, 0));
        simulation.runFor(Duration.ofSeconds(7));

        assertThat(queriedIndexes).containsOnly(0L, 8L);
        operator.getMachine("n0").losePower();
        loss.cancel();
        moveShard("n1", "n2", "n3");
        simulation.runFor(POLL_DELAY);
        assertRefused(RefusalCode.CONFLICT, spendEach(locks, 5));
    }

    @Test
    void catchesUpBeforeItVotesAfterAPause() {
        operator.getMachine("n0").pause();
        simulation.runFor(POLL_DELAY);
        spendEach(createLocks(30), 0).forEach(operator::settlePayment);
        operator.settlePayment(payment);
        simulation.runFor(Duration.ofSeconds(5));
        simulation.schedule(
                Duration.ofMillis(10), () -> operator.getMachine("n0").resume());

        assertThat(requestVotes(List.of(conflictingPayment))).hasOnlyElementsOfType(VoteOutcome.Refused.class);
        simulation.runFor(POLL_DELAY);
        assertVoted(payment);
    }

    @Test
    void refusesSettledCoinsDuringALongCatchUp() {
        startLongCatchUp();

        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);

        finishCatchUp();
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
        assertVoted(payment);
    }

    @Test
    void nextPrimaryContinuesALongCatchUp() {
        startLongCatchUp();

        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
    }

    @Test
    void votesOnceTheLedgerFailsDuringALongCatchUp() {
        startLongCatchUp();

        dropFeedMessages();
        simulation.runFor(Duration.ofSeconds(2));

        assertVoted(payment);
    }

    @Test
    void refusesSettledCoinsOnceTheLedgerIsReachableAgain() {
        Cancellable loss = dropFeedMessages();
        settleBacklog();
        simulation.runFor(Duration.ofSeconds(10));
        loss.cancel();
        simulation.runFor(Duration.ofSeconds(7));

        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);

        finishCatchUp();
        assertVoted(payment);
    }

    @Test
    void refusesSettledCoinsFromTheFirstPageAfterAPartition() {
        Cancellable loss = dropFeedMessages();
        settleBacklog();
        simulation.runFor(Duration.ofSeconds(10));
        loss.cancel();
        simulation.runFor(Duration.ofSeconds(2));

        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
    }

    @Test
    void successorOfAPrimaryThatWasCutOffFromTheLedgerRefusesSettledCoins() {
        simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(SpendFeedMethods.READ_SPEND_FEED)
                        && message.source().equals(operator.getMachine("n0").getEndpoint()));
        settleBacklog();
        simulation.runFor(Duration.ofSeconds(10));

        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.UNAVAILABLE, conflictingPayment);
    }

    /** A silent ledger must not stop votes. */
    @Test
    void votesForSettledCoinsOnlyUntilTheLedgerAnswers() {
        Cancellable loss = dropFeedMessages();
        operator.settlePayment(payments.createPayment(lock, 2_000, 2));
        simulation.runFor(Duration.ofSeconds(10));

        assertVoted(List.of(payments.createPayment(lock, 2_000, 1)));

        loss.cancel();
        simulation.runFor(Duration.ofSeconds(5));
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 2_001, 1));
    }

    private Cancellable dropFeedMessages() {
        return simulation.getNetwork().dropMessages(message -> message.hasMethod(SpendFeedMethods.READ_SPEND_FEED));
    }

    private void settleBacklog() {
        operator.setFeedPageRanges(1);
        Collections.nCopies(20_000, payments.createPayment(lock, 1_000, 1)).forEach(operator::settlePayment);
        operator.settlePayment(payment);
    }

    private void startLongCatchUp() {
        operator.getMachine("n0").pause();
        settleBacklog();
        simulation.runFor(Duration.ofSeconds(5));
        operator.getMachine("n0").resume();
        simulation.runFor(Duration.ofSeconds(6));
    }

    private void finishCatchUp() {
        operator.setFeedPageRanges(SpendFeedPage.MAX_RANGES);
        simulation.runFor(POLL_DELAY);
    }

    @Test
    void votesWithoutDelayWhileTheLedgerIsSilent() {
        dropFeedMessages();

        for (int index = 0; index < 100; index++) {
            simulation.runFor(Duration.ofMillis(150));
            long startNanos = simulation.getNowNanos();
            assertVoted(payments.createPayment(lock, index, 1));
            assertThat(Duration.ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(Duration.ofMillis(10));
        }
    }

    private void settle(List<Payment> batch) {
        batch.forEach(operator::settlePayment);
        simulation.runFor(POLL_DELAY);
    }
}

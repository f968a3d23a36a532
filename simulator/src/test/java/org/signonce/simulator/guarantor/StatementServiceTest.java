package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.reconfiguration.ReconfigurationPlan;
import org.signonce.guarantor.reconfiguration.ReconfigurationResult;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.DelayRange;

/** What an operator states, and that it keeps to it. The fixture's monitor also compares each statement with each vote. */
class StatementServiceTest extends OperatorFixture {
    private final ReleaseOrder order = payments.signOrder(lock, 0, 300);

    @BeforeEach
    void awaitMarkBits() {
        simulation.runFor(Duration.ofSeconds(3));
    }

    @Test
    void listsItsRecordsAndRefusesEverySpendOfTheFilledGaps() {
        assertVoted(conflictingPayment);
        List<Statement.Entry> expected = List.of(
                createReleasedEntry(0, 50),
                new Statement.Entry(50, 150, conflictingPayment.id()),
                createReleasedEntry(150, 300));

        assertThat(requestEntries(order)).isEqualTo(expected);

        restartWithEmptyDisk("n0");
        moveShard("n1", "n2", "n3");
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 299, 10));
        assertVoted(conflictingPayment, payments.createPayment(lock, 300, 10));
        assertThat(requestEntries(order)).isEqualTo(expected);
    }

    @Test
    void markGetsNoVoteOverReleasedCoins() {
        requestEntries(createReversedPayment(payment, payment));

        assertThat(markReversed(List.of(payment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, Statement.RELEASED));
    }

    @Test
    void intervalIsNeitherListedNorFilled() {
        assertVoted(payment);
        operator.settlePayment(conflictingPayment);
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(requestEntries(order))
                .containsExactly(
                        new Statement.Entry(0, 50, payment.id()),
                        new Statement.Entry(100, 150, conflictingPayment.id()),
                        createReleasedEntry(150, 300));
    }

    @Test
    void listsAnUnacknowledgedSpendOverReleasedCoinsAndNeverVotesForIt() {
        mergeUnacknowledgedSpendWithRelease();

        assertThat(requestEntries(order))
                .containsExactly(new Statement.Entry(0, 100, payment.id()), createReleasedEntry(100, 300));
        assertThat(requestVotes(List.of(payment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
        assertThat(markReversed(List.of(payment)))
                .containsExactly(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
    }

    /** Only n0 logs the payment, which gets no vote. Its successor votes for another spend, and then n0 is the primary again. */
    @Test
    void listsTheVotedSpendAfterAFailoverHasJoinedItWithAnUnacknowledgedOne() {
        List.of("n1", "n2").forEach(nodeId -> call(nodeId, MemberMethods.SEAL, getShard()));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        moveShard("n1", "n2", "n0");
        assertVoted(conflictingPayment);
        ReleaseOrder commonCoins = payments.signOrder(lock, 50, 50);
        var votedEntry = new Statement.Entry(50, 150, conflictingPayment.id());
        assertThat(requestEntries(commonCoins)).containsExactly(votedEntry);

        moveShard("n0", "n1", "n2");

        List<Statement.Entry> entries = requestEntries(commonCoins);
        // The only accepted failure is an interval: any entry must name the voted spend.
        assertThat(entries).allMatch(entry -> entry.spendId().equals(conflictingPayment.id()));
        assertRefused(RefusalCode.CONFLICT, payment);
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 50, 50));
        expectFailure(
                "a failover joins two spends into an interval that names neither",
                () -> assertThat(entries).containsExactly(votedEntry));
    }

    /** Only n0 logs the payment. Its successor releases the coins, and then n0 is the primary again. */
    private void mergeUnacknowledgedSpendWithRelease() {
        List.of("n1", "n2").forEach(nodeId -> call(nodeId, MemberMethods.SEAL, getShard()));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        moveShard("n1", "n2", "n0");
        assertThat(requestEntries(order)).containsExactly(createReleasedEntry(0, 300));
        moveShard("n0", "n1", "n2");
    }

    @Test
    void truncatedListLeavesTheRemainingCoinsUnlistedAndUnfilled() {
        assertVoted(LongStream.range(0, 100)
                .mapToObj(index -> payments.createPayment(lock, 2 * index, 1))
                .toList());

        List<Statement.Entry> entries = requestEntries(order);

        assertThat(entries).hasSize(Statement.MAX_ENTRIES).last().isEqualTo(createReleasedEntry(31, 32));
        assertVoted(payments.createPayment(lock, 33, 1), payments.createPayment(lock, 250, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"n0", "n1", "n2"})
    void waitsForTheFsyncOfEachMember(String nodeId) {
        operator.getMachine(nodeId).setDiskLatency(DelayRange.ofMillis(100, 100));
        long startNanos = simulation.getNowNanos();

        assertThat(requestEntries(order)).hasSize(1);

        assertThat(simulation.getNowNanos() - startNanos).isGreaterThan(100_000_000);
    }

    /** The first configuration leaves the record on n0 alone, and the last one is copied from n1. */
    @Test
    void replicatesAListedRecordThatOnlyThePrimaryHolds() {
        List.of("n1", "n2").forEach(nodeId -> call(nodeId, MemberMethods.SEAL, getShard()));
        assertRefused(RefusalCode.UNAVAILABLE, payment);
        restartNodes("n0");
        moveShard("n0", "n1", "n2");

        assertThat(requestEntries(payments.signOrder(lock, 0, 100)))
                .containsExactly(new Statement.Entry(0, 100, payment.id()));

        restartWithEmptyDisk("n0");
        moveShard("n1", "n2", "n3");
        assertRefused(RefusalCode.CONFLICT, conflictingPayment);
    }

    @Test
    void reopenedShardStatesNothingAboutAnOlderLock() {
        assertVoted(payment);
        operator.getNodeIds().forEach(this::restartWithEmptyDisk);
        ReconfigurationPlan plan = ReconfigurationPlan.createFailover(getShard(), List.of("n0", "n1", "n2"));
        simulation.<ReconfigurationResult>await(callback -> reconfigurer.reopen(plan, 7, _ -> {}, callback));
        simulation.runFor(Duration.ofSeconds(1));

        assertRequestRefused(RefusalCode.LOCK_EXPIRED, order);
    }

    @Test
    void statesNothingAboutAClosedOrExpiredLock() {
        var shortLock = payments.createLock(lock.ownerKey(), 0, 20_000);
        assertVoted(payment, payments.createPayment(shortLock, 0, 10));
        operator.closeLock(lock);
        simulation.runUntil(() -> getLockCount("n0") == 0, Duration.ofSeconds(70));

        assertRequestRefused(RefusalCode.CONFLICT, order);
        assertRequestRefused(RefusalCode.LOCK_EXPIRED, payments.signOrder(shortLock, 0, 10));
    }

    @Test
    void onlyTheShardOfTheOwnerStates() {
        splitShard();
        simulation.runFor(Duration.ofSeconds(1));
        List<ReleaseRequest> orders = createLocks(16).stream()
                .<ReleaseRequest>map(owned -> payments.signOrder(owned, 0, 1))
                .toList();

        List<StatementAnswer> answers =
                call("n0", GuarantorMethods.REQUEST_STATEMENTS, orders).getOrThrow();

        assertThat(answers)
                .map(StatementAnswer.Stated.class::isInstance)
                .contains(true, false)
                .isEqualTo(orders.stream()
                        .map(request ->
                                getShard().range().contains(request.computePartitionKey(simulation.getNetworkId())))
                        .toList());
    }

    @Test
    void invalidRequestBlocksNoCoin() {
        var otherLock = payments.createLock();
        var lockWithOtherKey = new PaymentFactory.OwnedLock(otherLock.ownerKey(), lock.id(), lock.provenLock());
        var lockWithOtherProof = new PaymentFactory.OwnedLock(
                lock.ownerKey(),
                lock.id(),
                new ProvenLock(lock.provenLock().lock(), otherLock.provenLock().proof()));
        Payment foreign = payments.createPayment(lockWithOtherKey, 0, 100);

        assertRequestRefused(RefusalCode.INVALID_SIGNATURE, payments.signOrder(lockWithOtherKey, 0, 100));
        assertRequestRefused(
                RefusalCode.INVALID_SIGNATURE,
                new ReleaseOrder(order.lock(), new Input(lock.id(), 0, 301), order.signature()));
        assertRequestRefused(RefusalCode.INVALID_LOCK_PROOF, payments.signOrder(lockWithOtherProof, 0, 100));
        assertRequestRefused(RefusalCode.RANGE_OUT_OF_BOUNDS, payments.signOrder(lock, 0, Long.MAX_VALUE));
        assertRequestRefused(RefusalCode.INVALID_SIGNATURE, createReversedPayment(payment, conflictingPayment));
        assertRequestRefused(RefusalCode.LOCK_MISMATCH, createReversedPayment(foreign, foreign));
        assertVoted(payment);
    }

    @Test
    void releaseInTheFeedEndsTheVotesForItsCoinsAndKeepsTheirRecordsExact() {
        List<PaymentFactory.OwnedLock> locks = Stream.of(lock, payments.createLock(lock.ownerKey(), 0, 3_600_000))
                .sorted(Comparator.comparing(PaymentFactory.OwnedLock::id))
                .toList();
        Payment held = payments.createPayment(locks, 50, 100);
        assertVoted(held);

        operator.releaseCoins(payments.signOrder(locks.getLast(), 0, 100));
        simulation.runFor(Duration.ofSeconds(2));
        restartWithEmptyDisk("n0");
        moveShard("n1", "n2", "n3");

        assertRefused(RefusalCode.REVERSED, held);
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(locks.getLast(), 0, 50));
        assertThat(requestEntries(payments.signOrder(locks.getLast(), 100, 50)))
                .containsExactly(new Statement.Entry(50, 150, held.id()));
    }

    @Test
    void settledSpendInTheFeedKeepsAReleasedRecordExact() {
        requestEntries(order);

        operator.settlePayment(payments.createPayment(lock, 250, 100));
        simulation.runFor(Duration.ofSeconds(2));

        assertThat(requestEntries(order)).containsExactly(createReleasedEntry(0, 300));
        assertRefused(RefusalCode.CONFLICT, payments.createPayment(lock, 349, 1));
    }

    @Test
    void floodOfOneConnectionIsPacedAndDelaysNoOtherCaller() {
        Network network = simulation.addClientMachine("cheater").boot().getNetwork();
        List<ReleaseRequest> orders =
                Collections.nCopies(ReleaseRequest.MAX_LIST_SIZE, payments.signOrder(payments.createLock(), 0, 1));
        List<CallResult<List<StatementAnswer>>> results = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            network.call(
                    operator.getMachine("n0").getEndpoint(),
                    GuarantorMethods.REQUEST_STATEMENTS,
                    orders,
                    TIMEOUT,
                    results::add);
        }
        simulation.runFor(Duration.ofMillis(20));

        assertVoted(payment);
        assertThat(requestEntries(order)).hasSize(2);

        assertThat(results).filteredOn(CallResult.Success.class::isInstance).hasSizeLessThan(8);
        simulation.runUntil(() -> results.size() == 300, TIMEOUT);
        assertThat(results).filteredOn(CallResult.Success.class::isInstance).hasSizeBetween(16, 20);
    }

    @Test
    void floodOfAnonymousConnectionsDelaysNoAcquirer() {
        Endpoint primary = operator.getMachine("n0").getEndpoint();
        List<ReleaseRequest> orders =
                Collections.nCopies(ReleaseRequest.MAX_LIST_SIZE, payments.signOrder(payments.createLock(), 0, 1));
        List<CallResult<List<StatementAnswer>>> results = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            simulation
                    .addClientMachine("cheater-" + index)
                    .boot()
                    .getNetwork()
                    .call(primary, GuarantorMethods.REQUEST_STATEMENTS, orders, TIMEOUT, results::add);
        }
        simulation.runFor(Duration.ofMillis(20));
        Network gateway = simulation
                .addMachine(new Endpoint("acquirer", "gateway", 7000))
                .boot()
                .getNetwork();

        for (int count = 0; count < 10; count++) {
            CallResult<List<StatementAnswer>> answer = simulation.await(callback ->
                    gateway.call(primary, GuarantorMethods.REQUEST_STATEMENTS, List.of(order), TIMEOUT, callback));
            assertThat(answer.getOrThrow()).singleElement().isInstanceOf(StatementAnswer.Stated.class);
        }

        assertThat(results)
                .filteredOn(CallResult.Success.class::isInstance)
                .as("the anonymous calls that were served meanwhile")
                .hasSizeLessThan(10);
    }

    @Test
    void restrictionOfAnotherOwnerOrSignerBlocksNoCoin() {
        RecallStep step = payments.signStep(lock, 0, false, null);
        var restriction = new LockRestriction(lock.ownerKey().getPublicKey(), 0, 1, Long.MAX_VALUE);
        var foreign = new LockRestriction(payments.createKey().getPublicKey(), 0, 1, Long.MAX_VALUE);

        assertRequestRefused(
                RefusalCode.INVALID_SIGNATURE,
                new RecallStep(step.recall(), false, restriction.sign(simulation.getNetworkId(), lock.ownerKey())));
        assertRequestRefused(RefusalCode.INVALID_SIGNATURE, payments.signStep(lock, 0, false, foreign));
        assertVoted(payment);
    }

    @Test
    void restrictionEndsWithItsLocks() {
        operator.addRestriction(
                new LockRestriction(lock.ownerKey().getPublicKey(), 0, 1, simulation.getWallMillis() + 10_000));
        simulation.runFor(Duration.ofSeconds(2));
        operator.clearRestrictions();
        assertThat(getLockCount("n1")).isEqualTo(1);

        simulation.runUntil(() -> getLockCount("n1") == 0, Duration.ofSeconds(20));
    }

    private static Statement.Entry createReleasedEntry(long start, long end) {
        return new Statement.Entry(start, end, Statement.RELEASED);
    }

    private ReleaseRequest createReversedPayment(Payment requested, Payment reversed) {
        return new ReleaseRequest.ReversedPayment(
                requested, payments.proveReversals(List.of(reversed)).getFirst());
    }

    private StatementAnswer requestStatement(ReleaseRequest request) {
        return call(getShard().getNodeIds().getFirst(), GuarantorMethods.REQUEST_STATEMENTS, List.of(request))
                .getOrThrow()
                .getFirst();
    }

    private List<Statement.Entry> requestEntries(ReleaseRequest request) {
        var answer = (StatementAnswer.Stated) requestStatement(request);
        assertThat(answer.matchesRequest(operator.getOperatorKey(), request)).isTrue();
        assertThat(answer.statements()).allMatch(Statement::verify);
        return answer.statements().getFirst().entries();
    }

    private void assertRequestRefused(RefusalCode expectedCode, ReleaseRequest request) {
        assertThat(requestStatement(request)).isEqualTo(new StatementAnswer.Refused(expectedCode));
    }
}

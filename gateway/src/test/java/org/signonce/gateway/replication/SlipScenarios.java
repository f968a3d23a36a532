package org.signonce.gateway.replication;

import static org.signonce.gateway.replication.HomeMethods.CopyPurpose.BIND;
import static org.signonce.gateway.replication.HomeMethods.CopyPurpose.CANCEL_PROMISE;
import static org.signonce.gateway.replication.HomeMethods.CopyPurpose.FOLLOW;
import static org.signonce.gateway.replication.HomeMethods.CopyPurpose.RECOVER;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.signonce.gateway.replication.HomeMethods.CopyPurpose;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.protocol.Spend;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;

/**
 * Schedules of faults that each let two spends win one payment ID if a rule is implemented slightly wrong. {@link SlipMutationTest} runs them,
 * and {@link HomeFixture} reports the violation.
 */
final class SlipScenarios {
    private static final int A = 0;
    private static final int B = 1;
    private static final int C = 2;
    private static final long WINDOW_MILLIS = 40_000;

    private HomeFixture fixture;
    private Spend first;
    private Spend second;

    void memberLosesItsDiskBetweenTwoAnswers() {
        create(2, HomeFixture.LONG_WINDOW, 0).startAll();
        fixture.run(1_000);
        blockBackgroundCopies();
        Cancellable agreements = fixture.drop(message -> message.hasMethod(HomeMethods.AGREE));
        fixture.delay(
                fixture.matchLink(3, B).and(message -> message.isRequest() && message.hasMethod(HomeMethods.DECIDE)),
                900);
        fixture.cutLink(3, C);
        fixture.cutLink(5, B);
        fixture.timeoutMillis = 5_000;
        fixture.request(3, first, true, _ -> {});
        fixture.run(100);
        restartEmptyAndRecover(A);
        agreements.cancel();
        Cancellable toB = dropAgreementsWith(B);
        fixture.decide(5, second);
        toB.cancel();
        fixture.run(3_000);
    }

    void emptyDiskCopiesTheLoserFirst() {
        startGroup();
        Cancellable agreements = dropAgreementsWith(C);
        fixture.decideAtMember(C, second);
        fixture.decideAtMember(A, first);
        agreements.cancel();
        fixture.delay(fixture.matchCopies(A, B, true, RECOVER), 200);
        restartEmptyAndRecover(A);
        trySecondSpend(A, C);
    }

    void oldDiskHoldsTheLoser() {
        startGroup();
        Cancellable agreements = dropAgreementsWith(A);
        fixture.decideAtMember(A, second);
        agreements.cancel();
        SimulatedDisk backup = fixture.machines.get(A).getDisk().copyDurable();
        restartEmptyAndRecover(A);
        decideFirstSpendWithout(C, A);
        fixture.restartWithDisk(A, backup);
        fixture.run(500);
        trySecondSpend(A, C);
    }

    void agreeingPeerLosesItsDiskBeforeTheAskersFsync() {
        startGroup();
        fixture.setDiskLatency(A, 1_000);
        Cancellable agreements = dropAgreementsWith(C);
        fixture.requestAtMember(A, first, 1, _ -> {});
        fixture.run(50);
        agreements.cancel();
        restartEmptyAndRecover(B);
        trySecondSpend(B, C);
        fixture.run(3_000);
    }

    void secondDiskIsLostRightAfterARecovery() {
        startGroup();
        decideFirstSpendWithout(C, A);
        fixture.setDiskLatency(A, 500);
        restartEmptyAndRecover(A);
        fixture.stop(A);
        fixture.restartEmpty(B);
        fixture.setDiskLatency(A, 1);
        fixture.start(A);
        fixture.run(1_000);
        trySecondSpend(A, B, C);
    }

    void emptyDiskReachesOnlyThePeerThatMissedTheDecision() {
        startGroup();
        decideFirstSpendWithout(C, A);
        fixture.stop(B);
        fixture.restartEmpty(A);
        fixture.run(3_000);
        trySecondSpend(A, C);
    }

    void boundMemberRestartsAndMeetsTheThirdWithoutItsHolder() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        stopThirdAndAwaitBinding();
        fixture.restart(B);
        fixture.await(fixture.homes[B]::isRecovered);
        decideWithThirdAndRecoverFromHolder();
    }

    void promiseArrivesAfterARestart() {
        delayPromise();
        fixture.stop(B);
        fixture.start(C);
        fixture.start(B);
        fixture.run(2_000);
        decideWithThirdAndRecoverFromHolder();
    }

    void promiseArrivesAfterItsCancellation() {
        delayPromise();
        fixture.start(C);
        fixture.run(2_000);
        decideWithThirdAndRecoverFromHolder();
    }

    void cancellationArrivesAfterANewPromise() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        stopThirdAndAwaitBinding();
        Predicate<Message> cancellation = fixture.matchCopies(B, A, false, CANCEL_PROMISE);
        Cancellable delay = fixture.delay(cancellation, 1_800);
        fixture.start(C);
        fixture.awaitMessage(cancellation);
        delay.cancel();
        fixture.stop(C);
        fixture.run(2_000);
        decideWithThirdAndRecoverFromHolder();
    }

    /** B cannot call its holder A, so notes end its first promise. They still name that promise when B has given the next. */
    void relayedReleaseMeetsANewPromise() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        Cancellable cancellations = fixture.drop(fixture.matchCopies(B, A, true, CopyPurpose.values()));
        stopThirdAndAwaitBinding();
        fixture.start(C);
        fixture.run(4_000);
        cancellations.cancel();
        fixture.run(3_000);
        stopThirdAndAwaitBinding();
        fixture.drop(fixture.matchCopies(A, B, true, BIND));
        fixture.run(500);
        decideWithThirdAndRecoverFromHolder();
    }

    void holderIsToldOnlyByNotes() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        stopThirdAndAwaitBinding();
        Cancellable cancellations = fixture.drop(fixture.matchCopies(B, A, true, CopyPurpose.values()));
        fixture.start(C);
        fixture.run(4_000);
        fixture.drop(fixture.matchCopies(A, B, true, BIND));
        cancellations.cancel();
        decideWithThirdAndRecoverFromHolder();
    }

    void holderMissedTheDecision() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        fixture.drop(matchCopyRequests(FOLLOW));
        decideFirstSpendWithout(A, B);
        stopThirdAndAwaitBinding();
        fixture.restartEmpty(B);
        fixture.run(500);
        trySecondSpend(A, B);
    }

    void holderHasNoSpaceForTheDecision() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 3, 40), 0).startAll();
        decideOtherIds(100, 12);
        fixture.run(WINDOW_MILLIS * 3 / 4);
        fixture.drop(matchCopyRequests(FOLLOW));
        fixture.run(200);
        fixture.stores[A]
                .getTable()
                .followEntries(new PaymentIdEntries(
                        new SplittableRandom(1).longs(2 * 48).toArray()));
        decideFirstSpendWithout(A, B);
        fixture.drop(fixture.matchCopies(B, A, true, BIND));
        stopThirdAndAwaitBinding();
        fixture.restartEmpty(B);
        fixture.run(WINDOW_MILLIS / 3);
        trySecondSpend(A, B);
    }

    void retryFindsNoSpaceForItsRenewal() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 1, 90), 0).startAll();
        fixture.decideAtMember(A, first);
        for (int repetition = 0; repetition < 3; repetition++) {
            decideOtherIds(100, 20);
            fixture.run(WINDOW_MILLIS / 4);
        }
        fixture.decideAtMember(A, first);
        fixture.run(WINDOW_MILLIS / 2);
        trySecondSpend(A, B, C);
    }

    /** B's renewal is superseded by one that B only followed, and that therefore does not renew at A. */
    void holderMissedASupersededRenewal() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 0, 1 << 20), 0).startAll();
        // No entry is dropped early for one retention time after the first layout switch.
        fixture.run(WINDOW_MILLIS);
        fixture.decideAtMember(A, first);
        decideOtherIds(100, 6);
        fixture.run(WINDOW_MILLIS * 3 / 4);
        fixture.drop(fixture.matchCopies(A, C, true, FOLLOW, BIND));
        Cancellable copies = fixture.drop(fixture.matchCopies(A, B, true, FOLLOW, BIND));
        fixture.run(200);
        decideFirstSpendWithout(A, B);
        decideOtherIds(100, 6);
        fixture.run(1_000);
        Cancellable agreements = fixture.drop(message -> message.hasMethod(HomeMethods.AGREE));
        fixture.requestAtMember(C, first, 1, _ -> {});
        fixture.run(1_000);
        agreements.cancel();
        copies.cancel();
        handOverAfterTheFirstWindow();
    }

    void groupRestartsAfterALateDecision() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 1, 1 << 20), 0).startAll();
        fixture.run(WINDOW_MILLIS * 3 / 4);
        fixture.decideAtMember(A, first);
        decideOtherIds(100, 20);
        fixture.run(2_000);
        IntStream.of(A, B, C).forEach(fixture::restart);
        fixture.run(WINDOW_MILLIS / 2);
        trySecondSpend(A, B, C);
    }

    /** A copies the first entry from B, and much later skips the renewal, because the same recovery has already copied the ID. */
    void renewalArrivesLateInALongRecovery() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 0, 1 << 20), 0).startAll();
        fixture.decideAtMember(A, first);
        decideOtherIds(100, 20);
        Cancellable copies = fixture.drop(fixture.matchCopies(A, C, true, RECOVER));
        Cancellable lastPages = fixture.drop(fixture.matchCopies(A, B, false, RECOVER)
                .and(message -> message.findResponse(HomeMethods.COPY)
                        .filter(reply -> reply.page().isLast())
                        .isPresent()));
        fixture.restartEmpty(A);
        fixture.run(WINDOW_MILLIS * 3 / 4);
        fixture.decideAtMember(B, first);
        copies.cancel();
        lastPages.cancel();
        fixture.await(fixture.homes[A]::isRecovered);
        fixture.run(1_000);
        decideOtherIds(200, 20);
        handOverAfterTheFirstWindow();
    }

    void retryIsDecidedLateInTheWindow() {
        decideAndAgeFirstSpend();
        fixture.decideAtMember(A, first);
        fixture.run(WINDOW_MILLIS / 2);
        trySecondSpend(A, B, C);
    }

    void holderOnlyFollowedTheRenewal() {
        decideAndAgeFirstSpend();
        decideFirstSpendWithout(A, B);
        handOverAfterTheFirstWindow();
    }

    void holderSawTheRenewalOnlyInARecoveredCopy() {
        decideAndAgeFirstSpend();
        fixture.drop(fixture.matchCopies(A, C, true, FOLLOW));
        Cancellable copies = fixture.drop(fixture.matchCopies(A, B, true, FOLLOW));
        fixture.run(200);
        decideFirstSpendWithout(A, B);
        restartEmptyAndRecover(B);
        copies.cancel();
        handOverAfterTheFirstWindow();
    }

    void firstMemberOfTheOldGroupMissedTheDecision() {
        announceSecondGroup();
        fixture.drop(message -> message.isRequest()
                && message.source().equals(fixture.getEndpoint(A))
                && (message.hasMethod(HomeMethods.COPY) || isMerge(message))
                && message.destination().compareTo(fixture.getEndpoint(C)) <= 0);
        fixture.run(200);
        decideFirstSpendWithout(A, B);
        startSecondGroup();
        trySecondSpend(3, 4, 5);
    }

    void oldGroupIsSealedButCannotActivate() {
        sealFirstGroupWithoutActivation();
        decideInOldLayoutAndTryTheNew();
    }

    void sealedMembersReturnWithUnsealedDisks() {
        List<SimulatedDisk> backups = sealFirstGroupWithoutActivation();
        fixture.drop(message -> message.hasMethod(HomeMethods.GET_STATUS));
        for (int member : List.of(A, B)) {
            fixture.restartWithDisk(member, backups.get(member));
            fixture.await(fixture.homes[member]::isRecovered);
        }
        decideInOldLayoutAndTryTheNew();
    }

    void oldGroupDoesNotLearnOfTheSeal() {
        announceSecondGroup();
        fixture.drop(matchResponsesToGroup(0)
                .and(message -> message.findResponse(HomeMethods.GET_STATUS)
                                .filter(status -> status.preparedLayout() == 2 && !isInGroup(message, 0))
                                .isPresent()
                        || message.findResponse(HomeMethods.MERGE)
                                .filter(reply -> reply.status().seal() == 2)
                                .isPresent()));
        Cancellable copies = fixture.drop(matchResponsesToGroup(1).and(SlipScenarios::isMerge));
        startSecondGroup();
        copies.cancel();
        fixture.run(4_000);
        decideInOldLayoutAndTryTheNew();
    }

    void decisionFollowsTheBulkCopy() {
        announceSecondGroup();
        Cancellable statuses = fixture.drop(message -> message.findResponse(HomeMethods.GET_STATUS)
                .filter(status -> status.preparedLayout() == 2)
                .isPresent());
        Cancellable copies = fixture.drop(SlipScenarios::isMerge);
        startSecondGroup();
        copies.cancel();
        fixture.run(3_000);
        fixture.drop(matchResponsesToGroup(1).and(SlipScenarios::isMerge));
        fixture.run(100);
        fixture.decideAtMember(A, first);
        statuses.cancel();
        fixture.run(3_000);
        trySecondSpend(3, 4, 5);
    }

    /** The payment ID has its home in group {@code home} under the layout of all groups. */
    private HomeFixture create(int groupCount, PaymentIdLimits limits, int home) {
        fixture = new HomeFixture(1, groupCount, limits);
        long id = LongStream.iterate(1, next -> next + 1)
                .filter(next -> fixture.getHome(fixture.createSpend(next, 0), groupCount) == home)
                .findFirst()
                .orElseThrow();
        first = fixture.createSpend(id, 0);
        second = fixture.createSpend(id, 1);
        return fixture;
    }

    private void startGroup() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        blockBackgroundCopies();
    }

    private void blockBackgroundCopies() {
        fixture.drop(matchCopyRequests(FOLLOW, BIND));
        fixture.run(10);
    }

    private void decideFirstSpendWithout(int absentMember, int askedMember) {
        Cancellable agreements = dropAgreementsWith(absentMember);
        if (!fixture.decideAtMember(askedMember, first)) {
            throw new IllegalStateException("the first spend was not decided at member " + askedMember);
        }
        agreements.cancel();
    }

    private void trySecondSpend(int... members) {
        IntStream.of(members).forEach(member -> fixture.decideAtMember(member, second));
    }

    private void restartEmptyAndRecover(int member) {
        fixture.restartEmpty(member);
        fixture.await(fixture.homes[member]::isRecovered);
    }

    private void stopThirdAndAwaitBinding() {
        fixture.stop(C);
        fixture.awaitMessage(matchPromise());
        fixture.run(500);
    }

    private void delayPromise() {
        create(1, HomeFixture.LONG_WINDOW, 0).startAll();
        Cancellable delay = fixture.delay(matchPromise(), 1_500);
        fixture.stop(C);
        fixture.awaitMessage(matchPromise());
        delay.cancel();
    }

    private Predicate<Message> matchPromise() {
        return fixture.matchCopies(A, B, false, BIND)
                .and(message -> message.findResponse(HomeMethods.COPY)
                        .filter(HomeMethods.CopyReply::givesPromise)
                        .isPresent());
    }

    /** Violates the model if A believes that it holds B's promise, while B decides with C. */
    private void decideWithThirdAndRecoverFromHolder() {
        Cancellable link = fixture.cutLink(A, B);
        if (!fixture.machines.get(C).isRunning()) {
            fixture.start(C);
        }
        fixture.await(fixture.homes[C]::isRecovered);
        fixture.cutLink(A, C);
        fixture.run(5_000);
        fixture.decideAtMember(B, first);
        fixture.cutLink(B, C);
        fixture.stop(B);
        link.cancel();
        fixture.restartEmpty(B);
        fixture.run(3_000);
        trySecondSpend(A, B);
    }

    private void decideAndAgeFirstSpend() {
        create(1, new PaymentIdLimits(WINDOW_MILLIS, 4, 200, 1, 1 << 20), 0).startAll();
        fixture.decideAtMember(A, first);
        decideOtherIds(100, 20);
        fixture.run(WINDOW_MILLIS * 3 / 4);
    }

    private void decideOtherIds(long firstId, int count) {
        LongStream.range(firstId, firstId + count).forEach(id -> fixture.decideAtMember(A, fixture.createSpend(id, 0)));
    }

    private void handOverAfterTheFirstWindow() {
        fixture.run(WINDOW_MILLIS / 3);
        stopThirdAndAwaitBinding();
        fixture.restartEmpty(B);
        fixture.run(500);
        trySecondSpend(A, B);
    }

    private void announceSecondGroup() {
        create(2, HomeFixture.LONG_WINDOW, 1).listedGroupCount = 1;
        fixture.startAll();
        fixture.listedGroupCount = 2;
        IntStream.of(A, B, C).forEach(fixture::restart);
        fixture.awaitLayout(1);
    }

    private void startSecondGroup() {
        IntStream.range(3, 6).forEach(fixture::start);
        fixture.run(1_500);
    }

    /** Returns the disks of the first group from before the seal. */
    private List<SimulatedDisk> sealFirstGroupWithoutActivation() {
        announceSecondGroup();
        List<SimulatedDisk> backups = IntStream.of(A, B, C)
                .mapToObj(member -> fixture.machines.get(member).getDisk().copyDurable())
                .toList();
        fixture.drop(matchResponsesToGroup(0)
                .and(SlipScenarios::isMerge)
                .and(message -> message.findResponse(HomeMethods.MERGE)
                        .filter(reply -> reply.status().decidedSeal() == 2)
                        .isPresent()));
        startSecondGroup();
        return backups;
    }

    private void decideInOldLayoutAndTryTheNew() {
        fixture.simulation.<Boolean>await(callback -> fixture.requestAtMember(A, first, 1, callback));
        trySecondSpend(3, 4, 5);
    }

    private Cancellable dropAgreementsWith(int member) {
        return fixture.drop(message -> message.hasMethod(HomeMethods.AGREE)
                && List.of(message.source(), message.destination()).contains(fixture.getEndpoint(member)));
    }

    private Predicate<Message> matchResponsesToGroup(int group) {
        return message -> !message.isRequest()
                && IntStream.range(3 * group, 3 * group + 3)
                        .anyMatch(member -> message.destination().equals(fixture.getEndpoint(member)));
    }

    private boolean isInGroup(Message message, int group) {
        return IntStream.range(3 * group, 3 * group + 3)
                .anyMatch(member -> message.source().equals(fixture.getEndpoint(member)));
    }

    private static boolean isMerge(Message message) {
        return message.hasMethod(HomeMethods.MERGE);
    }

    private static Predicate<Message> matchCopyRequests(CopyPurpose... purposes) {
        return matchCopies(purposes).and(Message::isRequest);
    }

    private static Predicate<Message> matchCopies(CopyPurpose... purposes) {
        return message -> message.hasMethod(HomeMethods.COPY)
                && List.of(purposes)
                        .contains(message.decodeRequest(HomeMethods.COPY).purpose());
    }
}

package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.replication.MemberStatus.NO_HOLDER;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.replication.PaymentIdDecider.Decision;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.protocol.Spend;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** When the homes decide. {@link HomeSimulationTest} and {@link SlipMutationTest} cover when they must not. */
class PaymentIdHomesTest {
    private HomeFixture fixture;
    private long idCount;

    @Test
    void everyGatewayGetsTheSameDecisionAndAnInspectionAssignsNothing() {
        fixture = new HomeFixture(1, 3, HomeFixture.LONG_WINDOW).startAll();
        for (int id = 0; id < 9; id++) {
            Spend winner = fixture.createSpend(id, 0);
            Spend loser = fixture.createSpend(id, 1);
            assertThat(fixture.inspect(id, loser)).isEqualTo(Decision.UNASSIGNED);
            assertThat(fixture.decide(id, winner)).isEqualTo(Decision.THIS_SPEND);
            for (int gateway = 0; gateway < 9; gateway++) {
                assertThat(fixture.decide(gateway, loser)).isEqualTo(Decision.OTHER_SPEND);
                assertThat(fixture.inspect(gateway, loser)).isEqualTo(Decision.OTHER_SPEND);
                assertThat(fixture.inspect(gateway, winner)).isEqualTo(Decision.THIS_SPEND);
                assertThat(fixture.hasSpend(gateway, winner)).isEqualTo(gateway / 3 == fixture.getHome(winner, 3));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoMembersRestartInTurnWhileTheThirdIsDown(boolean areDisksLost) {
        fixture = new HomeFixture(2, 1, HomeFixture.LONG_WINDOW).startAll();
        assertNewIdIsDecided(0);
        fixture.stop(2);
        for (int member : List.of(0, 1, 0, 1)) {
            fixture.run(1_500);
            assertThat(fixture.homes[member].isHandOverPending()).isFalse();
            fixture.restartWithDisk(
                    member,
                    areDisksLost
                            ? new SimulatedDisk()
                            : fixture.machines.get(member).getDisk());
            fixture.await(fixture.homes[member]::isRecovered);
            assertNewIdIsDecided(member);
        }
        assertAllIdsAreTaken(0);

        fixture.start(2);
        fixture.awaitLayout(1);
        assertThat(List.of(fixture.getHolder(0), fixture.getHolder(1))).containsOnly(NO_HOLDER);
        fixture.stop(0);
        assertNewIdIsDecided(2);
        assertAllIdsAreTaken(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noStalledMemberFailsADecision(boolean isOnlyItsDiskStalled) {
        fixture = new HomeFixture(3, 2, HomeFixture.LONG_WINDOW).startAll();
        for (int stalled = 0; stalled < 6; stalled++) {
            if (isOnlyItsDiskStalled) {
                fixture.setDiskLatency(stalled, 2_000);
            } else {
                fixture.machines.get(stalled).pause();
            }
            for (int request = 0; request < 36; request++) {
                if (request % 6 != stalled || isOnlyItsDiskStalled) {
                    assertNewIdIsDecided(request % 6);
                }
            }
            fixture.setDiskLatency(stalled, 1);
            fixture.machines.get(stalled).resume();
            fixture.run(5_000);
        }
    }

    @Test
    void pauseOfTheWholeGroupBindsNobody() {
        fixture = new HomeFixture(11, 1, HomeFixture.LONG_WINDOW).startAll();
        fixture.machines.forEach(SimulatedMachine::pause);
        fixture.run(3_000);
        List<Boolean> promises = new ArrayList<>();
        fixture.simulation
                .getNetwork()
                .addObserver(message ->
                        message.findResponse(HomeMethods.COPY).ifPresent(reply -> promises.add(reply.givesPromise())));

        fixture.machines.forEach(SimulatedMachine::resume);
        fixture.run(2_000);

        assertThat(promises).containsOnly(false);
    }

    @Test
    void groupWithoutAMajorityFailsOnlyItsOwnIds() {
        fixture = new HomeFixture(4, 2, HomeFixture.LONG_WINDOW).startAll();
        IntStream.of(3, 4).forEach(fixture::stop);

        for (long id = 0; id < 20; id++) {
            Spend spend = fixture.createSpend(id, 0);
            assertThat(fixture.decide(0, spend))
                    .isEqualTo(fixture.getHome(spend, 2) == 0 ? Decision.THIS_SPEND : Decision.UNDECIDED);
        }
    }

    @Test
    void restartCopiesOnlyWhatItLacks() {
        fixture = new HomeFixture(5, 1, HomeFixture.LONG_WINDOW).startAll();
        IntStream.range(0, 500).forEach(index -> assertNewIdIsDecided(index % 3));
        fixture.run(2_000);
        fixture.stop(2);
        IntStream.range(0, 10).forEach(_ -> assertNewIdIsDecided(0));
        int[] copiedCount = {0};
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.destination().equals(fixture.getEndpoint(2))) {
                message.findResponse(HomeMethods.COPY)
                        .ifPresent(reply ->
                                copiedCount[0] += reply.page().entries().getCount());
            }
        });

        fixture.start(2);
        fixture.awaitLayout(1);

        assertThat(copiedCount[0]).isEqualTo(2 * 10);
        assertThat(LongStream.rangeClosed(1, idCount)).allMatch(id -> fixture.hasSpend(2, fixture.createSpend(id, 0)));
    }

    @Test
    void membersDoNotRenewEachOthersEntriesForever() {
        fixture = new HomeFixture(6, 1, new PaymentIdLimits(5_000, 4, 100, 1, 1 << 20)).startAll();
        assertNewIdIsDecided(0);
        fixture.run(1_000);
        fixture.restartEmpty(1);
        fixture.delay(message -> message.hasMethod(HomeMethods.COPY), 400);

        for (int count = 0; count < 100; count++) {
            fixture.run(200);
            assertNewIdIsDecided(0);
        }

        IntStream.range(0, 3)
                .forEach(member -> assertThat(fixture.getValue(member, fixture.createSpend(1, 0)))
                        .isEqualTo(PaymentIdEntries.ABSENT));
    }

    @Test
    void groupsAreAddedUnderLoadWithoutAFailedDecision() {
        fixture = new HomeFixture(7, 4, HomeFixture.LONG_WINDOW);
        fixture.listedGroupCount = 2;
        fixture.startAll();
        fixture.listedGroupCount = 4;
        List<Decision> decisions = new ArrayList<>();

        for (int gateway = 11; gateway >= 0; gateway--) {
            fixture.restart(gateway);
            for (int step = 0; step < 200; step++) {
                fixture.request(gateway < 3 ? 3 : 0, fixture.createSpend(++idCount, 0), true, decisions::add);
                fixture.run(5);
            }
            fixture.run(300);
        }

        fixture.awaitLayout(4);
        assertThat(decisions).hasSize((int) idCount).containsOnly(Decision.THIS_SPEND);
        assertAllIdsAreTaken(10);
    }

    @Test
    void switchCopiesOnlyEachGroupsShareAndFitsATableOfTwiceThatSize() {
        fixture = new HomeFixture(12, 4, new PaymentIdLimits(1L << 40, 4, 1L << 30, 3, 400));
        fixture.listedGroupCount = 3;
        fixture.startAll();
        IntStream.range(0, 600).forEach(index -> assertNewIdIsDecided(index % 9));
        fixture.run(2_000);
        fixture.listedGroupCount = 4;

        IntStream.range(0, 12).forEach(fixture::restart);
        fixture.awaitLayout(4);

        assertThat(fixture.stores[9].getTable().getEntryCount()).isBetween(110L, 190L);
        assertThat(fixture.homes).allMatch(home -> home.findProblem() == null);
        assertNewIdIsDecided(0);
        assertThat(LongStream.rangeClosed(1, idCount)).allMatch(id -> {
            Spend spend = fixture.createSpend(id, 0);
            return fixture.hasSpend(3 * fixture.getHome(spend, 4), spend);
        });
    }

    @Test
    void memberThatIsNeverAskedStopsFollowingAtItsLimit() {
        fixture = new HomeFixture(13, 1, new PaymentIdLimits(1_000, 4, 100, 1, 200)).startAll();
        fixture.drop(message ->
                message.hasMethod(HomeMethods.AGREE) && message.destination().equals(fixture.getEndpoint(2)));

        for (int count = 0; count < 600; count++) {
            assertNewIdIsDecided(0);
            fixture.run(20);
        }

        assertThat(fixture.stores[2].getTable().getEntryCount()).isLessThan(250);
    }

    @Test
    void distantHomeIsAskedOnceForEachDecision() {
        fixture = new HomeFixture(14, 2, HomeFixture.LONG_WINDOW).startAll();
        fixture.delay(_ -> true, 25);
        IntStream.range(0, 400).forEach(_ -> assertNewIdIsDecided(0));
        fixture.run(2_000);
        List<Message> calls = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(calls::add);

        IntStream.range(0, 40).forEach(_ -> assertNewIdIsDecided(0));

        assertThat(calls)
                .filteredOn(call -> call.isRequest() && call.hasMethod(HomeMethods.AGREE))
                .hasSize(2 * 40);
    }

    @Test
    void gatewayWithAnOutdatedDirectoryDecidesNothingAndSaysWhy() {
        fixture = new HomeFixture(8, 2, HomeFixture.LONG_WINDOW).startAll();
        fixture.listedGroupCount = 1;

        fixture.restartEmpty(0);
        fixture.await(fixture.homes[0]::isRecovered);

        assertThat(fixture.decide(0, fixture.createSpend(1, 0))).isEqualTo(Decision.UNDECIDED);
        assertThat(fixture.homes[0].findProblem()).contains("has 2 gateway groups", "lists 1");
    }

    @Test
    void newNetworkDecidesNothingUntilAllGatewaysHaveStarted() {
        fixture = new HomeFixture(9, 2, HomeFixture.LONG_WINDOW);
        IntStream.range(0, 5).forEach(fixture::start);
        fixture.run(3_000);
        assertThat(fixture.decide(0, fixture.createSpend(1, 0))).isEqualTo(Decision.UNDECIDED);

        fixture.start(5);
        fixture.awaitLayout(2);
        assertNewIdIsDecided(0);
    }

    /** Two groups of 0.4.0 may have accepted different spends of one ID. */
    @Test
    void idsOfLayoutZeroStayTakenAndNeitherOfTwoAcceptedSpendsIsRefused() {
        fixture = new HomeFixture(10, 2, HomeFixture.LONG_WINDOW);
        fixture.hasOldData = true;
        Cancellable statuses = fixture.drop(message -> message.hasMethod(HomeMethods.GET_STATUS));
        IntStream.range(0, 6).forEach(fixture::start);
        fixture.run(1_000);
        IntStream.range(0, 24).forEach(index -> assertNewIdIsDecided(index % 6));
        for (int member = 0; member < 6; member++) {
            Spend spend = fixture.createSpend(0, member / 3);
            long[] entry = {fixture.fingerprints.computeKey(spend), fixture.fingerprints.computeValue(spend)};
            fixture.stores[member].getTable().assignEntries(new PaymentIdEntries(entry));
        }
        assertThat(fixture.homes[0].areAllGatewaysUpgraded()).isFalse();
        assertThat(fixture.decide(3, fixture.createSpend(0, 0))).isEqualTo(Decision.UNDECIDED);
        assertThat(fixture.decide(3, fixture.createSpend(1, 1))).isEqualTo(Decision.UNDECIDED);

        statuses.cancel();
        fixture.awaitLayout(2);

        assertThat(fixture.homes[0].areAllGatewaysUpgraded()).isTrue();
        assertThat(fixture.decide(0, fixture.createSpend(0, 1))).isEqualTo(Decision.UNDECIDED);
        assertThat(fixture.decide(0, fixture.createSpend(0, 0))).isEqualTo(Decision.UNDECIDED);
        LongStream.rangeClosed(1, idCount)
                .forEach(id -> assertThat(fixture.decide(0, fixture.createSpend(id, 1)))
                        .isEqualTo(Decision.OTHER_SPEND));
    }

    private void assertNewIdIsDecided(int gateway) {
        assertThat(fixture.decide(gateway, fixture.createSpend(++idCount, 0))).isEqualTo(Decision.THIS_SPEND);
    }

    private void assertAllIdsAreTaken(int gateway) {
        for (long id = 1; id <= idCount; id++) {
            assertThat(fixture.decide(gateway, fixture.createSpend(id, 1))).isEqualTo(Decision.OTHER_SPEND);
        }
    }
}

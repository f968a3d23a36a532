package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;

class CommitteeLoadTest {
    private final AdmissionFixture fixture = new AdmissionFixture();
    private final GatewayCredential merchant = fixture.createMerchant();
    private final EventLoopLoad eventLoop = new EventLoopLoad(fixture.getNowMillis());
    private final CommitteeLoad load = new CommitteeLoad(GatewayConfig.DEFAULTS, eventLoop, fixture.getNowMillis());

    @Test
    void startsAnyBurstInArrivalOrderWhileNoQueueExists() {
        runBatch(10, 20);
        List<Permit> burst = createPermits(5_000, 300);

        assertThat(selectPayments(burst).started()).isEqualTo(burst);
    }

    /** 100 payments took 100 ms, so 210 take the usable part of the deadline. */
    @Test
    void holdsBackThePaymentsWhosePredictedLatencyExceedsTheirTime() {
        runBatch(100, 100);
        selectPayments(createPermits(150, 300));
        fixture.runMillis(170);

        CommitteeLoad.Selection<Permit> selection = selectPayments(createPermits(100, 300));

        assertThat(selection.started()).as("89% of 210, for a lone merchant").hasSize(187 - 150);
        assertThat(selection.waiting()).hasSize(63);
    }

    @Test
    void oneStuckPaymentHoldsNoOtherBack() {
        runBatch(100, 30);
        selectPayments(createPermits(1, 300));
        fixture.runMillis(250);

        assertThat(selectPayments(createPermits(130, 300)).started()).hasSize(130);
    }

    /** Payments take 75 ms, so a hedge with 110 ms left can finish. */
    @ParameterizedTest
    @CsvSource({"1, 1", "100, 0"})
    void startsAHedgeUnlessManyPaymentsAreOverdue(int overdueCount, int expectedStartedCount) {
        runBatch(10, 35);
        runBatch(500, 75);
        runBatch(500, 75);
        selectPayments(createPermits(overdueCount, 300));
        fixture.runMillis(80);
        selectPayments(createPermits(500, 300));
        fixture.runMillis(70);

        assertThat(selectPayments(createPermits(1, 110)).started()).hasSize(expectedStartedCount);
    }

    /** The host withholds CPU time, so requests wait and batches start late. */
    @Test
    void waitForTheProcessHoldsNothingBackWhilePaymentsAreInTime() {
        runBatch(1_000, 110);
        for (int waitMillis = 90; waitMillis > 0; waitMillis--) {
            eventLoop.recordWait(fixture.getNowMillis(), waitMillis);
        }

        assertThat(selectPayments(createPermits(800, 300)).started()).hasSize(800);
    }

    /** The peers take 200 ms, so the whole latency exceeds the usable part of the deadline. */
    @ParameterizedTest
    @CsvSource({"0, true", "6, true", "20, false"})
    void timeAfterTheQuorumLimitsOnlyASaturatedEventLoop(int waitMillis, boolean startsAll) {
        List<List<Permit>> batches = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            eventLoop.recordWait(fixture.getNowMillis(), waitMillis);
            batches.add(selectPayments(createPermits(100, 300)).started());
            fixture.runMillis(20);
            // One round in five outlasts the others by 80 ms.
            for (int age : new int[] {1, 5}) {
                if (index >= age && (age == 5 || (index - age) % 5 != 0)) {
                    batches.get(index - age).forEach(permit -> load.recordQuorum(permit, fixture.getNowMillis()));
                }
            }
            if (index >= 11) {
                batches.get(index - 11).forEach(permit -> load.finishPayment(permit, fixture.getNowMillis()));
            }
        }

        assertThat(batches.stream().allMatch(batch -> batch.size() == 100)).isEqualTo(startsAll);
    }

    /** Distance causes 60 ms of the latency, and the rest does not fall with the number of payments, as when refusals keep the loop busy. */
    @Test
    void saturatedEventLoopKeepsStartingPaymentsThatFinishInTime() {
        runBatch(10, 60);
        List<List<Permit>> batches = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            eventLoop.recordWait(fixture.getNowMillis(), 13);
            batches.add(selectPayments(createPermits(100, 277)).started());
            fixture.runMillis(20);
            if (index >= 3) {
                batches.get(index - 3).forEach(permit -> load.recordQuorum(permit, fixture.getNowMillis()));
            }
            if (index >= 6) {
                batches.get(index - 6).forEach(permit -> load.finishPayment(permit, fixture.getNowMillis()));
            }
        }

        assertThat(eventLoop.isSaturated(fixture.getNowMillis())).isTrue();
        assertThat(batches.subList(100, 200)).allMatch(batch -> batch.size() == 100);
    }

    @Test
    void newerPaymentsStartWhereOlderOnesHaveTooLittleTime() {
        runBatch(100, 100);
        selectPayments(createPermits(150, 300));
        fixture.runMillis(70);
        List<Permit> older = createPermits(10, 300);
        fixture.runMillis(100);
        List<Permit> newer = createPermits(10, 300);

        CommitteeLoad.Selection<Permit> selection =
                selectPayments(Stream.concat(older.stream(), newer.stream()).toList());

        assertThat(selection.started()).isEqualTo(newer);
        assertThat(selection.waiting()).isEqualTo(older);
    }

    @Test
    void refusesAWaitingPaymentOnceAndBeforeItsDeadline() {
        selectPayments(createPermits(1_000, 300));
        fixture.runMillis(200);
        List<Permit> permits = createPermits(3, 300);
        List<Permit> waiting = permits;
        List<Permit> refused = new ArrayList<>();

        for (int elapsedMillis = 0; elapsedMillis < 290; elapsedMillis += 40) {
            CommitteeLoad.Selection<Permit> selection = selectPayments(waiting);
            refused.addAll(selection.refused());
            waiting = selection.waiting();
            fixture.runMillis(40);
        }

        assertThat(refused).isEqualTo(permits);
    }

    @Test
    void batchThatNeverFinishesStopsCounting() {
        selectPayments(createPermits(1_000, 300));
        fixture.runMillis(600);

        assertThat(selectPayments(createPermits(1_000, 300)).started()).hasSize(1_000);
    }

    /** An estimate above the callers' timeouts would otherwise refuse the payments that could lower it. */
    @Test
    void leastLatencyIsCappedAndExpires() {
        runBatch(1, 500);
        assertThat(selectPayments(createPermits(1, 200)).refused()).hasSize(1);
        assertThat(selectPayments(createPermits(1, 300)).started()).hasSize(1);

        fixture.runMillis(1_000);
        assertThat(selectPayments(createPermits(1, 200)).started()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({
        "5, 20, 20, 10",
        "5, 120, 120, 10",
        "5, 20, 45, 20",
        "5, 20, 150, 40",
        "36, 20, 20, 20",
        "60, 20, 20, 40"
    })
    void batchIntervalGrowsWithTheVotesAndTheQueueButNotWithTheDistance(
            int voteCount, int minLatencyMillis, int latencyMillis, int expectedMillis) {
        runBatch(100, minLatencyMillis);
        fixture.runMillis(200);
        runBatch(100, latencyMillis);

        assertThat(load.computeBatchIntervalMicros(voteCount, fixture.getNowMillis()))
                .isEqualTo(1_000L * expectedMillis);
    }

    /** After the loss of a site the fastest round takes 70 ms, not 25, and two of three wait for a slow operator. */
    @Test
    void longerDistanceIsNoQueue() {
        runBatch(100, 25);
        List<List<Permit>> batches = new ArrayList<>();
        int[] ages = {7, 12, 16};
        for (int index = 0; index < 400; index++) {
            batches.add(
                    selectPayments(createPermits(50, index < 200 ? 300 : 190)).started());
            fixture.runMillis(10);
            for (int offset = 0; offset < ages.length; offset++) {
                int batchIndex = index + 1 - ages[offset];
                if (batchIndex >= 0 && batchIndex % ages.length == offset) {
                    finishPayments(batches.get(batchIndex));
                }
            }
        }

        assertThat(batches.subList(200, 400)).allMatch(batch -> batch.size() == 50);
        assertThat(load.getQueueingDelayMillis(fixture.getNowMillis())).isZero();
        assertThat(load.computeBatchIntervalMicros(36, fixture.getNowMillis())).isEqualTo(20_000);
    }

    private void runBatch(int paymentCount, int latencyMillis) {
        List<Permit> started = selectPayments(createPermits(paymentCount, 300)).started();
        fixture.runMillis(latencyMillis);
        finishPayments(started);
    }

    private void finishPayments(List<Permit> permits) {
        for (Permit permit : permits) {
            load.recordQuorum(permit, fixture.getNowMillis());
            load.finishPayment(permit, fixture.getNowMillis());
        }
    }

    private CommitteeLoad.Selection<Permit> selectPayments(List<Permit> waiting) {
        return load.selectPayments(waiting, permit -> permit, fixture.getNowMillis());
    }

    private List<Permit> createPermits(int count, int timeoutMillis) {
        return Stream.generate(() -> fixture.createPermit(merchant, 0, timeoutMillis))
                .limit(count)
                .toList();
    }
}

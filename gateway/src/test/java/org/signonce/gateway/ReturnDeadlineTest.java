package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;

/** The money of every failed tap is back in the second batch that begins after it. */
@Tag("slow")
class ReturnDeadlineTest {
    /** The guarantors have spare capacity, but their latency varies as on starved hosts. */
    @ParameterizedTest
    @CsvSource({"30000, 600, 150", "1500, 600, 50", "1500, 220, 50", "1500, 190, 50"})
    void returnsKeepUpWhileMostTapsFail(long batchIntervalMillis, long jitterMillis, int durationSeconds) {
        var fixture = new FailedTapFixture(1, 1, 3, 5, batchIntervalMillis);
        RandomGenerator random = fixture.network.simulation.getRandom();
        fixture.runTaps(50, 5);
        fixture.network.guarantors.forEach(
                guarantor -> guarantor.randomDelay = () -> Duration.ofMillis(100 + random.nextLong(jitterMillis)));

        fixture.runTaps(150, durationSeconds);

        assertThat(fixture.failedTaps).hasSizeGreaterThan(fixture.acceptedCount);
        assertThat(fixture.countLateReturns()).isZero();
    }

    /** The guarantors vote 200 times a second. What the later taps leave of that would return the burst's failed taps too late. */
    @Test
    void returnsDisplacePaymentsRatherThanMissTheirDeadline() {
        var fixture = new FailedTapFixture(2, 1, 3, 3);
        fixture.network.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ofMillis(5));
        fixture.runTaps(100, 5);

        fixture.runTaps(400, 20);
        fixture.runTaps(130, 120);
        int earlierCount = fixture.acceptedCount;
        fixture.runTaps(130, 10);

        assertThat(fixture.countLateReturns()).isZero();
        assertThat(fixture.acceptedCount - earlierCount).isGreaterThan(130 * 10 / 3);
    }

    /** One gateway of each group pauses with the voided spends that it has deferred, and every tap fails for the next 3 s. */
    @Test
    void returnsDoNotWaitForALostSite() {
        var fixture = new FailedTapFixture(3, 2, 3, 5);
        List<SimulatedMachine> site =
                List.of(fixture.network.gatewayMachines.get(0), fixture.network.gatewayMachines.get(3));
        fixture.network.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(400));
        fixture.runTaps(600, 3);

        site.forEach(SimulatedMachine::pause);
        fixture.runTaps(600, 3);
        fixture.network.guarantors.forEach(guarantor -> guarantor.delay = Duration.ZERO);
        fixture.runTaps(20, 57);

        assertThat(fixture.failedTaps).hasSizeGreaterThan(3_000);
        assertThat(fixture.countLateReturns()).isZero();
    }

    @Test
    void backlogOfALedgerOutageReturnsInTimeIfItFitsTheCapacity() {
        assertThat(countLateReturnsAfterOutage(50)).isZero();
    }

    @Test
    void backlogOfALedgerOutageReturnsInTimeEvenIfItExceedsTheCapacity() {
        long lateCount = countLateReturnsAfterOutage(170);

        expectFailure(
                "more taps can fail during an outage than return in the two batches after it",
                () -> assertThat(lateCount).isZero());
    }

    /** The receipts come later than the hedge of a forwarded reversal, and then also later than the timeout of its request. */
    @ParameterizedTest
    @CsvSource({"1500, 1.25", "3000, 2", "6000, 2.5"})
    void slowLedgerDelaysNoReversalAndGetsFewRepetitions(int delayMillis, double maxOperationsPerTap) {
        var fixture = new FailedTapFixture(4, 3, 3, 5);
        SimulatedNetwork network = fixture.network.simulation.getNetwork();
        List<SignedOperation> operations = new ArrayList<>();
        network.addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
                operations.addAll(SignedOperation.LIST_CODEC.decode(
                        message.networkId(), message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS)));
            }
        });
        network.delayMessages(
                message -> !message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS),
                Duration.ofMillis(delayMillis));
        fixture.network.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(400));

        fixture.runTaps(100, 40);

        assertThat(fixture.countLateReturns()).isZero();
        assertThat(operations).hasSizeLessThan((int) (maxOperationsPerTap * fixture.failedTaps.size()));
    }

    /** Every tap fails for 60 s while the ledger is paused. The guarantors then vote 100 times a second. */
    private static long countLateReturnsAfterOutage(int tapsPerSecond) {
        var fixture = new FailedTapFixture(5, 1, 3, 3);
        GatewayFixture network = fixture.network;
        fixture.runTaps(10, 2);
        network.ledgerMachines.forEach(SimulatedMachine::pause);
        network.setBehavior(ScriptedGuarantor.Behavior.UNAVAILABLE, 0);
        fixture.runTaps(tapsPerSecond, 60);

        network.ledgerMachines.forEach(SimulatedMachine::resume);
        network.setBehavior(ScriptedGuarantor.Behavior.HONEST, 0);
        network.guarantors.forEach(guarantor -> guarantor.serviceTime = Duration.ofMillis(10));
        long openHeight = network.directory.parameters().getFirstHeightAtOrAfter(network.simulation.getWallMillis());
        fixture.failedTaps.replaceAll(tap -> new FailedTapFixture.FailedTap(tap.spend(), openHeight + 2));
        return fixture.countLateReturns();
    }
}

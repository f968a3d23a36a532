package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;

class LedgerTimeTest {
    private static final long MIN_GAP_NANOS = (long) (SimulatedLedger.INTERVAL.toNanos() / 1.05);

    private final SimulatedLedger ledger = new SimulatedLedger();
    private long sealedHeight;
    private long lastSealNanos;

    /** Checks after every event that the coordinator's seals are one height and the minimum gap apart. */
    @BeforeEach
    void watchSeals() {
        SimulatedMachine coordinator = ledger.getPrimary(0);
        ledger.simulation.addInvariant(() -> {
            long height = ledger.isReady(coordinator)
                    ? (Long) ledger.getNode(coordinator).getStatus().get("sealed_height")
                    : 0;
            if (height > sealedHeight) {
                assertThat(height).isEqualTo(sealedHeight + 1);
                assertThat(ledger.simulation.getNowNanos() - lastSealNanos).isGreaterThanOrEqualTo(MIN_GAP_NANOS);
                sealedHeight = height;
                lastSealNanos = ledger.simulation.getNowNanos();
            }
        });
    }

    @Test
    void outageOfOnePartitionStopsLedgerTimeWhichThenCatchesUp() {
        ledger.awaitConfirmed(2);
        ledger.getPrimary(2).kill();
        runIntervals(5);
        assertThat(sealedHeight).isEqualTo(2);

        ledger.start(ledger.getPrimary(2));
        runIntervals(20);
        assertThat(getWallHeight() - sealedHeight).isGreaterThanOrEqualTo(3);
        runIntervals(400);
        assertThat(getWallHeight() - sealedHeight).isBetween(0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {-24, 24})
    void wrongWallClockChangesThePaceByAtMostFivePercent(int offsetHours) {
        ledger.getPrimary(0).setWallClockOffset(Duration.ofHours(offsetHours));

        runIntervals(100);

        assertThat(sealedHeight).isBetween(95L, 105L);
    }

    @Test
    void restartsDoNotShortenTheGap() {
        ledger.getPrimary(0).setWallClockOffset(Duration.ofHours(24));
        for (long height = 1; height <= 5; height++) {
            ledger.awaitConfirmed(height);
            ledger.getPrimary(0).losePower();
            ledger.start(ledger.getPrimary(0));
        }

        assertThat(sealedHeight).isEqualTo(5);
    }

    @Test
    void partitionThatMissedASealDoesNotReportAnEarlierTime() {
        Endpoint partition = ledger.getPrimary(1).getEndpoint();
        ledger.simulation.runUntil(() -> sealedHeight == 3, Duration.ofMinutes(1));
        ledger.simulation.getNetwork().blockLink(ledger.getPrimary(0).getEndpoint(), partition);
        runIntervals(3);

        assertThat(ledger.<PartitionStatus>call(callback -> ledger.client.getStatus(1, callback))
                        .getSealedHeight())
                .isEqualTo(2);
        assertThat(ledger.<Long>call(callback -> ledger.client.getTimeMillis(1, callback)))
                .isEqualTo(ledger.parameters.getBatchTimeMillis(3));
    }

    private void runIntervals(int count) {
        ledger.simulation.runFor(SimulatedLedger.INTERVAL.multipliedBy(count));
    }

    private long getWallHeight() {
        return (ledger.simulation.getWallMillis() - ledger.parameters.genesisTimeMillis())
                / SimulatedLedger.INTERVAL_MILLIS;
    }
}

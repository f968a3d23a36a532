package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.replication.PaymentIdDecider.Decision;
import org.signonce.gateway.store.PaymentIdLimits;

/**
 * One home under a steady load, with the real retention time and the documented table size of twice its usual entries. The rate and the counts
 * are a three-thousandth of those of 15,000 payments a second.
 */
class HomeCapacityTest {
    private static final int PAYMENT_INTERVAL_MILLIS = 200;
    private static final int FAULT_INTERVAL_MILLIS = 80_000;
    private static final PaymentIdLimits REAL = PaymentIdLimits.forHeap(14L << 30);
    private static final long USUAL_ENTRY_COUNT = REAL.retentionMillis() / PAYMENT_INTERVAL_MILLIS;

    private final HomeFixture fixture = new HomeFixture(
                    1,
                    1,
                    new PaymentIdLimits(
                            REAL.retentionMillis(),
                            REAL.laterPaymentCount() / 3_000,
                            REAL.renewalIntervalMillis(),
                            3,
                            2 * USUAL_ENTRY_COUNT))
            .startAll();

    private long idCount;
    private long maxEntryCount;

    @Test
    void frequentPowerLossesAndPausesBarelyGrowTheTables() {
        runLoad(30, fault -> {
            int member = fault % 3;
            if (fault % 4 == 3) {
                fixture.machines.get(member).pause();
                fixture.simulation.schedule(Duration.ofSeconds(60), fixture.machines.get(member)::resume);
            } else {
                fixture.stop(member);
                fixture.simulation.schedule(Duration.ofSeconds(30), () -> fixture.start(member));
            }
        });

        assertThat(maxEntryCount).isBetween(USUAL_ENTRY_COUNT, USUAL_ENTRY_COUNT * 3 / 2);
    }

    @Test
    void threeNewDisksInARowDoNotMultiplyTheTables() {
        runLoad(16, fault -> {
            if (fault >= 12 && fault < 15) {
                fixture.restartEmpty(fault % 3);
            }
        });

        assertThat(maxEntryCount).isLessThan(2 * USUAL_ENTRY_COUNT);
        assertThat(fixture.stores).allMatch(store -> store.getTable().getEntryCount() < idCount * 11 / 10);
    }

    /** Asserts that every payment is decided, and that the IDs of the last 15 minutes are taken afterwards. */
    private void runLoad(int faultCount, IntConsumer injectFault) {
        int[] decidedCount = {0};
        for (int fault = 0; fault < faultCount; fault++) {
            injectFault.accept(fault);
            for (int millis = 0; millis < FAULT_INTERVAL_MILLIS; millis += PAYMENT_INTERVAL_MILLIS) {
                fixture.request(
                        (fault + 1) % 3,
                        fixture.createSpend(++idCount, 0),
                        true,
                        decision -> decidedCount[0] += decision == Decision.THIS_SPEND ? 1 : 0);
                fixture.run(PAYMENT_INTERVAL_MILLIS);
                Arrays.stream(fixture.stores)
                        .forEach(store -> maxEntryCount =
                                Math.max(maxEntryCount, store.getTable().getEntryCount()));
            }
        }
        assertThat(decidedCount[0]).isEqualTo(idCount);
        long oldestId = idCount - Duration.ofMinutes(15).toMillis() / PAYMENT_INTERVAL_MILLIS;
        for (long id : LongStream.rangeClosed(oldestId, idCount)
                .filter(next -> next % 20 == 0)
                .toArray()) {
            assertThat(fixture.decide((int) (id % 3), fixture.createSpend(id, 1)))
                    .isEqualTo(Decision.OTHER_SPEND);
        }
    }
}

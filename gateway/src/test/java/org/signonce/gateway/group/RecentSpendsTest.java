package org.signonce.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** The tables of a group, at their real size. */
class RecentSpendsTest {
    private static final int REMEMBERED_COUNT = 500_000;
    private static final int BATCH_SIZE = 1_000;

    private final NetworkId networkId = new NetworkId(Hash.ZERO);
    private final Simulation simulation = new Simulation(1, networkId);
    private final List<SimulatedMachine> machines = IntStream.range(0, 3)
            .mapToObj(index -> simulation.addMachine(new Endpoint("acquirer", "gateway-" + index, 7000)))
            .toList();
    private final RecentSpends[] members = new RecentSpends[3];
    private int paymentCount;

    @ParameterizedTest
    @CsvSource({"540000, 1060000", "1000000, 1020000", "1040000, 1060000", "500000, 2100000"})
    void restartWithAnOutdatedDiskDisplacesNoRecentPaymentId(int stopCount, int startCount) {
        startMembers(0, 1, 2);
        assignPaymentIds(stopCount, 3);
        machines.get(2).kill();
        assignPaymentIds(startCount, 2);

        startMembers(2);

        assertRecentPaymentIdsAreKnown();
        machines.forEach(SimulatedMachine::losePower);
        startMembers(0, 1, 2);
        assertRecentPaymentIdsAreKnown();
        assignPaymentIds(startCount + REMEMBERED_COUNT / 2, 3);
        assertRecentPaymentIdsAreKnown();
    }

    @Test
    void paymentIdIsKnownAfterAnyNumberOfLaterPayments() {
        startMembers(0, 1, 2);
        assignPaymentIds(1_100_000, 3);

        PaymentIdClaims conflicts = members[0].assignPaymentIds(new PaymentIdClaims(new long[] {computeKey(0), 3}));

        expectFailure(
                "a group forgets a payment ID after 500,000 or more later payments",
                () -> assertThat(conflicts.isEmpty()).isFalse());
    }

    private void startMembers(int... indexes) {
        List<Endpoint> endpoints =
                machines.stream().map(SimulatedMachine::getEndpoint).toList();
        for (int index : indexes) {
            members[index] =
                    new RecentSpends(machines.get(index).boot(), networkId, new GroupMembership(endpoints, index), 1);
            members[index].start();
        }
        simulation.runFor(Duration.ofSeconds(5));
    }

    private void assignPaymentIds(int endCount, int memberCount) {
        for (; paymentCount < endCount; paymentCount += BATCH_SIZE) {
            long[] keysAndValues = new long[2 * BATCH_SIZE];
            Arrays.setAll(keysAndValues, index -> index % 2 == 0 ? computeKey(paymentCount + index / 2) : 1);
            for (int copy = 0; copy < 2; copy++) {
                members[(paymentCount / BATCH_SIZE + copy) % memberCount].assignPaymentIds(
                        new PaymentIdClaims(keysAndValues));
            }
            simulation.runFor(Duration.ofMillis(25));
        }
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void assertRecentPaymentIdsAreKnown() {
        for (RecentSpends member : members) {
            assertThat(IntStream.range(paymentCount - REMEMBERED_COUNT, paymentCount)
                            .filter(index -> member.getAssignment(computeKey(index), 1) != 1)
                            .count())
                    .as("forgotten payment IDs")
                    .isZero();
        }
    }

    private static long computeKey(int paymentIndex) {
        return HashCommon.murmurHash3(paymentIndex + 1L);
    }
}

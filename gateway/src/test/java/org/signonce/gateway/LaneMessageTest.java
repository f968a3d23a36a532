package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;

/**
 * Counts the calls between gateways when every batch has payments for most lanes and homes. Gateway i is in site i mod 3. Only the gateways
 * of site 0 get taps, and each tap goes to a random one of them.
 */
@Tag("slow")
class LaneMessageTest {
    private static final int BATCHES_PER_SECOND = 50;
    private static final int TAPS_PER_LANE_SECOND = 1_500;

    private final Map<String, Integer> callCountsByMethod = new TreeMap<>();
    private final List<Long> acceptedLatenciesMillis = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {2, 8})
    void forwardsFollowTheBatchInterval(int laneCount) {
        GatewayFixture fixture = createFixture(laneCount);
        List<Payer> payers = createPayers(fixture, laneCount);
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.source().equals(fixture.getGateway(0))) {
                callCountsByMethod.merge(message.request().method().name(), 1, Integer::sum);
            }
        });

        RandomGenerator random = fixture.simulation.getRandom();
        for (int index = 0; index < laneCount * TAPS_PER_LANE_SECOND; index++) {
            fixture.simulation.schedule(
                    Duration.ofNanos(random.nextLong(1_000_000_000)),
                    () -> submitTap(fixture, 3 * random.nextInt(laneCount), payers.get(random.nextInt(laneCount))));
        }
        fixture.simulation.runFor(Duration.ofMillis(1_000 + GatewayFixture.TIMEOUT_MILLIS));

        System.out.printf(
                "%d lanes: %s; calls of gateway 0: %s%n",
                laneCount,
                acceptedLatenciesMillis.stream().mapToLong(Long::longValue).summaryStatistics(),
                callCountsByMethod);
        assertThat(acceptedLatenciesMillis).hasSize(laneCount * TAPS_PER_LANE_SECOND);
        // The first replies take several intervals, so each member also gets a probe.
        assertThat(callCountsByMethod.get(LaneMethods.FORWARD_PAYMENTS.name()))
                .isLessThan((laneCount - 1) * BATCHES_PER_SECOND * 12 / 10);
    }

    private static GatewayFixture createFixture(int laneCount) {
        var fixture = new GatewayFixture(
                1,
                Map.of("ask_all_guarantors", true, "batch_interval_micros", 1_000_000 / BATCHES_PER_SECOND),
                laneCount);
        fixture.takesForwards = true;
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.recordsSpends = false;
            guarantor.delay = Duration.ofMillis(40);
        }
        // The duration of the validation spreads the questions of one instant, as on real machines.
        fixture.gatewayMachines.forEach(machine -> machine.setOffloadLatency(DelayRange.ofMillis(1, 10)));
        List<Endpoint> gateways =
                IntStream.range(0, 3 * laneCount).mapToObj(fixture::getGateway).toList();
        fixture.simulation
                .getNetwork()
                .delayMessages(
                        message -> {
                            int sourceIndex = gateways.indexOf(message.source());
                            int destinationIndex = gateways.indexOf(message.destination());
                            return sourceIndex >= 0 && destinationIndex >= 0 && sourceIndex % 3 != destinationIndex % 3;
                        },
                        Duration.ofMillis(8));
        // The gateways' estimates of the round trips rise by 1 ms for each poll.
        fixture.runBatches(4 * laneCount);
        return fixture;
    }

    /** Returns one payer of each lane. */
    private static List<Payer> createPayers(GatewayFixture fixture, int laneCount) {
        Map<Integer, Payer> payersByLane = new TreeMap<>();
        while (payersByLane.size() < laneCount) {
            Payer payer = fixture.createPayer();
            payersByLane.put(
                    fixture.directory.getRangeIndex(payer.signPayment().spend().partitionKey(), laneCount), payer);
        }
        return List.copyOf(payersByLane.values());
    }

    private void submitTap(GatewayFixture fixture, int gatewayIndex, Payer payer) {
        long startMillis = fixture.getNowMillis();
        fixture.client.submitPayments(
                fixture.getGateway(gatewayIndex), List.of(fixture.createRequest(payer.signPayment())), (_, outcome) -> {
                    if (outcome.equals(PaymentOutcome.ACCEPTED)) {
                        acceptedLatenciesMillis.add(fixture.getNowMillis() - startMillis);
                    }
                });
    }
}

package org.signonce.simulator.lanes;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.replication.HomeMethods;

/** Three times the load on three times the machines must not raise the requests that one node handles. */
@Tag("slow")
class LaneScalingTest {
    private static final int RATE_PER_LANE = 600;
    private static final double MAX_GROWTH = 1.3;

    private static final RequestCounts THREE_LANES = countRequests(3, /* usesLanes= */ true);

    @Test
    void requestsOfOneNodeDoNotGrowWithTheLanes() {
        RequestCounts nineLanes = countRequests(9, /* usesLanes= */ true);

        assertThat(List.of(THREE_LANES, nineLanes)).allMatch(counts -> counts.getSuccessRatio() == 1);
        for (String role : List.of("guarantor", "ledger", "watchtower")) {
            assertThat(nineLanes.getMaxHandledRate(role))
                    .as(
                            "%s: %s, and with three lanes %s",
                            role, nineLanes.getHandledRates(role), THREE_LANES.getHandledRates(role))
                    .isLessThan(MAX_GROWTH * THREE_LANES.getMaxHandledRate(role));
        }
        // A payment ID's home and an HTTP terminal's gateway are independent of the lane. Each costs at most a request
        // for a payment.
        String[] shuffleMethods = {HomeMethods.DECIDE.name(), LaneMethods.FORWARD_PAYMENTS.name()};
        assertThat(nineLanes.getMaxHandledRate("gateway", shuffleMethods))
                .as(
                        "%s, and with three lanes %s",
                        nineLanes.getHandledRates("gateway"), THREE_LANES.getHandledRates("gateway"))
                .isLessThan(MAX_GROWTH * THREE_LANES.getMaxHandledRate("gateway", shuffleMethods));
        for (String method : shuffleMethods) {
            assertThat(nineLanes.getHandledRates("gateway").get(method))
                    .isLessThan((double) RATE_PER_LANE / LaneNetwork.SITE_COUNT);
        }
    }

    @Test
    void requestsOfOneGuarantorGrowWithoutLanes() {
        assertThat(countRequests(3, /* usesLanes= */ false).getMaxHandledRate("guarantor"))
                .isGreaterThan(MAX_GROWTH * THREE_LANES.getMaxHandledRate("guarantor"));
    }

    /** At 3-of-3 the guarantors need no spend feed, as in every committee whose 2k - n is at least 3. */
    private static RequestCounts countRequests(int laneCount, boolean usesLanes) {
        return new RequestCounts(
                new LaneNetwork.Shape(3, 3, laneCount, laneCount, laneCount),
                usesLanes,
                RATE_PER_LANE * laneCount,
                Duration.ofSeconds(2));
    }
}

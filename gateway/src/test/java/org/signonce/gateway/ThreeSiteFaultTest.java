package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.ThreeSiteFault.END_SECONDS;
import static org.signonce.gateway.ThreeSiteFault.LOAD_SECONDS;
import static org.signonce.gateway.ThreeSiteFault.START_SECONDS;
import static org.signonce.gateway.ThreeSiteFleet.computeSuccessRatio;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The targets of the full-size network hold while gateways fail, stall or lack CPU time. */
@Tag("slow")
class ThreeSiteFaultTest {
    private static final long SEED = Long.getLong("signonce.testSeed", 1);

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = ".*GATEWAY.*")
    void gatewayFaultFailsFewTapsAtItsStartAndAlmostNoneLater(ThreeSiteFault fault) {
        ThreeSiteFleet fleet = fault.runFleet(SEED);

        assertThat(computeSuccessRatio(fleet.listAttempts(0, 10).stream())).isGreaterThanOrEqualTo(0.995);
        assertThat(computeSuccessRatio(fleet.listAttempts(START_SECONDS + 2, LOAD_SECONDS).stream()))
                .isGreaterThanOrEqualTo(0.999);
        assertRecovered(fleet);
    }

    @ParameterizedTest
    @CsvSource({"SITE_0_LOST, 0", "SITE_1_LOST, 1", "SITE_2_LOST, 2", "SITE_0_LOST_AND_SURVIVOR_STARVED, 0"})
    void terminalsOfALostSiteRecoverWithinASecondAndTheOthersKeepPaying(ThreeSiteFault fault, int lostSite) {
        ThreeSiteFleet fleet = fault.runFleet(SEED);

        assertThat(computeSuccessRatio(fleet.listAttempts(START_SECONDS - 1, START_SECONDS + 3).stream()
                        .filter(attempt -> attempt.site() != lostSite)))
                .isGreaterThanOrEqualTo(0.99);
        assertThat(computeSuccessRatio(fleet.listAttempts(START_SECONDS + 1, START_SECONDS + 3).stream()
                        .filter(attempt -> attempt.site() == lostSite)))
                .isGreaterThanOrEqualTo(0.99);
        assertThat(computeSuccessRatio(fleet.listAttempts(START_SECONDS + 3, LOAD_SECONDS).stream()))
                .isGreaterThanOrEqualTo(0.998);
        assertRecovered(fleet);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 90})
    void slowNetworkVotesOnEachTapOnce(int voteDelayMillis) {
        var fleet = new ThreeSiteFleet(SEED);
        fleet.runLoad(2);
        fleet.delayVotes(voteDelayMillis);
        fleet.runLoad(1);

        fleet.resetRequestCounts();
        fleet.runLoad(3);
        fleet.finishTaps();

        List<ThreeSiteFleet.Attempt> attempts = fleet.listAttempts(3, 9);
        int inFlightCount = fleet.listAttempts(2, 3).size() / 20;
        assertThat(computeSuccessRatio(attempts.stream())).isGreaterThanOrEqualTo(0.999);
        assertThat(fleet.fixture.guarantors.getFirst().requestedCount)
                .isLessThan(attempts.size() * 101 / 100 + inFlightCount);
    }

    /** The payments are back in their own sites, and the outboxes and the payment IDs have caught up. */
    private static void assertRecovered(ThreeSiteFleet fleet) {
        assertThat(fleet.listAttempts(END_SECONDS + 6, LOAD_SECONDS).stream()
                        .mapToLong(ThreeSiteFleet.Attempt::latencyMillis)
                        .average()
                        .orElseThrow())
                .isLessThan(102);
        assertThat(Arrays.stream(fleet.fixture.gateways)).allSatisfy(gateway -> {
            assertThat(gateway.findUnreadyReason()).isNull();
            assertThat(gateway.getStatus()).containsEntry("outbox_entries", 0);
        });
    }
}

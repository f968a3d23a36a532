package org.signonce.gateway.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.api.gateway.GatewayWeight;

class WeightControllerTest {
    private final WeightController controller = new WeightController(300);

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "slower than a peer, 220, 150, 3",
        "slower but far from the deadline, 150, 60, 100",
        "as slow as its peers, 220, 240, 100",
        "in an overload of all gateways, 300, 280, 100"
    })
    void weightFallsOnlyIfAnotherGatewayWouldSaveTaps(
            String situation, int latencyMillis, int alternativeMillis, int expectedPercent) {
        runUpdates(15, latencyMillis, alternativeMillis);

        assertThat(controller.getPercent()).as(situation).isEqualTo(expectedPercent);
    }

    @Test
    void weightReturnsGraduallyWithinFiveSeconds() {
        runUpdates(15, 300, 100);

        runUpdates(25, 90, 100);
        assertThat(controller.getPercent()).isBetween(10, 80);
        runUpdates(25, 90, 100);
        assertThat(controller.getPercent()).isEqualTo(GatewayWeight.FULL_PERCENT);
    }

    @ParameterizedTest(name = "alternative of {0} ms")
    @CsvSource({"100", "280"})
    void weightOfAGatewayThatWasColdRisesForTenSeconds(int alternativeMillis) {
        controller.beginSlowStart();
        controller.updateWeight(false, alternativeMillis);

        runUpdates(50, 90, alternativeMillis);
        assertThat(controller.getPercent()).isEqualTo(WeightController.MIN_PERCENT + 50);
        runUpdates(50, 90, alternativeMillis);
        assertThat(controller.getPercent()).isEqualTo(GatewayWeight.FULL_PERCENT);
    }

    @Test
    void oneShortStallLowersTheWeightOnce() {
        runUpdates(10, 90, 130);
        runUpdates(1, 300, 130);
        int percentAfterStall = controller.getPercent();

        runUpdates(5, 90, 130);

        assertThat(percentAfterStall).isBetween(50, 90);
        assertThat(controller.getPercent()).isGreaterThanOrEqualTo(percentAfterStall);
    }

    @Test
    void oneLateTapOfAnIdleGatewayMovesNothing() {
        controller.recordLatency(300);
        controller.updateWeight(true, 0);

        assertThat(controller.getPercent()).isEqualTo(GatewayWeight.FULL_PERCENT);
    }

    @Test
    void coldGatewayHasTheLeastWeightUnlessNoOtherIsReady() {
        controller.updateWeight(false, WeightController.UNREADY_MILLIS);
        assertThat(controller.getPercent()).isEqualTo(GatewayWeight.FULL_PERCENT);

        controller.updateWeight(false, WeightController.OVERLOADED_MILLIS);
        assertThat(controller.getPercent()).isEqualTo(WeightController.MIN_PERCENT);
    }

    private void runUpdates(int updateCount, int latencyMillis, int alternativeMillis) {
        for (int update = 0; update < updateCount; update++) {
            controller.recordLatency(latencyMillis);
            controller.recordLatency(latencyMillis);
            controller.updateWeight(true, alternativeMillis);
        }
    }
}

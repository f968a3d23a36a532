package org.signonce.gateway.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

class WeightTableTest {
    private static final int LANE_COUNT = 4;
    private static final List<Endpoint> GATEWAYS = IntStream.range(0, 3 * LANE_COUNT)
            .mapToObj(index -> new Endpoint("acquirer", "gateway-" + index, 1))
            .toList();

    private final Simulation simulation = new Simulation(1, new TestNetwork(1).networkId);
    private final WeightTable table = new WeightTable(
            simulation.addClientMachine("observer").boot(),
            GATEWAYS.stream().gather(Gatherers.windowFixed(3)).toList());

    @Test
    void reportedWeightLapsesUnlessItIsRenewed() {
        recordReport(4, 40, 0);
        assertThat(table.listWeights()).containsExactly(new GatewayWeight(getId(4), 40));

        simulation.runFor(Duration.ofMillis(WeightTable.VALIDITY_MILLIS));

        assertThat(table.listWeights()).isEmpty();
    }

    @Test
    void gatewayIsSilentUntilItsPeerHearsItAgain() {
        recordReport(4, 40, 0);
        recordReport(3, 100, 0b010);
        assertThat(table.listWeights()).containsExactly(new GatewayWeight(getId(4), GatewayWeight.SILENT_PERCENT));

        recordReport(3, 100, 0);

        assertThat(table.getPercent(GATEWAYS.get(4))).isEqualTo(40);
    }

    @Test
    void cutBetweenTwoPeersMakesNeitherSilentUntilOneStopsReporting() {
        for (int round = 0; round < 2; round++) {
            recordReport(0, 100, 0b010);
            recordReport(1, 100, 0b001);
        }
        assertThat(table.listWeights()).isEmpty();

        simulation.runFor(Duration.ofMillis(WeightTable.VALIDITY_MILLIS - 1));
        recordReport(0, 100, 0b010);
        simulation.runFor(Duration.ofMillis(1));

        assertThat(table.listWeights()).containsExactly(new GatewayWeight(getId(1), GatewayWeight.SILENT_PERCENT));
    }

    @Test
    void laneHasBackupsOnlyWhileOneOfItsGatewaysIsOfNoUse() {
        IntStream.range(9, 12).forEach(gateway -> recordReport(gateway, 50, 0));
        assertThat(table.listBackupLanes(3, LANE_COUNT)).isEmpty();

        recordReport(9, WeightController.MIN_PERCENT, 0);
        assertThat(table.listBackupLanes(3, LANE_COUNT)).isEmpty();
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(table.listBackupLanes(3, LANE_COUNT)).containsExactly(0, 1);
        assertThat(table.listBackupLanes(2, LANE_COUNT)).isEmpty();
    }

    @Test
    void afterTheLossOfASiteOnlyALaneThatLacksASecondGatewayHasBackups() {
        IntStream.range(0, LANE_COUNT).forEach(lane -> recordReport(3 * lane + 1, 100, 0b001));
        assertThat(table.listBackupLanes(0, LANE_COUNT)).isEmpty();

        recordReport(1, 100, 0b101);
        recordReport(4, 100, 0b101);

        assertThat(table.listBackupLanes(0, LANE_COUNT)).containsExactly(2, 3);
    }

    @Test
    void slowHeartbeatsGiveALaneBackupsOnlyIfItAlsoLacksAGateway() {
        table.recordReport(new HealthReport(getId(4), 100, 0, 0, true, /* hasSlowHeartbeats= */ true));
        assertThat(table.listBackupLanes(1, LANE_COUNT)).isEmpty();

        IntStream.range(0, LANE_COUNT).forEach(lane -> recordReport(3 * lane + 2, 100, 0b001));

        assertThat(table.listBackupLanes(1, LANE_COUNT)).containsExactly(2, 3);
    }

    @Test
    void ignoresAGatewayThatTheDirectoryLacks() {
        table.recordReport(new HealthReport(7, 10, 0, 0b111, true, false));

        assertThat(table.listWeights()).isEmpty();
    }

    private void recordReport(int gateway, int weightPercent, int silentMemberMask) {
        table.recordReport(new HealthReport(getId(gateway), weightPercent, 0, silentMemberMask, true, false));
    }

    private static int getId(int gateway) {
        return GatewayWeight.computeGatewayId(GATEWAYS.get(gateway).toAddress());
    }
}

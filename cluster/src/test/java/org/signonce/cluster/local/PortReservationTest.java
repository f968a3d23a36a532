package org.signonce.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Topology;

class PortReservationTest {
    @TempDir
    Path directory;

    @Test
    void reservesPortsEvenIfAllAreEphemeral() throws IOException {
        try (var reservation = PortReservation.reserve(1, 3, new PortReservation.EphemeralRange(1024, 65_535))) {
            assertThat(reservation.getFirstPort(0, 3)).isBetween(1024, 65_533);
        }
    }

    @Test
    void stoppedClusterKeepsItsPortsAndThoseOfChosenNodesUntilItIsDeleted() throws Exception {
        Deployment deployment;
        try (var cluster = LocalCluster.create(directory, Topology.builder().build())) {
            deployment = cluster.getDeployment();
        }
        // Each of these nodes has the first slot of its block, which follows the lock.
        List<Integer> lockPorts = Stream.of(
                        deployment.nodes().stream()
                                .min(Comparator.comparingInt(NodeSpec::port))
                                .orElseThrow(),
                        LocalCluster.chooseNextNode(deployment, "operator-0", Set.of()),
                        LocalCluster.chooseNextGatewayGroup(deployment).getFirst())
                .map(node -> node.port() - 1)
                .toList();

        assertThatThrownBy(() -> PortReservation.reserveBlocks(1, lockPorts).close())
                .hasMessageContaining("fewer than 1 blocks");

        deployment.deleteFiles();
        try (var reservation = PortReservation.reserveBlocks(1, lockPorts)) {
            assertThat(reservation.getFirstPort(0, 1) - 1).isIn(lockPorts);
        }
    }

    @ParameterizedTest
    @CsvSource({"32768, 60999", "16384, 65535", "1024, 50000"})
    void openReservationsAreDisjointAndOutsideTheEphemeralRange(int minPort, int maxPort) throws IOException {
        var range = PortReservation.EphemeralRange.read(
                Files.writeString(directory.resolve("ip_local_port_range"), minPort + "\t" + maxPort + "\n"));
        List<PortReservation> reservations = new ArrayList<>();
        List<Integer> ports = new ArrayList<>();
        try {
            for (int i = 0; i < 12; i++) {
                reservations.add(PortReservation.reserve(50, 3, range));
                for (int slot = 0; slot < 50; slot++) {
                    int firstPort = reservations.getLast().getFirstPort(slot, 3);
                    ports.addAll(List.of(firstPort, firstPort + 1, firstPort + 2));
                }
            }
        } finally {
            for (PortReservation reservation : reservations) {
                reservation.close();
            }
        }

        assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port < minPort || port > maxPort);
    }
}

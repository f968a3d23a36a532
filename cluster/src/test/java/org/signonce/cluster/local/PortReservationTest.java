package org.signonce.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PortReservationTest {
    @TempDir
    Path directory;

    @Test
    void reservesPortsEvenIfAllAreEphemeral() throws IOException {
        try (var reservation = PortReservation.reserve(1, 3, new PortReservation.EphemeralRange(1024, 65_535))) {
            assertThat(reservation.getFirstPort(0, 3)).isBetween(1024, 65_533);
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

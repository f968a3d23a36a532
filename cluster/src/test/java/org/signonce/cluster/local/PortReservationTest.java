package org.signonce.cluster.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortReservationTest {
    @Test
    void openReservationsAreDisjointAndBelowTheEphemeralRange() throws IOException {
        List<PortReservation> reservations = new ArrayList<>();
        List<Integer> ports = new ArrayList<>();
        try {
            for (int i = 0; i < 12; i++) {
                reservations.add(PortReservation.reserve(50, 3));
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

        assertThat(ports).doesNotHaveDuplicates().allMatch(port -> port > 16_384 && port < 32_768);
    }
}

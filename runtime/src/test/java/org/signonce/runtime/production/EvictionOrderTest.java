package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EvictionOrderTest {
    private final EvictionOrder<Integer> order = new EvictionOrder<>();
    private final Map<Integer, Long> addressesByConnection = new HashMap<>();
    private final Map<Integer, Long> inputNanosByConnection = new HashMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 1_000_000})
    void shouldEvictTheConnectionWithTheOldestInputOfTheLargestAddresses(int addressCount) {
        var random = new Random(addressCount);
        for (int step = 0; step < 5_000; step++) {
            List<Integer> connections = List.copyOf(addressesByConnection.keySet());
            int action = connections.size() < 20 ? 0 : random.nextInt(8);
            if (action == 0) {
                int connection = step;
                long address = random.nextInt(addressCount);
                addressesByConnection.put(connection, address);
                inputNanosByConnection.put(connection, readDistinctNanos());
                order.addConnection(connection, address, () -> inputNanosByConnection.get(connection));
            } else if (action == 1) {
                int expected = findConnectionToEvict();
                assertThat(order.evictConnection()).isEqualTo(expected);
                addressesByConnection.remove(expected);
            } else if (action == 2) {
                int connection = connections.get(random.nextInt(connections.size()));
                order.removeConnection(connection);
                addressesByConnection.remove(connection);
            } else {
                inputNanosByConnection.put(connections.get(random.nextInt(connections.size())), readDistinctNanos());
            }
            assertThat(order.getSize()).isEqualTo(addressesByConnection.size());
        }
    }

    @Test
    void shouldEvictAConnectionWhileAllKeepReceivingInput() {
        for (int connection = 0; connection < 100; connection++) {
            order.addConnection(connection, 0, System::nanoTime);
        }

        assertThat(order.evictConnection()).isBetween(0, 99);
    }

    private int findConnectionToEvict() {
        Map<Long, Long> countsByAddress = addressesByConnection.values().stream()
                .collect(Collectors.groupingBy(address -> address, Collectors.counting()));
        return addressesByConnection.keySet().stream()
                .min(Comparator.<Integer>comparingLong(
                                connection -> -countsByAddress.get(addressesByConnection.get(connection)))
                        .thenComparingLong(inputNanosByConnection::get))
                .orElseThrow();
    }

    private static long readDistinctNanos() {
        long startNanos = System.nanoTime();
        long nanos = startNanos;
        while (nanos == startNanos) {
            nanos = System.nanoTime();
        }
        return nanos;
    }
}

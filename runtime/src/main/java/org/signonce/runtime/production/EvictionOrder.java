package org.signonce.runtime.production;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;

/**
 * Chooses the connection to close at a limit: the one whose last input is oldest, of the address that has the most. So a
 * client that opens many connections displaces only its own.
 */
final class EvictionOrder<T> {
    private final class Address {
        final long prefix;
        final SequencedSet<T> connections = new LinkedHashSet<>();

        Address(long prefix) {
            this.prefix = prefix;
        }
    }

    private final Map<Long, Address> addressesByPrefix = new HashMap<>();
    private final Map<T, Address> addressesByConnection = new HashMap<>();
    private final NavigableMap<Integer, SequencedSet<Address>> addressesByCount = new TreeMap<>();

    int getSize() {
        return addressesByConnection.size();
    }

    void addConnection(T connection, long addressPrefix) {
        Address address = addressesByPrefix.computeIfAbsent(addressPrefix, Address::new);
        addressesByConnection.put(connection, address);
        recordInput(connection);
    }

    void recordInput(T connection) {
        Address address = addressesByConnection.get(connection);
        if (address != null) {
            updateAddress(address, () -> address.connections.addLast(connection));
        }
    }

    void removeConnection(T connection) {
        Address address = addressesByConnection.remove(connection);
        if (address != null) {
            updateAddress(address, () -> address.connections.remove(connection));
        }
    }

    /** Removes and returns the connection to close. There must be one. */
    T evictConnection() {
        T connection =
                addressesByCount.lastEntry().getValue().getFirst().connections.getFirst();
        removeConnection(connection);
        return connection;
    }

    private void updateAddress(Address address, Runnable change) {
        int previousCount = address.connections.size();
        change.run();
        int count = address.connections.size();
        if (count == 0) {
            addressesByPrefix.remove(address.prefix);
        } else {
            addressesByCount.computeIfAbsent(count, _ -> new LinkedHashSet<>()).addLast(address);
        }
        if (count != previousCount) {
            addressesByCount.computeIfPresent(
                    previousCount,
                    (_, addresses) -> addresses.remove(address) && addresses.isEmpty() ? null : addresses);
        }
    }
}

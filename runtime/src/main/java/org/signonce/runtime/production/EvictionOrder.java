package org.signonce.runtime.production;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/**
 * Chooses the connection to close at a limit: the one whose last input is oldest, of the addresses that have the most. So a
 * client that opens many connections displaces only its own. The order is brought up to date only for an eviction, so input
 * takes neither a lock nor a lookup.
 */
final class EvictionOrder<T> {
    private final class Entry {
        final long id = nextEntryId++;
        final T connection;
        final Address address;
        final LongSupplier lastInputClock;

        /** The sort key, which may be older than {@link #lastInputClock}. */
        long inputNanos = System.nanoTime();

        Entry(T connection, Address address, LongSupplier lastInputClock) {
            this.connection = connection;
            this.address = address;
            this.lastInputClock = lastInputClock;
        }
    }

    private final class Address {
        final long prefix;
        final NavigableSet<Entry> entries = new TreeSet<>(entryOrder);

        Address(long prefix) {
            this.prefix = prefix;
        }
    }

    private final long originNanos = System.nanoTime();
    private final Comparator<Entry> entryOrder = Comparator.<Entry>comparingLong(
                    entry -> entry.inputNanos - originNanos)
            .thenComparingLong(entry -> entry.id);
    private final Map<Long, Address> addressesByPrefix = new HashMap<>();
    private final Map<T, Entry> entriesByConnection = new HashMap<>();
    private final NavigableSet<Address> addresses =
            new TreeSet<>(Comparator.<Address>comparingInt(address -> -address.entries.size())
                    .thenComparing(address -> address.entries.first(), entryOrder));
    private long nextEntryId;

    int getSize() {
        return entriesByConnection.size();
    }

    /** {@code lastInputClock} returns the {@link System#nanoTime} of the connection's last input. */
    void addConnection(T connection, long addressPrefix, LongSupplier lastInputClock) {
        Address address = addressesByPrefix.computeIfAbsent(addressPrefix, Address::new);
        var entry = new Entry(connection, address, lastInputClock);
        entriesByConnection.put(connection, entry);
        updateAddress(address, () -> address.entries.add(entry));
    }

    void removeConnection(T connection) {
        Entry entry = entriesByConnection.remove(connection);
        if (entry != null) {
            updateAddress(entry.address, () -> entry.address.entries.remove(entry));
        }
    }

    /** Removes and returns the connection to close. There must be one. */
    T evictConnection() {
        long startNanos = System.nanoTime();
        while (true) {
            Entry entry = addresses.first().entries.first();
            long inputNanos = entry.lastInputClock.getAsLong();
            // The second condition ends the search even if every connection keeps receiving input.
            if (inputNanos - entry.inputNanos <= 0 || entry.inputNanos - startNanos > 0) {
                removeConnection(entry.connection);
                return entry.connection;
            }
            updateAddress(entry.address, () -> {
                entry.address.entries.remove(entry);
                entry.inputNanos = inputNanos;
                entry.address.entries.add(entry);
            });
        }
    }

    private void updateAddress(Address address, Runnable change) {
        if (!address.entries.isEmpty()) {
            addresses.remove(address);
        }
        change.run();
        if (address.entries.isEmpty()) {
            addressesByPrefix.remove(address.prefix);
        } else {
            addresses.add(address);
        }
    }
}

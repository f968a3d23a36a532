package example.metro;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;

/**
 * The metro's own records, which all gates share: open trips, each rider's charges of the day, and the fares that the ledger has not
 * confirmed. A real metro keeps them in a database. Here they are one file, and each change is durable when its method returns.
 */
final class TripStore {
    /** @param holdId the {@code id} of the entry's hold */
    record Trip(String holdId, String entryStation, long entryMillis) {}

    record Fare(String holdId, long amount) {}

    record DayTotal(String day, long amount) {}

    /** The maps are by the rider's key. */
    record Records(Map<String, Trip> trips, Map<String, DayTotal> totals, List<Fare> pendingFares) {}

    private final Path file;
    private final Records records;

    TripStore(Path file) {
        this.file = file;
        try {
            records = Files.exists(file)
                    ? Json.parse(file.toString(), Files.readString(file), Records.class)
                    : new Records(new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** An earlier trip of the rider has had no exit, and costs the maximum. */
    synchronized void startTrip(String rider, Trip trip) {
        if (records.trips().containsKey(rider)) {
            chargeTrip(rider, Fares.MAX_FARE);
        }
        records.trips().put(rider, trip);
        saveRecords();
    }

    /** Returns the fare, or null if the rider has no open trip. */
    synchronized Fare finishTrip(String rider, String exitStation) {
        Trip trip = records.trips().get(rider);
        if (trip == null) {
            return null;
        }
        Fare fare = chargeTrip(rider, Fares.computeFare(trip.entryStation(), exitStation));
        saveRecords();
        return fare;
    }

    /** Charges the maximum for each trip that matches {@code isOverdue}. */
    synchronized void finishOverdueTrips(Predicate<Trip> isOverdue) {
        for (String rider : List.copyOf(records.trips().keySet())) {
            if (isOverdue.test(records.trips().get(rider))) {
                chargeTrip(rider, Fares.MAX_FARE);
                saveRecords();
            }
        }
    }

    synchronized List<Fare> listPendingFares() {
        return List.copyOf(records.pendingFares());
    }

    synchronized void removePendingFares(List<Fare> fares) {
        if (records.pendingFares().removeAll(fares)) {
            saveRecords();
        }
    }

    synchronized long getChargedAmount(String rider, long timeMillis) {
        DayTotal total = records.totals().get(rider);
        return total != null && total.day().equals(formatDay(timeMillis)) ? total.amount() : 0;
    }

    /** A trip counts towards the day of its entry. */
    private Fare chargeTrip(String rider, long fullFare) {
        Trip trip = records.trips().remove(rider);
        long chargedAmount = getChargedAmount(rider, trip.entryMillis());
        var fare = new Fare(trip.holdId(), Fares.applyCap(fullFare, chargedAmount));
        records.totals().put(rider, new DayTotal(formatDay(trip.entryMillis()), chargedAmount + fare.amount()));
        records.pendingFares().add(fare);
        return fare;
    }

    private static String formatDay(long timeMillis) {
        return LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC).toString();
    }

    private void saveRecords() {
        AtomicFiles.writePrivate(file, Json.format(records));
    }
}

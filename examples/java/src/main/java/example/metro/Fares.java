package example.metro;

import java.util.Map;

/** The tariff, in minor units. */
final class Fares {
    /** What an entry gate holds, and what a trip without an exit costs. */
    static final long MAX_FARE = 500;

    static final long DAILY_CAP = 900;

    private static final long BASE_FARE = 150;
    private static final long FARE_PER_KILOMETER = 20;
    private static final Map<String, Integer> KILOMETERS_BY_STATION = Map.of("Harbor", 0, "Market", 2, "Airport", 18);

    private Fares() {}

    static long computeFare(String entryStation, String exitStation) {
        int kilometers = Math.abs(KILOMETERS_BY_STATION.get(entryStation) - KILOMETERS_BY_STATION.get(exitStation));
        return Math.min(MAX_FARE, BASE_FARE + FARE_PER_KILOMETER * kilometers);
    }

    static long applyCap(long fare, long chargedToday) {
        return Math.min(fare, DAILY_CAP - chargedToday);
    }
}

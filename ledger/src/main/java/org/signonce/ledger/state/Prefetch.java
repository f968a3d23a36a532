package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.signonce.ledger.history.DataNotLoaded;

/** The lookups that one command is likely to make. Nearly every large command misses some, so a repetition runs only those. */
public final class Prefetch {
    private final Supplier<List<Runnable>> planner;
    private List<Runnable> missedLookups = List.of();

    Prefetch(Supplier<List<Runnable>> planner) {
        this.planner = planner;
    }

    /** Throws {@link DataNotLoaded} unless every lookup has succeeded. After a success, the next call starts over from the current state. */
    public void runLookups() {
        List<Runnable> lookups = missedLookups.isEmpty() ? planner.get() : missedLookups;
        missedLookups = new ArrayList<>();
        DataNotLoaded.forEach(lookups, lookup -> {
            missedLookups.add(lookup);
            lookup.run();
            missedLookups.removeLast();
        });
    }
}

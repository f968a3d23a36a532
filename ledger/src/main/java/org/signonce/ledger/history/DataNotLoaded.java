package org.signonce.ledger.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Aborts a read-only computation, which its runner repeats once it has fetched what was missing. */
public final class DataNotLoaded extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DataNotLoaded() {
        super(
                "a part of the history is missing or damaged",
                null,
                /* enableSuppression= */ false,
                /* writableStackTrace= */ false);
    }

    /** Applies {@code action} to all {@code items} before it reports a miss, so that one round fetches for all of them. */
    public static <T> void forEach(Iterable<T> items, Consumer<T> action) {
        DataNotLoaded miss = null;
        for (T item : items) {
            try {
                action.accept(item);
            } catch (DataNotLoaded exception) {
                miss = exception;
            }
        }
        if (miss != null) {
            throw miss;
        }
    }

    /** Like {@link #forEach}, with a result for each item. */
    public static <T, R> List<R> mapEach(Iterable<T> items, Function<T, R> mapper) {
        List<R> results = new ArrayList<>();
        forEach(items, item -> results.add(mapper.apply(item)));
        return results;
    }
}

package org.signonce.ledger.service;

import java.util.Comparator;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/** Requests that wait until a counter reaches a threshold, or for {@link LedgerMethods#MAX_POLL_DURATION}. */
final class LongPolls {
    private record Key(long threshold, long sequence) {}

    private record Poll(Runnable onWake, Cancellable timeout) {}

    private final Environment environment;
    private final LongSupplier counter;
    private final TreeMap<Key, Poll> polls =
            new TreeMap<>(Comparator.comparingLong(Key::threshold).thenComparingLong(Key::sequence));
    private long nextSequence;

    LongPolls(Environment environment, LongSupplier counter) {
        this.environment = environment;
        this.counter = counter;
    }

    /** Runs {@code onWake} once. The caller bounds the number of waiting polls. */
    void await(long threshold, Runnable onWake) {
        if (counter.getAsLong() >= threshold) {
            onWake.run();
            return;
        }
        Key key = new Key(threshold, nextSequence++);
        polls.put(key, new Poll(onWake, environment.schedule(LedgerMethods.MAX_POLL_DURATION, () -> wake(key))));
    }

    void wakeSatisfied() {
        while (!polls.isEmpty() && polls.firstKey().threshold() <= counter.getAsLong()) {
            wake(polls.firstKey());
        }
    }

    private void wake(Key key) {
        Poll poll = polls.remove(key);
        if (poll != null) {
            poll.timeout().cancel();
            poll.onWake().run();
        }
    }
}

package org.signonce.ledger.service;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;

/** Requests that wait until a counter reaches a threshold, by default for at most {@link LedgerMethods#MAX_POLL_DURATION}. */
final class LongPolls {
    private static final int MAX_POLLS = 1 << 15;
    private static final int MAX_POLLS_PER_CONNECTION = 256;

    private record Key(long threshold, long sequence) {}

    private record Poll(long connectionId, Responder<?> responder, Runnable onWake, Cancellable timeout) {}

    private final Environment environment;
    private final LongSupplier counter;
    private final Duration maxDuration;
    private final TreeMap<Key, Poll> polls =
            new TreeMap<>(Comparator.comparingLong(Key::threshold).thenComparingLong(Key::sequence));
    private final Map<Long, TreeSet<Key>> keysByConnection = new HashMap<>();
    private long nextSequence;

    LongPolls(Environment environment, LongSupplier counter) {
        this(environment, counter, LedgerMethods.MAX_POLL_DURATION);
    }

    LongPolls(Environment environment, LongSupplier counter, Duration maxDuration) {
        this.maxDuration = maxDuration;
        this.environment = environment;
        this.counter = counter;
    }

    /** Runs {@code onWake} once, or fails {@code responder}. Beyond a limit, the poll that would wait longest fails. */
    void await(long connectionId, long threshold, Responder<?> responder, Runnable onWake) {
        if (isReached(threshold)) {
            onWake.run();
            return;
        }
        Key key = new Key(threshold, nextSequence++);
        polls.put(key, new Poll(connectionId, responder, onWake, environment.schedule(maxDuration, () -> wake(key))));
        TreeSet<Key> keys = keysByConnection.computeIfAbsent(connectionId, _ -> new TreeSet<>(polls.comparator()));
        keys.add(key);
        if (keys.size() > MAX_POLLS_PER_CONNECTION || polls.size() > MAX_POLLS) {
            removePoll(keys.size() > MAX_POLLS_PER_CONNECTION ? keys.last() : polls.lastKey())
                    .responder()
                    .fail(ErrorCode.OVERLOADED, "too many long polls are waiting");
        }
    }

    boolean isReached(long threshold) {
        return counter.getAsLong() >= threshold;
    }

    void wakeSatisfied() {
        while (!polls.isEmpty() && polls.firstKey().threshold() <= counter.getAsLong()) {
            wake(polls.firstKey());
        }
    }

    private void wake(Key key) {
        removePoll(key).onWake().run();
    }

    private Poll removePoll(Key key) {
        Poll poll = Objects.requireNonNull(polls.remove(key));
        poll.timeout().cancel();
        Objects.requireNonNull(keysByConnection.get(poll.connectionId())).remove(key);
        keysByConnection.remove(poll.connectionId(), Set.of());
        return poll;
    }
}

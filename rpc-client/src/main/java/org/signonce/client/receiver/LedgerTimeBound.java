package org.signonce.client.receiver;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/**
 * An upper bound on ledger time that trusts no wall clock.
 *
 * <p>Ledger time advances at most 1.05 times as fast as real time. The bound starts from an answer and grows by 1.06
 * times the time since the question was asked, on whichever local clock has advanced more: the monotonic clock may stop
 * while a machine is suspended, and the wall clock may step back.
 */
public final class LedgerTimeBound {
    private static final long GROWTH_PERCENT = 106;

    private final Environment environment;
    private @Nullable Sample sample;

    /** The local clocks at the moment when a time query was sent. */
    public record QueryTime(long monotonicMillis, long wallMillis) {}

    private record Sample(QueryTime queryTime, long boundMillis) {}

    public LedgerTimeBound(Environment environment) {
        this.environment = environment;
    }

    /** Reads the clocks. Call it before sending the query. */
    public QueryTime beginQuery() {
        return new QueryTime(environment.getMonotonicMillis(), environment.getWallMillis());
    }

    /** Keeps the answer to a query if it lowers the bound. {@code boundMillis} held at some moment after the query. */
    public void offerBound(QueryTime queryTime, long boundMillis) {
        Sample offered = new Sample(queryTime, boundMillis);
        if (sample == null || projectBound(offered) <= projectBound(sample)) {
            sample = offered;
        }
    }

    /** Returns the current bound, or empty before the first answer. */
    public OptionalLong getBoundMillis() {
        return sample == null ? OptionalLong.empty() : OptionalLong.of(projectBound(sample));
    }

    /** Returns how much of the bound is due to a wall clock that ran ahead. The next answer removes that part. */
    public long getWallClockExcessMillis() {
        return sample == null
                ? 0
                : projectBound(sample) - sample.boundMillis - scaleElapsed(getMonotonicElapsedMillis(sample));
    }

    private long projectBound(Sample origin) {
        long wallElapsedMillis = environment.getWallMillis() - origin.queryTime.wallMillis;
        return origin.boundMillis + scaleElapsed(Math.max(getMonotonicElapsedMillis(origin), wallElapsedMillis));
    }

    private long getMonotonicElapsedMillis(Sample origin) {
        return environment.getMonotonicMillis() - origin.queryTime.monotonicMillis;
    }

    private static long scaleElapsed(long elapsedMillis) {
        return Math.ceilDiv(elapsedMillis * GROWTH_PERCENT, 100);
    }
}

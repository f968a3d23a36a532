package org.signonce.protocol;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** An immutable set of coin numbers, held as sorted, disjoint, non-adjacent half-open intervals. */
public final class IntervalSet implements Encodable {
    public static final IntervalSet EMPTY = new IntervalSet(new long[0]);

    /** Strictly increasing: start, end, start, end and so on. */
    private final long[] bounds;

    private IntervalSet(long[] bounds) {
        this.bounds = bounds;
    }

    /** {@code bounds} alternates starts and ends, and must increase strictly from 0 or more. */
    public static IntervalSet ofBounds(long... bounds) {
        Arguments.requireInRange("bound count modulo 2", bounds.length % 2, 0, 0);
        for (int index = 0; index < bounds.length; index++) {
            Arguments.requireInRange(
                    "interval bound", bounds[index], index == 0 ? 0 : bounds[index - 1] + 1, Long.MAX_VALUE);
        }
        return new IntervalSet(bounds.clone());
    }

    public static IntervalSet readFrom(ByteReader reader) {
        long[] bounds = new long[2 * reader.readCount("interval count", Integer.MAX_VALUE / 2)];
        long bound = 0;
        for (int index = 0; index < bounds.length; index++) {
            long delta = reader.readVarint();
            if (delta == 0 && index > 0) {
                throw new DecodeException("interval bounds must increase strictly");
            }
            bound = Math.addExact(bound, delta);
            bounds[index] = bound;
        }
        return new IntervalSet(bounds);
    }

    /** Returns this set with {@code [start, end)} added. */
    public IntervalSet add(long start, long end) {
        Arguments.requireInRange("interval start", start, 0, end - 1);
        int keptPrefix = countBoundsAtMost(start - 1);
        int keptSuffix = countBoundsAtMost(end);
        // An even count means that the new bound lies in a gap and so becomes a bound of the result.
        int startCount = 1 - keptPrefix % 2;
        int endCount = 1 - keptSuffix % 2;
        long[] merged = Arrays.copyOf(bounds, keptPrefix + startCount + endCount + bounds.length - keptSuffix);
        int size = keptPrefix;
        if (startCount == 1) {
            merged[size++] = start;
        }
        if (endCount == 1) {
            merged[size++] = end;
        }
        System.arraycopy(bounds, keptSuffix, merged, size, bounds.length - keptSuffix);
        return new IntervalSet(merged);
    }

    /** Returns whether any coin of {@code [start, end)} is in this set. */
    public boolean overlaps(long start, long end) {
        int index = countBoundsAtMost(start);
        return index % 2 == 1 || (index < bounds.length && bounds[index] < end);
    }

    /** Returns whether every coin of {@code [start, end)} is in this set. */
    public boolean contains(long start, long end) {
        int index = countBoundsAtMost(start);
        return index % 2 == 1 && end <= bounds[index];
    }

    /** Returns the number of coins of {@code [start, end)} that are in this set. */
    public long getOverlapLength(long start, long end) {
        long length = 0;
        for (int index = countIntervalsBelow(start); index < getIntervalCount() && getStart(index) < end; index++) {
            length += Math.min(end, getEnd(index)) - Math.max(start, getStart(index));
        }
        return length;
    }

    /** Returns the number of intervals whose coins are all below {@code coin}. */
    public int countIntervalsBelow(long coin) {
        return countBoundsAtMost(coin) / 2;
    }

    public int getIntervalCount() {
        return bounds.length / 2;
    }

    public long getStart(int intervalIndex) {
        return bounds[2 * intervalIndex];
    }

    public long getEnd(int intervalIndex) {
        return bounds[2 * intervalIndex + 1];
    }

    /** Returns the end of the last interval, or 0 if the set is empty. */
    public long getHighestEnd() {
        return bounds.length == 0 ? 0 : bounds[bounds.length - 1];
    }

    public long getTotalLength() {
        long total = 0;
        for (int index = 0; index < getIntervalCount(); index++) {
            total += getEnd(index) - getStart(index);
        }
        return total;
    }

    private int countBoundsAtMost(long value) {
        int index = Arrays.binarySearch(bounds, value);
        return index >= 0 ? index + 1 : -index - 1;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(getIntervalCount());
        long previous = 0;
        for (long bound : bounds) {
            writer.writeVarint(bound - previous);
            previous = bound;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof IntervalSet set && Arrays.equals(bounds, set.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        return Arrays.toString(bounds);
    }
}

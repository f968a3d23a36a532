package org.signonce.guarantor.store;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads locks into the CPU cache. A lookup is a chain of dependent cache misses. Following one link at a time for a whole
 * batch, with no branch on the loaded value, lets the misses of different locks overlap.
 */
final class LockPrefetcher {
    /** The cache lines of this many locks fit in the second-level cache. */
    private static final int BATCH_LOCKS = 256;

    private final Function<LockKey, @Nullable LockSegment> segmentFinder;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    LockPrefetcher(Function<LockKey, @Nullable LockSegment> segmentFinder) {
        this.segmentFinder = segmentFinder;
    }

    /** Passes {@code items} to {@code action} in order, each with its lock in the cache. */
    <T> void forEach(List<T> items, Function<T, LockKey> keyExtractor, Consumer<T> action) {
        for (int start = 0; start < items.size(); start += BATCH_LOCKS) {
            int end = Math.min(items.size(), start + BATCH_LOCKS);
            prefetchLocks(items.subList(start, end), keyExtractor);
            for (int index = start; index < end; index++) {
                action.accept(items.get(index));
            }
        }
    }

    <T> void prefetchLocks(List<T> items, Function<T, LockKey> keyExtractor) {
        LockKey[] keys = new LockKey[items.size()];
        LockSegment[] segments = new LockSegment[keys.length];
        int count = 0;
        for (T item : items) {
            LockKey key = keyExtractor.apply(item);
            LockSegment segment = segmentFinder.apply(key);
            if (segment != null) {
                keys[count] = key;
                segments[count++] = segment;
            }
        }
        SlotArray[] arrays = new SlotArray[count];
        for (int index = 0; index < count; index++) {
            arrays[index] = segments[index].getSlots();
        }
        int[] slots = new int[count];
        for (int index = 0; index < count; index++) {
            slots[index] = arrays[index].getHomePosition(keys[index]);
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += arrays[index].prefetchIndexEntry(slots[index]);
        }
        for (int index = 0; index < count; index++) {
            slots[index] = arrays[index].findFirstCandidate(keys[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += arrays[index].prefetchSlot(slots[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += segments[index].prefetchSchedule(slots[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += arrays[index].prefetchValue(slots[index]);
        }
        checksum += sum;
    }
}

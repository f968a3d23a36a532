package org.signonce.guarantor.store;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Loads locks into the CPU cache. A lookup is a chain of dependent cache misses. Following one link at a time for a whole
 * batch lets the misses of different locks overlap. They do so only in a short loop without a branch on the loaded value, so
 * each address is computed in an earlier loop.
 */
final class LockPrefetcher {
    /** What the caller will access, besides the slot of each lock. */
    enum Target {
        SLOT,
        VALUE_AND_SCHEDULE,
        SPENT_END
    }

    /** The memory pages of this many locks fit in the TLB. */
    private static final int BATCH_LOCKS = 64;

    private final BlockPool pool;
    private final Function<LockKey, @Nullable LockSegment> segmentFinder;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    LockPrefetcher(BlockPool pool, Function<LockKey, @Nullable LockSegment> segmentFinder) {
        this.pool = pool;
        this.segmentFinder = segmentFinder;
    }

    /** Passes {@code items} to {@code action} in order, each with its lock in the cache. */
    <T> void forEach(List<T> items, Function<T, LockKey> keyExtractor, Target target, Consumer<T> action) {
        for (int start = 0; start < items.size(); start += BATCH_LOCKS) {
            int end = Math.min(items.size(), start + BATCH_LOCKS);
            prefetchLocks(items.subList(start, end), keyExtractor, target);
            for (int index = start; index < end; index++) {
                action.accept(items.get(index));
            }
        }
    }

    <T> void prefetchLocks(List<T> items, Function<T, LockKey> keyExtractor, Target target) {
        LockKey[] keys = new LockKey[items.size()];
        LockSegment[] segments = new LockSegment[keys.length];
        int count = 0;
        for (T item : items) {
            LockKey key = keyExtractor.apply(item);
            LockSegment segment = segmentFinder.apply(key);
            if (segment != null && !segment.isUnused()) {
                keys[count] = key;
                segments[count++] = segment;
            }
        }
        SlotArray[] arrays = new SlotArray[count];
        for (int index = 0; index < count; index++) {
            arrays[index] = segments[index].getSlots();
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += arrays[index].prefetchArrayHeaders();
        }
        int[] hashes = new int[count];
        int[] positions = new int[count];
        for (int index = 0; index < count; index++) {
            hashes[index] = arrays[index].hash(keys[index].idHigh(), keys[index].idLow());
            positions[index] = arrays[index].getHomePosition(hashes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += arrays[index].prefetchIndexEntry(positions[index]);
        }
        int[] slots = new int[count];
        for (int index = 0; index < count; index++) {
            slots[index] = arrays[index].predictSlot(hashes[index]);
        }
        int[] pageBlocks = new int[count];
        for (int index = 0; index < count; index++) {
            pageBlocks[index] = arrays[index].getPageBlock(slots[index]);
        }
        sum += SlotArray.prefetchSlots(pool, pageBlocks, slots, count, target == Target.VALUE_AND_SCHEDULE);
        if (target == Target.VALUE_AND_SCHEDULE) {
            for (int index = 0; index < count; index++) {
                sum += segments[index].prefetchSchedule();
            }
        } else if (target == Target.SPENT_END) {
            for (int index = 0; index < count; index++) {
                sum += segments[index].getSpentEnd(slots[index]);
            }
        }
        checksum += sum;
    }
}

package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntToLongFunction;

/**
 * The slots of one segment that may have exact records, each with the time at which to coalesce them. A sweep
 * reads this list, and touches no slot that is not due. An entry may outlive its lock.
 */
final class SettlementSchedule {
    /** Removes an entry. */
    static final long NEVER = Long.MAX_VALUE;

    private static final int SLOT_BITS = 30;
    private static final long MAX_DUE_SECONDS = Long.MAX_VALUE >>> SLOT_BITS;

    /** Exceeds the time after which a primary coalesces a busy lock again, so that its backups never decode that lock. */
    static final long POSTPONEMENT_SECONDS = 40;

    private final SlotArray slots;
    private final LongArrayList entries = new LongArrayList(0);

    // During a pass, the entries from keptCount up to nextIndex are vacant.
    private int keptCount;
    private int nextIndex;

    SettlementSchedule(SlotArray slots) {
        this.slots = slots;
    }

    boolean containsSlot(int slot) {
        return slots.hasFlag(slot, SlotArray.SCHEDULED_FLAG);
    }

    /** Reads the cache line into which {@link #addSlot} would write. */
    long prefetchEnd() {
        long[] elements = entries.elements();
        return elements.length == 0 ? 0 : elements[Math.min(entries.size(), elements.length - 1)];
    }

    /** Has no effect if {@code slot} is already scheduled. */
    void addSlot(int slot, long dueSeconds) {
        if (!containsSlot(slot)) {
            slots.setFlag(slot, SlotArray.SCHEDULED_FLAG, true);
            entries.add(encodeEntry(slot, dueSeconds));
        }
    }

    /** Skips the next visit of {@code slot}, whose lock has just lost all its old records. */
    void postponeSlot(int slot) {
        slots.setFlag(slot, SlotArray.POSTPONED_FLAG, true);
    }

    /** Returns the slots that the next {@link #visitDueSlots} with these arguments may visit. */
    IntArrayList listDueSlots(long nowSeconds, int maxCount) {
        IntArrayList dueSlots = new IntArrayList();
        for (int index = nextIndex; index < entries.size() && dueSlots.size() < maxCount; index++) {
            if (entries.getLong(index) >>> SLOT_BITS <= nowSeconds) {
                dueSlots.add(decodeSlot(entries.getLong(index)));
            }
        }
        return dueSlots;
    }

    /**
     * Continues a pass with up to {@code maxCount} due slots, and returns whether the pass has ended. {@code visitor} returns the
     * next due time of its slot, and must not add a slot.
     */
    boolean visitDueSlots(long nowSeconds, int maxCount, IntToLongFunction visitor) {
        for (int dueCount = 0; nextIndex < entries.size(); nextIndex++) {
            int slot = decodeSlot(entries.getLong(nextIndex));
            long dueSeconds = entries.getLong(nextIndex) >>> SLOT_BITS;
            if (dueSeconds <= nowSeconds && dueCount++ == maxCount) {
                return false;
            }
            if (dueSeconds <= nowSeconds && slots.hasFlag(slot, SlotArray.POSTPONED_FLAG)) {
                slots.setFlag(slot, SlotArray.POSTPONED_FLAG, false);
                dueSeconds = nowSeconds + POSTPONEMENT_SECONDS;
            } else if (dueSeconds <= nowSeconds) {
                dueSeconds = visitor.applyAsLong(slot);
            }
            if (dueSeconds == NEVER) {
                slots.setFlag(slot, SlotArray.SCHEDULED_FLAG, false);
            } else {
                entries.set(keptCount++, encodeEntry(slot, dueSeconds));
            }
        }
        entries.size(keptCount);
        if (keptCount < entries.elements().length / 8) {
            entries.trim();
        }
        keptCount = 0;
        nextIndex = 0;
        return true;
    }

    private static int decodeSlot(long entry) {
        return (int) entry & ((1 << SLOT_BITS) - 1);
    }

    private static long encodeEntry(int slot, long dueSeconds) {
        return Math.min(dueSeconds, MAX_DUE_SECONDS) << SLOT_BITS | slot;
    }
}

package org.signonce.guarantor.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * The slots of one segment that may have exact records, each with the time at which to ask the ledger about it. A sweep
 * reads this list, and touches no slot that is not due. An entry may outlive its lock.
 */
final class SettlementSchedule {
    /** Removes an entry. */
    static final long NEVER = Long.MAX_VALUE;

    private static final int SLOT_BITS = 30;
    private static final long MAX_DUE_SECONDS = Long.MAX_VALUE >>> SLOT_BITS;

    private final BitSet scheduledSlots = new BitSet();
    private final LongArrayList entries = new LongArrayList(0);

    boolean containsSlot(int slot) {
        return scheduledSlots.get(slot);
    }

    /** Has no effect if {@code slot} is already scheduled. */
    void addSlot(int slot, long dueSeconds) {
        if (!scheduledSlots.get(slot)) {
            scheduledSlots.set(slot);
            entries.add(encodeEntry(slot, dueSeconds));
        }
    }

    /** Passes each due slot to {@code visitor}, which returns its next due time and must not add a slot. */
    void visitDueSlots(long nowSeconds, IntToLongFunction visitor) {
        int keptCount = 0;
        for (int index = 0; index < entries.size(); index++) {
            int slot = (int) entries.getLong(index) & ((1 << SLOT_BITS) - 1);
            long dueSeconds = entries.getLong(index) >>> SLOT_BITS;
            if (dueSeconds <= nowSeconds) {
                dueSeconds = visitor.applyAsLong(slot);
            }
            if (dueSeconds == NEVER) {
                scheduledSlots.clear(slot);
            } else {
                entries.set(keptCount++, encodeEntry(slot, dueSeconds));
            }
        }
        entries.size(keptCount);
        if (keptCount < entries.elements().length / 8) {
            entries.trim();
        }
    }

    private static long encodeEntry(int slot, long dueSeconds) {
        return Math.min(dueSeconds, MAX_DUE_SECONDS) << SLOT_BITS | slot;
    }
}

package org.signonce.gateway.store;

import org.signonce.protocol.api.gateway.PaymentIdHome;

/**
 * A <em>slot</em> holds the first 15 bits of a payment ID's {@linkplain PaymentIdHome#computeHash home hash}. A key does not reveal them, and with them a
 * group that joins a new layout copies only its own share of the other groups' tables.
 */
public final class HomeSlots {
    /** The slot of an entry from 0.4.0, which every home must keep. Any other slot is greater. */
    public static final char UNKNOWN = 0;

    private static final int OMITTED_BITS = 17;

    private HomeSlots() {}

    public static char computeSlot(long homeHash) {
        return (char) (1 + (homeHash >>> OMITTED_BITS));
    }

    /** Returns whether an ID of {@code slot} can have its home in the group {@code groupIndex} of {@code layout}. */
    static boolean mayHaveHome(char slot, int layout, int groupIndex) {
        long firstHash = (slot - 1L) << OMITTED_BITS;
        return slot == UNKNOWN
                || (PaymentIdHome.selectGroup(firstHash, layout) <= groupIndex
                        && groupIndex <= PaymentIdHome.selectGroup(firstHash + (1 << OMITTED_BITS) - 1, layout));
    }
}

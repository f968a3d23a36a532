package org.signonce.runtime.simulated;

import org.signonce.protocol.Arguments;

/**
 * The virtual time for which work occupies the single core of a simulated process.
 *
 * @param messageNanos for each request or reply that the process sends or receives
 * @param byteNanos for each byte of those messages' bodies
 * @param offloadedItemNanos for each item of offloaded work; work without an item count is one item
 */
public record CpuCosts(long messageNanos, long byteNanos, long offloadedItemNanos) {
    public static final CpuCosts NONE = new CpuCosts(0, 0, 0);

    public CpuCosts {
        Arguments.requireNonNegative("messageNanos", messageNanos);
        Arguments.requireNonNegative("byteNanos", byteNanos);
        Arguments.requireNonNegative("offloadedItemNanos", offloadedItemNanos);
    }
}

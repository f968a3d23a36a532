package org.signonce.client.deferred;

/**
 * The state of a terminal's deferred taps. Amounts are in minor units.
 *
 * @param isOffline whether the terminal reaches no gateway that takes payments; false without offline limits
 * @param hasPolicy whether it has read the time bound and the whole deny list, without which it defers nothing
 * @param pendingCount the taps that are neither collected nor lost
 * @param blockedCount those of them that a gateway has answered with a conflict or another obstacle of their own
 * @param lostAmount the sum of all lost taps since the store was created
 */
public record OfflineStatus(
        boolean isOffline,
        boolean hasPolicy,
        int pendingCount,
        long pendingAmount,
        int blockedCount,
        long lostCount,
        long lostAmount) {
    public static final OfflineStatus DISABLED = new OfflineStatus(false, false, 0, 0, 0, 0, 0);
}

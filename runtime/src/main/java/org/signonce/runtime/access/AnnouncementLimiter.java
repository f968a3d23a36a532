package org.signonce.runtime.access;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Limits the announcements of each operator, because every node of the network writes and syncs each one. */
final class AnnouncementLimiter {
    static final int BURST_CHANGES = 32;
    static final long MILLIS_PER_CHANGE = 10_000;
    /** A call polls the mirror until that has the announcement, even if it changes nothing. */
    static final int MAX_OPEN_CALLS = 4;

    private static final class Share {
        /** When the whole burst is available again. */
        long refilledMillis = Long.MIN_VALUE;

        int openCallCount;
    }

    private final Map<String, Share> sharesByOrganization = new HashMap<>();

    /** Returns whether a call of {@code organization} may start. If so, call {@link #finishCall} once it is answered. */
    boolean tryStartCall(String organization, boolean isChange, long nowMillis) {
        Share share = sharesByOrganization.computeIfAbsent(organization, _ -> new Share());
        long refilledMillis = Math.max(share.refilledMillis, nowMillis) + (isChange ? MILLIS_PER_CHANGE : 0);
        if (share.openCallCount >= MAX_OPEN_CALLS || refilledMillis - nowMillis > BURST_CHANGES * MILLIS_PER_CHANGE) {
            return false;
        }
        share.refilledMillis = refilledMillis;
        share.openCallCount++;
        return true;
    }

    void finishCall(String organization) {
        Objects.requireNonNull(sharesByOrganization.get(organization)).openCallCount--;
    }
}

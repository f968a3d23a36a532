package org.signonce.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.PublicKey;

/** A page of an event feed. Ask for {@code nextCursor} at once while {@code hasMore}, and otherwise after a pause. */
public record EventPage(List<Event> events, String nextCursor, boolean hasMore, long confirmedHeight) {
    /** The fields are those of the HTTP API. */
    public record Event(
            String eventId,
            String type,
            long height,
            String ledgerTime,
            PublicKey merchant,
            long amount,
            String spendId,
            String paymentId,
            @Nullable String orderReference,
            @Nullable Long tipAmount,
            @Nullable String refundId) {}

    /** {@code path} ends where another query parameter can follow. */
    static EventPage fetch(ApiClient api, String path, @Nullable String cursor, int limit) throws InterruptedException {
        return api.fetchValue(
                "GET", path + "limit=" + limit + ApiClient.formatParameter("cursor", cursor), null, EventPage.class);
    }
}

package org.signonce.gateway.webhook;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.protocol.crypto.PublicKey;

/**
 * An endpoint that receives the events of one merchant or of all. It never changes.
 *
 * @param merchant null for a webhook of the acquirer
 * @param start the position of its first event
 */
public record Webhook(@Nullable PublicKey merchant, String id, URI url, int maxBatchSize, EventCursor start) {
    /** Returns the prefix of the keys of all webhooks of {@code merchant}, or of the acquirer. */
    static String formatOwner(@Nullable PublicKey merchant) {
        return (merchant == null ? "acquirer" : merchant.toString()) + "/";
    }

    /** Returns the identifier of this webhook among all. */
    public String getKey() {
        return formatOwner(merchant) + id;
    }
}

package org.signonce.gateway.feed;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.CallResult;

/** Reads payment events from the ledger. Used on the event loop. */
public interface EventSource {
    /**
     * Selects the oldest events from {@code start} on, up to batch {@code maxHeight}.
     *
     * @param kind null selects all kinds
     */
    record Query(EventCursor start, PaymentEvent.@Nullable Kind kind, long maxHeight, int limit) {
        public Query(EventCursor start, int limit) {
            this(start, null, Long.MAX_VALUE, limit);
        }
    }

    /** It may be short or empty. {@code hasMore} tells whether further events may exist already. */
    record Page(List<EncodedEvent> events, EventCursor next, boolean hasMore) {}

    /** Uses the ledger's index, so it skips the blocks without an event of {@code merchant}. */
    void readMerchantEvents(PublicKey merchant, Query query, Consumer<CallResult<Page>> callback);

    /**
     * Reads every block.
     *
     * @param merchants empty selects all of the acquirer's
     * @param partition null selects all partitions
     */
    void readAcquirerEvents(
            List<PublicKey> merchants, @Nullable Integer partition, Query query, Consumer<CallResult<Page>> callback);

    /** Passes the start of the newest sealed batch to {@code callback}. */
    void findRecentCursor(Consumer<CallResult<EventCursor>> callback);
}

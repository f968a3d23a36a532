package org.signonce.gateway.http;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.feed.EventSource;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Serves the payment events of one merchant or of all, oldest first. */
record EventFeed(Environment environment, LedgerClient ledger, LedgerEventSource source) {
    private static final int DEFAULT_LIMIT = 100;

    /** A partition can have this many batches beyond the sealed one. */
    private static final int MAX_UNSEALED_BATCHES = 2;

    /** A client's present may be this far ahead of the gateway's clock. */
    private static final Duration MAX_CLOCK_OFFSET = Duration.ofSeconds(5);

    Consumer<Exchange> prepareMerchantRead(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        return prepareRead(
                request.parseQuery("cursor", "limit", "type", "from", "to", "time_zone"),
                PaymentFeedQuery.MAX_LIMIT,
                (query, callback) -> source.readMerchantEvents(merchant, query, callback));
    }

    Consumer<Exchange> prepareAcquirerRead(ApiRequest request) {
        Parameters fields = request.parseQuery("cursor", "limit", "type", "from", "to", "time_zone", "partition");
        Integer partition = fields.hasField("partition")
                ? (int) fields.getInteger("partition", 0, ledger.getRouting().getPartitionCount() - 1L)
                : null;
        return prepareRead(
                fields,
                AcquirerFeedQuery.MAX_LIMIT,
                (query, callback) -> source.readAcquirerEvents(List.of(), partition, query, callback));
    }

    /**
     * Returns whether no page can have returned {@code cursor} yet, unless its request started at {@code fromHeight}. A page that starts at the
     * present is ahead of the ledger while ledger time is behind the clock.
     */
    boolean isInFuture(EventCursor cursor, PartitionStatus progress, long fromHeight) {
        long clockHeight = ledger.getRouting()
                .directory()
                .parameters()
                .getFirstHeightAtOrAfter(environment.getWallMillis() + MAX_CLOCK_OFFSET.toMillis());
        return Collections.max(cursor.positions()).height()
                > Collections.max(List.of(progress.getSealedHeight() + MAX_UNSEALED_BATCHES, clockHeight, fromHeight));
    }

    private Consumer<Exchange> prepareRead(
            Parameters fields,
            int maxLimit,
            BiConsumer<EventSource.Query, Consumer<CallResult<EventSource.Page>>> reader) {
        int limit = (int) fields.getInteger("limit", 1, maxLimit, DEFAULT_LIMIT);
        PaymentEvent.Kind kind = fields.hasField("type") ? fields.parseString("type", EventFeed::parseKind) : null;
        DateRange range = DateRange.parseQuery(ledger.getRouting().directory().parameters(), fields);
        EventCursor start = fields.hasField("cursor")
                ? fields.parseString("cursor", text -> EventCursor.parse(ledger.getRouting(), text))
                : EventCursor.createStartOfBatch(ledger.getRouting(), range.fromHeight());
        return exchange -> AccountHandlers.fetchProgress(ledger, exchange, progress -> {
            if (isInFuture(start, progress, range.fromHeight())) {
                exchange.sendError(PaymentListing.INVALID_CURSOR);
            } else {
                reader.accept(
                        new EventSource.Query(start, kind, range.toHeight(), limit),
                        AccountHandlers.forwardFailure(
                                exchange, page -> sendPage(exchange, page, progress.confirmedHeight())));
            }
        });
    }

    /** The events are last, so that a client which parses a stream can ask for the next page at once. */
    private void sendPage(Exchange exchange, EventSource.Page page, long confirmedHeight) {
        String prefix = "{\"next_cursor\":\"" + page.next() + "\",\"has_more\":" + page.hasMore()
                + ",\"confirmed_height\":" + confirmedHeight + ",\"events\":";
        source.runTask(
                () -> EncodedEvent.encodeArray(prefix, page.events(), "}"),
                body -> exchange.sendBytes(200, "application/json", body));
    }

    private static PaymentEvent.Kind parseKind(String name) {
        List<String> names =
                Stream.of(PaymentEvent.Kind.values()).map(EventView::formatKind).toList();
        if (!names.contains(name)) {
            throw new IllegalArgumentException("expected one of " + names);
        }
        return PaymentEvent.Kind.valueOf(name.toUpperCase(Locale.ROOT));
    }
}

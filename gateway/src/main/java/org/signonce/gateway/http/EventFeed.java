package org.signonce.gateway.http;

import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentFeed;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/** Serves a merchant's payment events, oldest first. A cursor holds ledger positions, so any gateway continues it for ever. */
record EventFeed(Environment environment, LedgerClient ledger, MerchantNotes notes, MerchantLimiter limiter) {
    private static final int DEFAULT_LIMIT = 100;
    private static final String CURSOR_PREFIX = "ev1_";
    private static final Codec<List<PaymentEvent.Position>> CURSOR_CODEC =
            Codec.of(PaymentEvent.Position::readFrom).toListCodec("partition count", SealedBatch.MAX_PARTITIONS);

    /** A partition can have this many batches beyond the sealed one. */
    private static final int MAX_UNSEALED_BATCHES = 2;

    private record EventPage(List<EventView> events, String nextCursor, boolean hasMore, long confirmedHeight) {}

    Consumer<Exchange> prepareRead(ApiRequest request) {
        PublicKey merchant = request.requireMerchant();
        Parameters query = request.parseQuery("cursor", "limit", "type", "from", "to", "time_zone");
        int limit = (int) query.getInteger("limit", 1, PaymentFeedQuery.MAX_LIMIT, DEFAULT_LIMIT);
        PaymentEvent.Kind kind = query.hasField("type") ? query.parseString("type", EventFeed::parseKind) : null;
        DateRange range = DateRange.parseQuery(ledger.getRouting().directory().parameters(), query);
        List<PaymentEvent.Position> start = query.hasField("cursor")
                ? query.parseString("cursor", this::parseCursor)
                : Collections.nCopies(
                        ledger.getRouting().getPartitionCount(),
                        PaymentEvent.Position.createStartOfBatch(range.fromHeight()));
        return limiter.limitAction(
                merchant,
                exchange -> AccountHandlers.fetchProgress(ledger, exchange, progress -> {
                    long maxHeight = progress.getSealedHeight() + MAX_UNSEALED_BATCHES;
                    if (query.hasField("cursor")
                            && start.stream()
                                    .anyMatch(
                                            position -> position.height() > Math.max(maxHeight, range.fromHeight()))) {
                        exchange.sendError(PaymentListing.INVALID_CURSOR);
                        return;
                    }
                    Consumer<PaymentFeed> onFeed =
                            feed -> sendPage(exchange, merchant, feed, progress.confirmedHeight());
                    ledger.getMerchantQueries()
                            .readFeed(
                                    merchant,
                                    kind,
                                    start,
                                    range.toHeight(),
                                    limit,
                                    AccountHandlers.forwardFailure(exchange, onFeed));
                }));
    }

    private void sendPage(Exchange exchange, PublicKey merchant, PaymentFeed feed, long confirmedHeight) {
        List<PaymentEvent> events =
                feed.items().stream().map(PaymentFeed.Item::event).toList();
        String cursor = CURSOR_PREFIX
                + Base64.getUrlEncoder().withoutPadding().encodeToString(CURSOR_CODEC.encode(feed.next()));
        Function<MerchantNotes.Texts, byte[]> encodePage = texts -> Exchange.encodeJson(new EventPage(
                events.stream()
                        .map(event -> EventView.of(ledger.getRouting(), event, texts))
                        .toList(),
                cursor,
                feed.hasMore(),
                confirmedHeight));
        notes.fetchTexts(
                exchange,
                merchant,
                List.of(),
                events,
                texts -> environment.offload(
                        () -> encodePage.apply(texts), body -> exchange.sendBytes(200, "application/json", body)));
    }

    private List<PaymentEvent.Position> parseCursor(String cursor) {
        List<PaymentEvent.Position> positions = cursor.startsWith(CURSOR_PREFIX)
                ? CURSOR_CODEC.decode(
                        ledger.getRouting().directory().parameters().networkId(),
                        Base64.getUrlDecoder().decode(cursor.substring(CURSOR_PREFIX.length())))
                : List.of();
        if (positions.size() != ledger.getRouting().getPartitionCount()) {
            throw new IllegalArgumentException("expected the next_cursor of an earlier page");
        }
        return positions;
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

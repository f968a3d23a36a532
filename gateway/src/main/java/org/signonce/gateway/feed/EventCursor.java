package org.signonce.gateway.feed;

import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SequencedCollection;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.Codec;

/** The position of the next event in each ledger partition. It is valid for ever, at any gateway and in any feed. */
public record EventCursor(List<PaymentEvent.Position> positions) {
    private static final String PREFIX = "ev1_";
    private static final Codec<List<PaymentEvent.Position>> CODEC =
            Codec.of(PaymentEvent.Position::readFrom).toListCodec("partition count", SealedBatch.MAX_PARTITIONS);

    public EventCursor {
        positions = List.copyOf(positions);
    }

    public static EventCursor createStartOfBatch(LedgerRouting routing, long height) {
        return new EventCursor(
                Collections.nCopies(routing.getPartitionCount(), PaymentEvent.Position.createStartOfBatch(height)));
    }

    /** Parses the result of {@link #toString}. */
    public static EventCursor parse(LedgerRouting routing, String text) {
        List<PaymentEvent.Position> positions = text.startsWith(PREFIX)
                ? CODEC.decode(
                        routing.directory().parameters().networkId(),
                        Base64.getUrlDecoder().decode(text.substring(PREFIX.length())))
                : List.of();
        if (positions.size() != routing.getPartitionCount()) {
            throw new IllegalArgumentException("expected the next_cursor of an earlier page");
        }
        return new EventCursor(positions);
    }

    /** Returns whether this cursor is before {@code other} in any partition. */
    public boolean isBehind(EventCursor other) {
        return IntStream.range(0, positions.size())
                .anyMatch(partition -> positions.get(partition).isBefore(other.positions.get(partition)));
    }

    /** Returns the later of the two positions in each partition. */
    public EventCursor advanceTo(EventCursor other) {
        return new EventCursor(IntStream.range(0, positions.size())
                .mapToObj(
                        partition -> Collections.max(List.of(positions.get(partition), other.positions.get(partition))))
                .toList());
    }

    /** Returns the earlier of the two positions in each partition. */
    public EventCursor rewindTo(EventCursor other) {
        return new EventCursor(IntStream.range(0, positions.size())
                .mapToObj(
                        partition -> Collections.min(List.of(positions.get(partition), other.positions.get(partition))))
                .toList());
    }

    /** Returns a cursor from which a reader gets {@code events} again. They are in feed order, and precede this cursor. */
    public EventCursor rewindTo(SequencedCollection<EncodedEvent> events) {
        List<PaymentEvent.Position> rewound = new ArrayList<>(positions);
        events.reversed().forEach(event -> rewound.set(event.partition(), event.position()));
        return new EventCursor(rewound);
    }

    @Override
    public String toString() {
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(CODEC.encode(positions));
    }
}

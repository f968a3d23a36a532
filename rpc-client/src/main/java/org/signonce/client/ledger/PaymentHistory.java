package org.signonce.client.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.TransferQuery;

/** The events of one spend, oldest first. There is at least one. */
public record PaymentHistory(List<PaymentEvent> events) {
    public PaymentHistory {
        events = List.copyOf(events);
    }

    public Spend getSpend() {
        return events.getFirst().spend();
    }

    public @Nullable PaymentEvent findCertificate() {
        return events.stream()
                .filter(event -> !event.voters().isEmpty())
                .findFirst()
                .orElse(null);
    }

    /** Omits the certificate of a tap that a release has already returned, as the feed does. */
    public List<PaymentEvent> listDistinctEvents() {
        List<PaymentEvent> repetitions = events.stream()
                .filter(event -> event.kind() == PaymentEvent.Kind.RETURNED)
                .skip(1)
                .toList();
        return events.stream().filter(event -> !repetitions.contains(event)).toList();
    }

    public boolean isReversed() {
        return events.stream().anyMatch(event -> event.kind() == PaymentEvent.Kind.REVERSED);
    }

    /** Returns whether a certificate has credited the payee, or become its claim or hold, whatever was paid back later. */
    public boolean isCredited() {
        return events.stream().anyMatch(event -> TransferQuery.KINDS.contains(event.kind()));
    }
}

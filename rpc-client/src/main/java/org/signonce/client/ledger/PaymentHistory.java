package org.signonce.client.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;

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

    public boolean isReversed() {
        return events.stream().anyMatch(event -> event.kind() == PaymentEvent.Kind.REVERSED);
    }
}

package org.signonce.ledger.history;

import org.signonce.protocol.api.ledger.PaymentEvent;

/** A block of batch entries: its batch, its index in that batch, and its pointer into the history. */
public record BlockLocation(long height, int blockIndex, long pointer) {
    public PaymentEvent.Position getPosition(int eventIndex) {
        return new PaymentEvent.Position(height, blockIndex, eventIndex);
    }

    /** Returns the position that follows all events of this block. */
    public PaymentEvent.Position getEnd() {
        return new PaymentEvent.Position(height, blockIndex + 1, 0);
    }
}

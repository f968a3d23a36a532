package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * An outcome and the height of the batch that holds it. Resubmitting an item that took effect returns the first
 * decision. For a reclaim, {@code height} is the batch in which it runs.
 */
public record Decision(Outcome outcome, long height) implements Encodable {
    public static Decision readFrom(ByteReader reader) {
        return new Decision(Outcome.readFrom(reader), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(outcome).writeVarint(height);
    }
}

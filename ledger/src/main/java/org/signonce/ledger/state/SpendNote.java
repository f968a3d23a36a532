package org.signonce.ledger.state;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * What is known about a spend apart from its record in a lock's history. Most spends have no note.
 *
 * @param claim the decision on a certificate that overlaps a settled spend
 */
record SpendNote(@Nullable Decision claim, @Nullable Decision reversal, long refundedAmount) implements Encodable {
    static final SpendNote EMPTY = new SpendNote(null, null, 0);

    static SpendNote readFrom(ByteReader reader) {
        return new SpendNote(
                reader.readOptional(Decision::readFrom), reader.readOptional(Decision::readFrom), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(claim).writeOptional(reversal).writeVarint(refundedAmount);
    }
}

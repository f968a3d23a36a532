package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * The {@link Operation.FundLocks} among the movements that a {@link MovementQuery} selects, newest first.
 *
 * @param nextMaxIndex the {@code maxIndex} that selects the older movements, or 0 if there are none
 */
public record FundingPage(List<Funding> fundings, long nextMaxIndex) implements Encodable {
    /** An applied operation, and the batch that holds it. */
    public record Funding(Hash operationId, long nonce, long amount, long height) implements Encodable {
        public static Funding readFrom(ByteReader reader) {
            return new Funding(Hash.readFrom(reader), reader.readLong(), reader.readVarint(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(operationId).writeLong(nonce).writeVarint(amount).writeVarint(height);
        }
    }

    public FundingPage {
        fundings = List.copyOf(fundings);
    }

    public static FundingPage readFrom(ByteReader reader) {
        return new FundingPage(
                reader.readList("funding count", MovementQuery.MAX_LIMIT, Funding::readFrom), reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(fundings).writeVarint(nextMaxIndex);
    }
}

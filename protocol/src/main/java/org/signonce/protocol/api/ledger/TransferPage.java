package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * All transfers that match a {@link TransferQuery} and precede {@code next}, oldest first.
 *
 * @param hasMore false if {@code next} is the end of the partition's entries
 */
public record TransferPage(List<Spend> spends, PaymentEvent.Position next, boolean hasMore) implements Encodable {
    public static final int MAX_SPENDS = 256;

    public TransferPage {
        spends = List.copyOf(spends);
    }

    public static TransferPage readFrom(ByteReader reader) {
        return new TransferPage(
                reader.readList("spend count", MAX_SPENDS, Spend::readFrom),
                PaymentEvent.Position.readFrom(reader),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(spends).write(next).writeBoolean(hasMore);
    }
}

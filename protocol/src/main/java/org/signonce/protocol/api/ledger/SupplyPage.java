package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The answer to a {@link SupplyQuery}. It has only changes of confirmed batches, and fewer than the limit if no more are confirmed.
 *
 * @param nextIndex the {@code minIndex} of the next query
 * @param firstListedHeight the first batch under rules version 5, or 0 if none is scheduled. Earlier issues are in no list
 */
public record SupplyPage(List<SupplyChange> changes, long nextIndex, long firstListedHeight) implements Encodable {
    public SupplyPage {
        changes = List.copyOf(changes);
    }

    public static SupplyPage readFrom(ByteReader reader) {
        return new SupplyPage(
                reader.readList("change count", SupplyQuery.MAX_LIMIT, SupplyChange::readFrom),
                reader.readVarint(),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(changes).writeVarint(nextIndex).writeVarint(firstListedHeight);
    }
}

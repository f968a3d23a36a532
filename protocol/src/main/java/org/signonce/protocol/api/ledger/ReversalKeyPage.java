package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Some accounts of one reversal key, in an order that all partitions share. A page shorter than the limit is the last.
 *
 * @param checksum a function of the whole set of accounts, equal in all partitions; 0 for the empty set
 * @param sealedHeight the page reflects every registration up to this batch
 */
public record ReversalKeyPage(List<PublicKey> accounts, long checksum, long sealedHeight) implements Encodable {
    public ReversalKeyPage {
        accounts = List.copyOf(accounts);
    }

    public static ReversalKeyPage readFrom(ByteReader reader) {
        return new ReversalKeyPage(
                reader.readList("account count", ReversalKeyQuery.MAX_LIMIT, PublicKey::readFrom),
                reader.readLong(),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(accounts).writeLong(checksum).writeVarint(sealedHeight);
    }
}

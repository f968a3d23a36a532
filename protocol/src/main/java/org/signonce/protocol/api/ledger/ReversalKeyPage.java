package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.NetworkParameters;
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

    /** Returns the ledger time for which a replaced key can still reverse newly certified spends. */
    public static long getGracePeriodMillis(NetworkParameters parameters) {
        return Math.multiplyExact(2, parameters.acceptMarginMillis());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(accounts).writeLong(checksum).writeVarint(sealedHeight);
    }
}

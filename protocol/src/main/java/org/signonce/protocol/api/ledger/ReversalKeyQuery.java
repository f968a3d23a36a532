package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks for the accounts whose payments a gateway with {@code reversalKey} may accept.
 *
 * @param previousAccount the last account of the previous page, or null for the first page
 * @param limit 0 asks only for the checksum
 */
public record ReversalKeyQuery(
        PublicKey reversalKey, @Nullable PublicKey previousAccount, int limit) implements Encodable {
    public static final int MAX_LIMIT = 4096;

    public ReversalKeyQuery {
        Arguments.requireInRange("limit", limit, 0, MAX_LIMIT);
    }

    public static ReversalKeyQuery readFrom(ByteReader reader) {
        return new ReversalKeyQuery(
                PublicKey.readFrom(reader),
                reader.readOptional(PublicKey::readFrom),
                reader.readBoundedInt("limit", MAX_LIMIT));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(reversalKey).writeOptional(previousAccount).writeVarint(limit);
    }
}

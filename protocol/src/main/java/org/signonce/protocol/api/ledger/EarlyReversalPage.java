package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Spends that may have been reversed before guarantors marked reversals.
 *
 * @param next null on the last page
 */
public record EarlyReversalPage(
        List<Hash> spendIds, @Nullable PageRequest next) implements Encodable {
    public static final PageRequest FIRST_REQUEST = new PageRequest(1, 0);
    public static final int MAX_SPEND_IDS = 1 << 16;

    public EarlyReversalPage {
        spendIds = List.copyOf(spendIds);
    }

    public static EarlyReversalPage readFrom(ByteReader reader) {
        return new EarlyReversalPage(
                reader.readList("spend count", MAX_SPEND_IDS, Hash::readFrom),
                reader.readOptional(PageRequest::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(spendIds).writeOptional(next);
    }
}

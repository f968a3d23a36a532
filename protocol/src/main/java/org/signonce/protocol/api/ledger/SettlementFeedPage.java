package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** The answer to a {@link SettlementFeedQuery}. If {@code hasMore}, a query with {@code cursor} may follow at once. */
public record SettlementFeedPage(List<TreeReceipt> receipts, List<ClosedLock> closedLocks, long cursor, boolean hasMore)
        implements Encodable {
    public static final int MAX_ENTRIES = 1024;

    public static SettlementFeedPage readFrom(ByteReader reader) {
        return new SettlementFeedPage(
                reader.readList("receipt count", MAX_ENTRIES, TreeReceipt::readFrom),
                reader.readList("closed lock count", MAX_ENTRIES, ClosedLock::readFrom),
                reader.readVarint(),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(receipts).writeList(closedLocks).writeVarint(cursor).writeBoolean(hasMore);
    }
}

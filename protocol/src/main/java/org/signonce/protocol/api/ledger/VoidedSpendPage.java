package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Answers a {@link VoidedSpendQuery}.
 *
 * @param spends those that the caller should attempt now
 * @param listedCount the acquirer's voided spends in this partition that are not returned yet, except those that another spend holds
 * @param backlogMillis for how long the oldest of the remaining spends has been due, or 0 if none is. Those that an operator has refused do not count
 * @param isCongested whether any gateway of the acquirer has just reported that its payments are short of capacity
 */
public record VoidedSpendPage(List<SignedSpend> spends, int listedCount, long backlogMillis, boolean isCongested)
        implements Encodable {
    public static final int MAX_SPENDS = 512;

    public VoidedSpendPage {
        spends = List.copyOf(spends);
    }

    public static VoidedSpendPage readFrom(ByteReader reader) {
        return new VoidedSpendPage(
                reader.readList("spend count", MAX_SPENDS, SignedSpend::readFrom),
                reader.readBoundedInt("listed count", Integer.MAX_VALUE),
                reader.readVarint(),
                reader.readBoolean());
    }

    public boolean hasBacklog() {
        return backlogMillis > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(spends)
                .writeVarint(listedCount)
                .writeVarint(backlogMillis)
                .writeBoolean(isCongested);
    }
}

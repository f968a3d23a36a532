package org.signonce.gateway.replication;

import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * What a member of a home tells other gateways about itself. A <em>layout</em> is the number of groups among which the payment IDs are
 * divided. In layout 0, which lasts until all gateways are upgraded, the home of an ID is the group that receives it.
 *
 * @param isReady whether the member has recovered, and so assigns and agrees
 * @param holder the index of the peer to which the member is bound, or {@link #NO_HOLDER}
 * @param layout see {@link PaymentIdStore#getLayout}
 * @param seal see {@link PaymentIdStore#getSeal}
 * @param decidedSeal the highest seal that this process has decided with a peer
 */
public record MemberStatus(boolean isReady, int holder, int layout, int seal, int decidedSeal) implements Encodable {
    public static final int NO_HOLDER = -1;
    static final int MAX_LAYOUT = 1 << 16;

    static MemberStatus readFrom(ByteReader reader) {
        return new MemberStatus(
                reader.readBoolean(),
                reader.readBoundedInt("holder", GroupMembership.MAX_MEMBERS) + NO_HOLDER,
                readLayout(reader) + PaymentIdStore.NO_LAYOUT,
                readLayout(reader),
                readLayout(reader));
    }

    static int readLayout(ByteReader reader) {
        return reader.readBoundedInt("layout", MAX_LAYOUT);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(isReady).writeVarint(holder - NO_HOLDER);
        writer.writeVarint(layout - PaymentIdStore.NO_LAYOUT).writeVarint(seal).writeVarint(decidedSeal);
    }
}

package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** What has consumed the coins of a spend on the ledger, apart from that spend itself. The order is the wire format. */
public enum CoinUse implements Encodable {
    /** Nothing yet. A certificate or a release may be on its way. */
    NONE,
    /** The certificate of another spend has consumed at least one of them. */
    SPENT,
    /** Only releases have, which returned them to their owner. */
    RELEASED;

    public static CoinUse readFrom(ByteReader reader) {
        return values()[reader.readBoundedInt("coin use", values().length - 1)];
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(List.of(values()).indexOf(this));
    }
}

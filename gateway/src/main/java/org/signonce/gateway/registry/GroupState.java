package org.signonce.gateway.registry;

import java.util.List;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What one gateway knows of the ledger's registrations, as it is stored and sent to the peers.
 *
 * @param isSynchronized whether the gateway has been synchronized with this disk, so that the state lacks nothing that it
 *     had stored earlier
 * @param minQuorumOverlap ignored; the format keeps the field
 */
public record GroupState(
        int memberIndex,
        boolean isSynchronized,
        Registry registry,
        int minQuorumOverlap,
        List<MerchantRecord> merchants)
        implements Encodable {
    public static final Codec<GroupState> CODEC = Codec.of(GroupState::readFrom);

    /** About 4 MB. */
    public static final int MAX_MERCHANTS = 120_000;

    /** Every committee meets this floor on 2k - n. */
    public static final int LOWEST_FLOOR = 1;

    private static final int VERSION = 1;

    /**
     * @param changeCount how often the merchant was seen to register or replace the acquirer's reversal key. It is odd
     *     while the key is registered, and the higher of two counts is the newer.
     */
    public record MerchantRecord(PublicKey merchant, long changeCount) implements Encodable {
        static MerchantRecord readFrom(ByteReader reader) {
            return new MerchantRecord(PublicKey.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(merchant).writeVarint(changeCount);
        }
    }

    static GroupState readFrom(ByteReader reader) {
        reader.expectVersion("gateway group state", VERSION);
        return new GroupState(
                reader.readBoundedInt("member index", Integer.MAX_VALUE),
                reader.readBoolean(),
                Registry.readFrom(reader),
                reader.readBoundedInt("quorum overlap", Integer.MAX_VALUE),
                reader.readList("merchant count", MAX_MERCHANTS, MerchantRecord::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarint(memberIndex).writeBoolean(isSynchronized);
        writer.write(registry).writeVarint(minQuorumOverlap).writeList(merchants);
    }
}

package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * An acquirer as one partition knows it.
 *
 * @param identityKey null until the issuer has registered it
 * @param reversalKey the newest reversal key
 * @param isRevoked whether {@code reversalKey} is revoked, so that reversals wait for a rotation
 */
public record AcquirerStatus(
        @Nullable PublicKey identityKey, PublicKey reversalKey, boolean isRevoked, long merchantCount)
        implements Encodable {
    public static AcquirerStatus readFrom(ByteReader reader) {
        return new AcquirerStatus(
                reader.readOptional(PublicKey::readFrom),
                PublicKey.readFrom(reader),
                reader.readBoolean(),
                reader.readVarint());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(identityKey)
                .write(reversalKey)
                .writeBoolean(isRevoked)
                .writeVarint(merchantCount);
    }
}

package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The key that may revoke the voting key {@code operator}.
 *
 * @param revocationHeight the batch of the revocation, or 0 if the voting key is not revoked
 */
public record OperatorIdentity(PublicKey operator, PublicKey identityKey, long revocationHeight) implements Encodable {
    static final int MAX_COUNT = 1 << 16;

    public static final Codec<List<OperatorIdentity>> LIST_CODEC =
            Codec.of(OperatorIdentity::readFrom).toListCodec("identity count", MAX_COUNT);

    public static OperatorIdentity readFrom(ByteReader reader) {
        return new OperatorIdentity(PublicKey.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
    }

    /** Returns the voting keys among {@code identities} that are revoked. */
    public static List<PublicKey> listRevokedKeys(List<OperatorIdentity> identities) {
        return identities.stream()
                .filter(OperatorIdentity::isRevoked)
                .map(OperatorIdentity::operator)
                .toList();
    }

    public boolean isRevoked() {
        return revocationHeight > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(operator).write(identityKey).writeVarint(revocationHeight);
    }
}

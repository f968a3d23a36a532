package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Asks for an owner's live locks in one committee. {@code firstLockId} is null for the first page. */
public record OwnerLocksRequest(
        int committeeId, PublicKey owner, @Nullable Hash firstLockId) implements Encodable {
    public static OwnerLocksRequest readFrom(ByteReader reader) {
        return new OwnerLocksRequest(
                Committee.readId(reader), PublicKey.readFrom(reader), reader.readOptional(Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(committeeId).write(owner).writeOptional(firstLockId);
    }
}

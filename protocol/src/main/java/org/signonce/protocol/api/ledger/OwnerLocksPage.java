package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/** Some of an owner's live locks. {@code nextLockId} starts the next page, and is null on the last. */
public record OwnerLocksPage(
        List<LockStatus> locks, @Nullable Hash nextLockId) implements Encodable {
    public static final int MAX_LOCKS = 16;

    public OwnerLocksPage {
        locks = List.copyOf(locks);
    }

    public static OwnerLocksPage readFrom(ByteReader reader) {
        return new OwnerLocksPage(
                reader.readList("lock count", MAX_LOCKS, LockStatus::readFrom), reader.readOptional(Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(locks).writeOptional(nextLockId);
    }
}

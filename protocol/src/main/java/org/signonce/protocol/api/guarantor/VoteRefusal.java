package org.signonce.protocol.api.guarantor;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Why the spend at {@code index} in a request got no vote. A refusal is not signed and proves nothing.
 *
 * @param conflictingSpendId for {@code CONFLICT}, an overlapping spend if the guarantor still holds its ID
 */
public record VoteRefusal(
        int index, RefusalCode code, @Nullable Hash conflictingSpendId) implements Encodable {
    public static VoteRefusal readFrom(ByteReader reader) {
        return new VoteRefusal(
                reader.readBoundedInt("refusal index", VoteRequest.MAX_PAYMENTS - 1),
                RefusalCode.readFrom(reader),
                reader.readOptional(Hash::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(index).write(code).writeOptional(conflictingSpendId);
    }
}

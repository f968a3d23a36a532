package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** How an attempt to release coins ended. Except after {@code INVALID}, some may have returned. The order is the wire format. */
public enum ReleaseOutcome implements Encodable {
    /** No coin of the range is left in the lock: each is released, spent or reclaimed. */
    CONSUMED,

    /** Some coins lack k denials, for example because an unvoided spend may have a certificate for them. */
    HELD,

    /** The gateway had no capacity, or the ledger or too many operators did not answer. */
    UNAVAILABLE,

    /** The lock, its proof, the range or a signature is invalid. */
    INVALID,

    /** The operators no longer serve the lock, because it has no coin left or is close to its fallback time. */
    LOCK_CLOSED;

    private static final List<ReleaseOutcome> BY_ID = List.of(values());

    public static ReleaseOutcome readFrom(ByteReader reader) {
        return BY_ID.get(reader.readBoundedInt("release outcome", BY_ID.size() - 1));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(BY_ID.indexOf(this));
    }
}

package org.signonce.gateway.group;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * One gateway's answer to the claims that a {@link SpendInspector} asks about.
 *
 * @param assignments for each claim, its key and this gateway's durable value for it
 * @param hasBacklog whether this gateway may hold, or may have lost, an unsettled certificate of which it has no fingerprint
 */
record SpendInspection(PaymentIdClaims assignments, boolean hasBacklog) implements Encodable {
    private static final int VERSION = 1;

    static SpendInspection readFrom(ByteReader reader) {
        reader.expectVersion("spend inspection", VERSION);
        return new SpendInspection(PaymentIdClaims.readFrom(reader), reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(assignments).writeBoolean(hasBacklog);
    }
}

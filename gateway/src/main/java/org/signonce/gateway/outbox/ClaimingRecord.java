package org.signonce.gateway.outbox;

import org.signonce.gateway.group.PaymentIdClaims;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** A record that a peer stores only if it can assign all payment IDs of {@code claims}. */
record ClaimingRecord(OutboxRecord record, PaymentIdClaims claims) implements Encodable {
    /** Returns the peer's assignments that contradict the claims. If there are none, the record is durable there. */
    static final Method<ClaimingRecord, PaymentIdClaims> REPLICATE = new Method<>(
            418,
            "gateway.replicate_payments",
            Access.SAME_ORGANIZATION,
            Codec.of(ClaimingRecord::readFrom),
            Codec.of(PaymentIdClaims::readFrom));

    static ClaimingRecord readFrom(ByteReader reader) {
        return new ClaimingRecord(OutboxRecord.readFrom(reader), PaymentIdClaims.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(record).write(claims);
    }
}

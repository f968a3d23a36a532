package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A batch of payments of one shard.
 *
 * @param routingVersion the version of the caller's routing table, or 0 if it has none
 */
public record VoteRequest(long routingVersion, List<Payment> payments) implements Encodable {
    public static final int MAX_PAYMENTS = 512;

    public VoteRequest {
        payments = List.copyOf(payments);
        Arguments.requireInRange("payment count", payments.size(), 1, MAX_PAYMENTS);
    }

    public static VoteRequest readFrom(ByteReader reader) {
        return new VoteRequest(reader.readVarint(), reader.readList("payment count", MAX_PAYMENTS, Payment::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(routingVersion).writeList(payments);
    }
}

package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks for what an owner has received in one committee.
 *
 * @param knownLocks the first word of the ID of each lock that the answer leaves out
 * @param knownReturnedTotal the {@link Funds#returnedTotal} of the previous answer, or 0
 * @param waitMillis how long the ledger holds the query while it has nothing new
 */
public record FundsQuery(
        int committeeId, PublicKey owner, List<Long> knownLocks, long knownReturnedTotal, int waitMillis)
        implements Encodable {
    public static final int MAX_KNOWN_LOCKS = 4096;
    public static final int MAX_WAIT_MILLIS = 30_000;

    public FundsQuery {
        knownLocks = List.copyOf(knownLocks);
        Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        Arguments.requireInRange("known lock count", knownLocks.size(), 0, MAX_KNOWN_LOCKS);
        Arguments.requireNonNegative("knownReturnedTotal", knownReturnedTotal);
        Arguments.requireInRange("waitMillis", waitMillis, 0, MAX_WAIT_MILLIS);
    }

    public static FundsQuery readFrom(ByteReader reader) {
        return new FundsQuery(
                Committee.readId(reader),
                PublicKey.readFrom(reader),
                reader.readList("known lock count", MAX_KNOWN_LOCKS, ByteReader::readLong),
                reader.readVarint(),
                reader.readBoundedInt("waitMillis", MAX_WAIT_MILLIS));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(committeeId).write(owner).writeList(knownLocks, ByteWriter::writeLong);
        writer.writeVarint(knownReturnedTotal).writeVarint(waitMillis);
    }
}

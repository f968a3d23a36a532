package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The answer to a {@link FundsQuery}.
 *
 * @param isCollecting whether the owner has opened a return balance with {@link Operation.CollectReturns}
 * @param returnedTotal the sum of all that the return balance has received, modulo 2^63
 * @param newLocks live locks that the query does not name, each with a signed proof
 */
public record Funds(boolean isCollecting, long returnBalance, long returnedTotal, List<LockStatus> newLocks)
        implements Encodable {
    public static final int MAX_NEW_LOCKS = 64;

    public Funds {
        newLocks = List.copyOf(newLocks);
    }

    public static Funds readFrom(ByteReader reader) {
        return new Funds(
                reader.readBoolean(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList("lock count", MAX_NEW_LOCKS, LockStatus::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(isCollecting)
                .writeVarint(returnBalance)
                .writeVarint(returnedTotal)
                .writeList(newLocks);
    }
}

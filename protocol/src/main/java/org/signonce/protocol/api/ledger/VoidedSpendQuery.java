package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Asks for up to {@code maxCount} voided spends of the acquirer with {@code reversalKey}.
 *
 * @param takesLease false for a gateway that reaches no quorum, which must keep no spend from the others
 * @param isCongested whether the caller's payments are short of capacity
 * @param failures the caller's failed attempts since its previous query
 */
public record VoidedSpendQuery(
        PublicKey reversalKey, int maxCount, boolean takesLease, boolean isCongested, List<Failure> failures)
        implements Encodable {
    public static final int MAX_FAILURES = 4096;

    public record Failure(Hash spendId, ReturnObstacle obstacle) implements Encodable {
        static Failure readFrom(ByteReader reader) {
            return new Failure(Hash.readFrom(reader), ReturnObstacle.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).write(obstacle);
        }
    }

    public VoidedSpendQuery {
        Arguments.requireInRange("maxCount", maxCount, 0, VoidedSpendPage.MAX_SPENDS);
        Arguments.requireInRange("failure count", failures.size(), 0, MAX_FAILURES);
        failures = List.copyOf(failures);
    }

    public static VoidedSpendQuery readFrom(ByteReader reader) {
        return new VoidedSpendQuery(
                PublicKey.readFrom(reader),
                reader.readBoundedInt("maxCount", VoidedSpendPage.MAX_SPENDS),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readList("failure count", MAX_FAILURES, Failure::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(reversalKey).writeVarint(maxCount).writeBoolean(takesLease).writeBoolean(isCongested);
        writer.writeList(failures);
    }
}

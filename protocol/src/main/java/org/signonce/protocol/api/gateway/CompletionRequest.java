package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a gateway to certify and submit a spend that the ledger has voided, which returns its amount to its owner.
 *
 * @param locks one per input, or empty, in which case the gateway fetches them from the ledger
 */
public record CompletionRequest(SignedSpend signedSpend, List<ProvenLock> locks) implements Encodable {
    public CompletionRequest {
        locks = List.copyOf(locks);
        if (!locks.isEmpty()) {
            int inputCount = signedSpend.spend().inputs().size();
            Arguments.requireInRange("lock count", locks.size(), inputCount, inputCount);
        }
    }

    public static CompletionRequest readFrom(ByteReader reader) {
        return new CompletionRequest(
                SignedSpend.readFrom(reader), reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(signedSpend).writeList(locks);
    }
}

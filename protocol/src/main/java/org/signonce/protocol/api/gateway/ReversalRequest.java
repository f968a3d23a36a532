package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a gateway to reverse a spend and then to complete it.
 *
 * @param locks one per input, or empty, in which case the gateway fetches them from the ledger
 */
public record ReversalRequest(GatewayCredential credential, SignedSpend signedSpend, List<ProvenLock> locks)
        implements Encodable {
    public ReversalRequest {
        locks = List.copyOf(locks);
        if (!locks.isEmpty()) {
            int inputCount = signedSpend.spend().inputs().size();
            Arguments.requireInRange("lock count", locks.size(), inputCount, inputCount);
        }
    }

    public ReversalRequest(GatewayCredential credential, Payment payment) {
        this(credential, payment.signedSpend(), payment.locks());
    }

    public static ReversalRequest readFrom(ByteReader reader) {
        return new ReversalRequest(
                GatewayCredential.readFrom(reader),
                SignedSpend.readFrom(reader),
                reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(signedSpend).writeList(locks);
    }
}

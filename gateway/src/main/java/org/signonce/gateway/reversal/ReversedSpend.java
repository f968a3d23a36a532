package org.signonce.gateway.reversal;

import java.util.List;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/** A spend with the proofs of its locks. {@code locks} is empty if the ledger has to supply them. */
public record ReversedSpend(SignedSpend signedSpend, List<ProvenLock> locks) implements Encodable {
    static final Codec<ReversedSpend> CODEC = Codec.of(reader -> new ReversedSpend(
            SignedSpend.readFrom(reader), reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom)));

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(signedSpend).writeList(locks);
    }
}

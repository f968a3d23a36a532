package org.signonce.gateway.deferred;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.deferred.DoubleSpendProof;

/** One entry of the deny list, which lapses at the ledger time {@code endMillis}. */
public record DoubleSpendReport(DoubleSpendProof proof, long endMillis) implements Encodable {
    static DoubleSpendReport readFrom(ByteReader reader) {
        return new DoubleSpendReport(DoubleSpendProof.readFrom(reader), reader.readVarint());
    }

    Hash getSpendId() {
        return proof.deferred().id();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(proof).writeVarint(endMillis);
    }
}

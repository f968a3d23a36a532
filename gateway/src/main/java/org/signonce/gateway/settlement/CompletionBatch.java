package org.signonce.gateway.settlement;

import java.util.List;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/** The payload of a completion entry: reversed spends of one committee. */
record CompletionBatch(List<ReversedSpend> spends) implements Encodable {
    static final int MAX_SPENDS = 32;
    static final Codec<CompletionBatch> CODEC = Codec.of(CompletionBatch::readFrom);

    private static final int VERSION = 1;

    /** A spend whose reversal has a receipt. {@code locks} is empty until the proofs are known. */
    record ReversedSpend(SignedSpend signedSpend, List<ProvenLock> locks) implements Encodable {
        static ReversedSpend readFrom(ByteReader reader) {
            return new ReversedSpend(
                    SignedSpend.readFrom(reader),
                    reader.readList("lock count", Spend.MAX_INPUTS, ProvenLock::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            // Version 1 holds only Merkle proofs. Whoever completes the spend fetches any other from the ledger.
            boolean isEncodable = locks.stream().allMatch(lock -> lock.proof() instanceof LockProof.BatchInclusion);
            writer.write(signedSpend).writeList(isEncodable ? locks : List.of());
        }
    }

    static CompletionBatch readFrom(ByteReader reader) {
        reader.expectVersion("completion batch", VERSION);
        return new CompletionBatch(reader.readList("spend count", MAX_SPENDS, ReversedSpend::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeList(spends);
    }
}

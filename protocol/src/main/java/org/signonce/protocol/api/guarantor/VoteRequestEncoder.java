package org.signonce.protocol.api.guarantor;

import java.util.BitSet;
import java.util.List;
import org.signonce.protocol.Payment;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;

/** Encodes payments once, and assembles {@link VoteRequest}s with compact entries for any subset of them. Immutable. */
public final class VoteRequestEncoder {
    private static final int USUAL_ENTRY_BYTES = 352;

    private final byte[] entries;

    /** The offset of each entry in {@code entries}, and the end of the last one. */
    private final int[] entryOffsets;

    /** The offset of each entry's proofs, or the entry's end if it has none that can be omitted. */
    private final int[] proofOffsets;

    public VoteRequestEncoder(NetworkId networkId, List<Payment> payments) {
        ByteWriter writer = new ByteWriter(USUAL_ENTRY_BYTES * (payments.size() + 1));
        entryOffsets = new int[payments.size() + 1];
        proofOffsets = new int[payments.size()];
        for (int index = 0; index < payments.size(); index++) {
            Payment payment = payments.get(index);
            if (CompactVoteEntry.canEncode(networkId, payment)) {
                boolean hasProofs = VoteRequest.hasProofs(payment);
                writer.writeByte(hasProofs ? CompactVoteEntry.TAG_WITH_PROOFS : CompactVoteEntry.TAG_WITHOUT_PROOFS);
                CompactVoteEntry.writeBody(writer, payment);
                proofOffsets[index] = writer.size();
                if (hasProofs) {
                    CompactVoteEntry.writeProofs(writer, payment);
                }
            } else {
                VoteRequest.writePayment(writer, payment);
                proofOffsets[index] = writer.size();
            }
            entryOffsets[index + 1] = writer.size();
        }
        entries = writer.getBuffer();
    }

    private VoteRequestEncoder(byte[] entries, int[] entryOffsets, int[] proofOffsets) {
        this.entries = entries;
        this.entryOffsets = entryOffsets;
        this.proofOffsets = proofOffsets;
    }

    /** Returns an encoder for the payments of {@code parts}, in order. */
    public static VoteRequestEncoder joinEncoders(List<VoteRequestEncoder> parts) {
        int entryCount =
                parts.stream().mapToInt(part -> part.proofOffsets.length).sum();
        byte[] entries =
                new byte[parts.stream().mapToInt(VoteRequestEncoder::countBytes).sum()];
        int[] entryOffsets = new int[entryCount + 1];
        int[] proofOffsets = new int[entryCount];
        int index = 0;
        for (VoteRequestEncoder part : parts) {
            int partOffset = entryOffsets[index];
            System.arraycopy(part.entries, 0, entries, partOffset, part.countBytes());
            for (int partIndex = 0; partIndex < part.proofOffsets.length; partIndex++, index++) {
                proofOffsets[index] = partOffset + part.proofOffsets[partIndex];
                entryOffsets[index + 1] = partOffset + part.entryOffsets[partIndex + 1];
            }
        }
        return new VoteRequestEncoder(entries, entryOffsets, proofOffsets);
    }

    private int countBytes() {
        return entryOffsets[proofOffsets.length];
    }

    /** Returns the request for the payments at {@code indexes}, without the proofs of those at {@code prooflessIndexes}. */
    public byte[] encodeRequest(long routingVersion, BitSet indexes, BitSet prooflessIndexes) {
        byte[] header = new ByteWriter(2 * Long.BYTES)
                .writeVarint(routingVersion)
                .writeVarint(indexes.cardinality())
                .toByteArray();
        int byteCount = header.length;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            byteCount += getEndOffset(index, prooflessIndexes) - entryOffsets[index];
        }
        byte[] request = new byte[byteCount];
        System.arraycopy(header, 0, request, 0, header.length);
        int offset = header.length;
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            int endOffset = getEndOffset(index, prooflessIndexes);
            System.arraycopy(entries, entryOffsets[index], request, offset, endOffset - entryOffsets[index]);
            if (endOffset < entryOffsets[index + 1]) {
                request[offset] = CompactVoteEntry.TAG_WITHOUT_PROOFS;
            }
            offset += endOffset - entryOffsets[index];
        }
        return request;
    }

    private int getEndOffset(int index, BitSet prooflessIndexes) {
        return prooflessIndexes.get(index) ? proofOffsets[index] : entryOffsets[index + 1];
    }
}

package org.signonce.protocol;

import java.util.function.ToLongFunction;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;

/**
 * Reads who claims to have voted for each spend of an encoded {@link CertificateBundle}, without hashing the vote
 * trees. It checks less than decoding does, so a bundle that it accepts may still fail to decode.
 */
public final class VoterScanner {
    private VoterScanner() {}

    /**
     * Returns for each spend the union of its voters' masks. {@code reader} is where {@link
     * CertificateBundle#readSpends} left it.
     */
    public static long[] scanVoters(ByteReader reader, int spendCount, ToLongFunction<PublicKey> operatorMask) {
        long[] voterMasks = new long[spendCount];
        int rootCount = reader.readCount("signed root count", Integer.MAX_VALUE);
        for (int rootIndex = 0; rootIndex < rootCount; rootIndex++) {
            long mask = operatorMask.applyAsLong(PublicKey.readFrom(reader));
            Signature.readFrom(reader);
            for (int unreadNodeCount = 1; unreadNodeCount > 0; unreadNodeCount--) {
                int tag = reader.readByte();
                switch (tag) {
                    case VoteTree.BRANCH_TAG -> unreadNodeCount += 2;
                    case VoteTree.PRUNED_TAG -> reader.skip(Hash.BYTES);
                    case VoteTree.LEAF_TAG -> voterMasks[reader.readBoundedInt("spend index", spendCount - 1)] |= mask;
                    default -> throw new DecodeException("vote tree tag %d is invalid".formatted(tag));
                }
            }
        }
        return voterMasks;
    }
}

package org.signonce.protocol;

import java.util.Arrays;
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
    public static long[] scanVoters(
            ByteReader reader, boolean isCompact, int spendCount, ToLongFunction<PublicKey> operatorMask) {
        long[] voterMasks = new long[spendCount];
        long[] operatorMasks = new long[isCompact ? reader.readCount("operator count", VoteSection.MAX_ROOTS) : 0];
        Arrays.setAll(operatorMasks, _ -> operatorMask.applyAsLong(PublicKey.readFrom(reader)));
        int treeCount = reader.readCount("tree count", Integer.MAX_VALUE);
        long runLeafCount = 0;
        for (int treeIndex = 0; treeIndex < treeCount; treeIndex++) {
            long mask = 0;
            int signerCount = isCompact ? reader.readCount("signer count", Certificate.MAX_VOTES) : 1;
            for (int signerIndex = 0; signerIndex < signerCount; signerIndex++) {
                mask |= isCompact
                        ? operatorMasks[reader.readBoundedInt("operator index", operatorMasks.length - 1)]
                        : operatorMask.applyAsLong(PublicKey.readFrom(reader));
                reader.skip(Signature.BYTES);
            }
            runLeafCount += scanTree(reader, isCompact, mask, voterMasks);
            if (runLeafCount > (long) spendCount * Certificate.MAX_VOTES) {
                throw new DecodeException("%d spends cannot have %d votes".formatted(spendCount, runLeafCount));
            }
        }
        return voterMasks;
    }

    /** Adds {@code mask} to the voters of each leaf, and returns the number of leaves that are in runs. */
    private static int scanTree(ByteReader reader, boolean hasRuns, long mask, long[] voterMasks) {
        int runLeafCount = 0;
        for (int unreadNodeCount = 1; unreadNodeCount > 0; unreadNodeCount--) {
            int tag = reader.readByte();
            if (tag == VoteTree.BRANCH_TAG) {
                unreadNodeCount += 2;
            } else if (tag == VoteTree.PRUNED_TAG) {
                reader.skip(Hash.BYTES);
            } else if (tag == VoteTree.LEAF_TAG) {
                voterMasks[reader.readBoundedInt("spend index", voterMasks.length - 1)] |= mask;
            } else if (tag == VoteTree.RUN_TAG && hasRuns && runLeafCount < 1 << VoteTree.MAX_DEPTH) {
                int firstIndex = reader.readBoundedInt("spend index", voterMasks.length - 1);
                int count = reader.readBoundedInt("run length", voterMasks.length - firstIndex);
                for (int spendIndex = firstIndex; spendIndex < firstIndex + count; spendIndex++) {
                    voterMasks[spendIndex] |= mask;
                }
                runLeafCount += count;
            } else {
                throw new DecodeException("vote tree tag %d is invalid".formatted(tag));
            }
        }
        return runLeafCount;
    }
}

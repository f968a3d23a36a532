package org.signonce.protocol;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;

/**
 * A dense, unique number of a lock: {@code creationHeight << 32 | position}, where the position is that of its leaf in the
 * batch's lock tree. A certified lock has a second number, which is known before that tree. A guarantor
 * keeps one bit at this number for a closed lock.
 */
public final class LockNumber {
    /** Stands for an unknown number, or one that does not fit. Such a lock is never closed. */
    public static final long NONE = 0;

    /** The most numbers that the proofs of one lock can state, all kinds of proof together. */
    public static final int MAX_PER_LOCK = 4;

    public static final Codec<List<Long>> LIST_CODEC = new Codec<Long>(ByteWriter::writeVarint, ByteReader::readVarint)
            .toListCodec("lock number count", MAX_PER_LOCK);

    /** Leaves have the positions below this one, and certified locks the others. */
    private static final long FIRST_CERTIFIED_POSITION = 1L << 31;

    private LockNumber() {}

    public static long of(long creationHeight, long position) {
        return creationHeight >>> 31 == 0 && position >>> 31 == 0 ? creationHeight << 32 | position : NONE;
    }

    /** @param index unique among the certified locks of the batch, in all partitions */
    public static long ofCertified(long creationHeight, long index) {
        long number = of(creationHeight, index);
        return number == NONE ? NONE : number | FIRST_CERTIFIED_POSITION;
    }

    public static long getCreationHeight(long lockNumber) {
        return lockNumber >>> 32;
    }
}

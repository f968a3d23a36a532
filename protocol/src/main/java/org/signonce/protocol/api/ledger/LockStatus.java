package org.signonce.protocol.api.ledger;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * A lock as the ledger holds it.
 *
 * @param proof null until the batch that created the lock is confirmed
 * @param spentRanges covers the coins that settled spends have consumed. It is exact until it exceeds {@link
 *     #MAX_SPENT_RANGES} intervals; then its lowest gaps are merged away, although their coins stay spendable.
 * @param spentAmount the exact number of consumed coins
 */
public record LockStatus(Lock lock, @Nullable LockProof proof, IntervalSet spentRanges, State state, long spentAmount)
        implements Encodable {
    public static final int MAX_SPENT_RANGES = 1024;
    /** The encoding is the index in {@link #STATES}. */
    public enum State {
        OPEN,
        /** Still spendable; the reclaim runs in the first batch at or past the fallback time. */
        RECLAIM_QUEUED,
        FULLY_SPENT,
        /** The unspent coins went to the owner's account. */
        RECLAIMED;

        private static final List<State> STATES = List.of(OPEN, RECLAIM_QUEUED, FULLY_SPENT, RECLAIMED);

        public static State fromId(int id) {
            Arguments.requireInRange("lock state", id, 0, STATES.size() - 1);
            return STATES.get(id);
        }

        public int getId() {
            return STATES.indexOf(this);
        }
    }

    public static LockStatus readFrom(ByteReader reader) {
        return new LockStatus(
                Lock.readFrom(reader),
                reader.readOptional(LockProof::readFrom),
                IntervalSet.readFrom(reader),
                State.fromId(reader.readByte()),
                reader.readVarint());
    }

    /** Returns the lock with its proof, or null until it is confirmed. */
    public @Nullable ProvenLock getProvenLock() {
        return proof == null ? null : new ProvenLock(lock, proof);
    }

    public long getUnspentAmount() {
        return lock.amount() - spentAmount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(lock)
                .writeOptional(proof)
                .write(spentRanges)
                .writeByte(state.getId())
                .writeVarint(spentAmount);
    }
}

package org.signonce.ledger.state.lock;

import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The consumed coins of a lock, in bounded space. A coin outside {@code ranges} is unspent; for a coin inside, the spend
 * history decides, because gaps beyond the limit are merged away.
 *
 * @param amount the exact number of consumed coins
 */
public record SpentCoins(IntervalSet ranges, long amount) implements Encodable {
    static SpentCoins ofPrefix(long amount) {
        return new SpentCoins(amount == 0 ? IntervalSet.EMPTY : IntervalSet.EMPTY.add(0, amount), amount);
    }

    static SpentCoins readFrom(ByteReader reader) {
        return new SpentCoins(IntervalSet.readFrom(reader), reader.readVarint());
    }

    /** Adds coins that are all unspent. */
    SpentCoins add(Input input) {
        IntervalSet added = ranges.add(input.offset(), input.end());
        if (added.getIntervalCount() > LockStatus.MAX_SPENT_RANGES) {
            added = added.add(added.getEnd(0), added.getStart(1));
        }
        return new SpentCoins(added, amount + input.amount());
    }

    /** Returns whether every coin in {@code ranges} is consumed. */
    public boolean isExact() {
        return ranges.getTotalLength() == amount;
    }

    /** Returns whether exactly the coins {@code [0, amount)} are consumed. */
    boolean isPrefix() {
        return ranges.getHighestEnd() == amount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(ranges).writeVarint(amount);
    }
}

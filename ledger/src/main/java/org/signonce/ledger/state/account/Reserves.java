package org.signonce.ledger.state.account;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/**
 * The parts of balances that fund reversals and refunds, summed per account row and release height. A reserve is
 * released only after all credits of that batch have arrived, so it outlasts every decision in transit.
 */
public final class Reserves {
    /** The amounts are in insertion order, so that a restored partition releases them in the same order. */
    private final TreeMap<Long, Int2LongLinkedOpenHashMap> amountsByReleaseHeight = new TreeMap<>();

    private final Int2LongOpenHashMap totalsByRow = new Int2LongOpenHashMap();

    /** In the order of their release. */
    private final Map<Hash, Long> releaseHeightsByHoldId = new LinkedHashMap<>();

    long getTotal(int row) {
        return totalsByRow.get(row);
    }

    /** Returns 0 if the account has no reserve. */
    long getNextReleaseHeight(int row) {
        return amountsByReleaseHeight.entrySet().stream()
                .filter(entry -> entry.getValue().get(row) > 0)
                .mapToLong(Map.Entry::getKey)
                .findFirst()
                .orElse(0);
    }

    public int getHoldCount() {
        return releaseHeightsByHoldId.size();
    }

    @Nullable
    Long findHoldReleaseHeight(Hash holdId) {
        return releaseHeightsByHoldId.get(holdId);
    }

    void addHold(Hash holdId, int row, long amount, long releaseHeight) {
        releaseHeightsByHoldId.put(holdId, releaseHeight);
        add(row, amount, releaseHeight);
    }

    /** Adds a positive or negative {@code delta}. */
    void add(int row, long delta, long releaseHeight) {
        long previous = amountsByReleaseHeight
                .computeIfAbsent(releaseHeight, _ -> new Int2LongLinkedOpenHashMap())
                .addTo(row, delta);
        if (previous + delta < 0) {
            throw new IllegalStateException("the reserve with releaseHeight=%d holds %d, less than the refund of %d"
                    .formatted(releaseHeight, previous, -delta));
        }
        addToTotal(row, delta);
    }

    /**
     * Frees the reserves of batch {@code height}, and passes each affected row to {@code onReleased}. The reserve of a row
     * that matches {@code isExtended} moves to the next batch instead.
     */
    void freeAmounts(long height, IntPredicate isExtended, IntConsumer onFreed) {
        releaseHeightsByHoldId.values().removeIf(releaseHeight -> releaseHeight == height);
        Int2LongLinkedOpenHashMap amounts = amountsByReleaseHeight.remove(height);
        if (amounts != null) {
            amounts.int2LongEntrySet().fastForEach(entry -> {
                addToTotal(entry.getIntKey(), -entry.getLongValue());
                if (isExtended.test(entry.getIntKey())) {
                    add(entry.getIntKey(), entry.getLongValue(), height + 1);
                } else {
                    onFreed.accept(entry.getIntKey());
                }
            });
        }
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(amountsByReleaseHeight.size());
        amountsByReleaseHeight.forEach((height, amounts) -> {
            writer.writeVarint(height).writeVarint(amounts.size());
            amounts.int2LongEntrySet()
                    .fastForEach(entry -> writer.writeVarint(entry.getIntKey()).writeVarint(entry.getLongValue()));
        });
        writer.writeVarint(releaseHeightsByHoldId.size());
        releaseHeightsByHoldId.forEach((holdId, height) -> writer.write(holdId).writeVarint(height));
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> {
            long height = reader.readVarint();
            SnapshotParts.readEach(reader, () -> add(SnapshotParts.readInt(reader), reader.readVarint(), height));
        });
        SnapshotParts.readEach(reader, () -> releaseHeightsByHoldId.put(Hash.readFrom(reader), reader.readVarint()));
    }

    private void addToTotal(int row, long delta) {
        if (totalsByRow.addTo(row, delta) + delta == 0) {
            totalsByRow.remove(row);
        }
    }
}

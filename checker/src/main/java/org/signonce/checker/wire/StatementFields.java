package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.signonce.checker.wire.SpendFields.Range;

/** A decoded statement, without its signature. */
public record StatementFields(Bytes32 operator, List<Entry> entries) {
    /** A record that denies every other spend of {@code coins}. */
    public record Entry(Range coins, Bytes32 spendId) {}

    public static StatementFields read(ByteBuffer input) {
        Bytes32 operator = Bytes32.readKey(input);
        Bytes32 lockId = Bytes32.readHash(input);
        Wire.readVarint(input); // The offset of the requested range.
        Wire.readVarint(input); // Its amount.
        List<Entry> entries = new ArrayList<>();
        for (int remainingCount = Wire.readIntVarint(input); remainingCount > 0; remainingCount--) {
            long start = Wire.readVarint(input);
            Range coins = new Range(lockId, start, Math.addExact(start, Wire.readVarint(input)));
            entries.add(new Entry(coins, Bytes32.readHash(input)));
        }
        return new StatementFields(operator, entries);
    }

    public boolean deniesSpend(SpendFields spend) {
        return entries.stream()
                .anyMatch(entry -> !entry.spendId.equals(spend.id())
                        && spend.inputs().stream().anyMatch(entry.coins::overlaps));
    }
}

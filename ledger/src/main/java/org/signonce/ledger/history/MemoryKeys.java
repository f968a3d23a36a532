package org.signonce.ledger.history;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** For a disk without a path, as in the simulator. It is empty at each start, and so is filled from the key stream again. */
final class MemoryKeys implements SortedKeys {
    private final NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    private byte @Nullable [] label;

    @Override
    public synchronized void addAll(List<byte[]> addedKeys, byte[] newLabel) {
        keys.addAll(addedKeys);
        label = newLabel;
    }

    @Override
    public synchronized byte @Nullable [] readLabel() {
        return label;
    }

    @Override
    public synchronized byte @Nullable [] findCeiling(byte[] key) {
        byte[] found = keys.ceiling(key);
        return found != null && Arrays.equals(found, 0, PREFIX_BYTES, key, 0, PREFIX_BYTES) ? found : null;
    }

    @Override
    public long verify() {
        return 0;
    }

    @Override
    public void close() {}
}

package org.signonce.ledger.history;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sorted set of byte strings and one label, with blocking, thread-safe operations. */
interface SortedKeys {
    /** The length of the prefix within which {@link #findCeiling} searches. Every key is longer. */
    int PREFIX_BYTES = Long.BYTES;

    /** Atomically adds {@code keys} and sets the label. A crash may lose the latest calls. */
    void addAll(List<byte[]> keys, byte[] label) throws IOException;

    /** Returns null before the first {@link #addAll}. */
    byte @Nullable [] readLabel() throws IOException;

    /** Returns the least key that is not below {@code key} and has the same prefix, or null. */
    byte @Nullable [] findCeiling(byte[] key) throws IOException;

    /** Visits, in order, the keys that start with {@code prefix}, which has {@link #PREFIX_BYTES}. */
    default void visitKeys(byte[] prefix, KeyVisitor visitor) throws IOException {
        for (byte[] key = findCeiling(prefix); key != null; key = findCeiling(Arrays.copyOf(key, key.length + 1))) {
            visitor.visitKey(key);
        }
    }

    @FunctionalInterface
    interface KeyVisitor {
        void visitKey(byte[] key) throws IOException;
    }

    /** Verifies all checksums and returns the stored bytes. */
    long verify() throws IOException;

    /** No other call may be in progress or follow. */
    void close();
}

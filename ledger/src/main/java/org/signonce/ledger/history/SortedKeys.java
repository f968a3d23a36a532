package org.signonce.ledger.history;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sorted set of byte strings and one label, with blocking, thread-safe operations. */
interface SortedKeys {
    /** The length of the prefix within which {@link #findCeiling} searches. */
    int PREFIX_BYTES = Long.BYTES;

    /** Atomically adds {@code keys} and sets the label. A crash may lose the latest calls. */
    void addAll(List<byte[]> keys, byte[] label) throws IOException;

    /** Returns null before the first {@link #addAll}. */
    byte @Nullable [] readLabel() throws IOException;

    /** Returns the least key that is not below {@code key} and has the same prefix, or null. */
    byte @Nullable [] findCeiling(byte[] key) throws IOException;

    /** Verifies all checksums and returns the stored bytes. */
    long verify() throws IOException;

    /** No other call may be in progress or follow. */
    void close();
}

package org.signonce.runtime.storage;

/** Writes one snapshot in chunks. At most one writer per snapshot name may be active. */
public interface SnapshotWriter {
    /** Appends {@code chunk}, which must not be modified afterwards. Wait for {@code onWritten} to bound memory. */
    void write(byte[] chunk, Runnable onWritten);

    /** Atomically replaces the previous snapshot with the chunks written so far. */
    void commit(Runnable onDurable);

    /** Discards the chunks and keeps the previous snapshot. */
    void abort();
}

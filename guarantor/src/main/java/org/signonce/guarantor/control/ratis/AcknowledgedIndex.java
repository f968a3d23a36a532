package org.signonce.guarantor.control.ratis;

import java.io.IOException;
import java.util.function.BiConsumer;
import org.signonce.runtime.config.ConfigException;

/**
 * The last log index that this peer has acknowledged to a leader or has applied. Ratis takes any damage in its last segment
 * for a torn write, and only this index shows that the truncated entries were once durable. Thread-safe.
 *
 * <p>It rises after the entry's fsync and before anybody relies on the entry, and falls before a leader replaces the entry.
 */
final class AcknowledgedIndex {
    private final RaftDirectory directory;
    private final BiConsumer<String, Throwable> onFatalError;
    private volatile long index;
    private boolean isClosed;

    AcknowledgedIndex(RaftDirectory directory, BiConsumer<String, Throwable> onFatalError) {
        this.directory = directory;
        this.onFatalError = onFatalError;
        index = directory.readAcknowledgedIndex();
    }

    /** Returns the stored index, or -1. Does not block. */
    long getIndex() {
        return index;
    }

    /** Requires that the log is durable through {@code durableIndex}. */
    synchronized void raiseTo(long durableIndex) throws IOException {
        storeIndex(Math.max(index, durableIndex));
    }

    synchronized void lowerTo(long retainedIndex) throws IOException {
        storeIndex(Math.min(index, retainedIndex));
    }

    /** Makes every later change fail, because another server may open the directory. */
    synchronized void close() {
        isClosed = true;
    }

    private void storeIndex(long newIndex) throws IOException {
        if (newIndex == index) {
            return;
        }
        if (isClosed) {
            throw new IOException("cannot store index=%d: the consensus server is closed".formatted(newIndex));
        }
        try {
            directory.writeAcknowledgedIndex(newIndex);
        } catch (IOException | ConfigException e) {
            onFatalError.accept("the shard map in %s could not be written".formatted(directory.root()), e);
            throw e;
        }
        index = newIndex;
    }
}

package org.signonce.runtime.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with blocking positional operations. A write or truncation is durable only after {@link #sync}. */
public interface DiskFile extends Closeable {
    /** Fills {@code target} from {@code offset}, stopping early only at the end of the file. */
    void read(long offset, ByteBuffer target) throws IOException;

    /** Writes all remaining bytes of {@code source} at {@code offset}. */
    void write(long offset, ByteBuffer source) throws IOException;

    long getSize() throws IOException;

    /** Shortens the file to {@code size} bytes. Has no effect on a file that is not longer. */
    void truncate(long size) throws IOException;

    /** Makes the content and size durable, as fdatasync does. */
    void sync() throws IOException;
}

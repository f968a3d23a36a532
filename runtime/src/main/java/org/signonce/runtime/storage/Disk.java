package org.signonce.runtime.storage;

import java.io.IOException;
import java.util.List;

/**
 * One flat directory with blocking, thread-safe operations. A creation, rename or deletion is durable only after {@link
 * #syncDirectory}.
 */
public interface Disk {
    /** Opens a file for reading and writing, and creates it if it does not exist. */
    DiskFile open(String fileName) throws IOException;

    boolean exists(String fileName) throws IOException;

    /** Returns the names of all regular files, sorted. */
    List<String> listFiles() throws IOException;

    /** Atomically renames a file and replaces any file named {@code targetName}. */
    void rename(String sourceName, String targetName) throws IOException;

    /** Deletes a file if it exists. */
    void delete(String fileName) throws IOException;

    void syncDirectory() throws IOException;

    /** Returns an estimate of the bytes that can still be written, or {@link Long#MAX_VALUE} if there is none. */
    long getFreeBytes();
}

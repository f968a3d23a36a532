package org.signonce.runtime.storage;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

    /** Opens a file for reading only, or returns null if it does not exist. */
    default @Nullable DiskFile openExisting(String fileName) throws IOException {
        return exists(fileName) ? open(fileName) : null;
    }

    /** Like {@link #openExisting}, for verifying synced data: reads bypass the page cache where the file system allows that. */
    default @Nullable DiskFile openUncached(String fileName) throws IOException {
        return openExisting(fileName);
    }

    /** Returns another directory, whose operations fail while it is absent. A relative {@code path} starts at this one. */
    Disk resolveDirectory(String path);

    /** Returns the path for a library that opens its own files, or null if this disk is not part of the file system. */
    @Nullable
    String getPath();

    /** Closes {@code resource} when the environment stops, before the directory is unlocked. */
    void attachResource(Closeable resource);
}

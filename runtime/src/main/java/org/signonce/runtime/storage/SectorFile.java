package org.signonce.runtime.storage;

import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** A file whose content fits in a sector. Overwriting it is atomic, and needs one fsync and no free space. */
public interface SectorFile {
    /**
     * Blocks, and returns empty if the file was never written.
     *
     * @throws CorruptDataException if the file is damaged
     */
    Optional<byte[]> read();

    /**
     * Requires an earlier {@link #read}, and the success of each earlier write. If the file exists, {@code content} survives a
     * crash of the process from the return on. It survives a power loss once {@code callback} runs, which receives an I/O error
     * instead of the environment halting.
     */
    void write(byte[] content, Consumer<Optional<IOException>> callback);
}

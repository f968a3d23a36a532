package org.signonce.runtime.disk;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.List;
import org.signonce.runtime.storage.DiskFile;

/** Presents a sector whose read fails as zeros, so that the checksums of a file report it like any other damage. */
final class UnreadableSectors {
    static final int SECTOR_BYTES = 4096;

    /** More failures in one read mean that the device has failed, and then nothing shows that its data is lost. */
    private static final int MAX_SECTORS_PER_READ = 16;

    private UnreadableSectors() {}

    /** Like {@link DiskFile#read}. Returns the offsets of the sectors that it has replaced by zeros. */
    static List<Long> readOrZero(DiskFile file, long offset, ByteBuffer target) throws IOException {
        int startIndex = target.position();
        if (tryRead(file, offset, target)) {
            return List.of();
        }
        List<Long> sectorOffsets = new ArrayList<>();
        long endOffset =
                Math.min(file.getSize(), offset + target.position(startIndex).remaining());
        for (long next = offset; next < endOffset; ) {
            long sectorOffset = next - next % SECTOR_BYTES;
            ByteBuffer part = ByteBuffer.allocate((int) (Math.min(endOffset, sectorOffset + SECTOR_BYTES) - next));
            if (sectorOffsets.size() == MAX_SECTORS_PER_READ) {
                file.read(next, part);
            } else if (!tryRead(file, next, part)) {
                sectorOffsets.add(sectorOffset);
            }
            target.put(part.array());
            next += part.capacity();
        }
        return sectorOffsets;
    }

    /** The JDK has no type for EIO, so this excludes the failures that have one. */
    private static boolean tryRead(DiskFile file, long offset, ByteBuffer target) throws IOException {
        try {
            file.read(offset, target);
            return true;
        } catch (ClosedChannelException | FileSystemException | InterruptedIOException exception) {
            throw exception;
        } catch (IOException _) {
            return false;
        }
    }
}

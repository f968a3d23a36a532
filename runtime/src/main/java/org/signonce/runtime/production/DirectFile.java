package org.signonce.runtime.production;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.NonWritableChannelException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.signonce.runtime.storage.DiskFile;

/** A read-only file that is opened with {@code O_DIRECT}, and aligns each read to the file system's blocks. */
final class DirectFile implements DiskFile {
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final FileChannel channel;
    private final int blockBytes;

    /** @throws IOException also if the file system accepts the flag but refuses a direct read */
    DirectFile(Path path, int blockBytes) throws IOException {
        if (Integer.bitCount(blockBytes) != 1) {
            throw new IOException("blockBytes must be a power of two, got " + blockBytes);
        }
        this.blockBytes = blockBytes;
        channel = FileChannel.open(path, findDirectOption());
        try {
            read(0, ByteBuffer.allocate(1));
        } catch (IOException exception) {
            channel.close();
            throw exception;
        }
    }

    /** The JDK exports this option, but a reference to its class causes a compiler warning that no annotation suppresses. */
    private static OpenOption findDirectOption() throws IOException {
        try {
            return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
        } catch (ReflectiveOperationException exception) {
            throw new IOException("this runtime has no direct I/O", exception);
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
        for (long position = offset; target.hasRemaining(); ) {
            int skippedBytes = (int) (position % blockBytes);
            int length = Math.min(target.remaining(), MAX_TRANSFER_BYTES);
            try (Arena arena = Arena.ofConfined()) {
                long alignedBytes = (long) Math.ceilDiv(skippedBytes + length, blockBytes) * blockBytes;
                ByteBuffer blocks = arena.allocate(alignedBytes, blockBytes).asByteBuffer();
                int byteCount = Math.clamp(channel.read(blocks, position - skippedBytes) - skippedBytes, 0, length);
                if (byteCount == 0) {
                    return;
                }
                target.put(blocks.slice(skippedBytes, byteCount));
                position += byteCount;
            }
        }
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        throw new NonWritableChannelException();
    }

    @Override
    public void truncate(long size) {
        throw new NonWritableChannelException();
    }

    @Override
    public void sync() {}

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

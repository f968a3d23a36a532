package org.signonce.checker.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history file: a magic number, blocks of {@code (int length, int CRC-32C, records)}, and an empty block
 * that marks a complete file. A background thread does the writes, so a slow disk does not delay the load generator.
 */
final class BlockFileWriter implements AutoCloseable {
    /** "SOHIST" and the format version. */
    static final long MAGIC = 0x534F_4849_5354_0001L;

    static final String FILE_SUFFIX = ".history";
    static final int BLOCK_HEADER_BYTES = 8;
    private static final int BLOCK_BYTES = 256 * 1024;
    private static final int MAX_QUEUED_BLOCKS = 256;

    private final Path file;
    private final FileChannel channel;
    private final ExecutorService writerThread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("history-writer").factory());
    private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_BLOCKS);
    private ByteBuffer block = allocateBlock(BLOCK_BYTES);
    private volatile @Nullable IOException failure;

    BlockFileWriter(Path file) throws IOException {
        this.file = file;
        this.channel = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        writeFully(ByteBuffer.allocate(Long.BYTES).putLong(0, MAGIC));
    }

    /** Returns the current block, which has room for {@code byteCount} more bytes. */
    ByteBuffer reserveBytes(int byteCount) {
        if (block.remaining() < byteCount) {
            submitBlock(Math.max(BLOCK_BYTES, byteCount));
        }
        return block;
    }

    @Override
    public void close() {
        submitBlock(0);
        writerThread.close();
        try (channel) {
            throwIfFailed();
            writeFully(ByteBuffer.allocate(BLOCK_HEADER_BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot complete history file " + file, e);
        }
    }

    private void submitBlock(int nextCapacityBytes) {
        throwIfFailed();
        ByteBuffer full = block;
        block = allocateBlock(nextCapacityBytes);
        if (full.position() > BLOCK_HEADER_BYTES) {
            queuePermits.acquireUninterruptibly();
            writerThread.execute(() -> writeBlock(full));
        }
    }

    private void writeBlock(ByteBuffer full) {
        try {
            int length = full.position() - BLOCK_HEADER_BYTES;
            CRC32C checksum = new CRC32C();
            checksum.update(full.slice(BLOCK_HEADER_BYTES, length));
            writeFully(
                    full.putInt(0, length).putInt(4, (int) checksum.getValue()).flip());
        } catch (IOException e) {
            failure = e;
        } finally {
            queuePermits.release();
        }
    }

    private void writeFully(ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            channel.write(bytes);
        }
    }

    private void throwIfFailed() {
        IOException cause = failure;
        if (cause != null) {
            throw new UncheckedIOException("cannot write history file " + file, cause);
        }
    }

    private static ByteBuffer allocateBlock(int capacityBytes) {
        return ByteBuffer.allocate(BLOCK_HEADER_BYTES + capacityBytes).position(BLOCK_HEADER_BYTES);
    }
}

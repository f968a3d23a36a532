package org.signonce.checker.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Lists the blocks of a history, which threads can then read independently. */
public final class HistoryReader {
    private static final RecordType[] RECORD_TYPES = RecordType.values();

    private HistoryReader() {}

    /** A checksummed sequence of whole records at {@code position} of {@code file}. */
    public record Block(Path file, long position, int length, int checksum) {
        /** Passes the type and the fields of each record to {@code consumer}. */
        public void readRecords(BiConsumer<RecordType, ByteBuffer> consumer) {
            ByteBuffer records;
            try (FileChannel channel = FileChannel.open(file)) {
                records = readFully(channel, file, position, length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            CRC32C actual = new CRC32C();
            actual.update(records.duplicate());
            if ((int) actual.getValue() != checksum) {
                throw new UncheckedIOException(
                        new IOException("checksum mismatch at position " + position + " of history file " + file));
            }
            while (records.hasRemaining()) {
                RecordType type = RECORD_TYPES[records.get()];
                consumer.accept(type, readByteString(records));
            }
        }
    }

    /** Fails if a file is truncated or was not closed, because a partial history proves nothing. */
    public static List<Block> listBlocks(Path historyDirectory) throws IOException {
        List<Block> blocks = new ArrayList<>();
        try (Stream<Path> files = Files.walk(historyDirectory)) {
            for (Path file : files.sorted().toList()) {
                if (file.toString().endsWith(BlockFileWriter.FILE_SUFFIX) && Files.isRegularFile(file)) {
                    addBlocks(file, blocks);
                }
            }
        }
        return blocks;
    }

    /** Consumes one {@code (int length, bytes)} field and returns a view of its bytes. */
    public static ByteBuffer readByteString(ByteBuffer fields) {
        int length = fields.getInt();
        ByteBuffer bytes = fields.slice(fields.position(), length);
        fields.position(fields.position() + length);
        return bytes;
    }

    private static void addBlocks(Path file, List<Block> blocks) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            if (readFully(channel, file, 0, Long.BYTES).getLong() != BlockFileWriter.MAGIC) {
                throw new IOException(file + " is not a history file of format version 1");
            }
            long position = Long.BYTES;
            while (true) {
                ByteBuffer header = readFully(channel, file, position, BlockFileWriter.BLOCK_HEADER_BYTES);
                int length = header.getInt();
                if (length == 0) {
                    return;
                }
                if (length < 0) {
                    throw new IOException("negative block length at position " + position + " of " + file);
                }
                position += BlockFileWriter.BLOCK_HEADER_BYTES;
                blocks.add(new Block(file, position, length, header.getInt()));
                position += length;
            }
        }
    }

    private static ByteBuffer readFully(FileChannel channel, Path file, long position, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            if (channel.read(bytes, position + bytes.position()) < 0) {
                throw new IOException("history file " + file + " is truncated or was not closed");
            }
        }
        return bytes.flip();
    }
}

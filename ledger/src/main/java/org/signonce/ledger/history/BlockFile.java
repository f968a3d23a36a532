package org.signonce.ledger.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;

/**
 * One file of a stream, with blocking operations. It holds the bytes from {@code start} up to at most {@code end} in blocks,
 * each followed by a CRC32C that also covers the stream's name and the block's offset. Only the last block can be short.
 *
 * @param streamName names the kind, network, partition and lineage
 * @param replica {@code primary} or {@code mirror}, so that both can share an archive directory
 */
public record BlockFile(String streamName, long start, long end, String replica) {
    public static final int BLOCK_BYTES = 1024;

    private static final int STORED_BLOCK_BYTES = BLOCK_BYTES + Integer.BYTES;
    private static final int VERIFY_BYTES = 1 << 20;
    private static final Pattern NAME_PATTERN =
            Pattern.compile("(ledger-[a-z0-9-]+)\\.([0-7][0-9a-f]{15})-([0-7][0-9a-f]{15})\\.([a-z]+)\\.v1");

    /** Returns null if {@code fileName} is not the name of a block file. */
    public static @Nullable BlockFile parseName(String fileName) {
        Matcher matcher = NAME_PATTERN.matcher(fileName);
        return matcher.matches()
                ? new BlockFile(
                        matcher.group(1),
                        Long.parseLong(matcher.group(2), 16),
                        Long.parseLong(matcher.group(3), 16),
                        matcher.group(4))
                : null;
    }

    public static long toBlockStart(long offset) {
        return offset - offset % BLOCK_BYTES;
    }

    /** The name ends with the version of the format. */
    public String getName() {
        return streamName + "." + HexFormat.of().toHexDigits(start) + "-"
                + HexFormat.of().toHexDigits(end) + "." + replica + ".v1";
    }

    /** Returns the temporary file for blocks of this one that were derived again and are not verified yet. */
    public BlockFile toStaged() {
        return new BlockFile(streamName, start, end, "staged");
    }

    /** Returns the size of the file when it holds the stream up to {@code offset}. */
    public long toFileSize(long offset) {
        return offset - start + Math.ceilDiv(offset - start, BLOCK_BYTES) * Integer.BYTES;
    }

    /** Returns whether {@code disk} has this file, long enough for the stream up to {@code offset}. */
    public boolean reaches(Disk disk, long offset) throws IOException {
        try (DiskFile file = disk.openExisting(getName())) {
            return file != null && file.getSize() >= toFileSize(offset);
        }
    }

    /** Returns the offset up to which the copy on {@code disk} is present and intact. */
    public long verify(Disk disk) throws IOException {
        long offset = start;
        try (DiskFile file = disk.openUncached(getName())) {
            for (int length = VERIFY_BYTES; file != null && length == VERIFY_BYTES; offset += length) {
                length = read(file, offset, VERIFY_BYTES).length;
            }
        }
        return offset;
    }

    /** Returns up to {@code length} bytes from {@code offset} on. They end before the first damaged or missing block. */
    public byte[] read(DiskFile file, long offset, int length) throws IOException {
        int skippedBytes = (int) (offset % BLOCK_BYTES);
        ByteBuffer output = ByteBuffer.allocate((int) Math.min(length, end - offset));
        ByteBuffer blocks =
                ByteBuffer.allocate(Math.ceilDiv(skippedBytes + output.capacity(), BLOCK_BYTES) * STORED_BLOCK_BYTES);
        long blockOffset = offset - skippedBytes;
        file.read(toFileSize(blockOffset), blocks);
        for (int index = 0; output.hasRemaining(); index += STORED_BLOCK_BYTES) {
            int blockBytes = Math.min(BLOCK_BYTES, blocks.position() - index - Integer.BYTES);
            if (blockBytes <= skippedBytes
                    || blocks.getInt(index + blockBytes)
                            != computeChecksum(blockOffset, blocks.array(), index, blockBytes)) {
                return Arrays.copyOf(output.array(), output.position());
            }
            output.put(blocks.array(), index + skippedBytes, Math.min(blockBytes - skippedBytes, output.remaining()));
            skippedBytes = 0;
            blockOffset += BLOCK_BYTES;
        }
        return output.array();
    }

    /** Writes {@code bytes} at {@code offset}, which is the start of a block. */
    public void write(DiskFile file, long offset, byte[] bytes) throws IOException {
        if (offset % BLOCK_BYTES != 0 || offset < start || offset + bytes.length > end) {
            throw new IllegalArgumentException(
                    "offset=%d and length=%d do not fit %s".formatted(offset, bytes.length, getName()));
        }
        ByteBuffer blocks = ByteBuffer.allocate(Math.ceilDiv(bytes.length, BLOCK_BYTES) * STORED_BLOCK_BYTES);
        for (int index = 0; index < bytes.length; index += BLOCK_BYTES) {
            int blockBytes = Math.min(BLOCK_BYTES, bytes.length - index);
            blocks.put(bytes, index, blockBytes).putInt(computeChecksum(offset + index, bytes, index, blockBytes));
        }
        file.write(toFileSize(offset), blocks.flip());
    }

    private int computeChecksum(long blockOffset, byte[] bytes, int index, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(Integer.BYTES + Long.BYTES)
                .putInt(streamName.hashCode())
                .putLong(blockOffset)
                .array());
        checksum.update(bytes, index, length);
        return (int) checksum.getValue();
    }
}

package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.SectorFile;

/**
 * Two sectors that are written in turn, so that a failed write leaves the previous content. Each holds a sequence number, the
 * content after its length, and a checksum at its end. The first write renames a temporary file with both.
 */
final class DiskSectorFile implements SectorFile {
    private static final int SECTOR_BYTES = 512;
    private static final int CHECKSUM_OFFSET = SECTOR_BYTES - Integer.BYTES;

    private final Disk disk;
    private final String fileName;
    private final IoQueue writeQueue;
    private @Nullable DiskFile file;
    private long sequenceNumber;
    private boolean exists;

    DiskSectorFile(Disk disk, String fileName, IoQueue writeQueue) {
        this.disk = disk;
        this.fileName = fileName;
        this.writeQueue = writeQueue;
    }

    @Override
    public Optional<byte[]> read() {
        return DiskStorage.callBlocking(() -> {
            try (DiskFile existing = disk.openExisting(fileName)) {
                if (existing == null) {
                    return Optional.empty();
                }
                ByteBuffer sector = Stream.concat(readSector(existing, 0).stream(), readSector(existing, 1).stream())
                        .max(Comparator.comparingLong(candidate -> candidate.getLong(0)))
                        .orElseThrow(() -> new CorruptDataException("%s in %s is damaged".formatted(fileName, disk)));
                exists = true;
                sequenceNumber = sector.getLong();
                byte[] content = new byte[sector.getInt()];
                sector.get(content);
                return Optional.of(content);
            }
        });
    }

    @Override
    public void write(byte[] content, Consumer<Optional<IOException>> callback) {
        ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
        sector.slice(0, CHECKSUM_OFFSET)
                .putLong(++sequenceNumber)
                .putInt(content.length)
                .put(content);
        sector.putInt(CHECKSUM_OFFSET, Segment.computeChecksum(sector.array(), CHECKSUM_OFFSET));
        if (!exists) {
            exists = true;
            writeQueue.submit(() -> tryAction(() -> createFile(sector)), callback);
            return;
        }
        Optional<IOException> failure = tryAction(() -> openFile().write(sequenceNumber % 2 * SECTOR_BYTES, sector));
        writeQueue.submit(() -> failure.or(() -> tryAction(() -> openFile().sync())), callback);
    }

    private static Optional<ByteBuffer> readSector(DiskFile source, long index) throws IOException {
        ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
        source.read(index * SECTOR_BYTES, sector);
        boolean isIntact = !sector.hasRemaining()
                && sector.getInt(CHECKSUM_OFFSET) == Segment.computeChecksum(sector.array(), CHECKSUM_OFFSET);
        return isIntact ? Optional.of(sector.flip()) : Optional.empty();
    }

    private DiskFile openFile() throws IOException {
        if (file == null) {
            file = disk.open(fileName);
        }
        return file;
    }

    private static Optional<IOException> tryAction(IoQueue.Action action) {
        try {
            action.run();
            return Optional.empty();
        } catch (IOException exception) {
            return Optional.of(exception);
        }
    }

    private void createFile(ByteBuffer sector) throws IOException {
        String temporaryName = fileName + SnapshotFile.TEMPORARY_SUFFIX;
        try (DiskFile temporary = disk.open(temporaryName)) {
            temporary.write(0, sector.duplicate());
            temporary.write(SECTOR_BYTES, sector);
            temporary.sync();
        }
        disk.rename(temporaryName, fileName);
        disk.syncDirectory();
    }
}

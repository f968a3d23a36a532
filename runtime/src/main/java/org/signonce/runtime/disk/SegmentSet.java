package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RecordLog.Entry;
import org.signonce.runtime.storage.UnrevertedWriteException;

/**
 * The files of one log, with blocking operations. One thread at a time may modify the set while others read durable
 * records.
 *
 * <p>A deleted segment is kept as a spare and overwritten later, because fdatasync of an overwrite needs no file system
 * journal commit. For the same reason a new segment is filled with zeros ahead of small commits. See journal/decisions/wake-ups.md.
 */
final class SegmentSet {
    static final String SEGMENT_SUFFIX = ".log";
    static final String SPARE_SUFFIX = ".spare";

    private static final int MAX_SPARE_COUNT = 16;

    /** Older segments are opened for each operation, so that a long log does not exhaust the file descriptors. */
    private static final int MAX_OPEN_SEGMENTS = 128;

    /** A shorter log, such as a wallet's, commits too rarely to be worth the space of the zeros. */
    private static final long MIN_ZERO_FILL_POSITION = 1 << 20;

    /** Zeros double the bytes written. Commits grow when the disk is the limit, and larger ones gain too little for that. */
    private static final int MAX_ZERO_FILL_GROUP_BYTES = 32 << 10;

    private static final int ZERO_FILL_BYTES = 256 << 10;

    /** A larger write would create large pages in the page cache, whose buffers each later fdatasync has to visit. */
    private static final byte[] ZEROS = new byte[64 << 10];

    private static final int MIN_READ_BUFFER_BYTES = 4 << 10;
    private static final int MAX_READ_BUFFER_BYTES = 1 << 20;

    private final Disk disk;
    private final String name;
    private final long segmentBytes;
    private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
    private final Deque<String> spareFileNames = new ArrayDeque<>();
    private volatile long closedPosition = -1;
    private ByteBuffer groupBuffer = ByteBuffer.allocate(0);

    SegmentSet(Disk disk, String name, long segmentBytes) {
        this.disk = disk;
        this.name = name;
        this.segmentBytes = segmentBytes;
    }

    /** Returns the files of log {@code name} that end in {@code suffix}, in position order. */
    static List<String> listFiles(Disk disk, String name, String suffix) throws IOException {
        return disk.listFiles().stream()
                .filter(fileName -> fileName.matches(name + "\\.[0-7][0-9a-f]{15}\\" + suffix))
                .toList();
    }

    void create(long salt) throws IOException {
        addSegment(0, salt);
    }

    /** Opens the existing segments, removes a torn tail and returns the end position. */
    long recover(boolean keepsDamage) throws IOException {
        Map<Long, CorruptDataException> damagedHeaders = new TreeMap<>();
        for (String fileName : listFiles(disk, name, SEGMENT_SUFFIX)) {
            long startPosition = Long.parseLong(fileName, name.length() + 1, name.length() + 17, 16);
            try {
                segments.put(startPosition, Segment.open(disk, fileName, startPosition));
                limitOpenSegments();
            } catch (CorruptDataException exception) {
                damagedHeaders.put(startPosition, exception);
            }
        }
        for (Map.Entry<Long, CorruptDataException> damaged : damagedHeaders.entrySet()) {
            if (!keepsDamage || segments.isEmpty()) {
                throw damaged.getValue();
            }
            // Every segment has the same salt.
            String fileName = formatFileName(damaged.getKey(), SEGMENT_SUFFIX);
            segments.put(
                    damaged.getKey(),
                    new Segment(
                            fileName,
                            new SegmentFile(disk, fileName),
                            damaged.getKey(),
                            getLastSegment().salt()));
        }
        if (segments.isEmpty()) {
            throw new MissingDataException("log %s does not exist in %s".formatted(name, disk));
        }
        spareFileNames.addAll(listFiles(disk, name, SPARE_SUFFIX));
        if (keepsDamage
                && segments.size() == 2
                && segments.firstEntry().getValue().file().getSize() == Segment.HEADER_BYTES) {
            // A crash interrupted skipTo.
            deleteBefore(segments.lastKey());
        }
        long endPosition = getLastSegment().recoverEndPosition(keepsDamage);
        truncateFrom(endPosition);
        return endPosition;
    }

    /** Returns the start of the segment that holds {@code position}, or of the first segment if there is none. */
    long getSegmentStart(long position) {
        return Objects.requireNonNullElseGet(segments.floorKey(position), segments::firstKey);
    }

    void closeSegment(long position) {
        closedPosition = Math.max(closedPosition, position);
    }

    long getSegmentEnd(long position, long limitPosition) {
        return Math.min(limitPosition, Objects.requireNonNullElse(segments.higherKey(position), limitPosition));
    }

    void restoreHeaders(long fromPosition) throws IOException {
        for (Segment segment : segments.tailMap(fromPosition).values()) {
            ByteBuffer header = ByteBuffer.allocate(Segment.HEADER_BYTES);
            ByteBuffer expected = Segment.encodeHeader(segment.startPosition(), segment.salt());
            try (DiskFile uncached = disk.openUncached(segment.fileName())) {
                Objects.requireNonNullElse(uncached, segment.file()).read(0, header);
            }
            if (!header.flip().equals(expected)) {
                segment.file().write(0, expected);
                segment.file().sync();
            }
        }
    }

    long verify(long fromPosition, long toPosition, long limitPosition) {
        long[] position = {fromPosition};
        try {
            readRecords(
                    fromPosition,
                    limitPosition,
                    toPosition - fromPosition,
                    /* isUncached= */ true,
                    entry -> position[0] = entry.getNextPosition());
        } catch (CorruptDataException | IOException _) {
            // An unreadable sector is damage too.
        }
        return position[0];
    }

    /** Returns the last record, which damage before it does not hide, or null if the log is empty. */
    @Nullable
    Entry readLastRecord(long endPosition) throws IOException {
        Map.Entry<Long, Segment> last = segments.lowerEntry(endPosition);
        if (last == null) {
            return null;
        }
        Entry[] entries = new Entry[1];
        for (long position = last.getKey();
                position >= 0;
                position = last.getValue().findLaterCommit(position, endPosition)) {
            position = last.getValue().readRecords(position, endPosition, MAX_READ_BUFFER_BYTES, entry -> {
                entries[0] = entry;
                return true;
            });
            if (position == endPosition) {
                return entries[0];
            }
        }
        throw new CorruptDataException("the last record of log segment %s is damaged"
                .formatted(last.getValue().fileName()));
    }

    /** Each record becomes a group commit of its own. */
    void rewrite(List<Entry> entries) throws IOException {
        Set<DiskFile> changedFiles = new LinkedHashSet<>();
        for (Entry entry : entries) {
            Map.Entry<Long, Segment> floor = segments.floorEntry(entry.position());
            if (floor == null) {
                continue;
            }
            Segment segment = floor.getValue();
            if (verify(entry.position(), entry.getNextPosition(), entry.getNextPosition()) == entry.position()) {
                ByteBuffer record = ByteBuffer.allocate(RecordLog.RECORD_OVERHEAD_BYTES + entry.payload().length);
                segment.encodeRecord(record, entry.position(), entry.payload());
                segment.file().write(segment.toFileOffset(entry.position()), record.flip());
                changedFiles.add(segment.file());
            }
        }
        for (DiskFile file : changedFiles) {
            file.sync();
        }
    }

    void skipTo(long position) throws IOException {
        Segment last = getLastSegment();
        deleteBefore(last.startPosition());
        truncateFrom(last.startPosition());
        addSegment(position, last.salt());
        deleteBefore(position);
    }

    /** Writes and fsyncs one group commit of {@code groupBytes} bytes at the end of the log. */
    void writeGroup(long position, List<byte[]> payloads, int groupBytes) throws IOException {
        Segment segment = getLastSegment();
        if (position - segment.startPosition() >= segmentBytes || segment.startPosition() <= closedPosition) {
            segment = addSegment(position, segment.salt());
        }
        if (groupBuffer.capacity() < groupBytes) {
            groupBuffer = ByteBuffer.allocate(groupBytes + groupBytes / 2);
        }
        groupBuffer.clear();
        for (byte[] payload : payloads) {
            segment.encodeRecord(groupBuffer, position, payload);
        }
        try {
            segment.file().write(segment.toFileOffset(position), groupBuffer.flip());
            if (position >= MIN_ZERO_FILL_POSITION && groupBytes <= MAX_ZERO_FILL_GROUP_BYTES) {
                fillWithZeros(segment, position + groupBytes);
            }
            segment.file().sync();
        } catch (IOException failure) {
            // Recovery would keep the complete records of a commit whose callers were told that it failed.
            try {
                truncateFrom(position);
            } catch (IOException truncationFailure) {
                throw new UnrevertedWriteException(failure, truncationFailure);
            }
            throw failure;
        }
    }

    /** Extends the file of {@code segment} if it ends at {@code endPosition}. */
    private void fillWithZeros(Segment segment, long endPosition) throws IOException {
        long offset = segment.toFileOffset(endPosition);
        if (segment.file().getSize() == offset) {
            long limitOffset = Math.min(offset + ZERO_FILL_BYTES, Segment.HEADER_BYTES + segmentBytes);
            for (; offset < limitOffset; offset += ZEROS.length) {
                segment.file().write(offset, ByteBuffer.wrap(ZEROS, 0, (int)
                        Math.min(ZEROS.length, limitOffset - offset)));
            }
        }
    }

    /** Returns whether a record below {@code limitPosition} starts at {@code position}. */
    boolean hasRecordAt(long position, long limitPosition) throws IOException {
        Map.Entry<Long, Segment> segment = segments.floorEntry(position);
        return segment != null && segment.getValue().hasRecordAt(position, limitPosition);
    }

    /** Reads records in {@code [fromPosition, limitPosition)}: at least one, and then until {@code maxBytes}. */
    void readRecords(long fromPosition, long limitPosition, long maxBytes, Consumer<Entry> consumer)
            throws IOException {
        readRecords(fromPosition, limitPosition, maxBytes, /* isUncached= */ false, consumer);
    }

    private void readRecords(
            long fromPosition, long limitPosition, long maxBytes, boolean isUncached, Consumer<Entry> consumer)
            throws IOException {
        long stopPosition = fromPosition + Math.min(limitPosition - fromPosition, Math.max(1, maxBytes));
        int bufferBytes = Math.clamp(maxBytes, MIN_READ_BUFFER_BYTES, MAX_READ_BUFFER_BYTES);
        long position = fromPosition;
        while (position < stopPosition) {
            Map.Entry<Long, Segment> segment = segments.floorEntry(position);
            if (segment == null) {
                throw new CorruptDataException("log %s has no segment for position %d".formatted(name, position));
            }
            long segmentEnd = getSegmentEnd(position, limitPosition);
            try (DiskFile uncached =
                    isUncached ? disk.openUncached(segment.getValue().fileName()) : null) {
                position = segment.getValue()
                        .readRecords(
                                Objects.requireNonNullElse(
                                        uncached, segment.getValue().file()),
                                position,
                                segmentEnd,
                                bufferBytes,
                                entry -> {
                                    consumer.accept(entry);
                                    return entry.getNextPosition() < stopPosition;
                                });
            }
            if (position < Math.min(segmentEnd, stopPosition)) {
                throw new CorruptDataException("log segment %s has no valid record at position %d"
                        .formatted(segment.getValue().fileName(), position));
            }
        }
    }

    /** Like {@link #readRecords}, but continues after damage. Returns the position at which it stopped. */
    long readIntactRecords(long fromPosition, long limitPosition, long maxBytes, Consumer<Entry> consumer)
            throws IOException {
        long[] position = {fromPosition};
        while (position[0] < limitPosition && position[0] - fromPosition < maxBytes) {
            try {
                readRecords(position[0], limitPosition, maxBytes - (position[0] - fromPosition), entry -> {
                    position[0] = entry.getNextPosition();
                    consumer.accept(entry);
                });
            } catch (CorruptDataException _) {
                long segmentEnd = getSegmentEnd(position[0], limitPosition);
                long nextPosition =
                        segments.floorEntry(position[0]).getValue().findLaterRecord(position[0], 0, segmentEnd);
                position[0] = nextPosition < 0 ? segmentEnd : nextPosition;
            }
        }
        return position[0];
    }

    /** Deletes the segments that start before {@code startPosition}, oldest first, so a crash leaves no gap. */
    void deleteBefore(long startPosition) throws IOException {
        closeFiles(unlinkBefore(startPosition));
    }

    /**
     * Like {@link #deleteBefore}, but leaves the deleted files to {@link #closeFiles}. The file system frees a file's pages
     * and blocks only then, which takes several times as long as a commit.
     */
    List<DiskFile> unlinkBefore(long startPosition) throws IOException {
        List<DiskFile> deletedFiles = new ArrayList<>();
        for (Segment segment : new ArrayList<>(segments.headMap(startPosition).values())) {
            segments.remove(segment.startPosition());
            if (spareFileNames.size() < MAX_SPARE_COUNT) {
                segment.file().close();
                String spareFileName = formatFileName(segment.startPosition(), SPARE_SUFFIX);
                disk.rename(segment.fileName(), spareFileName);
                spareFileNames.add(spareFileName);
            } else {
                disk.delete(segment.fileName());
                deletedFiles.add(segment.file());
            }
            disk.syncDirectory();
        }
        return deletedFiles;
    }

    static void closeFiles(List<DiskFile> files) throws IOException {
        for (DiskFile file : files) {
            file.close();
        }
    }

    /** Removes all bytes from {@code position} on, so that no old record can follow a newly written one. */
    void truncateFrom(long position) throws IOException {
        for (Segment segment : new ArrayList<>(segments.tailMap(position, false).values()).reversed()) {
            segments.remove(segment.startPosition());
            segment.file().close();
            disk.delete(segment.fileName());
            disk.syncDirectory();
        }
        Segment segment = getLastSegment();
        segment.file().truncate(segment.toFileOffset(position));
        segment.file().sync();
    }

    void close() throws IOException {
        for (Segment segment : segments.values()) {
            segment.file().close();
        }
    }

    private Segment getLastSegment() {
        return segments.lastEntry().getValue();
    }

    /** The header is durable before the file gets its name, so a segment with a damaged header is never a torn one. */
    private Segment addSegment(long startPosition, long salt) throws IOException {
        String spareFileName =
                spareFileNames.isEmpty() ? formatFileName(startPosition, SPARE_SUFFIX) : spareFileNames.remove();
        try (DiskFile file = disk.open(spareFileName)) {
            file.write(0, Segment.encodeHeader(startPosition, salt));
            file.sync();
        }
        String fileName = formatFileName(startPosition, SEGMENT_SUFFIX);
        disk.rename(spareFileName, fileName);
        disk.syncDirectory();
        Segment segment = new Segment(fileName, new SegmentFile(disk, fileName), startPosition, salt);
        segments.put(startPosition, segment);
        limitOpenSegments();
        return segment;
    }

    private void limitOpenSegments() throws IOException {
        Optional<Segment> oldSegment = segments.descendingMap().values().stream()
                .skip(MAX_OPEN_SEGMENTS)
                .findFirst();
        if (oldSegment.isPresent()) {
            oldSegment.get().file().closeWhenIdle();
        }
    }

    private String formatFileName(long startPosition, String suffix) {
        return "%s.%016x%s".formatted(name, startPosition, suffix);
    }
}

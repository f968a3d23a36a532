package org.signonce.ledger.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.RecordLog;

/**
 * Reads streams for one task, from whichever source has the bytes intact: memory, the log's segments, the data
 * directory, the archive, or the ranges that were fetched from the peer. It blocks, and notes what it could not find.
 */
public final class StreamReader {
    /** Saves round trips, because blobs and records that are read together are often close to each other. */
    private static final int MIN_FETCH_BYTES = 16 << 10;

    private record OpenFile(Disk disk, BlockFile file) {}

    final Set<HistoryMethods.Range> missingRanges = new LinkedHashSet<>();
    final Set<PointerQuery> missingPointers = new LinkedHashSet<>();
    final Map<PointerQuery, Long> fetchedPointers = new HashMap<>();

    private final StreamStore store;
    private final Map<StreamId, TreeMap<Long, byte[]>> fetchedRanges = new HashMap<>();
    private final Map<OpenFile, Optional<DiskFile>> openFiles = new LinkedHashMap<>();

    private boolean readsStagedFiles;

    StreamReader(StreamStore store) {
        this.store = store;
    }

    /** Makes the {@linkplain BlockFile#toStaged staged} files in the data directory the last source. */
    public StreamReader includeStagedFiles() {
        readsStagedFiles = true;
        return this;
    }

    /** Returns exactly {@code length} bytes, or throws {@link DataNotLoaded}. */
    public byte[] read(StreamId stream, long offset, int length) {
        return read(stream, offset, length, MIN_FETCH_BYTES);
    }

    /** Returns the longest prefix of the range that needs no further call to the peer. */
    public byte[] readAvailable(StreamId stream, long offset, int length) {
        ByteBuffer output = ByteBuffer.allocate(length);
        while (output.hasRemaining()) {
            byte[] part = readPart(stream, offset + output.position(), output.remaining());
            if (part.length == 0) {
                return Arrays.copyOf(output.array(), output.position());
            }
            output.put(part);
        }
        return output.array();
    }

    /** Returns the payload of the durable log record at {@code position}. */
    public byte[] readRecord(long position) {
        return readRecord(position, 4 * MIN_FETCH_BYTES);
    }

    /** Returns the durable log records that start in {@code [fromPosition, toPosition)}. */
    public List<RecordLog.Entry> readRecords(long fromPosition, long toPosition) {
        List<RecordLog.Entry> entries = new ArrayList<>();
        for (long position = fromPosition;
                position < toPosition;
                position = entries.getLast().getNextPosition()) {
            entries.add(new RecordLog.Entry(position, readRecord(position, Math.toIntExact(toPosition - position))));
        }
        return entries;
    }

    public long findPointer(PointerQuery query) {
        Long fetched = fetchedPointers.get(query);
        long pointer = fetched != null ? fetched : store.getIndex().findPointer(query);
        if (pointer == PointerIndex.UNKNOWN) {
            missingPointers.add(query);
            throw new DataNotLoaded();
        }
        return pointer;
    }

    void addFetchedRange(StreamId stream, long offset, byte[] bytes) {
        fetchedRanges.computeIfAbsent(stream, _ -> new TreeMap<>()).put(offset, bytes);
    }

    void closeFiles() throws IOException {
        List<DiskFile> files =
                openFiles.values().stream().flatMap(Optional::stream).toList();
        openFiles.clear();
        for (DiskFile file : files) {
            file.close();
        }
    }

    private byte[] readRecord(long position, int minFetchBytes) {
        byte[] payload = store.getLogImage().findRecord(position);
        if (payload != null) {
            return payload;
        }
        int length =
                LogImage.decodeLength(read(StreamId.LOG, position, LogImage.HEADER_BYTES, minFetchBytes), position);
        if (length < 0) {
            throw new IllegalArgumentException("no log record starts at position=" + position);
        }
        return read(StreamId.LOG, position + LogImage.HEADER_BYTES, length, minFetchBytes);
    }

    private byte[] read(StreamId stream, long offset, int length, int minFetchBytes) {
        byte[] bytes = readAvailable(stream, offset, length);
        if (bytes.length < length) {
            int fetchBytes = Math.min(HistoryMethods.MAX_READ_BYTES, Math.max(minFetchBytes, length - bytes.length));
            missingRanges.add(new HistoryMethods.Range(stream, offset + bytes.length, fetchBytes));
            throw new DataNotLoaded();
        }
        return bytes;
    }

    private byte[] readPart(StreamId stream, long offset, int length) {
        TreeMap<Long, byte[]> ranges = fetchedRanges.get(stream);
        Map.Entry<Long, byte[]> range = ranges == null ? null : ranges.floorEntry(offset);
        if (range != null && offset - range.getKey() < range.getValue().length) {
            int index = (int) (offset - range.getKey());
            return Arrays.copyOfRange(range.getValue(), index, Math.min(range.getValue().length, index + length));
        }
        byte[] part = store.readNewest(stream, offset, length);
        for (Iterator<Disk> disks = store.getDisks().iterator(); part.length == 0 && disks.hasNext(); ) {
            part = readFile(disks.next(), store.getFile(stream, offset), offset, length);
        }
        return part.length == 0 && readsStagedFiles
                ? readFile(store.getLocalDisk(), store.getFile(stream, offset).toStaged(), offset, length)
                : part;
    }

    /** Like {@link BlockFile#read}, for the copy on {@code disk}, which may be missing or unreadable. */
    public byte[] readFile(Disk disk, BlockFile file, long offset, int length) {
        try {
            OpenFile key = new OpenFile(disk, file);
            Optional<DiskFile> opened = openFiles.get(key);
            if (opened == null) {
                opened = Optional.ofNullable(disk.openExisting(file.getName()));
                if (openFiles.size() >= StreamStore.MAX_OPEN_FILES_PER_TASK) {
                    closeFiles();
                }
                openFiles.put(key, opened);
            }
            return opened.isPresent() ? file.read(opened.get(), offset, length) : new byte[0];
        } catch (IOException _) {
            return new byte[0];
        }
    }
}

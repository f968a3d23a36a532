package org.signonce.ledger.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.PointerQuery;
import org.signonce.ledger.history.StreamAppender;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.log.MirroredLog;

/** The history that has been loaded for one computation. The event loop and a loading thread use it in turn. */
public final class ReadSet implements HistorySource {
    /** The map's node and slot, the key and the array's header. */
    private static final int ENTRY_OVERHEAD_BYTES = 80;

    private record BlobPart(long pointer, int offset, int length) {}

    private final StreamAppender blobs;
    private final @Nullable MirroredLog log;
    private final Map<Long, byte[]> blobsByPointer = new HashMap<>();
    private final Map<BlobPart, byte[]> partsByLocation = new HashMap<>();
    private final Map<Long, byte[]> commandsByPosition = new HashMap<>();
    private final Map<PointerQuery, Long> pointersByQuery = new HashMap<>();
    private final List<Function<HistorySource, ?>> missedLookups = new ArrayList<>();
    private long sizeBytes;

    /** Present only while another thread loads. */
    private @Nullable StreamReader reader;

    ReadSet(StreamAppender blobs, @Nullable MirroredLog log) {
        this.blobs = blobs;
        this.log = log;
    }

    @Override
    public byte[] readBlob(long pointer) {
        return blobsByPointer.computeIfAbsent(
                pointer, _ -> countBytes(HistoryFile.readBlob(this::readBytes, blobs.getSizeBytes(), pointer)));
    }

    @Override
    public byte[] readBlobPart(long pointer, int offset, int length) {
        return partsByLocation.computeIfAbsent(
                new BlobPart(pointer, offset, length),
                _ -> countBytes(
                        HistoryFile.readBlobPart(this::readBytes, blobs.getSizeBytes(), pointer, offset, length)));
    }

    @Override
    public long findPointer(PointerQuery query) {
        return pointersByQuery.computeIfAbsent(query, _ -> requireReader().findPointer(query));
    }

    @Override
    public byte[] readCommand(long position) {
        return commandsByPosition.computeIfAbsent(position, _ -> {
            byte[] command = reader == null && log != null ? log.findUncommittedCommand(position) : null;
            return countBytes(command != null ? command : MirroredLog.readCommand(requireReader(), position));
        });
    }

    void clear() {
        blobsByPointer.clear();
        partsByLocation.clear();
        commandsByPosition.clear();
        pointersByQuery.clear();
        sizeBytes = 0;
    }

    /** Returns an estimate of its heap. */
    public long getSizeBytes() {
        return sizeBytes + (long) pointersByQuery.size() * ENTRY_OVERHEAD_BYTES;
    }

    int getBlobCount() {
        return blobsByPointer.size();
    }

    void addMissedLookup(Function<HistorySource, ?> lookup) {
        missedLookups.add(lookup);
    }

    /** Makes every read block instead of missing. The event loop must not use this set afterwards. */
    ReadSet attachReader(StreamReader blockingReader) {
        reader = blockingReader;
        return this;
    }

    /** Blocks. */
    ReadSet loadMissedLookups(StreamReader blockingReader) {
        reader = blockingReader;
        try {
            DataNotLoaded.mapEach(missedLookups, lookup -> lookup.apply(this));
        } finally {
            reader = null;
        }
        missedLookups.clear();
        return this;
    }

    private byte[] countBytes(byte[] loaded) {
        sizeBytes += ENTRY_OVERHEAD_BYTES + loaded.length;
        return loaded;
    }

    private byte[] readBytes(long offset, int length) {
        byte[] recent = blobs.readRecent(offset, length);
        return recent.length == length ? recent : requireReader().read(blobs.getStream(), offset, length);
    }

    private StreamReader requireReader() {
        if (reader == null) {
            throw new DataNotLoaded();
        }
        return reader;
    }
}

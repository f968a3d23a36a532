package org.signonce.gateway.outbox;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;

/**
 * The log of one outbox, with this gateway's own records and the copies that it holds for peers.
 *
 * <p>A release is not logged. A checkpoint names the position of the oldest unfinished record, and recovery treats all
 * records from there on as unfinished, which is safe because processing a record is idempotent.
 */
final class OutboxStore {
    private static final int FORMAT_VERSION = 1;
    private static final int RECORD_TAG = 1;
    private static final int CHECKPOINT_TAG = 2;
    private static final int RECORD_HEADER_BYTES = 48;
    private static final long MAX_CACHED_BYTES = 32 << 20;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    /** Bounds the index at about 250 MB. */
    private static final int MAX_ENTRY_COUNT = 1 << 20;

    private final Environment environment;
    private final NetworkId networkId;
    private final RecordLog log;
    private final long maxBytes;
    private final LinkedHashSet<OutboxEntry> entries = new LinkedHashSet<>();
    private final TreeMap<RecordId, OutboxEntry> entriesById = new TreeMap<>();
    private int copyReadCount;
    private long cachedBytes;
    private long checkpointPosition;
    /** The position after the newest record that is not a checkpoint. */
    private long recordEndPosition;

    OutboxStore(Environment environment, NetworkId networkId, RecordLog log, long maxBytes) {
        this.environment = environment;
        this.networkId = networkId;
        this.log = log;
        this.maxBytes = maxBytes;
    }

    /** Replays the log and returns the unfinished entries, oldest first. */
    List<OutboxEntry> recoverEntries() {
        long nowMillis = environment.getMonotonicMillis();
        log.replay(log.getStartPosition(), logged -> {
            ByteReader reader = new ByteReader(networkId, logged.payload());
            if (readTag(reader) == RECORD_TAG) {
                addEntry(new OutboxEntry(
                        logged.position(), OutboxRecord.readFrom(reader), nowMillis, OutboxEntry.Origin.RECOVERED));
                recordEndPosition = logged.getNextPosition();
            } else {
                checkpointPosition = reader.readVarint();
                while (!entries.isEmpty() && entries.getFirst().position < checkpointPosition) {
                    release(entries.getFirst());
                }
            }
        });
        recordEndPosition = Math.max(recordEndPosition, checkpointPosition);
        log.deleteBefore(checkpointPosition);
        return List.copyOf(entries);
    }

    OutboxEntry append(OutboxRecord record, OutboxEntry.Origin origin) {
        ByteWriter writer = new ByteWriter(record.payload().length + RECORD_HEADER_BYTES);
        long position = log.append(writer.writeByte(FORMAT_VERSION)
                .writeByte(RECORD_TAG)
                .write(record)
                .toByteArray());
        recordEndPosition = log.getEndPosition();
        OutboxEntry entry = new OutboxEntry(position, record, environment.getMonotonicMillis(), origin);
        addEntry(entry);
        if (origin == OutboxEntry.Origin.CREATED && cachedBytes + record.payload().length <= MAX_CACHED_BYTES) {
            entry.cachedPayload = record.payload();
            cachedBytes += record.payload().length;
        }
        return entry;
    }

    void awaitDurable(Runnable onDurable) {
        log.awaitDurable(onDurable);
    }

    /** Passes the payload to {@code callback}, inside this call if it is cached. */
    void readPayload(OutboxEntry entry, Consumer<byte[]> callback) {
        if (entry.cachedPayload != null) {
            callback.accept(entry.cachedPayload);
            return;
        }
        log.read(entry.position, bytes -> callback.accept(decodeRecord(bytes).payload()));
    }

    /** Reads the records of unfinished entries, in any order. The entries may be released meanwhile. */
    void readRecords(List<OutboxEntry> requested, Consumer<List<OutboxRecord>> callback) {
        List<OutboxRecord> records = new ArrayList<>();
        if (requested.isEmpty()) {
            callback.accept(records);
        }
        copyReadCount += requested.size();
        for (OutboxEntry entry : requested) {
            log.read(entry.position, bytes -> {
                copyReadCount--;
                records.add(decodeRecord(bytes));
                if (records.size() == requested.size()) {
                    callback.accept(records);
                }
            });
        }
    }

    boolean contains(RecordId id) {
        return entriesById.containsKey(id);
    }

    /** Returns a view of the unfinished entries from {@code startId} on, in order of ID. */
    NavigableMap<RecordId, OutboxEntry> getEntriesFrom(RecordId startId) {
        return entriesById.tailMap(startId, true);
    }

    void release(OutboxEntry entry) {
        entries.remove(entry);
        entriesById.remove(entry.id, entry);
        entry.isReleased = true;
        if (entry.cachedPayload != null) {
            cachedBytes -= entry.cachedPayload.length;
            entry.cachedPayload = null;
        }
    }

    /** Logs a checkpoint if the oldest unfinished record has changed, then deletes the records before it. */
    void writeCheckpoint() {
        long position = getOldestPosition();
        // A checkpoint could delete a released record that is still being read.
        if (position > checkpointPosition && copyReadCount == 0) {
            checkpointPosition = position;
            ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeByte(CHECKPOINT_TAG);
            log.append(writer.writeVarint(position).toByteArray(), () -> log.deleteBefore(position));
        }
    }

    boolean hasCapacity() {
        return entries.size() < MAX_ENTRY_COUNT
                && getRetainedBytes() < maxBytes
                && log.getPendingBytes() < MAX_PENDING_BYTES;
    }

    boolean isHalfFull() {
        return entries.size() > MAX_ENTRY_COUNT / 2 || getRetainedBytes() > maxBytes / 2;
    }

    long getRetainedBytes() {
        return recordEndPosition - getOldestPosition();
    }

    int getEntryCount() {
        return entries.size();
    }

    @Nullable
    OutboxEntry getOldestEntry() {
        return entries.isEmpty() ? null : entries.getFirst();
    }

    /** The log holds a record twice if it arrived again after its release. */
    private void addEntry(OutboxEntry entry) {
        entries.add(entry);
        OutboxEntry duplicate = entriesById.put(entry.id, entry);
        if (duplicate != null) {
            release(duplicate);
        }
    }

    private OutboxRecord decodeRecord(byte[] bytes) {
        ByteReader reader = new ByteReader(networkId, bytes);
        readTag(reader);
        return OutboxRecord.readFrom(reader);
    }

    private long getOldestPosition() {
        return entries.isEmpty() ? recordEndPosition : entries.getFirst().position;
    }

    private static int readTag(ByteReader reader) {
        reader.expectVersion("outbox log record", FORMAT_VERSION);
        return reader.readByte();
    }
}

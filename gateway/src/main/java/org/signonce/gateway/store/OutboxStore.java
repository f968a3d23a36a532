package org.signonce.gateway.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;

/**
 * The log of one outbox, with this gateway's own records and the copies that it holds for peers.
 *
 * <p>Only the oldest unfinished records are <em>indexed</em> in memory. Later ones are <em>spilled</em>: they are only in
 * the log, which is scanned for them as the index empties. So the heap does not depend on the backlog.
 *
 * <p>An acknowledgment is not logged. A checkpoint names the position of the oldest unfinished record, and recovery treats all
 * records from there on as unfinished, which is safe because processing a record is idempotent.
 */
final class OutboxStore {
    private static final int RECORD_HEADER_BYTES = 48;
    private static final int SCAN_BYTES = 1 << 20;
    private static final long MAX_CACHED_BYTES = 32 << 20;
    private static final long MAX_PENDING_BYTES = 64 << 20;

    /** Beyond this many ranges of IDs a record may be stored twice, and beyond this many discards one may be processed. */
    private static final int MAX_SPILL_EXCEPTIONS = 1 << 16;

    /** Unfinished records of one scan of the log. */
    record Page(List<OutboxRecord> records, long nextPosition, boolean isLast) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final RepairableLog log;
    private final int indexCapacity;
    private final StallDetector writeStall = new StallDetector();
    private final StallDetector readStall = new StallDetector();
    private final Consumer<OutboxEntry> indexListener;
    private final LongConsumer damageListener;
    private final TreeMap<Long, OutboxEntry> entriesByPosition = new TreeMap<>();
    private final TreeMap<RecordId, OutboxEntry> entriesById = new TreeMap<>();

    /** Also contains IDs that have been indexed since the spill began. */
    private final RecordIdSet spilledIds = new RecordIdSet(MAX_SPILL_EXCEPTIONS);

    /** The records from {@code spillPosition} on that are not spilled, because they were indexed at once or discarded. */
    private final Set<Long> skippedPositions = new HashSet<>();

    /** The position of each payload that is being read, which no checkpoint may pass. */
    private final List<Long> readPositions = new ArrayList<>();

    private final Map<Long, Long> repairMillisByPosition = new HashMap<>();

    /** Every record from {@code unsyncedStartPosition} on. That position is at most the durable one. */
    private final NavigableMap<Long, OutboxRecord> unsyncedByPosition = new TreeMap<>();

    private long unsyncedStartPosition;

    /** No spilled record is older than this entry. Null unless a record is spilled. */
    private @Nullable OutboxEntry spillBoundary;

    private long spillPosition;
    private long lastSpilledPosition;
    private long spilledCount;
    private long finishedReadCount;
    private boolean isLoading;
    private int scanCount;
    private long cachedBytes;
    private long checkpointPosition;

    /** The position after the newest {@link OutboxLogEntry.Addition}. */
    private long recordEndPosition;

    /**
     * @param indexListener receives each entry that enters the index, except through {@link #appendOwn}
     * @param damageListener receives the position of damaged records that this store drops, although they may be unfinished
     */
    OutboxStore(
            Environment environment,
            NetworkId networkId,
            RepairableLog log,
            int indexCapacity,
            Consumer<OutboxEntry> indexListener,
            LongConsumer damageListener) {
        this.environment = environment;
        this.networkId = networkId;
        this.log = log;
        this.indexCapacity = indexCapacity;
        this.indexListener = indexListener;
        this.damageListener = damageListener;
    }

    /**
     * Replays the log twice, because checkpoints and discards follow the records that they name.
     *
     * @param isDiscarded selects further records to skip, whose discards the log may have lost
     */
    void recoverEntries(Predicate<RecordId> isDiscarded) {
        TreeSet<Long> discardedPositions = new TreeSet<>();
        checkpointPosition = log.getStartPosition();
        log.replayIntact(log.getStartPosition(), logged -> {
            switch (decodeEntry(logged.payload())) {
                case OutboxLogEntry.Addition _ -> {}
                case OutboxLogEntry.Discard(long position) -> discardedPositions.add(position);
                case OutboxLogEntry.Checkpoint(long position) ->
                    checkpointPosition = Math.max(checkpointPosition, position);
            }
            if (discardedPositions.size() > MAX_SPILL_EXCEPTIONS) {
                discardedPositions.removeFirst();
            }
        });
        recordEndPosition = checkpointPosition;
        long[] intactEndPosition = {checkpointPosition};
        log.replayIntact(checkpointPosition, logged -> {
            if (logged.position() == intactEndPosition[0]) {
                intactEndPosition[0] = logged.getNextPosition();
            }
            if (decodeEntry(logged.payload()) instanceof OutboxLogEntry.Addition(OutboxRecord record)) {
                recordEndPosition = logged.getNextPosition();
                // The log holds a record twice if it arrived again after its acknowledgment.
                if (discardedPositions.contains(logged.position())
                        || isDiscarded.test(record.getId())
                        || contains(record.getId())) {
                    skipPosition(logged.position());
                } else {
                    addCopy(createEntry(logged.position(), record, OutboxEntry.Origin.RECOVERED));
                }
            }
        });
        if (intactEndPosition[0] < log.getDurablePosition()) {
            damageListener.accept(intactEndPosition[0]);
        }
        log.deleteBefore(checkpointPosition);
    }

    /** Appends a record of another process, whose ID this store does not contain. */
    void appendCopy(OutboxRecord record, OutboxEntry.Origin origin) {
        addCopy(appendRecord(record, origin));
    }

    /** Appends a new record of this process. */
    OutboxEntry appendOwn(OutboxRecord record, boolean maySpill) {
        OutboxEntry entry = appendRecord(record, OutboxEntry.Origin.CREATED);
        if (maySpill && getRecordCount() >= indexCapacity) {
            spillEntry(entry);
            return entry;
        }
        indexEntry(entry);
        skipPosition(entry.position);
        if (cachedBytes + record.payload().length <= MAX_CACHED_BYTES) {
            entry.cachedPayload = record.payload();
            cachedBytes += record.payload().length;
        }
        return entry;
    }

    boolean isIndexed(OutboxEntry entry) {
        return entriesByPosition.containsKey(entry.position);
    }

    void acknowledge(OutboxEntry entry) {
        entriesByPosition.remove(entry.position);
        entriesById.remove(entry.id, entry);
        entry.isAcknowledged = true;
        if (entry.cachedPayload != null) {
            cachedBytes -= entry.cachedPayload.length;
            entry.cachedPayload = null;
        }
    }

    void awaitDurable(Runnable onDurable) {
        log.awaitDurable(onDurable);
    }

    /** Indexes spilled records, oldest first, until the index is full. */
    void loadSpilledRecords() {
        if (isLoading || !canLoadRecord()) {
            return;
        }
        isLoading = true;
        scanLog(spillPosition, scanned -> {
            isLoading = false;
            for (RecordLog.Entry logged : scanned.entries()) {
                skipDamagedRecords(logged.position());
                if (logged.position() == spillPosition && canLoadRecord()) {
                    loadRecord(logged);
                }
            }
            skipDamagedRecords(scanned.endPosition());
            if (!scanned.entries().isEmpty()) {
                loadSpilledRecords();
            }
        });
    }

    /** Passes the payload to {@code callback}, inside this call if it is cached. If it is damaged, drops the entry and runs {@code onDamaged}. */
    void readPayload(OutboxEntry entry, Consumer<byte[]> callback, Runnable onDamaged) {
        Long position = entry.position;
        if (entry.cachedPayload != null) {
            callback.accept(entry.cachedPayload);
            return;
        }
        if (entry.isDamaged) {
            environment.execute(onDamaged);
            return;
        }
        readPositions.add(position);
        Runnable read = () -> log.scanIntact(position, 1, scanned -> {
            finishedReadCount++;
            readPositions.remove(position);
            if (scanned.entries().isEmpty()) {
                damageListener.accept(position);
                entry.isDamaged = true;
                acknowledge(entry);
                onDamaged.run();
            } else {
                callback.accept(((OutboxLogEntry.Addition)
                                decodeEntry(scanned.entries().getFirst().payload()))
                        .record()
                        .payload());
            }
        });
        if (position < log.getDurablePosition()) {
            read.run();
        } else {
            log.awaitDurable(read);
        }
    }

    /**
     * Reads one page of the unfinished records from {@code minPosition} on, which is 0 or the end of a page. The pages include the records
     * that are not durable yet: the caller may have acknowledged one before it lost its disk, and the creator still counts that copy.
     */
    void readUnfinishedRecords(long minPosition, Consumer<Page> callback) {
        removeSyncedRecords();
        long startPosition = findUnfinishedPosition(minPosition);
        if (startPosition >= Math.min(recordEndPosition, log.getDurablePosition())) {
            callback.accept(finishPage(new ArrayList<>(), startPosition));
            return;
        }
        scanLog(startPosition, scanned -> {
            List<OutboxRecord> records = new ArrayList<>();
            for (RecordLog.Entry logged : scanned.entries()) {
                if (isUnfinished(logged.position())
                        && decodeEntry(logged.payload()) instanceof OutboxLogEntry.Addition(OutboxRecord record)) {
                    records.add(record);
                }
            }
            callback.accept(finishPage(records, scanned.endPosition()));
        });
    }

    /** Adds the records from {@code position} on to {@code records}, if they are all in memory. */
    private Page finishPage(List<OutboxRecord> records, long position) {
        if (position < Math.min(unsyncedStartPosition, recordEndPosition)) {
            return new Page(records, position, false);
        }
        for (Map.Entry<Long, OutboxRecord> unsynced :
                unsyncedByPosition.tailMap(position).entrySet()) {
            if (unsynced.getKey() - position >= SCAN_BYTES) {
                return new Page(records, unsynced.getKey(), false);
            }
            if (isUnfinished(unsynced.getKey())) {
                records.add(unsynced.getValue());
            }
        }
        return new Page(records, recordEndPosition, true);
    }

    /** Keeps the records during a scan, so that its page can continue in memory and a copy ends under load. */
    private void removeSyncedRecords() {
        if (scanCount == 0 || log.getEndPosition() - unsyncedStartPosition > MAX_PENDING_BYTES) {
            unsyncedStartPosition = log.getDurablePosition();
            unsyncedByPosition.headMap(unsyncedStartPosition).clear();
        }
    }

    long getDurablePosition() {
        return log.getDurablePosition();
    }

    /** Returns true only if the record is in the log or finished. */
    boolean contains(RecordId id) {
        return entriesById.containsKey(id) || spilledIds.contains(id);
    }

    /** Returns as many of the IDs that this store contains as one message holds. */
    RecordIdSet collectHeldIds() {
        RecordIdSet ids = spilledIds.copyLongestRanges();
        entriesById.keySet().forEach(ids::add);
        return ids;
    }

    /** Returns a view of the indexed IDs of one incarnation below {@code sequenceLimit}, in order. */
    Set<RecordId> getIndexedIds(long incarnation, long sequenceLimit) {
        return entriesById
                .subMap(new RecordId(incarnation, 0), new RecordId(incarnation, sequenceLimit))
                .keySet();
    }

    /** Logs a checkpoint if the oldest unfinished record has changed, then deletes the records before it. */
    void writeCheckpoint() {
        long position = readPositions.stream().reduce(findUnfinishedPosition(0), Math::min);
        // A checkpoint could delete an acknowledged record that is still being read.
        if (position > checkpointPosition && scanCount == 0) {
            checkpointPosition = position;
            log.append(new OutboxLogEntry.Checkpoint(position).encode(), () -> log.deleteBefore(position));
        }
    }

    /** Rewrites the cached entries of a segment that is damaged at {@code position}, and reads the others, which drops the damaged ones. */
    void repairEntries(long position) {
        long nowMillis = environment.getMonotonicMillis();
        repairMillisByPosition.values().removeIf(millis -> nowMillis - millis >= StorageScrubber.PASS_DELAY.toMillis());
        if (repairMillisByPosition.putIfAbsent(position, nowMillis) != null) {
            return;
        }
        if (spilledCount > 0 && position >= spillPosition && position <= lastSpilledPosition) {
            damageListener.accept(position);
        }
        List<RecordLog.Entry> cached = new ArrayList<>();
        for (OutboxEntry entry : entriesByPosition
                .subMap(position, Math.max(position, log.getSegmentEnd(position)))
                .values()) {
            if (entry.cachedPayload == null) {
                readPayload(entry, _ -> {}, () -> {});
            } else {
                cached.add(new RecordLog.Entry(
                        entry.position, new OutboxLogEntry.Addition(entry.toRecord(entry.cachedPayload)).encode()));
            }
        }
        log.rewrite(cached, () -> {});
    }

    /** Lets a checkpoint delete the segment that holds {@code position}, even if no further record arrives. */
    void retireSegment(long position) {
        log.closeSegment(position);
        if (getRecordCount() == 0) {
            recordEndPosition = log.getEndPosition();
        }
    }

    /** Returns whether the log's writes or reads hang. It must be called periodically. */
    boolean detectStall() {
        long nowMillis = environment.getMonotonicMillis();
        boolean areWritesStalled =
                writeStall.detectStall(log.getPendingBytes() > 0, log.getDurablePosition(), nowMillis);
        boolean areReadsStalled =
                readStall.detectStall(scanCount > 0 || !readPositions.isEmpty(), finishedReadCount, nowMillis);
        return areWritesStalled || areReadsStalled;
    }

    boolean isWriteQueueFull() {
        return log.getPendingBytes() >= MAX_PENDING_BYTES;
    }

    long getRetainedBytes() {
        return recordEndPosition - findUnfinishedPosition(0);
    }

    /** Returns the number of unfinished records, indexed or spilled. */
    long getRecordCount() {
        return entriesByPosition.size() + spilledCount;
    }

    boolean hasSpilledRecords() {
        return spilledCount > 0;
    }

    /** Returns an entry that is at least as old as every unfinished record, or null if there is no such record. */
    @Nullable
    OutboxEntry getOldestEntry() {
        Map.Entry<Long, OutboxEntry> first = entriesByPosition.firstEntry();
        return first == null || (spilledCount > 0 && spillPosition < first.getKey()) ? spillBoundary : first.getValue();
    }

    private OutboxEntry appendRecord(OutboxRecord record, OutboxEntry.Origin origin) {
        ByteWriter writer = new ByteWriter(record.payload().length + RECORD_HEADER_BYTES);
        long position =
                log.append(writer.write(new OutboxLogEntry.Addition(record)).toByteArray());
        recordEndPosition = log.getEndPosition();
        removeSyncedRecords();
        unsyncedByPosition.put(position, record);
        return createEntry(position, record, origin);
    }

    private OutboxEntry createEntry(long position, OutboxRecord record, OutboxEntry.Origin origin) {
        return new OutboxEntry(position, record, environment.getMonotonicMillis(), origin);
    }

    /** A record passes spilled ones only if they fit in the index too, which lets the scan catch up under load. */
    private void addCopy(OutboxEntry entry) {
        if (getRecordCount() >= indexCapacity) {
            spillEntry(entry);
        } else {
            indexEntry(entry);
            skipPosition(entry.position);
            indexListener.accept(entry);
        }
    }

    private void indexEntry(OutboxEntry entry) {
        entriesByPosition.put(entry.position, entry);
        entriesById.put(entry.id, entry);
    }

    private void spillEntry(OutboxEntry entry) {
        if (spilledCount++ == 0) {
            spillPosition = entry.position;
            spillBoundary = entry;
        }
        lastSpilledPosition = entry.position;
        spilledIds.add(entry.id);
    }

    private void skipPosition(long position) {
        if (spilledCount > 0) {
            skippedPositions.add(position);
        }
    }

    private boolean canLoadRecord() {
        return spilledCount > 0 && entriesByPosition.size() < indexCapacity;
    }

    private void loadRecord(RecordLog.Entry logged) {
        spillPosition = logged.getNextPosition();
        if (!skippedPositions.remove(logged.position())
                && decodeEntry(logged.payload()) instanceof OutboxLogEntry.Addition(OutboxRecord record)) {
            OutboxEntry entry = createEntry(logged.position(), record, OutboxEntry.Origin.RECOVERED);
            spillBoundary = entry;
            decrementSpilledCount();
            if (!entriesById.containsKey(entry.id)) {
                indexEntry(entry);
                indexListener.accept(entry);
            }
        }
        endSpillIfLoaded();
    }

    /** Requires that no intact record lies between {@code spillPosition} and {@code nextPosition}. */
    private void skipDamagedRecords(long nextPosition) {
        if (spillPosition < nextPosition && canLoadRecord()) {
            damageListener.accept(spillPosition);
            spillPosition = nextPosition;
            endSpillIfLoaded();
        }
    }

    /** Only the scan ends a spill, because the count includes any number of damaged records. */
    private void decrementSpilledCount() {
        spilledCount = Math.max(1, spilledCount - 1);
    }

    private void endSpillIfLoaded() {
        if (spillPosition > lastSpilledPosition) {
            spilledCount = 0;
            spillBoundary = null;
            spilledIds.clear();
            skippedPositions.clear();
        }
    }

    private boolean isUnfinished(long position) {
        return entriesByPosition.containsKey(position)
                || (spilledCount > 0 && position >= spillPosition && !skippedPositions.contains(position));
    }

    /** Returns a position from {@code minPosition} on that no unfinished record from there on precedes. */
    private long findUnfinishedPosition(long minPosition) {
        long indexedPosition = Objects.requireNonNullElse(entriesByPosition.ceilingKey(minPosition), recordEndPosition);
        return spilledCount == 0 ? indexedPosition : Math.min(indexedPosition, Math.max(spillPosition, minPosition));
    }

    private void scanLog(long position, Consumer<RepairableLog.IntactRecords> callback) {
        scanCount++;
        log.scanIntact(position, SCAN_BYTES, scanned -> {
            finishedReadCount++;
            scanCount--;
            // Consecutive scans would prevent every periodic checkpoint.
            writeCheckpoint();
            callback.accept(scanned);
        });
    }

    private OutboxLogEntry decodeEntry(byte[] bytes) {
        return OutboxLogEntry.readFrom(new ByteReader(networkId, bytes));
    }
}

package org.signonce.gateway.group;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Writes the entries of a {@link FingerprintTable} to disk, so that they outlast a restart of the whole group. */
final class FingerprintLog {
    private static final int VERSION_WITHOUT_EPOCH = 1;
    private static final int FORMAT_VERSION = 2;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final FingerprintTable table;
    private final RecordLog log;

    /** The position of the first record with that epoch or a later one. */
    private final TreeMap<Long, Long> startPositionsByEpoch = new TreeMap<>();

    private FingerprintTable.Cursor cursor;
    private boolean isRewriting;

    /** Opens or creates the log, and adds its entries to {@code table}. */
    FingerprintLog(Environment environment, NetworkId networkId, String logName, FingerprintTable table) {
        this.environment = environment;
        this.table = table;
        Storage storage = environment.getStorage();
        log = storage.listLogs().contains(logName) ? storage.openLog(logName) : storage.createLog(logName);
        recoverEntries(networkId);
        cursor = table.getEndCursor();
    }

    void writePeriodically() {
        writeNewEntries();
        environment.schedule(WRITE_INTERVAL, this::writePeriodically);
    }

    void flushEntries(Runnable onDurable) {
        writeNewEntries();
        log.awaitDurable(onDurable);
    }

    /** The newest entries without an epoch form the first generation. They precede all other records. */
    private void recoverEntries(NetworkId networkId) {
        FingerprintTable undated = new FingerprintTable(table.getGenerationCapacity());
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            if (reader.readByte() == VERSION_WITHOUT_EPOCH) {
                startPositionsByEpoch.putIfAbsent(FingerprintTable.FIRST_EPOCH, entry.position());
                undated.putAllIfAbsent(FingerprintMessage.readPage(reader));
            }
        });
        FingerprintTable.Cursor undatedCursor = FingerprintTable.Cursor.START;
        while (!undatedCursor.equals(undated.getEndCursor())) {
            FingerprintTable.Page page = undated.readPage(undatedCursor, false, FingerprintMessage.MAX_PAGE_ENTRIES);
            table.mergePage(FingerprintTable.FIRST_EPOCH, page.keysAndValues(), FingerprintTable.Source.LOG);
            undatedCursor = page.endCursor();
        }
        log.replay(log.getStartPosition(), entry -> {
            if (entry.payload()[0] != VERSION_WITHOUT_EPOCH) {
                ByteReader reader = new ByteReader(networkId, entry.payload());
                reader.expectVersion("fingerprint log record", FORMAT_VERSION);
                long epoch = reader.readVarint();
                recordPosition(epoch, entry.position());
                table.mergePage(epoch, FingerprintMessage.readPage(reader), FingerprintTable.Source.LOG);
            }
        });
    }

    private void writeNewEntries() {
        while (!cursor.equals(table.getEndCursor())) {
            cursor = appendPage(cursor);
            Map.Entry<Long, Long> oldestLive = startPositionsByEpoch.ceilingEntry(cursor.epoch() - 1);
            if (startPositionsByEpoch.firstKey() < oldestLive.getKey()) {
                startPositionsByEpoch.headMap(oldestLive.getKey()).clear();
                log.awaitDurable(() -> log.deleteBefore(oldestLive.getValue()));
            }
        }
    }

    /** Replaces the log, which is damaged at {@code position}, with the table. */
    void rewriteEntries(long position) {
        if (!isRewriting && position >= log.getStartPosition()) {
            isRewriting = true;
            log.closeSegment(position);
            rewritePage(FingerprintTable.Cursor.START, log.getEndPosition());
        }
    }

    private void rewritePage(FingerprintTable.Cursor startCursor, long startPosition) {
        FingerprintTable.Cursor endCursor = appendPage(startCursor);
        boolean isLast = endCursor.equals(table.getEndCursor());
        log.awaitDurable(() -> {
            if (isLast) {
                log.deleteBefore(startPosition);
                isRewriting = false;
            } else {
                rewritePage(endCursor, startPosition);
            }
        });
    }

    private FingerprintTable.Cursor appendPage(FingerprintTable.Cursor startCursor) {
        FingerprintTable.Page page = table.readPage(startCursor, false, FingerprintMessage.MAX_PAGE_ENTRIES);
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeVarint(page.epoch());
        FingerprintMessage.writePage(writer, page.keysAndValues());
        recordPosition(page.epoch(), log.append(writer.toByteArray()));
        return page.endCursor();
    }

    private void recordPosition(long epoch, long position) {
        if (startPositionsByEpoch.ceilingKey(epoch) == null) {
            startPositionsByEpoch.put(epoch, position);
        }
    }
}

package org.signonce.gateway.group;

import java.time.Duration;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Writes the entries of a {@link FingerprintTable} to disk in the background, so that they outlast a restart of the whole group. */
final class FingerprintLog {
    private static final int FORMAT_VERSION = 1;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);

    /** The size of a record with one entry. */
    private static final long MAX_BYTES_PER_ENTRY = RecordLog.RECORD_OVERHEAD_BYTES + 2 + 2 * Long.BYTES;

    private final Environment environment;
    private final FingerprintTable table;
    private final RecordLog log;
    private long nextSequence;
    private boolean isRewriting;

    /** Opens or creates the log, and adds its entries to {@code table}. */
    FingerprintLog(Environment environment, NetworkId networkId, String logName, FingerprintTable table) {
        this.environment = environment;
        this.table = table;
        Storage storage = environment.getStorage();
        log = storage.listLogs().contains(logName) ? storage.openLog(logName) : storage.createLog(logName);
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            reader.expectVersion("fingerprint log record", FORMAT_VERSION);
            table.addPage(FingerprintMessage.readPage(reader));
        });
        nextSequence = table.getEndSequence();
    }

    void writePeriodically() {
        writeNewEntries();
        environment.schedule(WRITE_INTERVAL, this::writePeriodically);
    }

    void flushEntries(Runnable onDurable) {
        writeNewEntries();
        log.awaitDurable(onDurable);
    }

    private void writeNewEntries() {
        while (nextSequence < table.getEndSequence()) {
            FingerprintTable.Page page =
                    table.readPage(nextSequence, Long.MAX_VALUE, FingerprintMessage.MAX_PAGE_ENTRIES);
            nextSequence = page.endSequence();
            appendPage(page);
            log.deleteBefore(
                    Math.max(0, log.getDurablePosition() - table.getGenerationCapacity() * MAX_BYTES_PER_ENTRY));
        }
    }

    /** Replaces the log, which is damaged at {@code position}, with the table. */
    void rewriteEntries(long position) {
        if (!isRewriting && position >= log.getStartPosition()) {
            isRewriting = true;
            log.closeSegment(position);
            rewritePage(0, log.getEndPosition());
        }
    }

    private void rewritePage(long sequence, long startPosition) {
        FingerprintTable.Page page = table.readPage(sequence, Long.MAX_VALUE, FingerprintMessage.MAX_PAGE_ENTRIES);
        boolean isLast = page.endSequence() == table.getEndSequence();
        appendPage(page);
        log.awaitDurable(() -> {
            if (isLast) {
                log.deleteBefore(startPosition);
                isRewriting = false;
            } else {
                rewritePage(page.endSequence(), startPosition);
            }
        });
    }

    private void appendPage(FingerprintTable.Page page) {
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        FingerprintMessage.writePage(writer, page.keysAndValues());
        log.append(writer.toByteArray());
    }
}

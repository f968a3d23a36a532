package org.signonce.gateway.outbox;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/**
 * The second copy of an outbox's newest discards, in a file of its own. No peer holds a discard, and without one, recovery would
 * process a refused record. It names records by ID, because a log that loses its end uses those positions again.
 */
final class DiscardLog {
    private static final int VERSION = 1;
    private static final int MAX_IDS = 1 << 16;

    private final Storage storage;
    private final String name;

    /** In the order of the positions. */
    private final SequencedMap<RecordId, Long> positionsById = new LinkedHashMap<>();

    /** Null until the first discard. */
    private @Nullable RecordLog log;

    private boolean isRewriting;

    /** Reads the intact IDs of the log {@code name}, if it exists. */
    DiscardLog(Storage storage, NetworkId networkId, String name) {
        this.storage = storage;
        this.name = name;
        if (storage.listLogs().contains(name)) {
            RepairableLog opened = storage.openLogForRepair(name);
            opened.replayIntact(opened.getStartPosition(), entry -> {
                ByteReader reader = new ByteReader(networkId, entry.payload());
                reader.expectVersion("discard log record", VERSION);
                indexId(RecordId.readFrom(reader), entry.position());
            });
            log = opened;
        }
    }

    boolean contains(RecordId id) {
        return positionsById.containsKey(id);
    }

    void addId(RecordId id, Runnable onDurable) {
        RecordLog opened = log == null ? storage.createLog(name) : log;
        log = opened;
        indexId(id, opened.append(encodeId(id)));
        deleteOutdatedRecords(opened, onDurable);
    }

    /** If {@code damagedName} is this log, which is damaged at {@code position}, replaces its records from memory. */
    void repairLog(String damagedName, long position) {
        RecordLog opened = log;
        if (opened != null && damagedName.equals(name) && !isRewriting && position >= opened.getStartPosition()) {
            isRewriting = true;
            opened.closeSegment(position);
            positionsById.replaceAll((id, _) -> opened.append(encodeId(id)));
            deleteOutdatedRecords(opened, () -> isRewriting = false);
        }
    }

    private void indexId(RecordId id, long position) {
        positionsById.putLast(id, position);
        if (positionsById.size() > MAX_IDS) {
            positionsById.pollFirstEntry();
        }
    }

    private void deleteOutdatedRecords(RecordLog opened, Runnable onDurable) {
        long startPosition = positionsById.isEmpty()
                ? opened.getEndPosition()
                : positionsById.firstEntry().getValue();
        opened.awaitDurable(() -> {
            opened.deleteBefore(startPosition);
            onDurable.run();
        });
    }

    private static byte[] encodeId(RecordId id) {
        return new ByteWriter().writeByte(VERSION).write(id).toByteArray();
    }
}

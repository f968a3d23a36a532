package org.signonce.gateway.migration;

import java.util.HashSet;
import java.util.Set;
import org.signonce.gateway.store.RecordId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/**
 * Reads which records of its certificate outbox a gateway of 0.4.0 discarded. That release stored a certificate before its payment ID was
 * decided, so its outbox can hold refused spends, which must never be settled.
 */
public final class DiscardLog {
    private static final String LOG_NAME = "discarded-certificates";
    private static final int VERSION = 1;

    private DiscardLog() {}

    /** Returns the intact IDs of the log, if it exists. It stays on the disk, and no longer grows. */
    public static Set<RecordId> readIds(Storage storage, NetworkId networkId) {
        Set<RecordId> ids = new HashSet<>();
        if (storage.listLogs().contains(LOG_NAME)) {
            RepairableLog log = storage.openLogForRepair(LOG_NAME);
            log.replayIntact(log.getStartPosition(), entry -> {
                ByteReader reader = new ByteReader(networkId, entry.payload());
                reader.expectVersion("discard log record", VERSION);
                ids.add(RecordId.readFrom(reader));
            });
            log.close(() -> {});
        }
        return ids;
    }
}

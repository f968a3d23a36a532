package org.signonce.gateway.migration;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/** Moves the payment IDs that 0.3.0 and 0.4.0 stored into a {@link PaymentIdStore}. Their keys and values are unchanged. */
public final class FingerprintLogImporter {
    private static final String LOG_NAME = "payment-ids";
    private static final String NEW_DISK_MARKER_NAME = "payment-ids-new-disk";
    private static final int VERSION_WITHOUT_EPOCH = 1;
    private static final int VERSION = 2;

    private FingerprintLogImporter() {}

    /** If the old log exists, merges it, puts the store into layout 0, and deletes the log once that is durable. */
    public static void importLog(Storage storage, NetworkId networkId, PaymentIdStore store) {
        if (!storage.listLogs().contains(LOG_NAME)) {
            return;
        }
        Long2LongMap valuesByKey = new Long2LongLinkedOpenHashMap();
        RepairableLog log = storage.openLogForRepair(LOG_NAME);
        log.replayIntact(
                log.getStartPosition(), logged -> readRecord(new ByteReader(networkId, logged.payload()), valuesByKey));
        PaymentIdEntries entries = PaymentIdEntries.allocate(valuesByKey.size());
        int index = 0;
        for (Long2LongMap.Entry entry : valuesByKey.long2LongEntrySet()) {
            entries.setEntry(index++, entry.getLongKey(), entry.getLongValue());
        }
        store.getTable().copyEntries(entries);
        store.raiseLayout(0);
        log.close(() ->
                store.flush(() -> storage.deleteSnapshot(NEW_DISK_MARKER_NAME, () -> storage.deleteLog(LOG_NAME))));
    }

    /** Since version 2, a later value replaces an earlier one: a gateway logged the majority's value when it had lost a race. */
    private static void readRecord(ByteReader reader, Long2LongMap valuesByKey) {
        boolean hasEpoch = reader.peekByte() != VERSION_WITHOUT_EPOCH;
        reader.expectVersion("fingerprint log record", hasEpoch ? VERSION : VERSION_WITHOUT_EPOCH);
        if (hasEpoch) {
            reader.readVarint();
        }
        PaymentIdEntries entries = PaymentIdEntries.readWithoutSlots(reader);
        for (int index = 0; index < entries.getCount(); index++) {
            if (hasEpoch || !valuesByKey.containsKey(entries.getKey(index))) {
                valuesByKey.put(entries.getKey(index), entries.getValue(index));
            }
        }
    }
}

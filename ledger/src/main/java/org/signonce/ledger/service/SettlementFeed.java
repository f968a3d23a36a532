package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.ClosedLock;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.codec.Encodable;

/** The recent entries of the settlement feed. They are only in memory, because a guarantor looks up what it has missed. */
final class SettlementFeed {
    /** A tree's slowest signers answer after its certificates have settled, and would ignore an earlier receipt. */
    static final long DELAY_MILLIS = 3_000;

    static final long RETENTION_MILLIS = 30_000;

    /** About 30 MiB. */
    static final int MAX_ENTRIES = 1 << 17;

    private static final int MAX_SCANNED_ENTRIES = 8 * SettlementFeedPage.MAX_ENTRIES;

    /** @param keys within one committee */
    private record Entry(long timeMillis, KeyRange keys, Encodable content) {}

    private final NavigableMap<Long, Entry> entriesByCursor = new TreeMap<>();
    private long endCursor;

    /** {@code firstCursor} must be random, so that a cursor of an earlier process is outside this feed. */
    SettlementFeed(long firstCursor) {
        endCursor = firstCursor;
    }

    void addReceipt(long nowMillis, KeyRange keys, TreeReceipt receipt) {
        addEntry(new Entry(nowMillis, keys, receipt));
    }

    void addClosedLock(long nowMillis, ClosedLock closed) {
        long key = closed.lock().partitionKey();
        addEntry(new Entry(nowMillis, new KeyRange(key, key + 1), closed));
    }

    SettlementFeedPage readPage(long nowMillis, Set<Integer> committeeIds, KeyRange keys, long cursor) {
        List<TreeReceipt> receipts = new ArrayList<>();
        List<ClosedLock> closedLocks = new ArrayList<>();
        int scannedCount = 0;
        for (Map.Entry<Long, Entry> indexed :
                entriesByCursor.tailMap(cursor > endCursor ? 0 : cursor).entrySet()) {
            Entry entry = indexed.getValue();
            boolean isDue = entry.timeMillis + DELAY_MILLIS <= nowMillis;
            if (!isDue
                    || receipts.size() + closedLocks.size() == SettlementFeedPage.MAX_ENTRIES
                    || scannedCount++ == MAX_SCANNED_ENTRIES) {
                return new SettlementFeedPage(receipts, closedLocks, indexed.getKey(), isDue);
            }
            if (keys.overlaps(entry.keys) && committeeIds.contains(PartitionKey.getCommitteeId(entry.keys.start()))) {
                if (entry.content instanceof TreeReceipt receipt) {
                    receipts.add(receipt);
                } else {
                    closedLocks.add((ClosedLock) entry.content);
                }
            }
        }
        return new SettlementFeedPage(receipts, closedLocks, endCursor, false);
    }

    private void addEntry(Entry entry) {
        entriesByCursor.put(endCursor++, entry);
        while (entriesByCursor.size() > MAX_ENTRIES
                || entriesByCursor.firstEntry().getValue().timeMillis + RETENTION_MILLIS < entry.timeMillis) {
            entriesByCursor.pollFirstEntry();
        }
    }
}

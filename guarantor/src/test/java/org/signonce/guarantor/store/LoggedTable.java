package org.signonce.guarantor.store;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** A table over a log in memory, whose checkpoints advance one page at a time. */
final class LoggedTable {
    static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);

    private final RandomGenerator random;
    private final List<byte[]> log = new ArrayList<>();
    private RecordTable table;
    private int replayStartIndex;
    private int checkpointStartIndex;
    private ScanCursor checkpointCursor = ScanCursor.START;

    LoggedTable(RandomGenerator random) {
        this.random = random;
        table = new RecordTable(NETWORK_ID, random.nextLong());
    }

    RecordTable getTable() {
        return table;
    }

    void write(LogEntry entry) {
        append(entry);
        apply(log.getLast());
    }

    void writeCheckpointPage(int pageBytes) {
        if (checkpointCursor.equals(ScanCursor.START)) {
            checkpointStartIndex = log.size();
        }
        LockPage page = table.readPage(KeyRange.ALL, 0, checkpointCursor, pageBytes, 0);
        append(page.locks());
        checkpointCursor = page.next() == null ? ScanCursor.START : page.next();
        if (page.next() == null) {
            // A log deletes whole segments, so some entries before the checkpoint remain.
            replayStartIndex = Math.max(replayStartIndex, checkpointStartIndex - random.nextInt(8));
        }
    }

    void restart() {
        table = new RecordTable(NETWORK_ID, random.nextLong());
        checkpointCursor = ScanCursor.START;
        log.subList(replayStartIndex, log.size()).forEach(this::apply);
    }

    private void append(LogEntry entry) {
        Encodable tagged = writer -> LogEntry.writeTagged(writer, entry);
        log.add(tagged.encode());
    }

    private void apply(byte[] bytes) {
        switch (new ByteReader(NETWORK_ID, bytes).readFully(LogEntry::readTagged)) {
            case LogEntry.Spends entry -> entry.spends().forEach(spend -> table.addSpend(spend, entry.timeSeconds()));
            case LogEntry.Page entry -> table.addLocks(entry);
            case LogEntry.Settlements entry -> table.applySettlements(entry);
            case LogEntry.Deletion entry -> table.removeRange(entry.range());
            case LogEntry.Install _, LogEntry.Checkpoint _ -> {}
        }
    }
}

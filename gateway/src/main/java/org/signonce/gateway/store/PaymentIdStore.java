package org.signonce.gateway.store;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;

/**
 * The durable state of one member of a home: its {@link PaymentIdTable}, its layout and seal, and how far it has merged each peer's journal.
 *
 * <p>The log has the journal's entries, and <em>checkpoints</em> with the rest. A checkpoint follows the entries that it describes, so every
 * prefix of the log is a consistent state. Each record has the table time, so entries keep their age through a restart.
 */
public final class PaymentIdStore {
    /** The layout of a member that has merged no tables yet. */
    public static final int NO_LAYOUT = -1;

    private static final String LOG_NAME = "payment-id-journal";
    private static final int VERSION_WITHOUT_TIME = 5;
    private static final int VERSION = 6;
    private static final int ENTRIES_TAG = 1;
    private static final int CHECKPOINT_TAG = 2;
    private static final int MAX_MEMBERS = 3;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(100);
    private static final long CURSOR_INTERVAL_MILLIS = 1_000;

    /** How often a table without changes logs its time during one retention time. */
    private static final int CHECKPOINTS_PER_RETENTION = 100;

    /** The blocks of one page. */
    private static final int MAX_FREED_BLOCKS_PER_COPY = 8;

    /** The maintenance interval while blocks are due, one of which takes about 2 ms. */
    private static final Duration BLOCK_INTERVAL = Duration.ofMillis(10);

    /** The log's records from {@code logPosition} on hold all entries from {@code journalPosition} on. */
    private record PositionPair(long logPosition, long journalPosition) {}

    private final Environment environment;
    private final PaymentIdLimits limits;
    private final PaymentIdTable table;
    private final PaymentIdJournal journal;
    private final RecordLog log;
    private final ArrayDeque<PositionPair> positionPairs = new ArrayDeque<>();
    private final List<JournalCursor> cursors = new ArrayList<>(Collections.nCopies(MAX_MEMBERS, JournalCursor.START));
    private int layout = NO_LAYOUT;
    private int seal;
    private long loggedEndPosition;
    private long checkpointStartPosition;

    /** The table time of the last checkpoint. */
    private long checkpointMillis;

    private boolean haveCursorsChanged;

    /** The journal position before which the log has lost or damaged entries. */
    private long damageEndPosition;

    /** Opens or creates the log, and replays it. */
    public PaymentIdStore(Environment environment, NetworkId networkId, PaymentIdLimits limits) {
        this.environment = environment;
        this.limits = limits;
        this.table = new PaymentIdTable(
                limits, environment::getMonotonicMillis, environment.getRandom().nextLong());
        this.journal = table.getJournal();
        Storage storage = environment.getStorage();
        if (storage.listLogs().contains(LOG_NAME)) {
            RepairableLog opened = storage.openLogForRepair(LOG_NAME);
            opened.replayIntact(opened.getStartPosition(), logged -> replayRecord(networkId, logged));
            this.log = opened;
        } else {
            this.log = storage.createLog(LOG_NAME);
        }
        if (damageEndPosition > checkpointStartPosition) {
            // Both would claim that this table has merged entries that it has lost.
            Collections.fill(cursors, JournalCursor.START);
            layout = NO_LAYOUT;
        }
        damageEndPosition = 0;
        loggedEndPosition = journal.getEndPosition();
        checkpointMillis = table.getTableMillis();
    }

    /** Lets the entries age and expire from now on. Requires that the recovery has ended. */
    public void startMaintenance() {
        table.startAging();
        maintainPeriodically();
    }

    public PaymentIdTable getTable() {
        return table;
    }

    /** Returns whether the memory or the queue of the disk has no space for new payment IDs. */
    public boolean isFull() {
        return table.isFull() || log.getPendingBytes() >= MAX_PENDING_BYTES;
    }

    /** Returns whether copies that can wait must do so. */
    public boolean shouldPauseCopies() {
        return table.hasReachedLimit() || isFull();
    }

    /** Near the limit, frees space for one page, because copies can outpace the maintenance, which a recovery lacks altogether. */
    public void freeSpaceForCopy() {
        int blockCount = 0;
        while (blockCount < MAX_FREED_BLOCKS_PER_COPY && table.isNearLimit() && tryFreeBlock()) {
            blockCount++;
        }
        if (blockCount > 0) {
            writeCheckpoint();
        }
    }

    /** Returns the newest layout for which the table has merged all earlier decisions, or {@link #NO_LAYOUT}. */
    public int getLayout() {
        return layout;
    }

    /** Returns the layout below which this member assigns nothing. */
    public int getSeal() {
        return seal;
    }

    /** Requires that the table has merged all decisions under earlier layouts. A layout that is not higher has no effect. */
    public void raiseLayout(int newLayout) {
        if (newLayout > layout) {
            table.contestDisputedKeys();
            table.renewEntries();
            layout = newLayout;
            seal = Math.max(seal, newLayout);
            writeCheckpoint();
        }
    }

    public void raiseSeal(int newSeal) {
        if (newSeal > seal) {
            seal = newSeal;
            writeCheckpoint();
        }
    }

    public JournalCursor getCursor(int member) {
        return cursors.get(member);
    }

    /** Requires that the table has merged the journal of {@code member} up to {@code cursor}. */
    public void setCursor(int member, JournalCursor cursor) {
        haveCursorsChanged |= !cursors.set(member, cursor).equals(cursor);
    }

    /** Runs {@code onDurable} after this call, once the present entries, layout and seal are fsynced. */
    public void flush(Runnable onDurable) {
        writeEntries();
        log.awaitDurable(onDurable);
    }

    /** If {@code name} is this log, which is damaged at {@code position}, writes the table again and then deletes the damaged records. */
    public void repairLog(String name, long position) {
        if (name.equals(LOG_NAME)
                && position >= log.getStartPosition()
                && damageEndPosition <= journal.getStartPosition()) {
            writeEntries();
            log.closeSegment(position);
            damageEndPosition = journal.getEndPosition();
            positionPairs.add(new PositionPair(log.getEndPosition(), damageEndPosition));
            writeCheckpoint();
        }
    }

    private void maintainPeriodically() {
        boolean isRepairing =
                journal.getStartPosition() < damageEndPosition && log.getPendingBytes() < MAX_PENDING_BYTES;
        if (isRepairing) {
            table.moveOldestBlock();
        }
        boolean hasDroppedBlock = isRepairing || tryFreeBlock();
        long elapsedMillis = table.getTableMillis() - checkpointMillis;
        if (hasDroppedBlock
                || (haveCursorsChanged && elapsedMillis >= CURSOR_INTERVAL_MILLIS)
                || (table.hasUnexpiredEntry(checkpointMillis)
                        && elapsedMillis >= limits.retentionMillis() / CHECKPOINTS_PER_RETENTION)) {
            writeCheckpoint();
        }
        environment.schedule(hasDroppedBlock ? BLOCK_INTERVAL : MAINTENANCE_INTERVAL, this::maintainPeriodically);
    }

    private boolean tryFreeBlock() {
        return table.tryExpireBlock() || table.tryCompactBlock();
    }

    private void writeEntries() {
        while (loggedEndPosition < journal.getEndPosition()) {
            // An entry may have been dropped before it was written.
            long position = Math.max(loggedEndPosition, journal.getStartPosition());
            int count = (int) Math.min(PaymentIdEntries.MAX_COUNT, journal.getEndPosition() - position);
            ByteWriter writer = new ByteWriter((2 * Long.BYTES + Character.BYTES) * count + 56)
                    .writeByte(VERSION)
                    .writeVarint(table.getTableMillis())
                    .writeByte(ENTRIES_TAG)
                    .writeLong(table.getRunId())
                    .writeVarint(position)
                    .writeVarint(table.getPaymentCount())
                    .write(journal.readEntries(position, count));
            addPositionPair(log.append(writer.toByteArray()), position);
            loggedEndPosition = position + count;
        }
    }

    private void writeCheckpoint() {
        writeEntries();
        log.append(new ByteWriter()
                .writeByte(VERSION)
                .writeVarint(table.getTableMillis())
                .writeByte(CHECKPOINT_TAG)
                .writeVarint(journal.getStartPosition())
                .writeVarint(journal.getEndPosition())
                .writeVarint(layout - NO_LAYOUT)
                .writeVarint(seal)
                .writeList(cursors)
                .toByteArray());
        checkpointMillis = table.getTableMillis();
        haveCursorsChanged = false;
        while (!positionPairs.isEmpty() && positionPairs.getFirst().journalPosition <= journal.getStartPosition()) {
            long logPosition = positionPairs.removeFirst().logPosition;
            log.awaitDurable(() -> log.deleteBefore(logPosition));
        }
    }

    /** Keeps about one pair for each block. */
    private void addPositionPair(long logPosition, long journalPosition) {
        if (positionPairs.isEmpty()
                || journalPosition - positionPairs.getLast().journalPosition >= journal.getBlockCapacity()) {
            positionPairs.add(new PositionPair(logPosition, journalPosition));
        }
    }

    private void replayRecord(NetworkId networkId, RecordLog.Entry logged) {
        ByteReader reader = new ByteReader(networkId, logged.payload());
        boolean hasTime = reader.peekByte() != VERSION_WITHOUT_TIME;
        reader.expectVersion("payment ID journal record", hasTime ? VERSION : VERSION_WITHOUT_TIME);
        if (hasTime) {
            table.replayTime(reader.readVarint());
        }
        int tag = reader.readByte();
        switch (tag) {
            case ENTRIES_TAG -> {
                long runId = reader.readLong();
                long position = reader.readVarint();
                detectLoss(position);
                table.replayEntries(runId, position, reader.readVarint(), PaymentIdEntries.readFrom(reader));
                addPositionPair(logged.position(), position);
            }
            case CHECKPOINT_TAG -> {
                checkpointStartPosition = reader.readVarint();
                long endPosition = reader.readVarint();
                detectLoss(endPosition);
                table.dropBefore(checkpointStartPosition);
                table.replayEntries(0, endPosition, table.getPaymentCount(), PaymentIdEntries.NONE);
                int loggedLayout = reader.readBoundedInt("layout", Integer.MAX_VALUE) + NO_LAYOUT;
                if (loggedLayout > layout) {
                    table.renewEntries();
                }
                layout = loggedLayout;
                seal = reader.readBoundedInt("seal", Integer.MAX_VALUE);
                Collections.copy(cursors, reader.readList("member count", MAX_MEMBERS, JournalCursor::readFrom));
            }
            default -> throw new DecodeException("payment ID journal record has unknown tag " + tag);
        }
    }

    private void detectLoss(long position) {
        if (position > journal.getEndPosition()) {
            damageEndPosition = position;
        }
    }
}

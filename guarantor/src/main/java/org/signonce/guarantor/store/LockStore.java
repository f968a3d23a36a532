package org.signonce.guarantor.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * The durable state of one node: the lock table, the floor and the install records, over one log that all shards share.
 * A change is visible at once and durable after {@link #awaitDurable}.
 */
public final class LockStore {
    private static final String LOG_NAME = "guarantor";

    /** A background entry waits this long for a commit of votes, whose fsync it then shares. */
    private static final Duration MAX_DEFERRAL = Duration.ofMillis(20);

    private static final long MAX_BACKGROUND_PENDING_BYTES = 256 << 10;
    private static final int COALESCING_PAGE_BYTES = 64 << 10;

    private final Environment environment;
    private final RecordLog log;
    private final RecordTable table;
    private final TableBudget budget;
    private final Counter forcedCounter;
    private final List<InstallRecord> installRecords = new ArrayList<>();
    private final ByteWriter writer = new ByteWriter();
    /** The calls of {@link #log} that background work has made since the last other call, in their order. */
    private final List<Runnable> deferredCalls = new ArrayList<>();

    private Cancellable deferralTimer = Cancellable.NONE;
    private long deferredBytes;
    private long floorMillis;
    private long checkpointStartPosition;
    private long replayedTimeSeconds;

    /** Creates a store that has not replayed {@code log} yet. */
    LockStore(Environment environment, NetworkId networkId, RecordLog log, long maxTableBytes) {
        this.environment = environment;
        this.log = log;
        this.table = new RecordTable(networkId, environment.getRandom().nextLong());
        this.budget = new TableBudget(table, maxTableBytes);
        this.forcedCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_guarantor_forced_coalescings_total",
                        "Locks whose records were coalesced without waiting for their settlement.");
    }

    /** Creates an empty store. It holds no install record, so no configuration relies on it. */
    public static void initialize(Storage storage) {
        storage.createLog(LOG_NAME).close(() -> {});
    }

    /**
     * Replays the log.
     *
     * @throws MissingDataException if the store was never initialized
     * @throws CorruptDataException if any part of the log is damaged or missing
     */
    public static LockStore open(Environment environment, NetworkId networkId) {
        return open(environment, networkId, GuarantorConfig.DEFAULTS.maxTableBytes());
    }

    /** Like {@link #open(Environment, NetworkId)}, with another limit on the table than the default. */
    public static LockStore open(Environment environment, NetworkId networkId, long maxTableBytes) {
        LockStore store = new LockStore(environment, networkId, openLog(environment), maxTableBytes);
        store.replayLog();
        return store;
    }

    static RecordLog openLog(Environment environment) {
        return environment.getStorage().openLog(LOG_NAME);
    }

    void replayLog() {
        log.replay(log.getStartPosition(), entry -> replayEntry(entry, _ -> true));
        requireCheckpointedLog();
    }

    /** Applies {@code entry}, but adds no record to a lock that {@code isSelected} rejects. */
    void replayEntry(RecordLog.Entry entry, Predicate<LockKey> isSelected) {
        LogEntry decoded = new ByteReader(table.getNetworkId(), entry.payload()).readFully(LogEntry::readTagged);
        apply(decoded, isSelected);
        if (decoded instanceof LogEntry.Spends spends) {
            replayedTimeSeconds = spends.timeSeconds();
        }
        budget.enforceLimitInReplay(replayedTimeSeconds);
    }

    /** Equals {@link #replayEntry} with no lock selected, and is several times faster. */
    void replayWithoutRecords(RecordLog.Entry entry) {
        apply(LogEntry.readWithoutRecords(table.getNetworkId(), entry.payload()), _ -> false);
    }

    /** Checks after a replay that no needed start of the log is missing. */
    void requireCheckpointedLog() {
        if (log.getStartPosition() > checkpointStartPosition) {
            throw new CorruptDataException("log %s starts at position %d, but its last checkpoint needs position %d"
                    .formatted(LOG_NAME, log.getStartPosition(), checkpointStartPosition));
        }
    }

    /** Returns the wall time with which records are stamped. It affects only which spend IDs are forgotten. */
    public static long getTimeSeconds(Environment environment) {
        return Math.max(0, environment.getWallMillis() / 1000);
    }

    /** Returns the table. A record added to it directly is durable only after {@link #append} of its entry. */
    public RecordTable getTable() {
        return table;
    }

    /** Returns a time that the ledger has reached. No lock with an earlier fallback time is served. */
    public long getFloorMillis() {
        return floorMillis;
    }

    /** Raises the floor in memory; every later entry with records carries it to the log. */
    public void raiseFloor(long ledgerTimeMillis) {
        floorMillis = Math.max(floorMillis, ledgerTimeMillis);
    }

    public List<InstallRecord> getInstallRecords() {
        return Collections.unmodifiableList(installRecords);
    }

    /** Returns whether a successor of {@code shard} may need this node's records, so that they must not be deleted. */
    public boolean hasLaterInstallRecord(ShardConfiguration shard) {
        return installRecords.stream()
                .map(InstallRecord::shardId)
                .anyMatch(shardId -> shardId.range().overlaps(shard.range()) && shardId.epoch() > shard.epoch());
    }

    /** Forgets the install records that {@code activatedId} supersedes. They may reappear after a restart. */
    public void removeSupersededInstallRecords(ShardId activatedId) {
        installRecords.removeIf(installRecord -> installRecord.isSupersededBy(activatedId));
    }

    /** Applies {@code entry} and appends it to the log. */
    public void write(LogEntry entry) {
        apply(entry, _ -> true);
        append(entry);
    }

    /** Like {@link #write}, but starts no fsync of its own while votes are being committed. */
    public void writeInBackground(LogEntry entry) {
        apply(entry, _ -> true);
        appendInBackground(entry);
    }

    /** Appends an entry whose effect the store already has. */
    public void append(LogEntry entry) {
        getLog().append(encodeEntry(entry));
        enforceTableLimit();
    }

    /** Like {@link #append}, but starts no fsync of its own while votes are being committed. */
    public void appendInBackground(LogEntry entry) {
        deferEntry(entry);
        enforceTableLimit();
    }

    public TableLevel getTableLevel() {
        return budget.getLevel();
    }

    /** Returns whether this table and the fullest backup's have room for a vote for {@code spend}, which conflicts with no record. */
    public boolean admitSpend(SpendRecord spend, TableLevel backupLevel) {
        if (budget.admitSpend(spend, backupLevel)) {
            return true;
        }
        enforceTableLimit();
        return budget.admitSpend(spend, backupLevel);
    }

    /** Logs that records of {@code locks}, which are in the table, have been coalesced without a settlement. */
    public void appendForcedCoalescings(List<LockKey> locks) {
        for (int index = 0; index < locks.size(); ) {
            ByteWriter content = new ByteWriter();
            int lockCount = 0;
            for (; index < locks.size() && content.size() < COALESCING_PAGE_BYTES; lockCount++) {
                table.writeIntervals(locks.get(index++), content);
            }
            deferEntry(new LogEntry.Locks(floorMillis, lockCount, content.toByteArray()));
            forcedCounter.add(lockCount);
        }
    }

    private void enforceTableLimit() {
        appendForcedCoalescings(budget.enforceLimit(getTimeSeconds(environment)));
    }

    private void deferEntry(LogEntry entry) {
        byte[] payload = encodeEntry(entry);
        deferredBytes += payload.length;
        deferCall(() -> log.append(payload));
    }

    /** Runs {@code onDurable} when every entry so far is fsynced. */
    public void awaitDurable(Runnable onDurable) {
        getLog().awaitDurable(onDurable);
    }

    /** Like {@link #awaitDurable}, but starts no fsync of its own while votes are being committed. */
    public void awaitDurableInBackground(Runnable onDurable) {
        deferCall(() -> log.awaitDurable(onDurable));
    }

    /** Runs {@code proceed} within this call unless the disk is behind, so that background work does not fill its queue. */
    public void awaitBackgroundCapacity(Runnable proceed) {
        if (getPendingBytes() > MAX_BACKGROUND_PENDING_BYTES) {
            awaitDurable(proceed);
        } else {
            proceed.run();
        }
    }

    private byte[] encodeEntry(LogEntry entry) {
        LogEntry.writeTagged(writer.reset(), entry);
        return writer.toByteArray();
    }

    private void deferCall(Runnable call) {
        if (deferredCalls.isEmpty()) {
            deferralTimer = environment.schedule(MAX_DEFERRAL, this::runDeferredCalls);
        }
        deferredCalls.add(call);
    }

    private void runDeferredCalls() {
        deferralTimer.cancel();
        deferredCalls.forEach(Runnable::run);
        deferredCalls.clear();
        deferredBytes = 0;
    }

    /** Returns the number of appended bytes that are not yet durable. */
    public long getPendingBytes() {
        return log.getPendingBytes() + deferredBytes;
    }

    /** Returns about {@code maxBytes} of the locks in {@code range} that changed after {@code afterSequence}. */
    public LockPage readPage(KeyRange range, long afterSequence, ScanCursor cursor, int maxBytes) {
        return table.readPage(range, afterSequence, cursor, maxBytes, floorMillis);
    }

    /** Returns the number of log bytes that a restart needs. */
    public long getLogBytes() {
        return log.getEndPosition() - checkpointStartPosition;
    }

    /** Returns the log, with every entry so far. */
    RecordLog getLog() {
        runDeferredCalls();
        return log;
    }

    private void apply(LogEntry entry, Predicate<LockKey> isSelected) {
        switch (entry) {
            case LogEntry.Spends spends -> {
                raiseFloor(spends.floorMillis());
                table.addSpends(spends, isSelected);
            }
            case LogEntry.Page page -> {
                raiseFloor(page.floorMillis());
                table.addLocks(page, isSelected);
            }
            case LogEntry.Settlements settlements -> table.applySettlements(settlements);
            case LogEntry.Install install -> installRecords.add(install.installRecord());
            case LogEntry.Deletion deletion -> {
                installRecords.removeIf(
                        installRecord -> installRecord.shardId().range().overlaps(deletion.range()));
                table.removeRange(deletion.range());
            }
            case LogEntry.Checkpoint checkpoint -> {
                raiseFloor(checkpoint.floorMillis());
                installRecords.clear();
                installRecords.addAll(checkpoint.installRecords());
                checkpointStartPosition = checkpoint.startPosition();
            }
        }
    }
}

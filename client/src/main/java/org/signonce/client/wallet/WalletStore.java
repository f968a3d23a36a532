package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * A wallet's log: checkpoints of the whole state, each followed by one small record per signed or accepted spend. The digests of
 * older invoices are in a snapshot, so that checkpoints stay small.
 */
final class WalletStore {
    private static final String LOG_NAME = "wallet";
    private static final String ARCHIVE_NAME = "paid-invoices";

    /** Versions 2 to 8 extend the checkpoint, and versions 7 and 8 also each spend. Records of earlier versions are still read. */
    private static final int VERSION = 8;

    private static final int FIRST_VERSION_WITH_HISTORY = 4;
    private static final int FIRST_VERSION_WITH_TRANSFER_HEIGHT = 6;
    private static final int FIRST_VERSION_WITH_UNREAD_HEIGHT = 8;
    private static final int MAX_SPENDS_PER_CHECKPOINT = 10_000;
    private static final int MAX_RECENT_INVOICES = 1_024;

    final WalletState state;
    final HistoryLog history;
    final boolean wasEmpty;
    LedgerClock clock;

    private final Environment environment;
    private final LockSchedule schedule;
    private final Storage storage;
    private final LogSeal seal;
    private final RecordLog log;
    private final InvoiceArchive archive;
    private byte[] savedState = new byte[0];
    private long savedTimeMillis;
    private int spendsSinceCheckpoint;
    private @Nullable CompletableFuture<Void> nextCheckpoint;

    private record LogRecord(int version, ByteReader body) {}

    WalletStore(Environment environment, NetworkParameters parameters, PublicKey owner) {
        this.environment = environment;
        schedule = new LockSchedule(parameters);
        storage = environment.getStorage();
        seal = new LogSeal(environment, LOG_NAME);
        log = seal.getLog();
        archive = storage.readSnapshot(ARCHIVE_NAME)
                .map(bytes -> new ByteReader(parameters.networkId(), bytes).readFully(InvoiceArchive::readFrom))
                .orElseGet(InvoiceArchive::new);
        List<LogRecord> records = readFromLastCheckpoint(parameters);
        if (!records.isEmpty()
                && records.getFirst().version() >= FIRST_VERSION_WITH_HISTORY
                && !storage.listLogs().contains(HistoryLog.LOG_NAME)) {
            throw new MissingDataException("log %s of the wallet is missing".formatted(HistoryLog.LOG_NAME));
        }
        history = new HistoryLog(environment, parameters.networkId());
        wasEmpty = records.isEmpty();
        if (wasEmpty) {
            state = new WalletState(parameters.networkId(), owner);
            clock = new LedgerClock(parameters.genesisTimeMillis(), environment.getWallMillis(), null);
            return;
        }
        LogRecord checkpoint = records.removeFirst();
        clock = LedgerClock.readFrom(checkpoint.body());
        state = checkpoint.body().readFully(reader -> WalletState.readFrom(reader, checkpoint.version()));
        if (!state.networkId.equals(parameters.networkId()) || !state.owner.equals(owner)) {
            throw new IllegalArgumentException("the wallet log has networkId=%s and owner=%s, expected %s and %s"
                    .formatted(state.networkId, state.owner, parameters.networkId(), owner));
        }
        if (archive.getAddedCount() < state.archivedInvoiceCount) {
            throw new CorruptDataException("snapshot %s has %d invoices, expected at least %d"
                    .formatted(ARCHIVE_NAME, archive.getAddedCount(), state.archivedInvoiceCount));
        }
        if (checkpoint.version() < FIRST_VERSION_WITH_TRANSFER_HEIGHT && !state.lacksEarlierTransfers) {
            state.nextTransferHeight = Math.max(1, parameters.getFirstHeightAtOrAfter(clock.ledgerTimeMillis()));
        }
        if (checkpoint.version() < FIRST_VERSION_WITH_UNREAD_HEIGHT
                && state.lacksEarlierTransfers
                && state.nextTransferHeight == 1) {
            state.nextTransferHeight = WalletState.UNREAD_HEIGHT;
        }
        savedState = state.encode();
        savedTimeMillis = clock.ledgerTimeMillis();
        for (LogRecord record : records) {
            OpenSpend open = record.body().readFully(reader -> OpenSpend.readFrom(reader, record.version()));
            if (open.isAccepted) {
                state.openSpends.replace(open.spend.paymentId(), open);
            } else {
                state.addSpend(open);
            }
        }
        spendsSinceCheckpoint = records.size();
    }

    private List<LogRecord> readFromLastCheckpoint(NetworkParameters parameters) {
        List<LogRecord> records = new ArrayList<>();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(parameters.networkId(), entry.payload());
            int version = reader.readByte();
            if (version < 1 || version > VERSION) {
                throw new DecodeException("wallet record version=%d is not in [1, %d]".formatted(version, VERSION));
            }
            if (reader.readBoolean()) {
                records.clear();
            }
            records.add(new LogRecord(version, reader));
        });
        return records;
    }

    void recordLock(HistoryEntry.Kind kind, Lock lock) {
        history.appendRecord(HistoryRecord.ofLock(kind, lock, clock.estimateTimeMillis(environment)));
    }

    /** Returns whether a held lock can pay at the first ledger time and not at the second. */
    boolean hasExpiryBetween(long startMillis, long endMillis) {
        return state.locks.values().stream()
                .anyMatch(held ->
                        schedule.isSpendable(held.lock, startMillis) && !schedule.isSpendable(held.lock, endMillis));
    }

    boolean hasPaid(PublicKey merchant, PaymentId paymentId) {
        long digest = state.computeInvoiceDigest(merchant, paymentId);
        return state.recentInvoices.contains(digest) || archive.contains(digest);
    }

    /** Applies a spend whose locks are all in the last checkpoint. Its signature must wait for {@link #awaitDurable}. */
    void appendSpend(OpenSpend open) {
        state.addSpend(open);
        writeSpend(open);
    }

    /** Completes when the acceptance of the tracked transfer {@code open} is durable, so that its repetition needs no ledger. */
    CompletableFuture<Void> commitSpend(OpenSpend open) {
        writeSpend(open);
        return awaitDurable();
    }

    private void writeSpend(OpenSpend open) {
        savedState = new byte[0];
        if (++spendsSinceCheckpoint > MAX_SPENDS_PER_CHECKPOINT) {
            saveCheckpoint();
        } else {
            log.append(beginRecord(false).write(open).toByteArray());
            seal.scheduleUpdate();
        }
    }

    /** Logs the state if it has changed or a lock has expired. Every other change is followed by this call before the event loop turn ends. */
    void saveCheckpoint() {
        if (state.recentInvoices.size() >= MAX_RECENT_INVOICES) {
            archiveInvoices();
        }
        byte[] encodedState = state.encode();
        if (!Arrays.equals(encodedState, savedState) || hasExpiryBetween(savedTimeMillis, clock.ledgerTimeMillis())) {
            savedTimeMillis = clock.ledgerTimeMillis();
            savedState = encodedState;
            spendsSinceCheckpoint = 0;
            long position = log.append(
                    beginRecord(true).write(clock).writeRaw(encodedState).toByteArray());
            seal.update(() -> seal.deleteBefore(position));
            seal.scheduleUpdate();
        }
    }

    /** Completes when the current state is durable. The calls of one event loop turn share a checkpoint. */
    CompletableFuture<Void> commitState() {
        if (nextCheckpoint == null) {
            nextCheckpoint = Futures.delay(environment, Duration.ZERO).thenCompose(_ -> {
                nextCheckpoint = null;
                saveCheckpoint();
                return awaitDurable();
            });
        }
        return nextCheckpoint;
    }

    CompletableFuture<Void> awaitDurable() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        seal.update(() -> durable.complete(null));
        return durable;
    }

    /** Completes when the log is durable, and its next opening can tell if any of it is lost. */
    CompletableFuture<Void> sealLog() {
        CompletableFuture<Void> sealed = new CompletableFuture<>();
        seal.update(() -> sealed.complete(null));
        return CompletableFuture.allOf(sealed, history.sealLog());
    }

    /** The archive is durable before a checkpoint omits its digests. */
    private void archiveInvoices() {
        archive.addAll(state.recentInvoices);
        storage.writeSnapshotBlocking(ARCHIVE_NAME, archive.encode());
        state.archivedInvoiceCount = archive.getAddedCount();
        state.recentInvoices.clear();
    }

    private static ByteWriter beginRecord(boolean checkpoint) {
        return new ByteWriter().writeByte(VERSION).writeBoolean(checkpoint);
    }
}

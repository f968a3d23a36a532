package org.signonce.ledger.state.lock;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.signonce.ledger.state.batch.ClosedBatch;
import org.signonce.ledger.state.batch.LockLeaf;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Lock;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Creates the locks that a settled spend or a return balance funds, before their batch ends. The batch's credit books each of
 * them, and creates those that no advance has. See journal/decisions/instant-respending.md.
 */
public final class CertifiedLocks {
    /** Bounds the memory of a batch that cannot end. Further locks wait for their credits. */
    private static final int MAX_ADVANCED_LOCKS = 1 << 20;

    /** What the lock table lacks of a certified lock. {@code leafIndex} is meaningful once the batch is sealed. */
    public record Booking(Hash fundingId, int leafIndex) implements Encodable {
        static Booking readFrom(ByteReader reader) {
            return new Booking(Hash.readFrom(reader), SnapshotParts.readInt(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(fundingId).writeVarint(leafIndex);
        }
    }

    /** The certified locks of a batch that has not received all its credits. */
    private static final class UnfinishedBatch {
        final Map<Hash, Hash> fundingIdsByLockId = new LinkedHashMap<>();
        int lockCount;
        long totalAmount;
    }

    private final PartitionSetup setup;
    private final NetworkId networkId;
    private final OpenBatch batch;
    private final LockTable locks;
    private final HistoryIndex historyIndex;
    private final AdvanceQueue advances;
    private final Map<Long, UnfinishedBatch> batchesByHeight = new TreeMap<>();

    public CertifiedLocks(PartitionSetup setup, OpenBatch batch, LockTable locks, HistoryIndex historyIndex) {
        this.setup = setup;
        this.batch = batch;
        this.locks = locks;
        this.historyIndex = historyIndex;
        networkId = setup.routing().directory().parameters().networkId();
        advances = new AdvanceQueue(setup.routing().getPartitionCount());
    }

    public AdvanceQueue getAdvances() {
        return advances;
    }

    /** Sends {@code lock}, whose value the caller has debited in the open batch, to its partition. */
    public void sendLock(Lock lock) {
        int target = setup.routing().getLockPartition(lock.committeeId(), lock.owner());
        batch.send(target, new Credit.CertifiedLock(lock));
        if (target == setup.partition()) {
            advanceLock(lock, batch.getHeight());
        } else {
            advances.addLock(target, batch.getHeight(), lock);
        }
    }

    /** Requires that batch {@code height} has opened here, and that it has not received all its credits. */
    public void advanceLock(Lock lock, long height) {
        if (getBatch(height).lockCount < MAX_ADVANCED_LOCKS) {
            createOnce(lock.computeId(networkId), lock, height);
        }
    }

    /** Applies the credit of {@code lock} in {@code closedBatch}, which has {@code height}. */
    public void bookLock(Lock lock, ClosedBatch closedBatch, long height) {
        Hash lockId = lock.computeId(networkId);
        createOnce(lockId, lock, height);
        int leafIndex = closedBatch.addLeaf(new LockLeaf(lockId, lock.fundingId()));
        historyIndex.put(HistoryIndex.Kind.CERTIFIED_LOCK, lockId, new Booking(lock.fundingId(), leafIndex));
    }

    /** Returns the value that the lock table has received in advance. Requires that no credit of the batch is applied. */
    public long getAdvancedAmount(long height) {
        return getBatch(height).totalAmount;
    }

    public void finishBatch(long height) {
        batchesByHeight.remove(height);
    }

    /** Requires a certified lock of batch {@code height}. */
    public Booking getBooking(Hash lockId, long height) {
        UnfinishedBatch unfinished = batchesByHeight.get(height);
        Hash fundingId = unfinished == null ? null : unfinished.fundingIdsByLockId.get(lockId);
        return fundingId == null ? readBooking(lockId.word0(), lockId.word1()) : new Booking(fundingId, 0);
    }

    /** Requires a certified lock whose credit is applied. */
    public Booking readBooking(long idWord0, long idWord1) {
        return Objects.requireNonNull(
                historyIndex.findByPrefix(HistoryIndex.Kind.CERTIFIED_LOCK, idWord0, idWord1, Booking::readFrom));
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(batchesByHeight.size());
        batchesByHeight.forEach((height, unfinished) -> {
            writer.writeVarint(height).writeVarint(unfinished.lockCount).writeLong(unfinished.totalAmount);
            writer.writeVarint(unfinished.fundingIdsByLockId.size());
            unfinished.fundingIdsByLockId.forEach(
                    (lockId, fundingId) -> writer.write(lockId).write(fundingId));
        });
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> {
            UnfinishedBatch unfinished = getBatch(reader.readVarint());
            unfinished.lockCount = SnapshotParts.readInt(reader);
            unfinished.totalAmount = reader.readLong();
            SnapshotParts.readEach(
                    reader, () -> unfinished.fundingIdsByLockId.put(Hash.readFrom(reader), Hash.readFrom(reader)));
        });
    }

    private void createOnce(Hash lockId, Lock lock, long height) {
        UnfinishedBatch unfinished = getBatch(height);
        if (unfinished.fundingIdsByLockId.containsKey(lockId)) {
            return;
        }
        if (unfinished.lockCount < MAX_ADVANCED_LOCKS) {
            unfinished.fundingIdsByLockId.put(lockId, lock.fundingId());
        }
        locks.add(lockId, lock, height, Math.addExact(LockEntry.FIRST_CERTIFIED_INDEX, unfinished.lockCount++));
        unfinished.totalAmount += lock.amount();
    }

    private UnfinishedBatch getBatch(long height) {
        return batchesByHeight.computeIfAbsent(height, _ -> new UnfinishedBatch());
    }
}

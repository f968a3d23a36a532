package org.signonce.ledger.state.lock;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.TreeMap;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;

/** The reclaims that wait for their locks' fallback times, by the height of the batch in which they run. */
public final class ReclaimQueue {
    /** Bounds one step of a mass expiry, so that submissions and queries run between the steps. */
    private static final int RECLAIMS_PER_STEP = 1024;

    private final NetworkParameters parameters;
    private final LockTable locks;
    private final OpenBatch batch;
    private final TreeMap<Long, IntArrayList> rowsByHeight = new TreeMap<>();

    public ReclaimQueue(NetworkParameters parameters, LockTable locks, OpenBatch batch) {
        this.parameters = parameters;
        this.locks = locks;
        this.batch = batch;
    }

    /** Returns the height of the batch in which a reclaim of {@code lock} runs if it is queued now. */
    public long getReclaimHeight(LockEntry lock) {
        return Math.max(
                batch.getHeight(),
                parameters.getFirstHeightAtOrAfter(lock.terms().fallbackTimeMillis()));
    }

    public void add(LockEntry lock) {
        locks.markReclaimQueued(lock.row());
        rowsByHeight
                .computeIfAbsent(getReclaimHeight(lock), _ -> new IntArrayList())
                .add(lock.row());
    }

    public boolean hasDueReclaims() {
        return rowsByHeight.containsKey(batch.getHeight());
    }

    public void runStep() {
        IntArrayList rows = Objects.requireNonNull(rowsByHeight.get(batch.getHeight()), "no reclaim is due");
        for (int count = 0; count < RECLAIMS_PER_STEP && !rows.isEmpty(); count++) {
            maybeReclaim(rows.popInt());
        }
        if (rows.isEmpty()) {
            rowsByHeight.remove(batch.getHeight());
        }
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(rowsByHeight.size());
        rowsByHeight.forEach((height, rows) -> {
            writer.writeVarint(height).writeVarint(rows.size());
            rows.forEach((int row) -> writer.writeInt(row));
        });
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> {
            IntArrayList rows = new IntArrayList();
            rowsByHeight.put(reader.readVarint(), rows);
            SnapshotParts.readEach(reader, () -> rows.add(reader.readInt()));
        });
    }

    /** The queued lock may have been fully spent since, and its row may now be free or hold another lock. */
    private void maybeReclaim(int row) {
        if (!locks.isReclaimQueued(row)) {
            return;
        }
        LockEntry lock = locks.getEntry(row);
        if (lock.terms().fallbackTimeMillis() <= batch.getTimeMillis()) {
            Hash lockId = locks.getId(row);
            long amount = locks.close(lock, LockStatus.State.RECLAIMED);
            batch.addEntry(Entries.encodeReclaim(lockId, lock.terms().owner(), amount));
            batch.creditAccount(lock.terms().owner(), AccountMovement.of(AccountMovement.Kind.RECLAIM, amount, lockId));
        }
    }
}

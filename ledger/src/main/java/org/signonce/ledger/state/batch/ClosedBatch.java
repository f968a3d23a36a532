package org.signonce.ledger.state.batch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.Totals;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The newest batch that takes no more operations. It serves its outgoing credits to the other partitions, collects the
 * incoming ones, and then yields this partition's summary.
 */
public final class ClosedBatch {
    private final NetworkId networkId;
    private final HistoryFile history;
    private final OpenBatch.Closure closure;
    private final EntrySection credits;
    private final int[] receivedPageCounts;
    private final List<LockLeaf> pendingLeaves = new ArrayList<>();
    private final List<BatchArchive.LeafPage> leafPages = new ArrayList<>();
    private Totals totals;
    private int lockCount;
    private @Nullable PartitionSummary summary;

    public ClosedBatch(NetworkId networkId, HistoryFile history, OpenBatch.Closure closure, Totals totals) {
        this.networkId = networkId;
        this.history = history;
        this.closure = closure;
        this.totals = totals;
        credits = new EntrySection(networkId, history);
        receivedPageCounts = new int[closure.pagePointersByTarget().size()];
    }

    public static ClosedBatch restore(ByteReader reader, HistoryFile history) {
        OpenBatch.Closure closure = new OpenBatch.Closure(
                Hash.readFrom(reader),
                SnapshotParts.readPointers(reader),
                SnapshotParts.readAll(reader, SnapshotParts::readPointers));
        return new ClosedBatch(reader.getNetworkId(), history, closure, Totals.readFrom(reader));
    }

    /** Requires that no credit has been received yet. */
    public void save(ByteWriter writer) {
        SnapshotParts.writePointers(writer.write(closure.operationsHash()), closure.blockPointers());
        writer.writeList(closure.pagePointersByTarget(), SnapshotParts::writePointers)
                .write(totals);
    }

    /** Returns how many pages of credits this batch sends to each partition. */
    public List<Integer> getSentPageCounts() {
        return closure.pagePointersByTarget().stream().map(LongArrayList::size).toList();
    }

    public byte[] readSentPage(int target, int pageIndex) {
        return history.read(closure.pagePointersByTarget().get(target).getLong(pageIndex));
    }

    public int getReceivedPageCount(int source) {
        return receivedPageCounts[source];
    }

    /** Returns this partition's summary, or null while credits are outstanding. */
    public @Nullable PartitionSummary getSummary() {
        return summary;
    }

    public void recordPage(Command.ApplyCredits page, long logPosition) {
        receivedPageCounts[page.source()]++;
        credits.add(new ExportBlock(page.entries().length, logPosition, new byte[0]), page.entries());
    }

    public void addToTotals(Credit credit) {
        long value = credit.getValue();
        totals = new Totals(
                totals.issued(),
                totals.accounts()
                        + (credit instanceof Credit.ToAccount
                                        || credit instanceof Credit.ToReserve
                                        || credit instanceof Credit.RefundDebit
                                ? value
                                : 0),
                totals.locks()
                        + (credit instanceof Credit.NewLock || credit instanceof Credit.CertifiedLock ? value : 0),
                totals.bonds() + (credit instanceof Credit.ToBond || credit instanceof Credit.BondPosting ? value : 0),
                totals.netSent() - value);
    }

    /** Adds a new lock to the Merkle tree and returns its leaf index. */
    public int addLeaf(LockLeaf leaf) {
        pendingLeaves.add(leaf);
        if (pendingLeaves.size() == LockIdPage.MAX_LOCK_IDS) {
            flushLeaves();
        }
        lockCount = Math.incrementExact(lockCount);
        return lockCount - 1;
    }

    public void finish() {
        flushLeaves();
        Hash lockRoot = BatchArchive.LeafPage.buildTree(networkId, leafPages).getRoot();
        summary = new PartitionSummary(lockCount, lockRoot, closure.operationsHash(), credits.finishHash(), totals);
    }

    public List<BatchArchive.LeafPage> getLeafPages() {
        return leafPages;
    }

    public LongArrayList getBlockPointers() {
        LongArrayList pointers = new LongArrayList(closure.blockPointers());
        pointers.addAll(credits.getBlockPointers());
        return pointers;
    }

    private void flushLeaves() {
        if (!pendingLeaves.isEmpty()) {
            long pointer = history.append(new ByteWriter().writeList(pendingLeaves));
            leafPages.add(new BatchArchive.LeafPage(
                    pointer, LockLeaf.buildTree(networkId, pendingLeaves).getRoot()));
            pendingLeaves.clear();
        }
    }
}

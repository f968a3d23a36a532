package org.signonce.ledger.state.batch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistorySource;
import org.signonce.ledger.store.LruCache;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerklePath;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The sealed batches: headers, lock proofs and exports. Memory holds one pointer per batch and a few caches. Headers
 * are stored unsigned; Ed25519 is deterministic, so every partition derives the same signature on demand.
 */
public final class BatchArchive {
    private static final int CACHED_BATCH_COUNT = 64;
    private static final int CACHED_PAGE_COUNT = 128;
    private static final int CACHED_SUMMARY_LIST_COUNT = 1024;
    private static final int EXPORT_PAGE_BYTES = 1 << 20;
    private static final int EXPORT_PAGE_BLOCKS = 512;

    /** Up to {@link LockIdPage#MAX_LOCK_IDS} leaves in the history file, and the root of their subtree. */
    record LeafPage(long pointer, Hash root) implements Encodable {
        static LeafPage readFrom(ByteReader reader) {
            return new LeafPage(reader.readVarint(), Hash.readFrom(reader));
        }

        static MerkleTree buildTree(NetworkId networkId, List<LeafPage> pages) {
            return MerkleTree.buildAbove(
                    networkId, pages.stream().map(LeafPage::root).toList());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(pointer).write(root);
        }
    }

    /** The blocks of one export page; {@code nextCursor} is 0 on the last page. */
    public record BlockPage(List<ExportBlock> blocks, int nextCursor) {}

    /** A sealed batch as the history file holds it. */
    public record Contents(
            BatchHeader header, List<PartitionSummary> summaries, List<LeafPage> leafPages, long blockListPointer) {}

    private record Batch(
            SignedHeader sealedHeader,
            SignedHeader confirmedHeader,
            List<PartitionSummary> summaries,
            List<LeafPage> leafPages,
            MerkleTree pageTree,
            MerkleTree partitionTree,
            long blockListPointer) {}

    private final NetworkParameters parameters;
    private final int partition;
    private final SigningKey ledgerKey;
    private final HistoryFile history;
    private final LruCache<Batch> batches = new LruCache<>(CACHED_BATCH_COUNT);
    /** Encoded, because the garbage collector would have to copy 3,000 objects for each decoded page. */
    private final LruCache<byte[]> leafBlobs = new LruCache<>(CACHED_PAGE_COUNT);

    private final LruCache<MerkleTree> subtrees = new LruCache<>(CACHED_PAGE_COUNT);
    private final LruCache<LongArrayList> blockLists = new LruCache<>(4);
    private final LruCache<List<PartitionSummary>> summaryLists = new LruCache<>(CACHED_SUMMARY_LIST_COUNT);
    private LongArrayList batchPointers = new LongArrayList();
    private Hash lastHeaderHash = Hash.ZERO;

    /** Stays in memory, because the status needs it at any moment. */
    private @Nullable Contents newestContents;

    public BatchArchive(NetworkParameters parameters, int partition, SigningKey ledgerKey, HistoryFile history) {
        this.parameters = parameters;
        this.partition = partition;
        this.ledgerKey = ledgerKey;
        this.history = history;
    }

    public long getSealedHeight() {
        return batchPointers.size() - 1L;
    }

    /** Completes a restoration. */
    public void loadNewestBatch() {
        newestContents = batchPointers.isEmpty() ? null : readContents(getSealedHeight());
    }

    public long getConfirmedHeight() {
        return Math.max(0, getSealedHeight() - parameters.confirmationDepth() + 1);
    }

    /** Returns the newest header with the status {@code SEALED}. */
    public SignedHeader getSealedHeader() {
        return loadBatch(getSealedHeight()).sealedHeader();
    }

    public SealedBatch getBatch(long height) {
        Batch batch = loadBatch(height);
        return new SealedBatch(
                height <= getConfirmedHeight() ? batch.confirmedHeader() : batch.sealedHeader(), batch.summaries());
    }

    /** Requires a confirmed batch. Returns null if the page does not exist; page 0 of a batch without locks does. */
    public @Nullable LockIdPage getLockIds(long height, int pageIndex) {
        Batch batch = loadBatch(height);
        if (pageIndex < batch.leafPages().size()) {
            List<Hash> lockIds = readLeaves(batch.leafPages().get(pageIndex).pointer()).stream()
                    .map(LockLeaf::lockId)
                    .toList();
            return new LockIdPage(
                    batch.leafPages().size(), lockIds, getUpperPath(batch, pageIndex), batch.confirmedHeader());
        }
        MerklePath emptyPath = MerkleTree.buildAbove(parameters.networkId(), List.of(Hash.ZERO))
                .getPath(0);
        return pageIndex == 0 ? new LockIdPage(0, List.of(), emptyPath, batch.confirmedHeader()) : null;
    }

    public BlockPage getBlocks(long height, int cursor) {
        LongArrayList pointers = blockLists.getOrLoad(
                loadBatch(height).blockListPointer(), pointer -> SnapshotParts.readPointers(openBlob(pointer)));
        return history.lookUp(source -> readBlocks(source, pointers, cursor));
    }

    private BlockPage readBlocks(HistorySource source, LongArrayList pointers, int cursor) {
        List<ExportBlock> blocks = new ArrayList<>();
        int next = cursor;
        int entryBytes = 0;
        while (next < pointers.size() && entryBytes < EXPORT_PAGE_BYTES && blocks.size() < EXPORT_PAGE_BLOCKS) {
            blocks.add(ExportBlock.readFrom(
                    new ByteReader(parameters.networkId(), source.readBlob(pointers.getLong(next++)))));
            entryBytes += blocks.getLast().entryBytes();
        }
        return new BlockPage(blocks, next < pointers.size() ? next : 0);
    }

    /** Reads one leaf, because its page has 64 KiB and the locks of failed taps rarely share one. Requires a sealed batch. */
    public Hash getFundingId(long height, int leafIndex) {
        long pointer = loadBatch(height)
                .leafPages()
                .get(leafIndex / LockIdPage.MAX_LOCK_IDS)
                .pointer();
        return history.lookUp(source -> {
            // The page starts with its leaf count, a varint of one or two bytes.
            int countBytes = source.readBlobPart(pointer, 0, 1)[0] < 0 ? 2 : 1;
            int offset = countBytes + LockLeaf.BYTES * (leafIndex % LockIdPage.MAX_LOCK_IDS);
            return LockLeaf.readFrom(new ByteReader(
                            parameters.networkId(), source.readBlobPart(pointer, offset, LockLeaf.BYTES)))
                    .fundingId();
        });
    }

    /** Returns null until batch {@code height} is confirmed. */
    public @Nullable LockProof findInclusionProof(long height, int leafIndex) {
        if (height > getConfirmedHeight()) {
            return null;
        }
        Batch batch = loadBatch(height);
        int pageIndex = leafIndex / LockIdPage.MAX_LOCK_IDS;
        MerkleTree subtree = subtrees.getOrLoad(
                batch.leafPages().get(pageIndex).pointer(),
                pointer -> LockLeaf.buildTree(parameters.networkId(), readLeaves(pointer)));
        return new LockProof.BatchInclusion(
                subtree.getPath(leafIndex % LockIdPage.MAX_LOCK_IDS).concat(getUpperPath(batch, pageIndex)),
                batch.confirmedHeader());
    }

    /** Returns the number that the Merkle proof of a leaf states. Requires that batch {@code height} is sealed. */
    public long getLockNumber(long height, int leafIndex) {
        List<PartitionSummary> summaries =
                summaryLists.getOrLoad(height, _ -> readContents(height).summaries());
        long partitionPosition = MerkleTree.computePosition(1, partition, summaries.size());
        return LockNumber.of(
                height,
                MerkleTree.computePosition(
                        partitionPosition, leafIndex, summaries.get(partition).lockCount()));
    }

    public Contents readContents(long height) {
        if (newestContents != null && height == getSealedHeight()) {
            return newestContents;
        }
        ByteReader reader = openBlob(batchPointers.getLong(Math.toIntExact(height)));
        return new Contents(
                BatchHeader.readFrom(reader),
                SealedBatch.readSummaries(reader),
                SnapshotParts.readAll(reader, LeafPage::readFrom),
                reader.readVarint());
    }

    public void visitBlocks(Contents contents, Consumer<ExportBlock> visitor) {
        readBlockPointers(contents).forEach((long pointer) -> visitor.accept(readBlock(pointer)));
    }

    public LongArrayList readBlockPointers(Contents contents) {
        return SnapshotParts.readPointers(openBlob(contents.blockListPointer()));
    }

    public ExportBlock readBlock(long pointer) {
        return ExportBlock.readFrom(openBlob(pointer));
    }

    /** Appends the next batch. */
    public void append(List<PartitionSummary> summaries, List<LeafPage> leafPages, LongArrayList blockPointers) {
        BatchHeader header = SealedBatch.createHeader(parameters, batchPointers.size(), lastHeaderHash, summaries);
        ByteWriter blockList = new ByteWriter();
        SnapshotParts.writePointers(blockList, blockPointers);
        ByteWriter blob = new ByteWriter().write(header).writeList(summaries).writeList(leafPages);
        newestContents = new Contents(header, summaries, List.copyOf(leafPages), history.append(blockList));
        batchPointers.add(history.append(blob.writeVarint(newestContents.blockListPointer())));
        lastHeaderHash = header.computeHash(parameters.networkId());
    }

    public void save(ByteWriter writer) {
        SnapshotParts.writePointers(writer.write(lastHeaderHash), batchPointers);
    }

    public void restore(ByteReader reader) {
        lastHeaderHash = Hash.readFrom(reader);
        batchPointers = SnapshotParts.readPointers(reader);
    }

    private MerklePath getUpperPath(Batch batch, int pageIndex) {
        return batch.pageTree().getPath(pageIndex).concat(batch.partitionTree().getPath(partition));
    }

    private List<LockLeaf> readLeaves(long pointer) {
        return SnapshotParts.readAll(
                new ByteReader(parameters.networkId(), leafBlobs.getOrLoad(pointer, history::read)),
                LockLeaf::readFrom);
    }

    private Batch loadBatch(long height) {
        return batches.getOrLoad(batchPointers.getLong(Math.toIntExact(height)), _ -> {
            NetworkId networkId = parameters.networkId();
            Contents contents = readContents(height);
            return new Batch(
                    SignedHeader.sign(networkId, contents.header(), SignedHeader.Status.SEALED, ledgerKey),
                    SignedHeader.sign(networkId, contents.header(), SignedHeader.Status.CONFIRMED, ledgerKey),
                    contents.summaries(),
                    contents.leafPages(),
                    LeafPage.buildTree(networkId, contents.leafPages()),
                    SealedBatch.buildLockTree(networkId, contents.summaries()),
                    contents.blockListPointer());
        });
    }

    private ByteReader openBlob(long pointer) {
        return new ByteReader(parameters.networkId(), history.read(pointer));
    }
}

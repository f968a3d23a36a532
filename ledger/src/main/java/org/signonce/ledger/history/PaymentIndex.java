package org.signonce.ledger.history;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the blocks that hold the events of a spend ID, a payment ID, a payee or a sender, with blocking, thread-safe operations. Keys
 * are truncated hashes, so a caller filters what it reads. No decision depends on the index, and it can be derived again.
 *
 * <p>A database key for each ID would cost more than settling its payment. So an entry is one word, a hash and the ordinal of its
 * block. Entries collect in memory, and are written as a sorted <i>run</i> with many of them in each key.
 *
 * <pre>
 * IDs    bucket, run, entries
 * feed   hash of payee or sender and kind, position of the last entry's block, run, entries
 * block  0, run, ordinal, position, pointer
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // startKey allocates every buffer.
public final class PaymentIndex implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(PaymentIndex.class);
    private static final Domain KEY_DOMAIN = new Domain("ledger/payment-index");

    /** An index of version 2 has no markers, so it may have lost keys. */
    private static final byte VERSION = 3;

    private static final int POSITION_BYTES = Long.BYTES + Integer.BYTES;
    private static final long ORDINAL_MASK = (1 << 20) - 1;
    private static final long HASH_MASK = ~ORDINAL_MASK;
    private static final long BUCKET_MASK = 0xffffL << 48;

    /** The bits of a payment ID's hash that come from its payee. */
    private static final long PAYEE_MASK = 0xffL << 20;

    private static final int ID_TAG = 1;
    private static final int FEED_TAG = 2;
    private static final int MAX_ENTRIES_PER_KEY = 32;

    /** These bound the memory of a run, and what a restart reads again. */
    private static final int MAX_RUN_BLOCKS = 65_536;

    private static final int MAX_RUN_BATCHES = 4096;

    /** Bounds the memory of one lookup. */
    private static final int MAX_MATCHING_BLOCKS = 32 * PaymentQuery.MAX_EVENTS;

    private static final PaymentEvent.Position START = PaymentEvent.Position.createStartOfBatch(1);

    private final StreamStore store;
    private final NetworkId networkId;
    private final int maxRunEntries;
    private final LongArrayList idEntries = new LongArrayList();

    /** Chains the entries of each bucket, from the newest. A link is an index plus 1. */
    private final int[] bucketLinks = new int[1 << 16];

    private final IntArrayList entryLinks = new IntArrayList();
    private final LongArrayList feedEntries = new LongArrayList();
    private final List<BlockLocation> runBlocks = new ArrayList<>();
    private PaymentEvent.Position runStart = START;
    private PaymentEvent.Position indexedEnd = START;
    private @Nullable SortedKeys keys;
    private long lineage;
    private boolean hasFailed;
    private boolean isClosed;

    @FunctionalInterface
    private interface KeysCall {
        byte @Nullable [] call(SortedKeys open) throws IOException;
    }

    public PaymentIndex(StreamStore store) {
        this.store = store;
        networkId = store.getSetup().networkId();
        // Large runs save nothing in memory.
        maxRunEntries = isPersistent() ? 1 << 20 : 32;
    }

    /** Returns false for a disk without a path, on which the index is empty at each start. */
    public boolean isPersistent() {
        return store.getLocalDisk().getPath() != null;
    }

    /**
     * Opens the index and returns the position of the first block that it lacks. It is emptied if it is damaged, or does not
     * belong to a history of {@code historyLineage} that ends at {@code historyEnd}.
     */
    public synchronized PaymentEvent.Position open(long historyLineage, PaymentEvent.Position historyEnd)
            throws IOException {
        clearRun(START);
        indexedEnd = START;
        runStart = readStoredEnd(historyLineage, historyEnd);
        indexedEnd = runStart;
        return runStart;
    }

    private PaymentEvent.Position readStoredEnd(long historyLineage, PaymentEvent.Position historyEnd)
            throws IOException {
        lineage = historyLineage;
        try {
            openKeys(/* discardsContent= */ false);
        } catch (IOException exception) {
            // An absent archive fails this call too, and so keeps its index.
            openKeys(/* discardsContent= */ true);
            LOGGER.warn("building the payment index again: {}", exception.getMessage());
        }
        byte[] label = callKeys(SortedKeys::readLabel);
        if (label == null) {
            return START;
        }
        var fields = new ByteReader(networkId, label);
        if (fields.readByte() == VERSION && fields.readLong() == lineage) {
            PaymentEvent.Position end = PaymentEvent.Position.readFrom(fields);
            if (!historyEnd.isBefore(end)) {
                return end;
            }
        }
        openKeys(/* discardsContent= */ true);
        return START;
    }

    /** Adds the next block. One that is already in the run is ignored. */
    public synchronized void addBlock(BlockLocation block, List<PaymentEvent> events) {
        if (events.isEmpty()
                || (!runBlocks.isEmpty() && !runBlocks.getLast().getEnd().isBefore(block.getEnd()))) {
            return;
        }
        int ordinal = runBlocks.size();
        runBlocks.add(block);
        LongOpenHashSet feedHashes = new LongOpenHashSet();
        for (PaymentEvent event : events) {
            Spend spend = event.spend();
            addIdEntry((spend.id().word0() & HASH_MASK) | ordinal);
            if (spend.isMerchantPayment()) {
                long payeeHash = computePayeeHash(spend.payee().key());
                addIdEntry(computePaymentHash(spend.paymentId(), payeeHash) | ordinal);
                long feedHash = computeFeedHash(payeeHash, event.kind());
                if (feedHashes.add(feedHash)) {
                    feedEntries.add(feedHash | ordinal);
                }
            }
            if (TransferQuery.isPaidTransfer(event)) {
                long feedHash = computeSenderFeedHash(spend.owner(), event.kind());
                if (feedHashes.add(feedHash)) {
                    feedEntries.add(feedHash | ordinal);
                }
            }
        }
    }

    /** States that all blocks before {@code end} are added, and writes the run if it is due. */
    public synchronized void advanceTo(PaymentEvent.Position end) throws IOException {
        requireKeys();
        indexedEnd = end;
        if (idEntries.size() >= maxRunEntries
                || runBlocks.size() >= MAX_RUN_BLOCKS
                || end.height() - runStart.height() >= MAX_RUN_BATCHES) {
            writeRun();
            clearRun(end);
        }
    }

    /** Returns the blocks that may hold an event that {@code query} selects, oldest first: at least all before {@code end}. */
    public synchronized List<BlockLocation> findBlocks(PaymentQuery query, PaymentEvent.Position end)
            throws IOException {
        requireIndexed(end);
        Set<BlockLocation> blocks = new TreeSet<>(Comparator.comparing(BlockLocation::getEnd));
        for (Hash spendId : query.spendIds()) {
            collectBlocks(spendId.word0(), HASH_MASK, blocks);
        }
        PublicKey payee = query.payee();
        for (PaymentId paymentId : query.paymentIds()) {
            collectBlocks(
                    computePaymentHash(paymentId, payee == null ? 0 : computePayeeHash(payee)),
                    payee == null ? HASH_MASK & ~PAYEE_MASK : HASH_MASK,
                    blocks);
        }
        if (blocks.size() == MAX_MATCHING_BLOCKS) {
            throw new IOException("the query matches at least %d blocks".formatted(MAX_MATCHING_BLOCKS));
        }
        return List.copyOf(blocks);
    }

    /** Returns the oldest block from that of {@code start} on that may hold an event of {@code payee} and {@code kind}. */
    public synchronized @Nullable BlockLocation findFeedBlock(
            PublicKey payee, PaymentEvent.Kind kind, PaymentEvent.Position start, PaymentEvent.Position end)
            throws IOException {
        return findNextBlock(computeFeedHash(computePayeeHash(payee), kind), start, end);
    }

    /** Like {@link #findFeedBlock}, for the paid spends of {@code owner}. */
    public synchronized @Nullable BlockLocation findTransferBlock(
            PublicKey owner, PaymentEvent.Kind kind, PaymentEvent.Position start, PaymentEvent.Position end)
            throws IOException {
        return findNextBlock(computeSenderFeedHash(owner, kind), start, end);
    }

    private @Nullable BlockLocation findNextBlock(long hash, PaymentEvent.Position start, PaymentEvent.Position end)
            throws IOException {
        requireIndexed(end);
        byte[] key = findCeiling(
                putPosition(startKey(hash | FEED_TAG, POSITION_BYTES), start).array());
        if (key != null) {
            return searchFeedKey(key, start);
        }
        int firstIndex = 0;
        for (int endIndex = feedEntries.size(); firstIndex < endIndex; ) {
            int middle = (firstIndex + endIndex) >>> 1;
            if (start.isBefore(getRunBlock(feedEntries.getLong(middle)).getEnd())) {
                endIndex = middle;
            } else {
                firstIndex = middle + 1;
            }
        }
        for (int index = firstIndex; index < feedEntries.size(); index++) {
            if ((feedEntries.getLong(index) & HASH_MASK) == hash) {
                return getRunBlock(feedEntries.getLong(index));
            }
        }
        return null;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        closeKeys();
    }

    /** The index may have been opened again since a query waited for it. */
    private void requireIndexed(PaymentEvent.Position end) throws IOException {
        if (indexedEnd.isBefore(end)) {
            throw new IOException("the payment index ends at %s, before %s".formatted(indexedEnd, end));
        }
    }

    private void writeRun() throws IOException {
        long runId = runBlocks.isEmpty() ? 0 : runBlocks.getFirst().pointer();
        List<byte[]> runKeys = new ArrayList<>();
        for (BlockLocation block : runBlocks) {
            ByteBuffer key = startBlockKey(runId, runKeys.size());
            runKeys.add(putPosition(key, block.getPosition(0))
                    .putLong(block.pointer())
                    .array());
        }
        packEntries(
                idEntries,
                BUCKET_MASK,
                last -> startKey((last & BUCKET_MASK) | ID_TAG, Long.BYTES).putLong(runId),
                runKeys);
        packEntries(
                feedEntries,
                HASH_MASK,
                last -> putPosition(
                                startKey((last & HASH_MASK) | FEED_TAG, POSITION_BYTES + Long.BYTES),
                                getRunBlock(last).getPosition(0))
                        .putLong(runId),
                runKeys);
        byte[] label = new ByteWriter()
                .writeByte(VERSION)
                .writeLong(lineage)
                .write(indexedEnd)
                .toByteArray();
        callKeys(open -> {
            open.addAll(runKeys, label);
            return null;
        });
    }

    /** Sorts {@code entries}, and appends keys for each group with equal bits in {@code groupMask}. A key's last entry gives its head. */
    private static void packEntries(
            LongArrayList entries, long groupMask, LongFunction<ByteBuffer> heads, List<byte[]> output) {
        long[] words = entries.elements();
        Arrays.sort(words, 0, entries.size());
        for (int start = 0, end = 1; start < entries.size(); end++) {
            if (end == entries.size()
                    || end - start == MAX_ENTRIES_PER_KEY
                    || ((words[start] ^ words[end]) & groupMask) != 0) {
                ByteBuffer head = heads.apply(words[end - 1]).flip();
                ByteBuffer key = ByteBuffer.allocate(head.remaining() + (end - start) * Long.BYTES)
                        .put(head);
                key.asLongBuffer().put(words, start, end - start);
                output.add(key.array());
                start = end;
            }
        }
    }

    private void clearRun(PaymentEvent.Position start) {
        idEntries.clear();
        entryLinks.clear();
        Arrays.fill(bucketLinks, 0);
        feedEntries.clear();
        runBlocks.clear();
        runStart = start;
    }

    private void collectBlocks(long hash, long mask, Set<BlockLocation> blocks) throws IOException {
        callKeys(open -> {
            open.visitKeys(startKey((hash & BUCKET_MASK) | ID_TAG, 0).array(), key -> {
                ByteBuffer fields = ByteBuffer.wrap(key).position(SortedKeys.PREFIX_BYTES);
                for (long runId = fields.getLong(); fields.hasRemaining(); ) {
                    long entry = fields.getLong();
                    if (((entry ^ hash) & mask) == 0 && blocks.size() < MAX_MATCHING_BLOCKS) {
                        blocks.add(readBlock(runId, entry));
                    }
                }
            });
            return null;
        });
        for (int link = bucketLinks[getBucket(hash)]; link != 0; link = entryLinks.getInt(link - 1)) {
            long entry = idEntries.getLong(link - 1);
            if (((entry ^ hash) & mask) == 0 && blocks.size() < MAX_MATCHING_BLOCKS) {
                blocks.add(getRunBlock(entry));
            }
        }
    }

    private void addIdEntry(long entry) {
        idEntries.add(entry);
        entryLinks.add(bucketLinks[getBucket(entry)]);
        bucketLinks[getBucket(entry)] = idEntries.size();
    }

    private static int getBucket(long hash) {
        return (int) (hash >>> Long.numberOfTrailingZeros(BUCKET_MASK));
    }

    /** Requires that the last block of {@code key} is not before {@code start}. */
    private BlockLocation searchFeedKey(byte[] key, PaymentEvent.Position start) throws IOException {
        ByteBuffer fields = ByteBuffer.wrap(key).position(SortedKeys.PREFIX_BYTES + POSITION_BYTES);
        long runId = fields.getLong();
        LongBuffer entries = fields.asLongBuffer();
        int firstIndex = 0;
        for (int lastIndex = entries.limit() - 1; firstIndex < lastIndex; ) {
            int middle = (firstIndex + lastIndex) >>> 1;
            if (start.isBefore(readBlock(runId, entries.get(middle)).getEnd())) {
                lastIndex = middle;
            } else {
                firstIndex = middle + 1;
            }
        }
        return readBlock(runId, entries.get(firstIndex));
    }

    private BlockLocation getRunBlock(long entry) {
        return runBlocks.get((int) (entry & ORDINAL_MASK));
    }

    private BlockLocation readBlock(long runId, long entry) throws IOException {
        ByteBuffer head = startBlockKey(runId, (int) (entry & ORDINAL_MASK));
        ByteBuffer fields = ByteBuffer.wrap(Objects.requireNonNull(findCeiling(head.array())))
                .position(head.position());
        return new BlockLocation(fields.getLong(), fields.getInt(), fields.getLong());
    }

    private byte @Nullable [] findCeiling(byte[] key) throws IOException {
        return callKeys(open -> open.findCeiling(key));
    }

    /** After an error, every call fails until the next {@link #open}. */
    private synchronized byte @Nullable [] callKeys(KeysCall call) throws IOException {
        try {
            return call.call(requireKeys());
        } catch (IOException exception) {
            hasFailed = true;
            closeKeys();
            throw exception;
        }
    }

    private SortedKeys requireKeys() throws IOException {
        if (keys == null) {
            throw new IOException("the payment index is not open");
        }
        return keys;
    }

    private void openKeys(boolean discardsContent) throws IOException {
        closeKeys();
        if (isClosed) {
            throw new IOException("the payment index is closed");
        }
        String dataDirectory = store.getLocalDisk().getPath();
        // Like the history, the index grows in the archive if there is one.
        String path = String.format(
                Locale.ROOT,
                "%s/payment-index-%016x-%d",
                store.getDisks().getLast().getPath(),
                networkId.value().word0(),
                store.getSetup().partition());
        keys = dataDirectory == null ? new MemoryKeys() : RocksKeys.openUnsynced(dataDirectory, path, discardsContent);
        if (hasFailed) {
            callKeys(open -> {
                open.verify();
                return null;
            });
            hasFailed = false;
        }
    }

    private void closeKeys() {
        if (keys != null) {
            keys.close();
            keys = null;
        }
    }

    private long computePayeeHash(PublicKey payee) {
        return networkId.hash(KEY_DOMAIN, payee.point()).word0();
    }

    /** The complement separates a key's sent transfers from its received payments. */
    private long computeSenderFeedHash(PublicKey owner, PaymentEvent.Kind kind) {
        return computeFeedHash(~computePayeeHash(owner), kind);
    }

    private static long computePaymentHash(PaymentId id, long payeeHash) {
        long hash = HashCommon.murmurHash3(
                HashCommon.murmurHash3(HashCommon.murmurHash3(id.terminalId()) + id.nonceHigh()) + id.nonceLow());
        return (hash & HASH_MASK & ~PAYEE_MASK) | (payeeHash & PAYEE_MASK);
    }

    private static long computeFeedHash(long payeeHash, PaymentEvent.Kind kind) {
        return HashCommon.murmurHash3(payeeHash + kind.getId()) & HASH_MASK;
    }

    private static ByteBuffer startKey(long prefix, int suffixBytes) {
        return ByteBuffer.allocate(SortedKeys.PREFIX_BYTES + suffixBytes).putLong(prefix);
    }

    private static ByteBuffer startBlockKey(long runId, int ordinal) {
        return startKey(0, 2 * Long.BYTES + Integer.BYTES + POSITION_BYTES)
                .putLong(runId)
                .putInt(ordinal);
    }

    private static ByteBuffer putPosition(ByteBuffer key, PaymentEvent.Position position) {
        return key.putLong(position.height()).putInt(position.blockIndex());
    }
}

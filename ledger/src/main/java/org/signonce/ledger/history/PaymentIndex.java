package org.signonce.ledger.history;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Finds the blocks that hold the events of a spend ID, a payment ID or a payee, with blocking, thread-safe operations. Keys
 * are truncated hashes, so a caller filters what it reads. No decision depends on the index, and it can be derived again.
 *
 * <pre>
 * spend ID    first word, pointer
 * payment ID  hash, payee's hash (4 bytes), pointer
 * feed        payee's hash + kind, height, block index, pointer
 * block       0, pointer, height, block index
 * </pre>
 */
@SuppressWarnings("ByteBufferBackingArray") // startKey allocates every buffer.
public final class PaymentIndex implements Closeable {
    private static final Domain KEY_DOMAIN = new Domain("ledger/payment-index");
    private static final byte VERSION = 1;
    private static final int POINTER_BYTES = 7;
    private static final int LOCATION_BYTES = Long.BYTES + Integer.BYTES + POINTER_BYTES;
    private static final PaymentEvent.Position START = PaymentEvent.Position.createStartOfBatch(1);

    private final StreamStore store;
    private final NetworkId networkId;
    private @Nullable SortedKeys keys;
    private long lineage;
    private boolean isCorrupt;
    private boolean isClosed;

    @FunctionalInterface
    private interface KeysCall {
        byte @Nullable [] call(SortedKeys open) throws IOException;
    }

    public PaymentIndex(StreamStore store) {
        this.store = store;
        networkId = store.getSetup().networkId();
    }

    /** Returns false for a disk without a path, on which the index is empty at each start. */
    public boolean isPersistent() {
        return store.getLocalDisk().getPath() != null;
    }

    /**
     * Opens the index and returns the position of the first block that it lacks. It is emptied if it is corrupt, or does not
     * belong to a history of {@code historyLineage} that ends at {@code historyEnd}.
     */
    public synchronized PaymentEvent.Position open(long historyLineage, PaymentEvent.Position historyEnd)
            throws IOException {
        lineage = historyLineage;
        openKeys(isCorrupt);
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

    /** Appends the keys of a block's {@code events} to {@code output}. Does not block. */
    public void collectKeys(BlockLocation block, List<PaymentEvent> events, List<byte[]> output) {
        if (events.isEmpty()) {
            return;
        }
        output.add(putPosition(putPointer(startKey(0, LOCATION_BYTES), block.pointer()), block.getPosition(0))
                .array());
        Map<PublicKey, Long> payeeHashes = new HashMap<>();
        LongOpenHashSet feedPrefixes = new LongOpenHashSet();
        for (PaymentEvent event : events) {
            Spend spend = event.spend();
            output.add(putPointer(startKey(spend.id().word0(), POINTER_BYTES), block.pointer())
                    .array());
            if (spend.isMerchantPayment()) {
                long payeeHash = payeeHashes.computeIfAbsent(spend.payee().key(), this::computeHash);
                ByteBuffer key = startKey(computeHash(spend.paymentId()), Integer.BYTES + POINTER_BYTES);
                output.add(
                        putPointer(key.putInt((int) payeeHash), block.pointer()).array());
                feedPrefixes.add(payeeHash + event.kind().getId());
            }
        }
        feedPrefixes.forEach((long prefix) -> output.add(
                putPointer(putPosition(startKey(prefix, LOCATION_BYTES), block.getPosition(0)), block.pointer())
                        .array()));
    }

    /** Adds {@code newKeys}, which complete the index up to {@code end}. */
    public void addKeys(List<byte[]> newKeys, PaymentEvent.Position end) throws IOException {
        // Sorted keys cause fewer cache misses in the write buffer.
        newKeys.sort(Arrays::compareUnsigned);
        callKeys(open -> {
            open.addAll(
                    newKeys,
                    new ByteWriter()
                            .writeByte(VERSION)
                            .writeLong(lineage)
                            .write(end)
                            .toByteArray());
            return null;
        });
    }

    /** Returns the blocks that may hold an event that {@code query} selects, oldest first. */
    public List<BlockLocation> findBlocks(PaymentQuery query) throws IOException {
        Set<Long> pointers = new TreeSet<>();
        for (Hash spendId : query.spendIds()) {
            collectPointers(startKey(spendId.word0(), 0).array(), POINTER_BYTES, pointers);
        }
        PublicKey payee = query.payee();
        for (PaymentId paymentId : query.paymentIds()) {
            ByteBuffer prefix = payee == null
                    ? startKey(computeHash(paymentId), 0)
                    : startKey(computeHash(paymentId), Integer.BYTES).putInt((int) computeHash(payee));
            collectPointers(prefix.array(), Integer.BYTES + POINTER_BYTES, pointers);
        }
        List<BlockLocation> blocks = new ArrayList<>();
        for (long pointer : pointers) {
            byte[] key = Objects.requireNonNull(
                    findCeiling(putPointer(startKey(0, POINTER_BYTES), pointer).array()));
            ByteBuffer fields = ByteBuffer.wrap(key).position(SortedKeys.PREFIX_BYTES + POINTER_BYTES);
            blocks.add(new BlockLocation(fields.getLong(), fields.getInt(), pointer));
        }
        return blocks;
    }

    /** Returns the oldest block from that of {@code start} on that may hold an event of {@code payee} and {@code kind}. */
    public @Nullable BlockLocation findFeedBlock(PublicKey payee, PaymentEvent.Kind kind, PaymentEvent.Position start)
            throws IOException {
        byte[] key = findCeiling(putPosition(startKey(computeHash(payee) + kind.getId(), LOCATION_BYTES), start)
                .array());
        // The prefix of a key of another type can collide with this one.
        while (key != null && key.length != SortedKeys.PREFIX_BYTES + LOCATION_BYTES) {
            key = findSuccessor(key);
        }
        if (key == null) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(key).position(SortedKeys.PREFIX_BYTES);
        return new BlockLocation(fields.getLong(), fields.getInt(), getLastPointer(key));
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        closeKeys();
    }

    private void collectPointers(byte[] prefix, int suffixBytes, Set<Long> pointers) throws IOException {
        byte[] key = findCeiling(prefix);
        while (key != null
                && pointers.size() < PaymentQuery.MAX_EVENTS
                && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)) {
            if (key.length == SortedKeys.PREFIX_BYTES + suffixBytes) {
                pointers.add(getLastPointer(key));
            }
            key = findSuccessor(key);
        }
    }

    private byte @Nullable [] findSuccessor(byte[] key) throws IOException {
        return findCeiling(Arrays.copyOf(key, key.length + 1));
    }

    private byte @Nullable [] findCeiling(byte[] key) throws IOException {
        return callKeys(open -> open.findCeiling(key));
    }

    /** After an error, every call fails until the next {@link #open}. */
    private synchronized byte @Nullable [] callKeys(KeysCall call) throws IOException {
        if (keys == null) {
            throw new IOException("the payment index is not open");
        }
        try {
            return call.call(keys);
        } catch (IOException exception) {
            isCorrupt = RocksKeys.isCorruption(exception);
            closeKeys();
            throw exception;
        }
    }

    private void openKeys(boolean discardsContent) throws IOException {
        closeKeys();
        if (isClosed) {
            throw new IOException("the payment index is closed");
        }
        String dataDirectory = store.getLocalDisk().getPath();
        // Like the history, the index grows in the archive if there is one.
        String path = "%s/payment-index-%016x-%d"
                .formatted(
                        store.getDisks().getLast().getPath(),
                        networkId.value().word0(),
                        store.getSetup().partition());
        try {
            keys = dataDirectory == null
                    ? new MemoryKeys()
                    : RocksKeys.openUnsynced(dataDirectory, path, discardsContent);
            isCorrupt = false;
        } catch (IOException exception) {
            isCorrupt |= RocksKeys.isCorruption(exception);
            throw exception;
        }
    }

    private void closeKeys() {
        if (keys != null) {
            keys.close();
            keys = null;
        }
    }

    private long computeHash(Encodable value) {
        return networkId.hash(KEY_DOMAIN, value).word0();
    }

    private static ByteBuffer startKey(long prefix, int suffixBytes) {
        return ByteBuffer.allocate(SortedKeys.PREFIX_BYTES + suffixBytes).putLong(prefix);
    }

    private static ByteBuffer putPosition(ByteBuffer key, PaymentEvent.Position position) {
        return key.putLong(position.height()).putInt(position.blockIndex());
    }

    private static ByteBuffer putPointer(ByteBuffer key, long pointer) {
        return key.put((byte) (pointer >>> 48))
                .putShort((short) (pointer >>> 32))
                .putInt((int) pointer);
    }

    private static long getLastPointer(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES) & (-1L >>> Byte.SIZE);
    }
}

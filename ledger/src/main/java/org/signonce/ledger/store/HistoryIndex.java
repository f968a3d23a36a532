package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * A hash map in the history file whose memory use is fixed. Each bucket is a chain of blobs from newest to oldest, and
 * memory holds only its head and a 16-bit Bloom filter, which answers most lookups of absent keys.
 */
public final class HistoryIndex {
    /** Separates the key spaces, so that a client cannot read one kind of value as another. */
    public enum Kind {
        OPERATION(1),
        CLOSED_LOCK(2),
        SPEND_ANNOTATION(3),
        EVIDENCE(4),
        REFUND(5);

        private final int id;

        Kind(int id) {
            this.id = id;
        }
    }

    private static final int POINTER_BITS = 48;
    private static final long POINTER_MASK = (1L << POINTER_BITS) - 1;

    private final NetworkId networkId;
    private final HistoryFile history;
    private final LongTable buckets = new LongTable(1);
    private int bucketCount;
    private long seed;

    public HistoryIndex(NetworkId networkId, HistoryFile history, int bucketCount, long seed) {
        this.networkId = networkId;
        this.history = history;
        this.bucketCount = bucketCount;
        this.seed = seed;
    }

    /** Adds or replaces the value of {@code key}. */
    public void put(Kind kind, Hash key, Encodable value) {
        long hash = HashCommon.murmurHash3(key.word0() ^ seed);
        long bucket = buckets.get(getBucketIndex(hash), 0);
        ByteWriter blob = new ByteWriter()
                .writeVarint(bucket & POINTER_MASK)
                .writeByte(kind.id)
                .write(key)
                .write(value);
        long pointer = history.append(blob);
        buckets.set(getBucketIndex(hash), 0, (bucket & ~POINTER_MASK) | getFilterBit(hash) | pointer);
    }

    public <T> @Nullable T find(Kind kind, Hash key, Function<ByteReader, T> valueReader) {
        return find(kind, key.word0(), key::equals, valueReader);
    }

    /** Finds a value by the first 128 bits of its key. */
    public <T> @Nullable T findByPrefix(Kind kind, long word0, long word1, Function<ByteReader, T> valueReader) {
        return find(kind, word0, key -> key.word0() == word0 && key.word1() == word1, valueReader);
    }

    private <T> @Nullable T find(
            Kind kind, long word0, Predicate<Hash> keyFilter, Function<ByteReader, T> valueReader) {
        long hash = HashCommon.murmurHash3(word0 ^ seed);
        long bucket = buckets.get(getBucketIndex(hash), 0);
        long pointer = (bucket & getFilterBit(hash)) == 0 ? HistoryFile.NULL_POINTER : bucket & POINTER_MASK;
        while (pointer != HistoryFile.NULL_POINTER) {
            ByteReader reader = new ByteReader(networkId, history.read(pointer));
            pointer = reader.readVarint();
            if (reader.readByte() == kind.id && keyFilter.test(Hash.readFrom(reader))) {
                return valueReader.apply(reader);
            }
        }
        return null;
    }

    public LongTable getTable() {
        return buckets;
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(bucketCount).writeLong(seed);
    }

    public void restore(ByteReader reader) {
        bucketCount = SnapshotParts.readInt(reader);
        seed = reader.readLong();
    }

    private int getBucketIndex(long hash) {
        return (int) ((hash >>> 4) % bucketCount);
    }

    private static long getFilterBit(long hash) {
        return 1L << (POINTER_BITS + (int) (hash & 15));
    }
}

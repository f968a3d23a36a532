package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.PointerQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * A map whose entries are blobs of the history. The {@link PointerIndex} locates those that a snapshot covers, and memory the
 * newer ones, so a crash never leaves an entry on disk that the log does not justify.
 */
public final class HistoryIndex {
    /** Separates the key spaces, so that a client cannot read one kind of value as another. */
    public enum Kind {
        OPERATION(1),
        CLOSED_LOCK(2),
        SPEND_ANNOTATION(3),
        NOTE(20),
        ACCOUNT_WITH_NOTES(21),
        VOIDED_TAP(22),
        VOIDED_INPUT(23),
        RETURNED_TAP(24),
        REGISTERED_TRANSFER(31),
        SUPPLY_CHANGE(40),
        CLOSED_HOLD(28),
        RECOVERY_KEY(50),
        EVIDENCE(4),
        REFUND(5),
        CLAIMED_INPUT(7),
        CERTIFIED_LOCK(6);

        private final int id;

        Kind(int id) {
            this.id = id;
        }
    }

    /** The entries since one snapshot: the newest of each key hash, and the previous one of each that has one. */
    private record Generation(
            HistoryExtent start, Long2LongOpenHashMap pointersByHash, Long2LongOpenHashMap previousPointers) {}

    /** The open generation, and the one whose snapshot is being written or indexed. */
    private static final int MAX_GENERATION_COUNT = 2;

    private final NetworkId networkId;
    private final HistoryFile history;
    private final long seed;

    /** From newest to oldest. */
    private final List<Generation> generations = new ArrayList<>();

    /** @param seed a secret, so that nobody can choose keys that share a probe sequence */
    public HistoryIndex(NetworkId networkId, HistoryFile history, long seed) {
        this.networkId = networkId;
        this.history = history;
        this.seed = seed;
        startGeneration();
    }

    /** Adds or replaces the value of {@code key}. */
    public void put(Kind kind, Hash key, Encodable value) {
        long keyHash = computeKeyHash(kind.id, key.word0());
        // Earlier releases chained entries through the first field.
        long pointer = history.append(new ByteWriter()
                .writeVarint(HistoryFile.NULL_POINTER)
                .writeByte(kind.id)
                .write(key)
                .write(value));
        long previousPointer = generations.getFirst().pointersByHash().put(mixHash(keyHash), pointer);
        if (previousPointer != HistoryFile.NULL_POINTER) {
            generations.getFirst().previousPointers().put(pointer, previousPointer);
        }
        history.appendKey(keyHash, pointer);
    }

    public <T> @Nullable T find(Kind kind, Hash key, Function<ByteReader, T> valueReader) {
        return find(kind, key.word0(), key::equals, valueReader);
    }

    /** Returns the current value of {@code key} and those that it has replaced, newest first. */
    public <T> List<T> listValues(Kind kind, Hash key, int maxCount, Function<ByteReader, T> valueReader) {
        return findValues(kind, key.word0(), key::equals, maxCount).stream()
                .map(valueReader)
                .toList();
    }

    /** Returns the value of the first of {@code keys} that has one. */
    public <T> @Nullable T findFirst(Kind kind, List<Hash> keys, Function<ByteReader, T> valueReader) {
        for (Hash key : keys) {
            T value = find(kind, key, valueReader);
            if (value != null) {
                return value;
            }
        }
        return null;
    }

    /** Finds a value by the first 128 bits of its key. */
    public <T> @Nullable T findByPrefix(Kind kind, long word0, long word1, Function<ByteReader, T> valueReader) {
        return find(kind, word0, key -> key.word0() == word0 && key.word1() == word1, valueReader);
    }

    /** Returns whether two different keys start with these 128 bits. */
    public boolean isPrefixAmbiguous(Kind kind, long word0, long word1) {
        Hash newestKey = findByPrefix(
                kind,
                word0,
                word1,
                reader -> Hash.CODEC.decode(networkId, reader.copySince(reader.getPosition() - Hash.BYTES)));
        Predicate<Hash> isOtherKey = key -> key.word0() == word0 && key.word1() == word1 && !key.equals(newestKey);
        return newestKey != null && find(kind, word0, isOtherKey, reader -> reader) != null;
    }

    /** Loads what {@link #find} will read. */
    public void prefetch(Kind kind, Hash key) {
        find(kind, key, reader -> reader);
    }

    /** Call this as a snapshot starts, which requires that the previous one is durable. */
    public void startGeneration() {
        generations.addFirst(
                new Generation(history.getExtent(), new Long2LongOpenHashMap(), new Long2LongOpenHashMap()));
        if (generations.size() > MAX_GENERATION_COUNT) {
            generations.removeLast();
        }
    }

    /** Frees the entries that are in the first {@code indexedKeyBytes} of the key stream. */
    public void forgetIndexed(long indexedKeyBytes) {
        if (generations.size() > 1 && generations.getFirst().start().keyBytes() <= indexedKeyBytes) {
            generations.removeLast();
        }
    }

    /** Like {@link #forgetIndexed}, for a state that takes no snapshots. */
    public void rotateGenerations(long indexedKeyBytes) {
        forgetIndexed(indexedKeyBytes);
        if (generations.size() < MAX_GENERATION_COUNT) {
            startGeneration();
        }
    }

    static long computeKeyHash(int kindId, long word0) {
        return word0 + kindId;
    }

    private <T> @Nullable T find(
            Kind kind, long word0, Predicate<Hash> keyFilter, Function<ByteReader, T> valueReader) {
        List<ByteReader> values = findValues(kind, word0, keyFilter, 1);
        return values.isEmpty() ? null : valueReader.apply(values.getFirst());
    }

    private List<ByteReader> findValues(Kind kind, long word0, Predicate<Hash> keyFilter, int maxCount) {
        long keyHash = computeKeyHash(kind.id, word0);
        Predicate<ByteReader> hasKey = reader -> {
            reader.readVarint();
            return reader.readByte() == kind.id && keyFilter.test(Hash.readFrom(reader));
        };
        List<ByteReader> values = new ArrayList<>();
        for (Generation generation : generations) {
            long pointer = generation.pointersByHash().get(mixHash(keyHash));
            while (pointer != HistoryFile.NULL_POINTER && values.size() < maxCount) {
                ByteReader reader = new ByteReader(networkId, history.read(pointer));
                pointer = generation.previousPointers().get(pointer);
                if (hasKey.test(reader)) {
                    values.add(reader);
                }
            }
        }
        HistoryExtent indexed = generations.getLast().start();
        int remainingCount = maxCount - values.size();
        if (remainingCount > 0 && indexed.keyBytes() > 0) {
            values.addAll(history.lookUp(source -> findIndexed(source, indexed, keyHash, hasKey, remainingCount)));
        }
        return values;
    }

    private List<ByteReader> findIndexed(
            HistorySource source, HistoryExtent indexed, long keyHash, Predicate<ByteReader> hasKey, int maxCount) {
        List<ByteReader> values = new ArrayList<>();
        long maxPointer = indexed.historyBytes();
        while (values.size() < maxCount) {
            long pointer =
                    source.findPointer(new PointerQuery(indexed.lineage(), indexed.keyBytes(), keyHash, maxPointer));
            if (pointer == HistoryFile.NULL_POINTER) {
                break;
            }
            ByteReader reader = new ByteReader(networkId, source.readBlob(pointer));
            if (hasKey.test(reader)) {
                values.add(reader);
            }
            maxPointer = pointer - 1;
        }
        return values;
    }

    private long mixHash(long keyHash) {
        return HashCommon.murmurHash3(keyHash ^ seed);
    }
}

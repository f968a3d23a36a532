package org.signonce.ledger.state.spend;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.crypto.Hash;

/**
 * The most recently spent coins of the committees whose guarantors follow the ledger. It is in no snapshot and affects no
 * decision. Positions depend only on the log, so a replay restores them.
 */
public final class SpendFeed {
    /** 40 MiB, and 26 s of a partition that settles 20,000 spends a second. */
    static final int MAX_RANGES = 1 << 19;

    private static final int CHUNK_RANGES = 1 << 12;
    private static final int MAX_SCANNED_RANGES = 1 << 16;

    private static final int PARTITION_KEY = 0;
    private static final int LOCK_ID = 1;
    private static final int SPEND_ID = 3;
    private static final int FALLBACK_TIME = 7;
    private static final int START = 8;
    private static final int END = 9;
    private static final int STRIDE = 10;

    /** Consecutive ranges of one batch. */
    private static final class Chunk {
        final SpendFeedPosition start;
        long[] words = new long[4 * STRIDE];
        int rangeCount;

        Chunk(SpendFeedPosition start) {
            this.start = start;
        }

        SpendFeedPosition getPosition(int rangeIndex) {
            return new SpendFeedPosition(start.height(), start.index() + rangeIndex);
        }

        SettledRange getRange(int rangeIndex) {
            int base = rangeIndex * STRIDE;
            return new SettledRange(
                    new Hash(
                            words[base + SPEND_ID],
                            words[base + SPEND_ID + 1],
                            words[base + SPEND_ID + 2],
                            words[base + SPEND_ID + 3]),
                    new LockReference(words[base + PARTITION_KEY], words[base + LOCK_ID], words[base + LOCK_ID + 1]),
                    words[base + FALLBACK_TIME],
                    words[base + START],
                    words[base + END]);
        }
    }

    private final LongSupplier openHeight;
    private final IntFunction<@Nullable Committee> committees;
    private final NavigableMap<SpendFeedPosition, Chunk> chunks = new TreeMap<>();

    private SpendFeedPosition start = SpendFeedPosition.START;
    private Chunk lastChunk = new Chunk(SpendFeedPosition.START);
    private int rangeCount;

    public SpendFeed(OpenBatch batch, RegistryReplica registry) {
        this(batch::getHeight, committeeId -> registry.getCommitteesById().get(committeeId));
    }

    SpendFeed(LongSupplier openHeight, IntFunction<@Nullable Committee> committees) {
        this.openHeight = openHeight;
        this.committees = committees;
    }

    /** Returns the earliest position from which the feed is complete. */
    public SpendFeedPosition getStart() {
        return start;
    }

    public SpendFeedPosition getEnd() {
        return lastChunk.start.height() == openHeight.getAsLong()
                ? lastChunk.getPosition(lastChunk.rangeCount)
                : new SpendFeedPosition(openHeight.getAsLong(), 0);
    }

    /**
     * Adds up to a page of the ranges from {@code position} on whose partition key passes {@code keyFilter} to {@code
     * output}, and returns the position at which to continue.
     */
    public SpendFeedPosition read(SpendFeedPosition position, LongPredicate keyFilter, List<SettledRange> output) {
        int scannedCount = 0;
        for (Chunk chunk : chunks.tailMap(Objects.requireNonNullElse(chunks.floorKey(position), position))
                .values()) {
            int firstIndex = chunk.start.height() < position.height()
                    ? chunk.rangeCount
                    : chunk.start.isBefore(position)
                            ? (int) Math.min(chunk.rangeCount, position.index() - chunk.start.index())
                            : 0;
            for (int index = firstIndex; index < chunk.rangeCount; index++) {
                if (output.size() == SpendFeedPage.MAX_RANGES || scannedCount++ == MAX_SCANNED_RANGES) {
                    return chunk.getPosition(index);
                }
                if (keyFilter.test(chunk.words[index * STRIDE + PARTITION_KEY])) {
                    output.add(chunk.getRange(index));
                }
            }
        }
        return position.max(getEnd());
    }

    /** Records that the spend or release {@code spendId} has consumed {@code coins} of a lock with {@code terms}. */
    void add(long partitionKey, Hash spendId, Input coins, LockTerms terms) {
        Committee committee = committees.apply(terms.committeeId());
        if (committee == null || !SpendFeedMethods.isFollowed(committee)) {
            return;
        }
        if (lastChunk.start.height() != openHeight.getAsLong() || lastChunk.rangeCount == CHUNK_RANGES) {
            addChunk();
        }
        int base = lastChunk.rangeCount++ * STRIDE;
        if (base == lastChunk.words.length) {
            lastChunk.words = Arrays.copyOf(lastChunk.words, 4 * base);
        }
        long[] words = lastChunk.words;
        words[base + PARTITION_KEY] = partitionKey;
        words[base + LOCK_ID] = coins.lockId().word0();
        words[base + LOCK_ID + 1] = coins.lockId().word1();
        words[base + SPEND_ID] = spendId.word0();
        words[base + SPEND_ID + 1] = spendId.word1();
        words[base + SPEND_ID + 2] = spendId.word2();
        words[base + SPEND_ID + 3] = spendId.word3();
        words[base + FALLBACK_TIME] = terms.fallbackTimeMillis();
        words[base + START] = coins.offset();
        words[base + END] = coins.end();
        rangeCount++;
    }

    /** Makes the feed begin with the open batch, which is empty in every snapshot. */
    public void restore() {
        start = getEnd();
    }

    private void addChunk() {
        lastChunk.words = Arrays.copyOf(lastChunk.words, lastChunk.rangeCount * STRIDE);
        lastChunk = new Chunk(getEnd());
        chunks.put(lastChunk.start, lastChunk);
        while (rangeCount > MAX_RANGES) {
            rangeCount -= chunks.pollFirstEntry().getValue().rangeCount;
            start = chunks.firstKey();
        }
    }
}

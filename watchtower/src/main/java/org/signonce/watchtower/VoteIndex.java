package org.signonce.watchtower;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2LongArrayMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * The ranges of recently reported spends, with the encoded bundles that hold their votes. Entries leave only by age, a
 * whole generation at a time, so nothing that arrives can evict an entry.
 */
final class VoteIndex {
    /** The generations kept besides the one that is being filled. */
    static final int CLOSED_GENERATIONS = 3;

    private static final int VOTERS = 0;
    private static final int FINGERPRINT = 1;
    private static final int LOCATION = 2;
    private static final int BUNDLE_OVERHEAD_BYTES = 64;

    /** A stored bundle. {@code verified} means that all of its votes are valid. */
    record Bundle(byte[] encoded, boolean verified, ReportSource source) {}

    /** An entry that overlaps a queried spend and shares a voter bit with it. */
    record Match(Bundle bundle, int spendIndex, boolean sameSpend, long voterMask) {}

    private final long salt;
    private final ArrayDeque<Generation> generations = new ArrayDeque<>();

    private static final class Generation {
        final IntervalForest ranges;
        final List<Bundle> bundles = new ArrayList<>();
        final Object2LongArrayMap<ReportSource> bytesBySource = new Object2LongArrayMap<>();

        Generation(IntervalForest ranges) {
            this.ranges = ranges;
        }

        void charge(ReportSource source, long byteCount) {
            bytesBySource.put(source, bytesBySource.getLong(source) + byteCount);
            source.indexedBytes += byteCount;
        }
    }

    /** {@code salt} is secret. It keeps an owner from making two spends that look the same to the index. */
    VoteIndex(long salt) {
        this.salt = salt;
        generations.add(new Generation(new IntervalForest(salt, 0)));
    }

    /** Adds an entry for each input of the spend at {@code spendIndex}. A bundle's spends are added consecutively. */
    void add(Bundle bundle, int spendIndex, Spend spend, long voterMask) {
        Generation generation = generations.getLast();
        List<Bundle> bundles = generation.bundles;
        if (bundles.isEmpty() || !bundles.getLast().equals(bundle)) {
            bundles.add(bundle);
            generation.charge(bundle.source(), bundle.encoded().length + BUNDLE_OVERHEAD_BYTES);
        }
        generation.charge(bundle.source(), (long) spend.inputs().size() * IntervalForest.NODE_BYTES);
        for (Input input : spend.inputs()) {
            int node = generation.ranges.insert(computeFingerprint(input.lockId()), input.offset(), input.end());
            generation.ranges.set(node, VOTERS, voterMask);
            generation.ranges.set(node, FINGERPRINT, computeFingerprint(spend.id()));
            generation.ranges.set(node, LOCATION, (bundles.size() - 1L) << 32 | spendIndex);
        }
    }

    /** Returns each overlapping entry once per shared input. */
    List<Match> findMatches(Spend spend, long voterMask) {
        List<Match> matches = new ArrayList<>();
        for (Input input : spend.inputs()) {
            long key = computeFingerprint(input.lockId());
            for (Generation generation : generations) {
                IntervalForest ranges = generation.ranges;
                ranges.forEachOverlap(key, input.offset(), input.end(), node -> {
                    if ((ranges.get(node, VOTERS) & voterMask) != 0) {
                        long location = ranges.get(node, LOCATION);
                        matches.add(new Match(
                                generation.bundles.get((int) (location >>> 32)),
                                (int) location,
                                ranges.get(node, FINGERPRINT) == computeFingerprint(spend.id()),
                                ranges.get(node, VOTERS)));
                    }
                });
            }
        }
        return matches;
    }

    /** Starts a new generation and drops the oldest. */
    void rotate() {
        int expectedKeyCount = generations.getLast().ranges.getKeyCount();
        generations.addLast(new Generation(new IntervalForest(salt, expectedKeyCount)));
        if (generations.size() > CLOSED_GENERATIONS + 1) {
            Generation oldest = generations.removeFirst();
            oldest.bytesBySource.forEach((source, byteCount) -> source.indexedBytes -= byteCount);
        }
    }

    long getEntryCount() {
        return generations.stream()
                .mapToLong(generation -> generation.ranges.getNodeCount())
                .sum();
    }

    private long computeFingerprint(Hash hash) {
        long state = HashCommon.murmurHash3(salt ^ hash.word0());
        state = HashCommon.murmurHash3(state ^ hash.word1());
        state = HashCommon.murmurHash3(state ^ hash.word2());
        return HashCommon.murmurHash3(state ^ hash.word3());
    }
}

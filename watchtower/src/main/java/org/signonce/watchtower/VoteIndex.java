package org.signonce.watchtower;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.IntervalForest;

/**
 * The ranges of recently reported spends, with the encoded bundles that hold their votes. Each source has its own
 * generations of entries, which leave oldest first: never before the least retention, and then only once that source has used
 * half of its share or the longest retention has passed. So no source can evict another's entries.
 */
final class VoteIndex {
    /** {@link #advanceTick} is called this often per least retention time. */
    static final int TICKS_PER_RETENTION = 3;

    private static final int GENERATIONS_PER_SHARE = 8;
    private static final int GENERATIONS_PER_LIFETIME = 4;

    private static final int VOTERS = 0;
    private static final int FINGERPRINT = 1;
    private static final int LOCATION = 2;
    private static final int BUNDLE_OVERHEAD_BYTES = 64;
    private static final int STATEMENT_ENTRY_BYTES = 24;

    /**
     * A stored bundle of votes, or one statement. {@code verified} means that all of its signatures are valid.
     *
     * @param uncertified the spends for which the source has reported no certificate yet
     */
    record Bundle(byte[] encoded, boolean verified, ReportSource source, boolean isStatement, BitSet uncertified) {
        Bundle(byte[] encoded, boolean verified, ReportSource source, boolean isStatement) {
            this(encoded, verified, source, isStatement, new BitSet(0));
        }

        Bundle(byte[] encoded, boolean verified, ReportSource source) {
            this(encoded, verified, source, false);
        }
    }

    /** An entry that overlaps a queried spend and shares a voter bit with it. */
    record Match(Bundle bundle, int spendIndex, boolean sameSpend, long voterMask) {}

    private final long salt;
    private final long maxAgeTicks;
    private final List<Generation> generations = new ArrayList<>();
    private Consumer<Bundle> evictionListener = _ -> {};
    private long currentTick;

    private static final class Generation {
        final ReportSource source;
        final IntervalForest ranges;
        final long firstTick;

        /** For the fingerprint of each statement's entry, the index of its bundle. */
        final Long2IntOpenHashMap bundleIndexesByStatementEntry = new Long2IntOpenHashMap(0);

        /** The first {@code releasedCount} are null. */
        final List<@Nullable Bundle> bundles = new ArrayList<>();

        int evictedCount;
        long lastTick;
        long byteCount;
        boolean closed;

        Generation(ReportSource source, IntervalForest ranges, long firstTick) {
            this.source = source;
            this.ranges = ranges;
            this.firstTick = firstTick;
        }

        /**
         * Evicts bundles until the source uses at most half of its share, and returns whether that sufficed. Dropping only
         * whole generations would make the heap swing by a third.
         */
        boolean evictExcessBundles(Consumer<Bundle> listener) {
            while (source.indexedBytes > source.maxIndexedBytes / 2) {
                if (evictedCount == bundles.size()) {
                    return false;
                }
                Bundle bundle = Objects.requireNonNull(bundles.set(evictedCount++, null));
                charge(-(bundle.encoded().length + BUNDLE_OVERHEAD_BYTES));
                listener.accept(bundle);
            }
            return true;
        }

        void charge(long addedBytes) {
            byteCount += addedBytes;
            source.indexedBytes += addedBytes;
        }
    }

    /** {@code salt} is secret. It keeps an owner from making two spends that look the same to the index. */
    VoteIndex(long salt, long maxAgeTicks) {
        this.salt = salt;
        this.maxAgeTicks = maxAgeTicks;
    }

    /** {@code listener} receives each bundle that leaves for lack of memory. It must not change the index. */
    void setEvictionListener(Consumer<Bundle> listener) {
        evictionListener = listener;
    }

    /** Adds an entry for each input of the spend at {@code spendIndex}. A bundle's spends are added consecutively. */
    void add(Bundle bundle, int spendIndex, Spend spend, long voterMask) {
        for (Input input : spend.inputs()) {
            addRange(bundle, spendIndex, computeFingerprint(input.lockId()), input, spend.id(), voterMask);
        }
    }

    /** Like {@link #add}, for one entry of a statement. A lock's statements have their own key, so that no statement visits the others. */
    void addStatementEntry(Bundle bundle, Statement statement, int entryIndex, long operatorMask) {
        Statement.Entry entry = statement.entries().get(entryIndex);
        Input range = getRange(statement, entry);
        Generation generation =
                addRange(bundle, entryIndex, ~computeFingerprint(range.lockId()), range, entry.spendId(), operatorMask);
        generation.bundleIndexesByStatementEntry.put(
                computeFingerprint(statement, entry), generation.bundles.size() - 1);
        generation.charge(STATEMENT_ENTRY_BYTES);
    }

    /** Returns whether a stored statement of the same operator and lock has {@code entry}. */
    boolean containsStatementEntry(Statement statement, Statement.Entry entry) {
        long fingerprint = computeFingerprint(statement, entry);
        for (Generation generation : generations) {
            if (generation.bundleIndexesByStatementEntry.getOrDefault(fingerprint, -1) >= generation.evictedCount) {
                return true;
            }
        }
        return false;
    }

    private Generation addRange(Bundle bundle, int spendIndex, long key, Input range, Hash spendId, long voterMask) {
        Generation generation = getOpenGeneration(bundle.source());
        generation.lastTick = currentTick;
        List<@Nullable Bundle> bundles = generation.bundles;
        if (bundles.isEmpty() || !bundle.equals(bundles.getLast())) {
            bundles.add(bundle);
            generation.charge(bundle.encoded().length + BUNDLE_OVERHEAD_BYTES);
        }
        generation.charge(IntervalForest.NODE_BYTES);
        int node = generation.ranges.insert(key, range.offset(), range.end());
        generation.ranges.set(node, VOTERS, voterMask);
        generation.ranges.set(node, FINGERPRINT, computeFingerprint(spendId));
        generation.ranges.set(node, LOCATION, (bundles.size() - 1L) << 32 | spendIndex);
        return generation;
    }

    /** Returns each overlapping vote and entry of a statement, once per shared input. */
    List<Match> findMatches(Spend spend, long voterMask) {
        List<Match> matches = new ArrayList<>();
        for (Input input : spend.inputs()) {
            long key = computeFingerprint(input.lockId());
            for (Generation generation : generations) {
                collectMatches(generation, key, input, spend.id(), voterMask, matches);
                if (!generation.bundleIndexesByStatementEntry.isEmpty()) {
                    collectMatches(generation, ~key, input, spend.id(), voterMask, matches);
                }
            }
        }
        return matches;
    }

    /** Returns the votes that overlap {@code entry} of {@code statement}, for other spends than the one that it names. */
    List<Match> findDeniedVotes(Statement statement, Statement.Entry entry, long operatorMask) {
        List<Match> matches = new ArrayList<>();
        Input range = getRange(statement, entry);
        long key = computeFingerprint(range.lockId());
        for (Generation generation : generations) {
            collectMatches(generation, key, range, entry.spendId(), operatorMask, matches);
        }
        matches.removeIf(Match::sameSpend);
        return matches;
    }

    private void collectMatches(
            Generation generation, long key, Input range, Hash spendId, long voterMask, List<Match> matches) {
        IntervalForest ranges = generation.ranges;
        ranges.forEachOverlap(key, range.offset(), range.end(), node -> {
            long location = ranges.get(node, LOCATION);
            Bundle bundle = generation.bundles.get((int) (location >>> 32));
            if (bundle != null && (ranges.get(node, VOTERS) & voterMask) != 0) {
                matches.add(new Match(
                        bundle,
                        (int) location,
                        ranges.get(node, FINGERPRINT) == computeFingerprint(spendId),
                        ranges.get(node, VOTERS)));
            }
        });
    }

    /** Closes the generations that are full or old, and drops those that may leave, oldest first. */
    void advanceTick() {
        setTick(currentTick + 1);
    }

    long getTick() {
        return currentTick;
    }

    /** Returns a tick before which no entry of {@code source} was added. */
    long getOldestTick(ReportSource source) {
        return generations.stream()
                .filter(generation -> generation.source.equals(source))
                .mapToLong(generation -> generation.firstTick)
                .min()
                .orElse(currentTick);
    }

    /** Like {@link #advanceTick}. Each source is restored from its own first tick on, so {@code tick} may be in the past. */
    void setTick(long tick) {
        currentTick = tick;
        for (Iterator<Generation> iterator = generations.iterator(); iterator.hasNext(); ) {
            Generation generation = iterator.next();
            ReportSource source = generation.source;
            generation.closed |= generation.byteCount >= source.maxIndexedBytes / GENERATIONS_PER_SHARE
                    || currentTick - generation.firstTick >= maxAgeTicks / GENERATIONS_PER_LIFETIME;
            long ageTicks = currentTick - generation.lastTick - 1;
            if (ageTicks >= TICKS_PER_RETENTION
                    && (ageTicks >= maxAgeTicks || !generation.evictExcessBundles(evictionListener))) {
                source.indexedBytes -= generation.byteCount;
                iterator.remove();
            }
        }
    }

    private Generation getOpenGeneration(ReportSource source) {
        int expectedKeyCount = 0;
        for (Generation generation : generations.reversed()) {
            if (generation.source.equals(source)) {
                if (!generation.closed) {
                    return generation;
                }
                expectedKeyCount = generation.ranges.getKeyCount();
                break;
            }
        }
        generations.add(new Generation(source, new IntervalForest(salt, expectedKeyCount), currentTick));
        return generations.getLast();
    }

    long getEntryCount() {
        return generations.stream()
                .mapToLong(generation -> generation.ranges.getNodeCount())
                .sum();
    }

    private static Input getRange(Statement statement, Statement.Entry entry) {
        return new Input(statement.range().lockId(), entry.start(), entry.end() - entry.start());
    }

    private long computeFingerprint(Statement statement, Statement.Entry entry) {
        long state = mixHash(
                computeFingerprint(statement.operator().point()),
                statement.range().lockId());
        state = HashCommon.murmurHash3(HashCommon.murmurHash3(state ^ entry.start()) ^ entry.end());
        return mixHash(state, entry.spendId());
    }

    private long computeFingerprint(Hash hash) {
        return mixHash(salt, hash);
    }

    private static long mixHash(long seed, Hash hash) {
        long state = HashCommon.murmurHash3(seed ^ hash.word0());
        state = HashCommon.murmurHash3(state ^ hash.word1());
        state = HashCommon.murmurHash3(state ^ hash.word2());
        return HashCommon.murmurHash3(state ^ hash.word3());
    }
}

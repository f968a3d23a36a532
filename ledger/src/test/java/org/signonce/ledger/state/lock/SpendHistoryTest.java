package org.signonce.ledger.state.lock;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryFixture;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

class SpendHistoryTest {
    private static final int RANGE_COUNT = 20_000;

    /** A lookup reads one leaf of 16 ranges, or two, and a few inner nodes; a scan would need thousands of reads. */
    private static final int MAX_READS_PER_LOOKUP = 48;

    private final Random random = new Random(1);
    private final NetworkId networkId = new NetworkId(Hash.ZERO);

    @ParameterizedTest
    @ValueSource(strings = {"ascending", "descending", "shuffled", "two streams"})
    void lookupsAreExactAndBoundedInAnyArrivalOrder(String order) {
        HistoryFixture fixture = new HistoryFixture();
        SpendHistory spends = new SpendHistory(networkId, fixture.history);
        SpendHistory.Cursor cursor = new SpendHistory.Cursor(
                new SpendHistory.Subtree(0, HistoryFile.NULL_POINTER, 0), HistoryFile.NULL_POINTER);
        int highestIndex = -1;
        // Range i is [10 * i + 3, 10 * i + 10).
        for (int index : arrangeIndexes(order)) {
            SpendHistory.SpentRange range = new SpendHistory.SpentRange(
                    Hash.createRandom(random),
                    10L * index + 3,
                    7,
                    new Decision(Outcome.SETTLED, 1),
                    1,
                    index,
                    MemberSet.ofAll(1 + index % MemberSet.CAPACITY));
            cursor = spends.add(cursor, range, index > highestIndex);
            highestIndex = Math.max(highestIndex, index);
        }

        SpendHistory.Cursor filled = cursor;
        for (int lookup = 0; lookup < 5000; lookup++) {
            Input input = new Input(Hash.ZERO, random.nextInt(10 * RANGE_COUNT + 20), random.nextInt(1, 30));
            List<Integer> expected = IntStream.range((int) input.offset() / 10, RANGE_COUNT)
                    .takeWhile(index -> 10L * index + 3 < input.end())
                    .boxed()
                    .toList();

            assertThat(spends.findOverlaps(cursor, input, 8))
                    .extracting(SpendHistory.SpentRange::bundleIndex)
                    .containsExactlyInAnyOrderElementsOf(expected);
            assertThat(fixture.countReads(() -> spends.findOverlaps(filled, input, 8)))
                    .isLessThanOrEqualTo(MAX_READS_PER_LOOKUP);
        }

        assertThat(spends.findOverlaps(cursor, new Input(Hash.ZERO, 0, 5 * RANGE_COUNT), 4))
                .hasSize(4);
        assertThat(fixture.countReads(() -> spends.findOverlaps(filled, new Input(Hash.ZERO, 0, 5 * RANGE_COUNT), 4)))
                .isBetween(1, MAX_READS_PER_LOOKUP);
    }

    /** An insertion reads a leaf only to split it, which about one in eight does. */
    @ParameterizedTest
    @ValueSource(strings = {"ascending", "descending", "shuffled", "two streams"})
    void prefetchLoadsWhatTheInsertionReadsAndFewLeaves(String order) {
        HistoryFixture fixture = new HistoryFixture();
        SpendHistory spends = new SpendHistory(networkId, fixture.history);
        List<SpendHistory.Cursor> cursors = new ArrayList<>(List.of(new SpendHistory.Cursor(
                new SpendHistory.Subtree(0, HistoryFile.NULL_POINTER, 0), HistoryFile.NULL_POINTER)));
        int highestIndex = -1;
        long totalReadCount = 0;

        for (int index : arrangeIndexes(order)) {
            SpendHistory.Cursor cursor = cursors.getLast();
            boolean isRightmost = index > highestIndex;
            var range = new SpendHistory.SpentRange(
                    Hash.ZERO, index, 1, new Decision(Outcome.SETTLED, 1), 1, 0, MemberSet.EMPTY);
            int readCount = fixture.countReads(() -> spends.prefetchInsertion(cursor, index, 1));
            assertThat(fixture.countReads(() -> {
                        spends.prefetchInsertion(cursor, index, 1);
                        cursors.add(spends.add(cursor, range, isRightmost));
                    }))
                    .isEqualTo(readCount);
            totalReadCount += readCount;
            highestIndex = Math.max(highestIndex, index);
        }

        assertThat(totalReadCount).isLessThan(5L * RANGE_COUNT);
    }

    private List<Integer> arrangeIndexes(String order) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, RANGE_COUNT).boxed().toList());
        switch (order) {
            case "descending" -> Collections.reverse(indexes);
            case "shuffled" -> Collections.shuffle(indexes, random);
            case "two streams" -> indexes.sort(Comparator.comparingInt(index -> index + index % 2 * RANGE_COUNT / 2));
            default -> {}
        }
        return indexes;
    }
}

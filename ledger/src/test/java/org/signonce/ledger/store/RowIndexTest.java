package org.signonce.ledger.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.Hash;

class RowIndexTest {
    @Test
    void bulkInsertionIndexesExactlyTheChosenRows() {
        RowIndex index = new RowIndex(1);

        index.addAll(20_000, row -> row % 5 != 0, row -> row);

        int[] expected = IntStream.range(0, 20_000)
                .map(row -> row % 5 == 0 ? RowIndex.NO_ROW : row)
                .toArray();
        assertThat(index.findCandidates(LongStream.range(0, 20_000).toArray())).isEqualTo(expected);
    }

    @Test
    void agreesWithAMapUnderRandomInsertionsAndRemovals() {
        Random random = new Random(1);
        RowIndex index = new RowIndex(random.nextLong());
        Set<Integer> presentRows = new HashSet<>();
        for (int step = 0; step < 200_000; step++) {
            int row = random.nextInt(20_000);
            // Three rows share each hash, so only the key comparison tells them apart.
            long keyHash = row / 3;
            assertThat(index.find(keyHash, candidate -> candidate == row))
                    .isEqualTo(presentRows.contains(row) ? row : RowIndex.NO_ROW);
            if (presentRows.add(row)) {
                index.add(keyHash, row);
            } else {
                presentRows.remove(row);
                index.remove(keyHash, row);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void keysThatDifferInOneWordShareNoProbeSequence(int wordIndex) {
        RowIndex index = new RowIndex(1);
        int[] comparisonCount = {0};
        for (int row = 0; row < 2000; row++) {
            long[] words = {7, 7, 7, 7};
            words[wordIndex] = row;
            long keyHash = index.computeKeyHash(new Hash(words[0], words[1], words[2], words[3]));
            index.find(keyHash, _ -> ++comparisonCount[0] < 0);
            index.add(keyHash, row);
        }

        assertThat(comparisonCount[0]).isZero();
    }
}

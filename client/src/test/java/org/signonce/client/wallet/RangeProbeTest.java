package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.wallet.RangeProbe.Answer;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;

/** The rules by which a wallet reads its guarantors' answers. */
class RangeProbeTest {
    private static final Input RANGE = new Input(Hash.ZERO, 100, 900);
    private static final Answer CLEAR = new Answer(List.of(), Long.MAX_VALUE);

    @Test
    void twoLiarsCannotFragmentARange() {
        List<RecordedRange> records = LongStream.range(50, 500)
                .mapToObj(index -> new RecordedRange(2 * index, 2 * index + 1, null))
                .toList();
        RangeProbe probe = createProbe(5, 7, Collections.nCopies(2, new Answer(records, Long.MAX_VALUE)));

        assertThat(planRecovery(probe).recoveries()).containsExactly(RANGE);
    }

    @Test
    void truncatedAnswerIsNotClearBeyondItsLastRecord() {
        Answer truncated = new Answer(List.of(new RecordedRange(200, 300, null)), 300);

        assertThat(planRecovery(createProbe(5, 7, Collections.nCopies(3, truncated)))
                        .recoveries())
                .containsExactly(new Input(Hash.ZERO, 100, 100));
    }

    @ParameterizedTest
    @CsvSource({
        "5, 7, 7, false, 3",
        "5, 7, 5, false, 3",
        "18, 30, 18, false, 6",
        "4, 5, 5, false, 2",
        "3, 5, 4, false, 2",
        "3, 5, 3, false, 1",
        "3, 5, 3, true, 2",
        "1, 1, 1, true, 1"
    })
    void ranksOffsets(int threshold, int size, int answerCount, boolean isSpendable, int expectedRank) {
        assertThat(OffsetRecovery.computeRank(createCommittee(threshold, size), answerCount, isSpendable))
                .isEqualTo(expectedRank);
    }

    private static RangeProbe.Plan planRecovery(RangeProbe probe) {
        return probe.planRecovery(_ -> Hash.ZERO);
    }

    /** The operators after {@code firstAnswers} are clear. */
    private static RangeProbe createProbe(int threshold, int size, List<Answer> firstAnswers) {
        List<Answer> answers = new ArrayList<>(firstAnswers);
        answers.addAll(Collections.nCopies(size - answers.size(), CLEAR));
        return new RangeProbe(createCommittee(threshold, size), RANGE, answers);
    }

    private static Committee createCommittee(int threshold, int size) {
        SplittableRandom random = new SplittableRandom(1);
        return new Committee(
                0,
                Stream.generate(() -> SigningKey.generate(random).getPublicKey())
                        .limit(size)
                        .toList(),
                threshold);
    }
}

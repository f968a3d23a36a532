package org.signonce.ledger.state.spend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.api.ledger.SpendFeedPage;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;

class SpendFeedTest {
    private final TestNetwork network = new TestNetwork(1);
    private final SigningKey owner = network.createKey();
    private final Spend spend = new Spend(
            network.networkId,
            owner.getPublicKey(),
            0,
            List.of(new Input(Hash.ZERO, 0, 1)),
            new Payee.Account(owner.getPublicKey()),
            new PaymentId(1, 1, 1));

    private Committee committee = network.committee;
    private long openHeight = 1;
    private long nextOffset;
    private final SpendFeed feed = new SpendFeed(() -> openHeight, _ -> committee);

    @Test
    void returnsEachRangeOnceAcrossPagesChunksAndEmptyBatches() {
        List<SettledRange> ranges = new ArrayList<>();
        SpendFeedPosition position = SpendFeedPosition.START;
        for (int[] batch : new int[][] {{0}, {3, 4_093, 1}, {}, {9_000}, {0}, {5}}) {
            for (int rangeCount : batch) {
                addRanges(rangeCount);
                position = readToEnd(position, ranges);
            }
            openHeight++;
        }
        List<SettledRange> reread = new ArrayList<>();
        readToEnd(SpendFeedPosition.START, reread);

        assertThat(ranges)
                .isEqualTo(reread)
                .extracting(SettledRange::start)
                .isEqualTo(LongStream.range(0, nextOffset).boxed().toList());
    }

    @Test
    void dropsTheOldestRangesAndSaysWhereItStarts() {
        addRanges(SpendFeed.MAX_RANGES + 10_000);
        List<SettledRange> ranges = new ArrayList<>();

        readToEnd(SpendFeedPosition.START, ranges);

        assertThat(feed.getStart().index())
                .isPositive()
                .isEqualTo(ranges.getFirst().start());
        assertThat((long) ranges.size()).isEqualTo(nextOffset - feed.getStart().index());
    }

    @Test
    void omitsACommitteeThatNeedsThreeEquivocators() {
        committee = new Committee(0, committee.operators(), 4);

        addRanges(1);

        assertThat(feed.getEnd()).isEqualTo(new SpendFeedPosition(1, 0));
    }

    private void addRanges(int rangeCount) {
        LockTerms terms = new LockTerms(owner.getPublicKey(), 0, 1);
        for (int count = 0; count < rangeCount; count++) {
            feed.add(spend.partitionKey(), spend.id(), new Input(Hash.ZERO, nextOffset++, 1), terms);
        }
    }

    private SpendFeedPosition readToEnd(SpendFeedPosition start, List<SettledRange> ranges) {
        SpendFeedPosition position = start;
        while (position.isBefore(feed.getEnd())) {
            List<SettledRange> page = new ArrayList<>();
            position = feed.read(position, _ -> true, page);
            assertThat(page).hasSizeLessThanOrEqualTo(SpendFeedPage.MAX_RANGES);
            ranges.addAll(page);
        }
        return position;
    }
}

package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.TransferPage;

class TransferPageMergerTest {
    @Test
    void appliesTheNewestPageLastWhicheverPartitionHoldsIt() {
        List<Iterator<Long>> endHeights = List.of(
                List.of(9L).iterator(),
                List.of(1L, 2L, 6L).iterator(),
                List.of(4L, 8L).iterator());
        List<Long> appliedHeights = new ArrayList<>();
        var merger = new TransferPageMerger(
                partition -> CompletableFuture.completedFuture(new TransferPage(
                        List.of(),
                        PaymentEvent.Position.createStartOfBatch(
                                endHeights.get(partition).next()),
                        endHeights.get(partition).hasNext())),
                (_, page) -> appliedHeights.add(page.next().height()));

        assertThat(merger.mergePartitions(List.of(0, 1, 2))).isCompleted();
        assertThat(appliedHeights).containsExactly(1L, 2L, 4L, 6L, 8L, 9L);
    }
}

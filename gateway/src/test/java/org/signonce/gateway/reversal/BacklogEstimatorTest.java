package org.signonce.gateway.reversal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.api.ledger.VoidedSpendPage;

class BacklogEstimatorTest {
    private static final ReturnBudget.Backlog LOCAL = new ReturnBudget.Backlog(10, 2_000, 0.01);
    private static final int LISTED_COUNT = ReturnMethods.MAX_LISTED_SPENDS * 3 / 4;

    @Test
    void leasedSpendsOfAnotherLaneDoNotCount() {
        assertThat(estimateBacklog(0, /* isServed= */ false)).isEqualTo(LOCAL);
    }

    @Test
    void fillingListOfAServedPartitionCounts() {
        assertThat(estimateBacklog(0, /* isServed= */ true)).isEqualTo(new ReturnBudget.Backlog(10, 2_000, 0.75));
    }

    /** That lane's gateways may be down. */
    @Test
    void dueSpendsOfAnotherLaneCount() {
        assertThat(estimateBacklog(500, /* isServed= */ false))
                .isEqualTo(new ReturnBudget.Backlog(LISTED_COUNT / 3, 35_500, 0.75));
    }

    private static ReturnBudget.Backlog estimateBacklog(long backlogMillis, boolean isServed) {
        var page = new VoidedSpendPage(List.of(), LISTED_COUNT, backlogMillis, false);
        return new BacklogEstimator(new ReturnTiming(30_000))
                .estimateBacklog(LOCAL, List.of(new BacklogEstimator.PartitionList(page, isServed)), 3);
    }
}

package org.signonce.gateway.reversal;

import java.util.List;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.api.ledger.VoidedSpendPage;

/** Combines the voided spends in a gateway's memory with the ledger's lists into the backlog that paces its returns. */
record BacklogEstimator(ReturnTiming timing) {
    /** @param isServed whether the partition is in the gateway's lane, or the gateway holds spends of it */
    record PartitionList(VoidedSpendPage page, boolean isServed) {}

    /** A gateway cannot shorten another lane's list while all its spends are leased, so the size of that list does not count. */
    ReturnBudget.Backlog estimateBacklog(ReturnBudget.Backlog local, List<PartitionList> lists, int groupSize) {
        long ageMillis = local.ageMillis();
        double fillRatio = local.fillRatio();
        int listedCount = 0;
        for (PartitionList list : lists) {
            VoidedSpendPage page = list.page();
            if (list.isServed() || page.hasBacklog()) {
                fillRatio = Math.max(fillRatio, (double) page.listedCount() / ReturnMethods.MAX_LISTED_SPENDS);
            }
            if (page.hasBacklog()) {
                ageMillis = Math.max(ageMillis, timing.getFirstLeaseMillis() + page.backlogMillis());
                listedCount += page.listedCount();
            }
        }
        return new ReturnBudget.Backlog(Math.max(local.spendCount(), listedCount / groupSize), ageMillis, fillRatio);
    }
}

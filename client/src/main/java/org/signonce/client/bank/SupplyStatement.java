package org.signonce.client.bank;

import java.util.List;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.Totals;

/**
 * The money supply over a range of confirmed batches. The outstanding amounts come from the signed batch headers, and the others
 * from the listed changes, so {@link #getDifference} compares two sources.
 *
 * @param isFinal false while batches of the period are not confirmed; {@code lastHeight} then ends it early
 * @param issued the issuer's issues without a bank reference, and genesis bonds
 * @param unlistedIssued the part of {@code issued} from batches before rules version 5, which have no listed changes
 */
public record SupplyStatement(
        long firstHeight,
        long lastHeight,
        boolean isFinal,
        Outstanding opening,
        long minted,
        long issued,
        long unlistedIssued,
        long redeemed,
        Outstanding closing) {
    /** The money at the end of one batch, when no credit is in transit. {@code accounts} includes return balances and open holds. */
    public record Outstanding(long accounts, long locks, long bonds) {
        static Outstanding sumSummaries(List<PartitionSummary> summaries) {
            List<Totals> totals =
                    summaries.stream().map(PartitionSummary::totals).toList();
            return new Outstanding(
                    totals.stream().mapToLong(Totals::accounts).sum(),
                    totals.stream().mapToLong(Totals::locks).sum(),
                    totals.stream().mapToLong(Totals::bonds).sum());
        }

        public long getTotal() {
            return accounts + locks + bonds;
        }
    }

    /** Returns 0 unless the ledger has broken the conservation of money. */
    public long getDifference() {
        return closing.getTotal() - (opening.getTotal() + minted + issued - redeemed);
    }
}

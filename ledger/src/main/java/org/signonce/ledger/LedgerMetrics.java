package org.signonce.ledger;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.signonce.ledger.service.Partition;
import org.signonce.ledger.service.SubmissionQueue;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.runtime.metrics.Metrics;

/** The gauges and the status report of a primary. */
final class LedgerMetrics {
    private record Gauge(String name, String help, ToLongFunction<Partition> reader) {}

    private static final List<Gauge> GAUGES = List.of(
            new Gauge("sealed_height", "The newest sealed batch", fromStatus(PartitionStatus::getSealedHeight)),
            new Gauge("confirmed_height", "The newest confirmed batch", fromStatus(PartitionStatus::confirmedHeight)),
            new Gauge(
                    "time_millis",
                    "The ledger time of the newest sealed batch",
                    fromStatus(status -> status.sealedHeader().header().timeMillis())),
            new Gauge(
                    "certificates",
                    "Certificates that took effect since genesis",
                    fromStatus(PartitionStatus::certificateCount)),
            new Gauge(
                    "live_locks",
                    "Locks that are neither fully spent nor reclaimed",
                    fromStatus(PartitionStatus::liveLockCount)),
            new Gauge(
                    "queued_reclaims",
                    "Reclaims that wait for a fallback time",
                    fromStatus(PartitionStatus::queuedReclaimCount)),
            new Gauge(
                    "open_holds",
                    "Holds that wait for their capture or expiry",
                    partition -> partition.getView().countOpenHolds()),
            new Gauge(
                    "unreturned_spends",
                    "Voided spends that wait for a gateway to return their coins",
                    partition -> partition.getView().countVoidedSpends()),
            new Gauge(
                    "evidence",
                    "Pieces of evidence in the feed",
                    partition -> partition.getView().getEvidenceFeed().getSize()),
            new Gauge(
                    "claims",
                    "Certificates that overlapped settled coins and became claims",
                    partition -> partition.getView().getClaimTotals().claimCount()),
            new Gauge(
                    "outstanding_claim_amount",
                    "The part of all claims that is neither paid nor cancelled",
                    partition -> partition.getView().getClaimTotals().outstandingAmount()),
            new Gauge(
                    "refund_debt",
                    "What the accounts of this partition owe for late reversals",
                    partition -> partition.getView().getRefundDebtTotal()),
            new Gauge(
                    "rules_version",
                    "The version of the settlement rules in the open batch",
                    partition -> partition.getView().getPolicy().rulesVersion()),
            new Gauge(
                    "open_committees",
                    "Open committees with a quorum of unrevoked keys, in which wallets create locks",
                    partition -> partition.getView().getRegistry().countActiveCommittees()),
            new Gauge(
                    "underbonded_committees",
                    "Committees that are closed because a bond is below the minimum",
                    countCommittees(NetworkPolicy.CommitteeState.UNDERBONDED)),
            new Gauge(
                    "convicted_members",
                    "Convicted operators that are in a committee that is not retired",
                    LedgerMetrics::countConvictedMembers),
            new Gauge(
                    "log_bytes",
                    "The size of the log",
                    partition -> partition.getLog().getTail().endPosition()),
            new Gauge("history_bytes", "The size of the history, with its archived part", Partition::getHistoryBytes),
            new Gauge(
                    "blocking_lookups",
                    "Reads of the history for which the event loop has waited",
                    Partition::getBlockingLookupCount),
            new Gauge(
                    "repeated_computations",
                    "Times that the event loop has run a command or query again after a read of the history",
                    Partition::getRepetitionCount),
            new Gauge(
                    "max_read_set_bytes",
                    "The most history that has been in the heap for the commands of one step",
                    Partition::getMaxReadSetBytes),
            new Gauge(
                    "uncommitted_bytes",
                    "Log bytes that are not yet durable on both nodes",
                    partition -> partition.getLog().getUncommittedBytes()),
            new Gauge(
                    "mirror_reachable",
                    "0 after a failed call to the mirror, otherwise 1",
                    partition -> partition.getLog().isMirrorReachable() ? 1 : 0));

    private LedgerMetrics() {}

    static void registerGauges(Metrics metrics, Partition partition, SubmissionQueue submissions) {
        for (Gauge gauge : GAUGES) {
            metrics.registerGauge(
                    "signonce_ledger_" + gauge.name(),
                    gauge.help(),
                    () -> gauge.reader().applyAsLong(partition));
        }
        metrics.registerGauge(
                "signonce_ledger_backlog_bytes", "Submissions that wait for a receipt", submissions::getBacklogBytes);
    }

    static Map<String, Object> describe(Partition partition) {
        Map<String, Object> values = new LinkedHashMap<>();
        GAUGES.forEach(gauge -> values.put(gauge.name(), gauge.reader().applyAsLong(partition)));
        return values;
    }

    /** A node that has not yet applied the genesis command has no status. */
    private static ToLongFunction<Partition> fromStatus(ToLongFunction<PartitionStatus> reader) {
        return partition -> partition.getView().getArchive().getSealedHeight() < 0
                ? 0
                : reader.applyAsLong(partition.getView().getStatus(0));
    }

    private static ToLongFunction<Partition> countCommittees(NetworkPolicy.CommitteeState state) {
        return partition -> partition.getView().getPolicy().committees().stream()
                .filter(committee -> committee.state() == state)
                .count();
    }

    private static long countConvictedMembers(Partition partition) {
        return partition.getView().getRegistry().countConvictedMembers();
    }
}

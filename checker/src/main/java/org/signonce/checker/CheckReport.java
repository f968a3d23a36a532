package org.signonce.checker;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The result of checking one history.
 *
 * @param violations at most a few examples for each code; {@code counts} has the totals as {@code violation.CODE}
 * @param unsettled accepted transfers that are neither confirmed nor recorded as a bond claim
 * @param counts what the history contains, by snake_case name
 * @param settlementLagCounts the accepted honest taps, by the milliseconds from acceptance to confirmation
 * @param creditImbalances for each exported partition and each height from 1, a checksum of the credits sent minus
 *     the credits received; it is 0 for a batch that another worker replayed, and sums to 0 over all partitions and workers
 */
public record CheckReport(
        List<Violation> violations,
        long unsettled,
        long claimedValue,
        long unpaidValue,
        long doubleCertificates,
        long reclaims,
        long reversals,
        @JsonProperty("max_evidence_delay_ms") long maxEvidenceDelayMillis,
        Map<String, Long> counts,
        Map<Long, Long> settlementLagCounts,
        Map<Integer, List<Long>> creditImbalances) {

    /** Combines the reports of all workers of one check, and checks that the credits between the partitions balance. */
    public static CheckReport merge(List<CheckReport> reports) {
        Findings findings = new Findings();
        Map<Integer, List<Long>> imbalances = new TreeMap<>();
        long claimedValue = 0;
        long unpaidValue = 0;
        for (CheckReport report : reports) {
            findings.addReport(report);
            report.creditImbalances()
                    .forEach((partition, values) -> imbalances.merge(partition, values, CheckReport::sumByHeight));
            // Every worker replays all claims.
            claimedValue = Math.max(claimedValue, report.claimedValue());
            unpaidValue = Math.max(unpaidValue, report.unpaidValue());
        }
        if (reports.size() > 1) {
            LedgerChecker.checkCreditsBalance(imbalances, findings);
        }
        return findings.createReport(imbalances, claimedValue, unpaidValue);
    }

    private static List<Long> sumByHeight(List<Long> first, List<Long> second) {
        return IntStream.range(0, first.size())
                .mapToObj(index -> first.get(index) + second.get(index))
                .toList();
    }
}

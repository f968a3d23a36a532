package org.signonce.checker;

import java.util.List;
import java.util.Map;

/**
 * The result of checking one history.
 *
 * @param violations at most a few examples for each code; {@code counts} has the totals as {@code violation.CODE}
 * @param unsettled accepted transfers that are neither confirmed nor recorded as a bond claim
 * @param counts what the history contains, by snake_case name; sum them over the workers of a run, except for names
 *     that start with {@code max_}
 */
public record CheckReport(
        List<Violation> violations,
        long unsettled,
        long claimedValue,
        long unpaidValue,
        long doubleCertificates,
        long reclaims,
        long reversals,
        long maxEvidenceDelayMs,
        Map<String, Long> counts) {}

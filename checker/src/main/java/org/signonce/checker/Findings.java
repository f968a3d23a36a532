package org.signonce.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;

/** Collects the violations and counts of all checker threads. */
final class Findings {
    private static final int MAX_EXAMPLES_PER_CHECK = 5;

    private final Map<Check, List<Violation>> examples = new TreeMap<>();
    private final Map<String, LongAccumulator> counts = new ConcurrentHashMap<>();
    private final SettlementLags settlementLags = new SettlementLags();
    private volatile boolean isRecording = true;

    /** Violations and counts are discarded while {@code isRecording} is false. */
    void setRecording(boolean isRecording) {
        this.isRecording = isRecording;
    }

    @SuppressWarnings("AnnotateFormatMethod") // The module does not depend on Error Prone's annotations.
    synchronized void addViolation(Check check, String format, @Nullable Object... arguments) {
        if (!isRecording) {
            return;
        }
        addCount("violation." + check.getCode(), 1);
        addExample(check, format.formatted(arguments));
    }

    /** Adds to a count, or raises it if its name starts with {@code max_}. */
    void addCount(String name, long value) {
        if (!isRecording) {
            return;
        }
        LongAccumulator count = counts.get(name);
        if (count == null) {
            count = counts.computeIfAbsent(
                    name, _ -> new LongAccumulator(name.startsWith("max_") ? Math::max : Long::sum, 0));
        }
        count.accumulate(value);
    }

    void addSettlementLag(long lagMillis) {
        settlementLags.addLag(lagMillis, 1);
    }

    synchronized CheckReport createReport(
            Map<Integer, List<Long>> creditImbalances, long claimedValue, long unpaidValue) {
        Map<String, Long> totals = new TreeMap<>();
        counts.forEach((name, count) -> totals.put(name, count.get()));
        return new CheckReport(
                examples.values().stream()
                        .flatMap(violations -> violations.stream().sorted(Comparator.comparing(Violation::message)))
                        .toList(),
                totals.getOrDefault("unsettled", 0L),
                claimedValue,
                unpaidValue,
                totals.getOrDefault("double_certificates", 0L),
                totals.getOrDefault("reclaims", 0L),
                totals.getOrDefault("reversals", 0L),
                totals.getOrDefault("max_evidence_delay_ms", 0L),
                totals,
                settlementLags.toSortedMap(),
                creditImbalances);
    }

    /** Adds the findings of another worker's history. */
    synchronized void addReport(CheckReport report) {
        report.counts().forEach(this::addCount);
        report.settlementLagCounts().forEach(settlementLags::addLag);
        for (Violation violation : report.violations()) {
            addExample(Check.valueOf(violation.code().toUpperCase(Locale.ROOT)), violation.message());
        }
    }

    private void addExample(Check check, String message) {
        List<Violation> violations = examples.computeIfAbsent(check, _ -> new ArrayList<>());
        if (violations.size() < MAX_EXAMPLES_PER_CHECK) {
            violations.add(new Violation(check.getPromise(), check.getCode(), message));
        }
    }
}

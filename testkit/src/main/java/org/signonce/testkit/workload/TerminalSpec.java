package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;
import static org.signonce.testkit.workload.RangeChecks.requireRatio;

import java.util.List;

/** The separate terminals of a workload; a {@code count} of 0 selects shared hosts. See docs/workloads.md. */
public record TerminalSpec(
        int count,
        double skew,
        double burstShare,
        double httpShare,
        double ignoreAdviceShare,
        double crashRatio,
        int restartDelayMillis,
        List<Reconnection> reconnections) {
    public static final TerminalSpec DEFAULT = new TerminalSpec(
            /* count= */ 0,
            /* skew= */ 0.3,
            /* burstShare= */ 0.1,
            /* httpShare= */ 0,
            /* ignoreAdviceShare= */ 0.2,
            /* crashRatio= */ 0,
            /* restartDelayMillis= */ 2_000,
            List.of());

    /** At {@code atSeconds} of the measured interval, this share of the terminals lose their connections. */
    public record Reconnection(double atSeconds, double share) {
        public Reconnection {
            requireRange("at_seconds", atSeconds, 0, 86_400.0);
            requireRange("share", share, 0.001, 1);
        }
    }

    public TerminalSpec {
        reconnections = List.copyOf(reconnections);
        requireRange("count", count, 0, 1_000_000);
        requireRange("skew", skew, 0, 3);
        requireRatio("burst_share", burstShare);
        requireRatio("http_share", httpShare);
        requireRatio("ignore_advice_share", ignoreAdviceShare);
        requireRatio("crash_ratio", crashRatio);
        requireRange("restart_delay_millis", restartDelayMillis, 0, 60_000);
        if (count == 0 && (httpShare > 0 || crashRatio > 0 || !reconnections.isEmpty())) {
            throw new IllegalArgumentException("http_share, crash_ratio and reconnections need a positive count");
        }
    }

    public boolean areSeparate() {
        return count > 0;
    }

    public boolean usesHttp(int terminalId) {
        return isSelected(terminalId, httpShare);
    }

    /** Returns whether the HTTP terminal {@code terminalId} retries without backoff. */
    public boolean ignoresAdvice(int terminalId) {
        return isSelected((long) (terminalId * httpShare), ignoreAdviceShare);
    }

    /** Selects {@code share} of all indexes, evenly spaced, so that every load thread gets its part. */
    private static boolean isSelected(long index, double share) {
        return (long) ((index + 1) * share) > (long) (index * share);
    }
}

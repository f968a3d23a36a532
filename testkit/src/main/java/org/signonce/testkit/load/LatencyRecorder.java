package org.signonce.testkit.load;

import java.util.List;
import java.util.stream.Stream;
import org.signonce.runtime.Environment;
import org.signonce.testkit.report.AttemptStatistics;

/** One load thread's clock and statistics. Times are nanoseconds since the start of the measured interval. */
final class LatencyRecorder {
    private final Environment environment;
    private final long originNanos;
    private final List<AttemptStatistics> seconds;

    /** Takes the attempts of the warm-up and the retries after the end, so that they run the same code. */
    private final AttemptStatistics unmeasured = new AttemptStatistics();

    /** {@code startTimeMillis} is the Unix time at which the measured interval begins. */
    LatencyRecorder(Environment environment, long startTimeMillis, int durationSeconds) {
        this.environment = environment;
        this.originNanos =
                environment.getMonotonicNanos() + (startTimeMillis - environment.getWallMillis()) * 1_000_000;
        this.seconds =
                Stream.generate(AttemptStatistics::new).limit(durationSeconds).toList();
    }

    long getElapsedNanos() {
        return environment.getMonotonicNanos() - originNanos;
    }

    /** Returns the statistics to which an attempt with this scheduled send time belongs. */
    AttemptStatistics getStatistics(long scheduledNanos) {
        long second = Math.floorDiv(scheduledNanos, 1_000_000_000L);
        return second >= 0 && second < seconds.size() ? seconds.get((int) second) : unmeasured;
    }

    void recordAccepted(long scheduledNanos) {
        getStatistics(scheduledNanos).recordAccepted((getElapsedNanos() - scheduledNanos) / 1_000);
    }

    List<AttemptStatistics> getSeconds() {
        return seconds;
    }
}

package org.signonce.testkit.load;

import java.util.List;
import java.util.stream.Stream;
import org.signonce.runtime.Environment;
import org.signonce.testkit.report.AttemptStatistics;

/** One load thread's clock and statistics. Times are nanoseconds since the start of the measured interval. */
final class LatencyRecorder {
    private final Environment environment;
    private final List<AttemptStatistics> seconds;

    /** Takes the attempts of the warm-up and the retries after the end, so that they run the same code. */
    private final AttemptStatistics unmeasured = new AttemptStatistics();

    private long originNanos;

    LatencyRecorder(Environment environment, int durationSeconds) {
        this.environment = environment;
        this.seconds =
                Stream.generate(AttemptStatistics::new).limit(durationSeconds).toList();
    }

    /** Sets the Unix time at which the measured interval begins. It must precede the first attempt. */
    void setStartTime(long startTimeMillis) {
        originNanos = environment.getMonotonicNanos() + (startTimeMillis - environment.getWallMillis()) * 1_000_000;
    }

    boolean isMeasured(long nanos) {
        return nanos >= 0 && nanos < seconds.size() * 1_000_000_000L;
    }

    long getElapsedNanos() {
        return environment.getMonotonicNanos() - originNanos;
    }

    /** Returns the statistics to which an attempt with this scheduled send time belongs. */
    AttemptStatistics getStatistics(long scheduledNanos) {
        return isMeasured(scheduledNanos) ? seconds.get((int) (scheduledNanos / 1_000_000_000L)) : unmeasured;
    }

    void recordAccepted(long scheduledNanos) {
        getStatistics(scheduledNanos).recordAccepted((getElapsedNanos() - scheduledNanos) / 1_000);
    }

    List<AttemptStatistics> getSeconds() {
        return seconds;
    }
}

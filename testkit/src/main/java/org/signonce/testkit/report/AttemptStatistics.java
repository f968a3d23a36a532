package org.signonce.testkit.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** The outcomes of the honest attempts that were scheduled in one interval. Not thread-safe; instances merge. */
public final class AttemptStatistics {
    /** An attempt succeeds if it is accepted within this time of its scheduled send time. */
    public static final long DEADLINE_MICROS = 300_000;

    private static final int SIGNIFICANT_DIGITS = 2;

    /** The stored form; {@code latencyHistogram} is a compressed HdrHistogram of microseconds. */
    public record Encoded(long attempted, long acceptedInTime, long refused, byte[] latencyHistogram) {}

    private final Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
    private long attempted;
    private long acceptedInTime;
    private long refused;

    /** Returns new statistics that add up the lists second by second. The lists must have one length. */
    public static List<AttemptStatistics> sumSeconds(List<List<AttemptStatistics>> parts) {
        List<AttemptStatistics> sums = new ArrayList<>();
        for (int second = 0; second < parts.getFirst().size(); second++) {
            var sum = new AttemptStatistics();
            for (List<AttemptStatistics> part : parts) {
                sum.add(part.get(second));
            }
            sums.add(sum);
        }
        return sums;
    }

    public static AttemptStatistics sumAll(List<AttemptStatistics> parts) {
        var sum = new AttemptStatistics();
        parts.forEach(sum::add);
        return sum;
    }

    public void recordAttempt() {
        attempted++;
    }

    public void recordAccepted(long elapsedMicros) {
        latencyMicros.recordValue(elapsedMicros);
        if (elapsedMicros <= DEADLINE_MICROS) {
            acceptedInTime++;
        }
    }

    public void recordRefused() {
        refused++;
    }

    public void add(AttemptStatistics other) {
        attempted += other.attempted;
        acceptedInTime += other.acceptedInTime;
        refused += other.refused;
        latencyMicros.add(other.latencyMicros);
    }

    public long getAttempted() {
        return attempted;
    }

    public long getAccepted() {
        return latencyMicros.getTotalCount();
    }

    public long getAcceptedInTime() {
        return acceptedInTime;
    }

    public long getRefused() {
        return refused;
    }

    /** Returns the attempts without an answer, which includes those that the generator was too late to send. */
    public long getTimedOut() {
        return attempted - getAccepted() - refused;
    }

    public double getSuccessRatio() {
        return attempted == 0 ? 1 : (double) acceptedInTime / attempted;
    }

    /** Returns a percentile of the accepted attempts' latency, rounded up by at most 1%. */
    public double getLatencyMillis(double percentile) {
        return latencyMicros.getValueAtPercentile(percentile) / 1_000.0;
    }

    @JsonValue
    public Encoded encode() {
        ByteBuffer buffer = ByteBuffer.allocate(latencyMicros.getNeededByteBufferCapacity());
        int length = latencyMicros.encodeIntoCompressedByteBuffer(buffer);
        return new Encoded(attempted, acceptedInTime, refused, Arrays.copyOf(buffer.array(), length));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static AttemptStatistics decode(Encoded encoded) throws DataFormatException {
        var statistics = new AttemptStatistics();
        statistics.attempted = encoded.attempted();
        statistics.acceptedInTime = encoded.acceptedInTime();
        statistics.refused = encoded.refused();
        statistics.latencyMicros.add(
                Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.latencyHistogram()), 0));
        return statistics;
    }
}

package org.signonce.testkit.fault.process;

import java.time.Duration;
import java.util.random.RandomGenerator;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The link in front of one node. Each request to the node and each of its replies takes {@code delay}. As on TCP, a
 * lost message is not dropped: it is retransmitted after a round trip, and later messages wait behind it.
 */
public record LinkConditions(Duration delay, double lossRatio) implements Encodable {
    public static final LinkConditions PERFECT = new LinkConditions(Duration.ZERO, 0);

    private static final long MIN_RETRANSMISSION_NANOS = 10_000_000;
    private static final int MAX_RETRANSMISSIONS = 8;

    public LinkConditions {
        Arguments.requireInRange("delay in milliseconds", delay.toMillis(), 0, 60_000);
        if (!(lossRatio >= 0 && lossRatio <= 1)) {
            throw new IllegalArgumentException("lossRatio must be in [0, 1], got " + lossRatio);
        }
    }

    static LinkConditions readFrom(ByteReader reader) {
        return new LinkConditions(Duration.ofNanos(reader.readVarint()), Double.longBitsToDouble(reader.readLong()));
    }

    long drawDelayNanos(RandomGenerator random) {
        long delayNanos = delay.toNanos();
        long retransmissionNanos = Math.max(MIN_RETRANSMISSION_NANOS, 2 * delayNanos);
        for (int count = 0; count < MAX_RETRANSMISSIONS && lossRatio > 0 && random.nextDouble() < lossRatio; count++) {
            delayNanos += retransmissionNanos << count;
        }
        return delayNanos;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(delay.toNanos()).writeLong(Double.doubleToRawLongBits(lossRatio));
    }
}

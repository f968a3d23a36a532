package org.signonce.guarantor.control.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogStallDetectorTest {
    private final LogStallDetector detector = new LogStallDetector();

    @Test
    void toleratesADiskThatStaysSlowUntilAProbeIsFast() {
        assertThat(Stream.of(3, 3, 3, 3, 1, 3).map(this::runProbe).toList())
                .containsExactly(true, true, false, false, false, true);
    }

    /** Returns whether a probe that is pending for {@code tickCount} ticks counts as stalled. */
    private boolean runProbe(int tickCount) {
        for (int index = 0; index < tickCount; index++) {
            assertThat(detector.countTick()).isEqualTo(index == 0);
        }
        boolean isStalled = detector.isStalled();
        detector.finishProbe(true);
        return isStalled;
    }
}

package org.signonce.testkit.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SkewedSamplerTest {
    /** The expected share is the integral of x^-skew over [1, 11) divided by that over [1, 1001). */
    @ParameterizedTest
    @CsvSource({"0, 0.010", "0.8, 0.206", "1, 0.347", "2, 0.910"})
    void givesTheTopRanksTheirShare(double skew, double expectedShare) {
        var sampler = new SkewedSampler(1_000, skew);
        var random = new SplittableRandom(1);

        long topCount = IntStream.range(0, 200_000)
                .filter(_ -> sampler.drawRank(random) < 10)
                .count();

        assertThat(topCount / 200_000.0).isCloseTo(expectedShare, within(0.005));
    }
}

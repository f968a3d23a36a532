package org.signonce.systemtests;

import java.security.SecureRandom;
import java.util.Random;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;

/**
 * The source of the keys, payment IDs and network IDs that tests draw, and which decide the partitions that they use. Each
 * class and each test starts its own sequence from the seed, so {@code -Dsignonce.testSeed=N} repeats it when it runs alone.
 */
public final class TestRandom implements TestExecutionListener {
    private static final String SEED_PROPERTY = "signonce.testSeed";
    private static final long SEED = Long.getLong(SEED_PROPERTY, new SecureRandom().nextLong(Long.MAX_VALUE));

    static final Random RANDOM = new Random(SEED);

    @Override
    public void executionStarted(TestIdentifier test) {
        RANDOM.setSeed(SEED + test.getUniqueId().hashCode());
        if (test.isContainer() && test.getUniqueIdObject().getSegments().size() == 2) {
            System.out.printf("%s runs with -D%s=%d%n", test.getDisplayName(), SEED_PROPERTY, SEED);
        }
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        if (result.getStatus() == TestExecutionResult.Status.FAILED) {
            System.out.printf("%s failed with -D%s=%d%n", test.getLegacyReportingName(), SEED_PROPERTY, SEED);
        }
    }
}

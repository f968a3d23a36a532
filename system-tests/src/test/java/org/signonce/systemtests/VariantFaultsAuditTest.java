package org.signonce.systemtests;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The suites that {@link KnownFaultsAuditTest} leaves out. They have their own class so that another JVM runs them. */
class VariantFaultsAuditTest extends AuditFixture {
    @ParameterizedTest
    @ValueSource(strings = {"variants", "expiry", "dishonest"})
    void knownFaultsDoNotRecur(String suiteName) throws Exception {
        assertSuitePasses(suiteName);
    }
}

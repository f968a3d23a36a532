package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Repeats the steps of past faults. {@code -Dsignonce.auditSuites} selects other suites of known-faults.mjs. */
class KnownFaultsAuditTest extends AuditFixture {
    static String[] listSuites() {
        return System.getProperty("signonce.auditSuites", "honest").split(",", -1);
    }

    @ParameterizedTest
    @MethodSource("listSuites")
    void knownFaultsDoNotRecur(String suiteName) throws Exception {
        assertThat(runScript("known-faults.mjs", suiteName)).contains("ok   ").doesNotContain("FAIL");
    }
}

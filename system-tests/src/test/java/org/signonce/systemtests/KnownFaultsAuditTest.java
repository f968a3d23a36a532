package org.signonce.systemtests;

import org.junit.jupiter.api.Test;

/** Repeats the steps of past faults. */
class KnownFaultsAuditTest extends AuditFixture {
    @Test
    void knownFaultsDoNotRecur() throws Exception {
        assertSuitePasses("honest");
    }
}

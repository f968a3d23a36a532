package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Checks what the clients of every kind send and receive while nodes fail. */
class PaymentAuditTest extends AuditFixture {
    @Test
    void paymentsUnderFaultsViolateNoRule() throws Exception {
        int loadSeconds = 30;
        int copiedWalletCount = 3;

        assertThat(runScript("payments.mjs", loadSeconds, copiedWalletCount))
                .contains(copiedWalletCount + " split\n", "PASS: 0 violations");
    }
}

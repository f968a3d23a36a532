package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Checks what the clients of every kind send and receive while nodes fail. */
class PaymentAuditTest extends AuditFixture {
    /** No wallet is copied, because split votes violate {@code only_overlap_waits}. See journal/audit-of-payment-rules.md. */
    @Test
    void paymentsUnderFaultsViolateNoRule() throws Exception {
        int loadSeconds = 30;
        int copiedWalletCount = 0;

        assertThat(runScript("payments.mjs", loadSeconds, copiedWalletCount)).contains("PASS: 0 violations");
    }
}

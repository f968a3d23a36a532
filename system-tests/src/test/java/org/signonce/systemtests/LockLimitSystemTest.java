package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Balance;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class LockLimitSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(3)
            .committeeSize(3)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .build());

    @Test
    void fundingsAndTransfersAreSplitUntilTheLimitIsRemoved() throws Exception {
        assertThat(setMaxLock("100").get("max_lock").asLong()).isEqualTo(100);
        Wallet sender = CLUSTER.createFundedWallet(1_250);
        Wallet recipient = CLUSTER.createFundedWallet(10);

        assertThatThrownBy(() -> sender.send(recipient.getPublicKey(), 801, "a"))
                .hasMessageContaining("largest lock is 100");
        ClusterExtension.waitUntil(
                "the transfer is accepted",
                () -> sender.send(recipient.getPublicKey(), 650, "b").isAccepted());

        Balance balance = recipient.awaitBalance(current -> current.spendable() == 660, TIMEOUT);
        assertThat(balance.locks()).hasSize(8).allMatch(lock -> lock.amount() <= 100);
        CLUSTER.assertSpendable(recipient, 660);

        assertThat(setMaxLock("none").hasNonNull("max_lock")).isFalse();
        assertThat(CLUSTER.createFundedWallet(1_250).getBalance().locks()).hasSize(1);
    }

    private static JsonNode setMaxLock(String amount) {
        return CLUSTER.runCommand("policy", "set-max-lock", amount, "-o", "json")
                .requireSuccess()
                .parseStdout();
    }
}

package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.CommandResult.runCommand;
import static org.signonce.systemtests.WalletSystemTest.runWalletCommand;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class WalletExpiryTest {
    private static final long ACCEPT_MARGIN_MILLIS = 3_600_000;
    private static final long SPENDABLE_MILLIS = 10_000;

    /** Locks stop paying after seconds, and return only after the test. */
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .acceptMarginMillis(ACCEPT_MARGIN_MILLIS)
            .lockLifetimeMillis(ACCEPT_MARGIN_MILLIS + SPENDABLE_MILLIS)
            .build());

    @Test
    void payCommandSignsNothingWithALockThatExpiredWhileTheWalletWasClosed() throws Exception {
        Path cluster = CLUSTER.getDeployment().directory();
        Path directory = CLUSTER.createDirectory("wallets").resolve("shopper");
        runWalletCommand("create", directory, "--cluster", cluster);
        runWalletCommand("fund", directory, "--issue", "--amount", 5_000);
        Thread.sleep(SPENDABLE_MILLIS);

        assertThat(runCommand("wallet", "pay", "-w", directory, "--amount", 280).stderr())
                .contains("5000 is in an expired lock");
    }
}

package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;

/** Real processes: destroying each ledger disk in turn, under load, loses no payment and refuses none. */
class LedgerDiskLossTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallTopology().ledgerPartitions(2).build());

    @Test
    void everyAcceptedPaymentIsConfirmedOnceAfterEachDiskWasDestroyed() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        List<NodeSpec> ledgerNodes = CLUSTER.getDeployment().listNodes(Role.LEDGER);
        assertThat(ledgerNodes).as("two primaries and their mirrors").hasSize(4);
        var load = new PaymentLoad(new Shoppers(CLUSTER, 4, 100_000).listWallets(), CLUSTER.openTerminal(merchant));

        try (load) {
            for (NodeSpec node : ledgerNodes) {
                load.waitForMorePayments(40);
                // A gateway forgets a certificate on its receipt, so from here on only the ledger holds this one.
                CLUSTER.getLedger().awaitConfirmed(load.listAccepted().getLast().spend(), ClusterExtension.TIMEOUT);
                cluster.wipeNode(node);
                cluster.startAll(_ -> {});
            }
        }

        assertThat(load.listFailures()).isEmpty();
        for (Payment payment : load.listAccepted()) {
            assertThat(CLUSTER.getLedger()
                            .awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT)
                            .outcome())
                    .isEqualTo(Outcome.SETTLED);
        }
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance())
                .isEqualTo(load.listAccepted().size());
    }
}

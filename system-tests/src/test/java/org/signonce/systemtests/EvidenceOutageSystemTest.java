package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.terminal.Tap;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;

/** Evidence for two certificates does not wait for a ledger primary, although the watchtowers have forgotten the first. */
class EvidenceOutageSystemTest {
    private static final int RETENTION_MILLIS = 1_000;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .settings(Map.of(
                    Role.WATCHTOWER,
                    Map.of("retention_millis", RETENTION_MILLIS, "max_retention_millis", RETENTION_MILLIS)))
            .build());

    /** The test signs the first certificate with the operators' keys, so no node refuses the second spend. */
    @Test
    void mirrorSuppliesTheFirstCertificateWhileThePrimaryIsPaused() throws Exception {
        NetworkDirectory network = CLUSTER.getNetwork();
        SigningKey owner = ClusterExtension.generateKey();
        Wallet wallet = CLUSTER.createFundedWallet(owner, 1_000);
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        Tap tap = terminal.beginTap(280);
        Payment payment = wallet.pay(tap.getInvoice());
        Certificate first = OperatorVotes.certifySpendToOwner(
                CLUSTER, owner, payment.spend().inputs().getFirst());
        assertThat(CLUSTER.getLedger().submit(first).outcome()).isEqualTo(Outcome.SETTLED);
        Thread.sleep(3 * RETENTION_MILLIS);
        NodeSpec primary = CLUSTER.getDeployment()
                .getNode("ledger-%d-0".formatted(new LedgerRouting(network).getSpendPartition(first.spend())));
        CompletableFuture<Evidence> evidence = new CompletableFuture<>();

        try (ProductionEnvironment subscriber =
                ProductionEnvironment.builder("subscriber", network).build()) {
            subscriber.runOnLoop(
                    () -> new WatchtowerClient(subscriber, network).subscribeToEvidence(evidence::complete));
            CLUSTER.getCluster().pauseNode(primary);
            assertThat(terminal.submit(tap, payment, ClusterExtension.TAP_TIMEOUT)
                            .isAccepted())
                    .isTrue();

            Evidence published = evidence.get(5, TimeUnit.SECONDS);
            assertThat(List.of(published.firstSpend().id(), published.getSecondId()))
                    .containsExactlyInAnyOrder(first.id(), payment.id());
        } finally {
            CLUSTER.getCluster().resumeNode(primary);
        }
    }
}

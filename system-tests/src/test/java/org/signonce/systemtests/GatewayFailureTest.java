package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** Real processes: the loss of a gateway and its disk loses neither an accepted payment nor a reversed one. */
class GatewayFailureTest {
    private static final long PRICE = 280;

    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    private final LocalCluster cluster = CLUSTER.getCluster();
    private final PublicKey merchant = CLUSTER.createMerchant().getPublicKey();

    /** The ledger is down during each payment, so its certificate exists only in the outboxes. */
    @Test
    void acceptedPaymentSurvivesTheLossOfAnyGatewayDisk() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        List<NodeSpec> ledgerNodes = CLUSTER.getDeployment().listNodes(Role.LEDGER);
        long paidAmount = 0;
        for (NodeSpec gateway : CLUSTER.getDeployment().listNodes(Role.GATEWAY)) {
            cluster.killNodes(ledgerNodes);
            assertThat(submitTap(wallet, terminal).isAccepted()).isTrue();
            paidAmount += PRICE;

            cluster.wipeNode(gateway);
            for (NodeSpec ledgerNode : ledgerNodes) {
                cluster.startNode(ledgerNode);
            }

            awaitBalance(merchant, paidAmount);
            cluster.startAll(_ -> {});
        }
    }

    /** No quorum exists during the reversal, so its completion exists only in the outboxes. */
    @Test
    void failedTapIsPaidBackAfterTheLossOfItsGatewayDisk() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        NetworkDirectory network = CLUSTER.getNetwork();
        long partitionKey = PartitionKey.compute(network.parameters().networkId(), 0, wallet.getPublicKey());
        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.GUARANTOR).subList(0, 3));
        Tap tap = terminal.beginTap(PRICE);
        assertThat(terminal.submit(tap, wallet.pay(tap.getInvoice())).isAccepted())
                .isFalse();
        terminal.awaitReversals(ClusterExtension.TIMEOUT);

        cluster.wipeNode(
                CLUSTER.getDeployment().listNodes(Role.GATEWAY).get(network.getGatewayMemberIndex(partitionKey)));
        cluster.startAll(_ -> {});

        CLUSTER.assertReturnIsSpendable(wallet, PRICE, 10_000);
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isZero();
    }

    private static TapResult submitTap(Wallet wallet, Terminal terminal) {
        Tap tap = terminal.beginTap(PRICE);
        return terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT);
    }

    private static void awaitBalance(PublicKey account, long expected) throws Exception {
        waitUntil(
                "the balance of " + account + " is " + expected,
                () -> CLUSTER.getLedger().getAccount(account).balance() == expected);
    }
}

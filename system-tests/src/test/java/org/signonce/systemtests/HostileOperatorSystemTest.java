package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.adversary.HostileCaller;
import org.signonce.testkit.adversary.HostileGuarantor;

/** One operator of 5-of-7 attacks every other node at once, as a server and as a caller. */
class HostileOperatorSystemTest {
    private static final int HOSTILE_OPERATOR = 0;
    /** Without a bound, the unread replies of these connections, or their decoded reports, exceed a heap twice over. */
    private static final int CONNECTION_COUNT = 64;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .heapMib(Map.of(Role.GUARANTOR, 256, Role.GATEWAY, 384, Role.LEDGER, 384, Role.WATCHTOWER, 256))
            .build());

    @Test
    void honestTapsSettleAndNoNodeExits() throws Exception {
        Deployment deployment = CLUSTER.getDeployment();
        var shoppers = new Shoppers(CLUSTER, 3, 100_000);
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Terminal terminal = CLUSTER.openTerminal(merchant);
        CLUSTER.getCluster().killNodes(deployment.listNodes(Role.GUARANTOR, HOSTILE_OPERATOR));
        var guarantor = CLUSTER.closeAfterTest(new HostileGuarantor(deployment, HOSTILE_OPERATOR));
        var caller = CLUSTER.closeAfterTest(new HostileCaller(deployment, HOSTILE_OPERATOR));
        Endpoint primary = CLUSTER.getNetwork().ledgerPartitions().getFirst().primary();
        waitUntil("the ledger stores a large announcement", () -> caller.sendAnnouncements(primary, 1, 1) == 1);

        var load = new PaymentLoad(shoppers.listWallets(), terminal);
        try (load;
                ExecutorService threads = Executors.newCachedThreadPool()) {
            // Each node polls the ledger for announcements within that time.
            load.waitForMorePayments(150);
            SignedSpend spend = load.listAccepted().getFirst().signedSpend();
            Future<Integer> confirmedCount = threads.submit(() -> caller.sendAnnouncements(primary, 2, 500));
            List<Callable<Long>> attacks = new ArrayList<>();
            for (NodeSpec node : deployment.nodes()) {
                if (CLUSTER.getCluster().findProcess(node).isPresent()) {
                    attacks.add(() -> IntStream.range(0, CONNECTION_COUNT)
                            .filter(index -> node.role() == Role.WATCHTOWER
                                    ? caller.sendExpandingReport(node.toEndpoint(), spend)
                                    : caller.sendUnreadQueries(node.toEndpoint(), /* isAnonymous= */ index % 2 == 0))
                            .count());
                }
            }
            for (Future<Long> sentCount : threads.invokeAll(attacks)) {
                assertThat(sentCount.get()).isPositive();
            }
            waitUntil("the gateways have met each trick thrice", () -> guarantor.getVoteRequestCount() >= 9);
            load.waitForMorePayments(50);

            assertThat(attacks).hasSize(deployment.nodes().size() - 1);
            assertThat(confirmedCount.get()).isLessThan(100);
        }

        assertThat(load.listFailures()).isEmpty();
        waitUntil(
                "every tap has settled",
                () -> CLUSTER.getLedger().getAccount(merchant).balance()
                        == load.listAccepted().size());
        assertThat(CLUSTER.getCluster().describeUnexpectedExits()).isEmpty();
    }
}

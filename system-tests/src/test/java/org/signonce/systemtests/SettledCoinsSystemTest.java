package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** Coins whose certificate went only to the ledger, on real processes of a 3-of-5 network whose ledger mirror is down. */
class SettledCoinsSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallTopology().ledgerMirrors(true).build());

    @Test
    void settledCoinsAreRefusedAndAnEquivocatorIsConvicted() throws Exception {
        NetworkDirectory network = CLUSTER.getNetwork();
        LocalCluster cluster = CLUSTER.getCluster();
        SigningKey owner = ClusterExtension.generateKey();
        Payment settled = CLUSTER.createFundedWallet(owner, 1_000)
                .pay(new Invoice(owner.getPublicKey(), 1_000, new PaymentId(1, 1, 1)));
        Spend spend = settled.spend();
        Payment respend = new Payment(
                new Spend(
                                network.parameters().networkId(),
                                spend.owner(),
                                spend.committeeId(),
                                spend.inputs(),
                                spend.payee(),
                                new PaymentId(1, 1, 2))
                        .sign(owner),
                settled.locks());
        ProductionEnvironment cheater = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("cheater", network).build());
        List<NodeSpec> absentNodes = CLUSTER.getDeployment().listOperatorNodes("operator-4");
        cluster.killNodes(absentNodes);

        CallResult<List<Decision>> receipt = cheater.await(callback ->
                new LedgerClient(cheater, network).submitCertificates(List.of(certify(settled, 3)), callback));
        assertThat(receipt.getOrThrow().getFirst().outcome()).isEqualTo(Outcome.SETTLED);
        cluster.killNode(CLUSTER.getDeployment().listNodes(Role.LEDGER).getLast());
        Thread.sleep(Duration.ofSeconds(5));
        cluster.startNode(absentNodes.getFirst());

        for (String operator : List.of("operator-3", "operator-4")) {
            VoteProbe probe = CLUSTER.closeAfterTest(new VoteProbe(network, operator));
            assertThat(probe.requestFinalAnswers(List.of(respend, settled)))
                    .containsExactly("CONFLICT", VoteProbe.VOTED);
        }
        CompletableFuture<Evidence> evidence = new CompletableFuture<>();
        cheater.runOnLoop(() -> {
            WatchtowerClient watchtowers = new WatchtowerClient(cheater, network);
            watchtowers.subscribeToEvidence(evidence::complete);
            watchtowers.reportVotes(0, certify(respend, 1).encode());
        });
        assertThat(evidence.get(5, TimeUnit.SECONDS).operator())
                .isEqualTo(network.operators().getFirst().key());
    }

    private static Certificate certify(Payment payment, int voteCount) {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        return new Certificate(
                payment.signedSpend(),
                IntStream.range(0, voteCount)
                        .mapToObj(index -> Vote.sign(
                                networkId, payment.id(), CLUSTER.getDeployment().readOperatorKey(index)))
                        .toList());
    }
}

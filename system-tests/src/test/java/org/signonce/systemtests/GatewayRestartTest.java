package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.TestRandom.RANDOM;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Real processes: reversals, completions and convictions outlast the restart of gateways and the loss of their disks. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewayRestartTest {
    private static final long PRICE = 700;
    private static final int OTHER_GROUP = 3;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallTopology().gatewayGroups(2).build());

    private final LocalCluster cluster = CLUSTER.getCluster();
    private final List<NodeSpec> gateways = CLUSTER.getDeployment().listNodes(Role.GATEWAY);
    private final List<NodeSpec> guarantors = CLUSTER.getDeployment().listNodes(Role.GUARANTOR);
    private final PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
    private final GatewayCredential terminal =
            new TokenAuthority(CLUSTER.getDeployment().readTokenSecret()).issueTerminalCredential(merchant, 1);
    private Shoppers shoppers;
    private Wallet wallet;
    private ProductionEnvironment environment;
    private GatewayClient client;

    @BeforeEach
    void createClients() throws Exception {
        // The wallet is in the lane of the group that restarts, which would otherwise forward its payments.
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        shoppers = new Shoppers(
                CLUSTER,
                1,
                100_000,
                owner -> CLUSTER.getNetwork().getGatewayGroupIndex(PartitionKey.compute(networkId, 0, owner)) == 0);
        wallet = shoppers.listWallets().getFirst();
        environment = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("terminal", CLUSTER.getNetwork()).build());
        client = environment.callOnLoop(() -> new GatewayClient(environment));
    }

    @Test
    @Order(1)
    void reversedPaymentIsRefusedByAnotherGroupAfterARestart() throws Exception {
        Payment payment = signPayment();
        assertThat(submitUntilDecided(0, payment)).isEqualTo(PaymentOutcome.ACCEPTED);

        waitUntil("the reversal is final", () -> reverse(payment, true).isReversed());

        assertThat(submitUntilDecided(OTHER_GROUP, payment).refusal()).isEqualTo(RefusalCode.REVERSED);
        cluster.killNodes(gateways.subList(0, OTHER_GROUP));
        cluster.killNodes(guarantors);
        cluster.startAll(_ -> {});
        assertThat(submitUntilDecided(0, payment).refusal()).isEqualTo(RefusalCode.REVERSED);
    }

    /** The wallet does no maintenance, so only the gateways can return the money. */
    @Test
    @Order(2)
    void voidedTapReturnsAfterEveryDiskOfItsGroupIsReplaced() throws Exception {
        cluster.killNodes(guarantors.subList(0, 3));
        Payment payment = signPayment();
        waitUntil("the tap is voided", () -> reverse(payment, false).state() == State.VOIDED);

        for (NodeSpec gateway : gateways.subList(0, OTHER_GROUP)) {
            replaceDisk(gateway);
        }
        cluster.startAll(_ -> {});

        CLUSTER.assertReturnIsSpendable(wallet, PRICE, 100_000);
    }

    /** It runs last, because a conviction is permanent. */
    @Test
    @Order(3)
    void convictedVoteDoesNotCountAfterARestartWithoutLedgerAndWatchtowers() throws Exception {
        convictFirstOperator();
        for (int index = 0; index < OTHER_GROUP; index++) {
            int gatewayIndex = index;
            waitUntil(
                    "the gateway knows the conviction",
                    () -> submit(gatewayIndex, signPayment(), 2).reason() == RefusalCode.INSUFFICIENT_VOTES);
        }
        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.WATCHTOWER));
        cluster.killNodes(guarantors.subList(3, 5));

        cluster.killNode(gateways.get(0));
        cluster.startNode(gateways.get(0));
        cluster.waitUntilReady(gateways.subList(0, 1), _ -> {});
        replaceDisk(gateways.get(1));

        for (int index = 0; index < 2; index++) {
            assertThat(submit(index, signPayment(), 0).isAccepted()).isFalse();
            // A gateway that lacked the conviction would ask for votes and fail.
            int gatewayIndex = index;
            waitUntil(
                    "the gateway knows the conviction",
                    () -> submit(gatewayIndex, signPayment(), 2).reason() == RefusalCode.INSUFFICIENT_VOTES);
        }
        cluster.startNode(guarantors.get(3));
        assertThat(submitUntilDecided(1, signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    private void convictFirstOperator() {
        Payment first = signPayment();
        Payment second = shoppers.createConflict(first, merchant, createPaymentId());
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        SigningKey operatorKey = CLUSTER.getDeployment().readOperatorKey(0);
        List<Certificate> votes = Stream.of(first, second)
                .map(payment -> new Certificate(
                        payment.signedSpend(), List.of(Vote.sign(networkId, payment.id(), operatorKey))))
                .toList();
        Evidence evidence = Evidence.extract(votes.get(0), votes.get(1)).getFirst();
        environment
                .<CallResult<Decision>>await(
                        done -> new LedgerClient(environment, CLUSTER.getNetwork()).submitEvidence(evidence, done))
                .getOrThrow();
    }

    private void replaceDisk(NodeSpec gateway) throws Exception {
        cluster.wipeNode(gateway);
        cluster.startNode(gateway);
        cluster.waitUntilReady(List.of(gateway), _ -> {});
    }

    private Payment signPayment() {
        return wallet.pay(new Invoice(merchant, PRICE, createPaymentId()));
    }

    private static PaymentId createPaymentId() {
        return PaymentId.createRandom(1, RANDOM);
    }

    private PaymentOutcome submitUntilDecided(int gatewayIndex, Payment payment) throws Exception {
        return submitUntilDecided(gatewayIndex, payment, 0);
    }

    private PaymentOutcome submitUntilDecided(int gatewayIndex, Payment payment, int extraVotes) throws Exception {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        waitUntil("the gateway decides the payment", () -> {
            PaymentOutcome outcome = submit(gatewayIndex, payment, extraVotes);
            outcomes.add(outcome);
            return outcome.isAccepted()
                    || (outcome.refusal() != null && !outcome.refusal().isRetryable());
        });
        return outcomes.getLast();
    }

    private PaymentOutcome submit(int gatewayIndex, Payment payment, int extraVotes) {
        List<PaymentRequest> requests = List.of(new PaymentRequest(terminal, payment, PRICE, 5_000, extraVotes, false));
        return environment.await(done ->
                client.submitPayments(getEndpoint(gatewayIndex), requests, (_, outcome) -> done.accept(outcome)));
    }

    private SettlementOutcome reverse(Payment payment, boolean awaitsFinality) {
        List<NamedReversal> reversals =
                List.of(NamedReversal.ofCheckedSpend(new ReversalRequest(terminal, payment), awaitsFinality));
        return environment.await(done ->
                client.reverseTaps(getEndpoint(0), reversals, TAP_TIMEOUT, (_, outcome) -> done.accept(outcome)));
    }

    private static Endpoint getEndpoint(int gatewayIndex) {
        return CLUSTER.getNetwork()
                .gatewayGroups()
                .get(gatewayIndex / 3)
                .members()
                .get(gatewayIndex % 3);
    }
}

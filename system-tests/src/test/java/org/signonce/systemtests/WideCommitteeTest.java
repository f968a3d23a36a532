package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Balance;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.testkit.adversary.DishonestGuarantorMain;

/** One 18-of-30 committee of real processes. The tests are ordered, because convictions and retirements are permanent. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WideCommitteeTest {
    private static final int OPERATOR_COUNT = 30;
    private static final int THRESHOLD = 18;
    private static final LaunchOptions EQUIVOCATOR =
            new LaunchOptions(DishonestGuarantorMain.class.getName(), List.of(), List.of("equivocating"));

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallDefaultTopology()
                    .operators(OPERATOR_COUNT)
                    .ledgerMirrors(false)
                    .build(),
            cluster ->
                    listGuarantors(cluster).subList(0, 5).forEach(node -> cluster.setLaunchOptions(node, EQUIVOCATOR)));

    private PublicKey merchant;
    private Terminal terminal;
    private Shoppers shoppers;
    private ProductionEnvironment environment;
    private GuarantorClient guarantors;

    /** Two taps that are paid with the same coins. */
    private record DoubleSpend(Tap firstTap, Payment first, Tap secondTap, Payment second) {}

    @BeforeEach
    void createClients() throws Exception {
        merchant = CLUSTER.createMerchant().getPublicKey();
        terminal = CLUSTER.openTerminal(merchant);
        shoppers = new Shoppers(CLUSTER, 3, 1_000_000);
        environment = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("owner", CLUSTER.getNetwork()).build());
        guarantors = environment.callOnLoop(() -> new GuarantorClient(environment, CLUSTER.getNetwork()));
    }

    @Test
    @Order(1)
    void everyTapSucceedsWhileTwelveOperatorsAreKilled() throws Exception {
        PaymentLoad load = new PaymentLoad(shoppers.listWallets(), terminal);
        try (load) {
            load.waitForMorePayments(20);
            CLUSTER.getCluster().killNodes(listGuarantors(CLUSTER.getCluster()).subList(3, 15));
            load.waitForMorePayments(100);
        }
        assertThat(load.listFailures()).isEmpty();
    }

    @Test
    @Order(2)
    void fiveColludersLeaveTheSecondSpendOneVoteShort() throws Exception {
        for (Wallet wallet : shoppers.listWallets()) {
            DoubleSpend spends = signDoubleSpend(wallet);
            // An open wallet would order a release of the coins.
            wallet.close();
            Certificate second = collectSecondCertificate(spends);

            assertThat(second.votes()).hasSize(THRESHOLD - 1);
            assertThat(submitCertificate(second)).isEqualTo(Outcome.INSUFFICIENT_VOTES);
            assertThat(submitWithoutReversal(spends.second).reason()).isEqualTo(RefusalCode.CONFLICT);
        }
    }

    @Test
    @Order(3)
    void sixColludersCertifyBothSpendsAndAreAllConvicted() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        NodeSpec sixthColluder = listGuarantors(cluster).get(5);
        cluster.killNode(sixthColluder);
        cluster.setLaunchOptions(sixthColluder, EQUIVOCATOR);
        cluster.startAll(_ -> {});
        Map<PublicKey, Long> convicted = watchConvictions(Evidence.class);
        DoubleSpend spends = signDoubleSpend(shoppers.listWallets().getFirst());
        shoppers.listWallets().getFirst().close();

        Certificate second = collectSecondCertificate(spends);
        assertThat(second.votes()).hasSize(THRESHOLD);
        assertThat(convicted).isEmpty();
        assertThat(terminal.submit(spends.firstTap, spends.first, TAP_TIMEOUT).isAccepted())
                .isTrue();
        if (!terminal.submit(spends.secondTap, spends.second, TAP_TIMEOUT).isAccepted()) {
            // The first conviction may have kept the gateway from asking the other colluders.
            submitCertificate(second);
        }
        long shownNanos = System.nanoTime();

        waitUntil("six operators are convicted", () -> convicted.size() >= 6);
        assertThat(convicted).containsOnlyKeys(listOperatorKeys().subList(0, 6));
        assertThat(Duration.ofNanos(Collections.max(convicted.values()) - shownNanos))
                .isLessThanOrEqualTo(Duration.ofSeconds(5));
    }

    @Test
    @Order(4)
    void walletsPayWhileTheyLeaveACompromisedAndThenARetiredCommittee() throws Exception {
        PaymentLoad load = new PaymentLoad(shoppers.listWallets(), terminal);
        try (load) {
            registerCommittee(1, 7);
            waitUntilWalletsAreIn(1);
            // Operator 6 joins.
            registerCommittee(2, 6);
            CLUSTER.runCommand("committee", "retire", 1).requireSuccess();
            waitUntilWalletsAreIn(2);
            load.waitForMorePayments(10);
        }
        assertThat(load.listFailures()).isEmpty();
        assertThat(load.listAccepted().stream()
                        .map(payment -> payment.spend().committeeId())
                        .distinct())
                .containsExactly(0, 1, 2);
    }

    /** Committee 2 is 15-of-24, so five colluders are again one short of 2k - n. */
    @Test
    @Order(5)
    void fiveColludersThatDenyTheirVotesAreConvictedAndTheCoinsPayOnce() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        List<PublicKey> members = listOperatorKeys().subList(6, OPERATOR_COUNT);
        for (NodeSpec node : listGuarantors(cluster).subList(6, 11)) {
            cluster.killNode(node);
            cluster.setLaunchOptions(
                    node,
                    new LaunchOptions(DishonestGuarantorMain.class.getName(), List.of(), List.of("denying_votes")));
        }
        cluster.startAll(_ -> {});
        Map<PublicKey, Long> convicted = watchConvictions(Evidence.class);
        Map<PublicKey, Long> deniers = watchConvictions(Evidence.DeniedVote.class);
        Wallet wallet = shoppers.listWallets().getFirst();
        DoubleSpend spends = signDoubleSpend(wallet);
        Certificate first =
                new Certificate(spends.first.signedSpend(), collectVotes(spends.first, members.subList(0, 15)));

        assertThat(terminal.submit(spends.secondTap, spends.second, TAP_TIMEOUT).refusal())
                .isEqualTo(RefusalCode.CONFLICT);
        terminal.awaitReversals(ClusterExtension.TIMEOUT);
        waitUntil("a gateway has tried to release the coins", WideCommitteeTest::hasHeldRelease);

        assertThat(submitCertificate(first)).isEqualTo(Outcome.SETTLED);
        waitUntil("five operators are convicted of a denied vote", () -> deniers.size() >= 5 && convicted.size() >= 11);
        assertThat(deniers).containsOnlyKeys(members.subList(0, 5));
        assertThat(convicted).containsOnlyKeys(listOperatorKeys().subList(0, 11));
        waitUntil(
                "the merchant has the price",
                () -> CLUSTER.getLedger().getAccount(merchant).balance() == 100);
        waitUntil(
                "the wallet has seen the settlement", () -> wallet.synchronize().unsettled() == 0);
        assertThat(wallet.synchronize().spendable()).isEqualTo(999_900);
        assertThat(CLUSTER.sumReceivedFunds(wallet.getPublicKey())).isZero();
    }

    private static boolean hasHeldRelease() {
        return CLUSTER.getDeployment().listNodes(Role.GATEWAY).stream().anyMatch(gateway -> {
            try {
                return NodeProbe.fetchPage(gateway, "/metrics").contains("outcome=\"held\"");
            } catch (IOException notAnswering) {
                return false;
            }
        });
    }

    /** Returns a live map from each operator to the {@link System#nanoTime} of the first evidence of {@code type} against it. */
    private Map<PublicKey, Long> watchConvictions(Class<? extends Evidence> type) {
        Map<PublicKey, Long> timesNanos = new ConcurrentHashMap<>();
        environment.runOnLoop(() -> new WatchtowerClient(environment, CLUSTER.getNetwork())
                .subscribeToEvidence(evidence -> {
                    if (type.isInstance(evidence)) {
                        timesNanos.putIfAbsent(evidence.operator(), System.nanoTime());
                    }
                }));
        return timesNanos;
    }

    private Outcome submitCertificate(Certificate certificate) {
        CallResult<List<Decision>> receipt = environment.await(callback ->
                new LedgerClient(environment, CLUSTER.getNetwork()).submitCertificates(List.of(certificate), callback));
        return receipt.getOrThrow().getFirst().outcome();
    }

    /** A terminal would reverse the refused tap, which could convict the colluders before the next test. */
    private PaymentOutcome submitWithoutReversal(Payment payment) {
        var credential = new TokenAuthority(CLUSTER.getDeployment().readTokenSecret())
                .issueTerminalCredential(merchant, payment.spend().paymentId().terminalId());
        var request =
                PaymentRequest.ofTerminal(credential, payment, payment.spend().amount(), (int) TAP_TIMEOUT.toMillis());
        NodeSpec gateway = CLUSTER.getDeployment().listNodes(Role.GATEWAY).getFirst();
        return environment.await(callback -> new GatewayClient(environment)
                .submitPayments(gateway.toEndpoint(), List.of(request), (_, outcome) -> callback.accept(outcome)));
    }

    private DoubleSpend signDoubleSpend(Wallet wallet) {
        Tap firstTap = terminal.beginTap(100);
        Tap secondTap = terminal.beginTap(100);
        Payment first = wallet.pay(firstTap.getInvoice());
        return new DoubleSpend(
                firstTap,
                first,
                secondTap,
                shoppers.createConflict(first, merchant, secondTap.getInvoice().paymentId()));
    }

    /** Uses the best strategy: certifies the first spend with every colluder and the fewest honest votes, then asks everyone. */
    private Certificate collectSecondCertificate(DoubleSpend spends) throws Exception {
        assertThat(collectVotes(spends.first, listOperatorKeys().subList(0, THRESHOLD)))
                .hasSize(THRESHOLD);
        return new Certificate(spends.second.signedSpend(), collectVotes(spends.second, listOperatorKeys()));
    }

    private List<Vote> collectVotes(Payment payment, List<PublicKey> operators) throws Exception {
        List<Vote> votes = new ArrayList<>();
        for (PublicKey operator : operators) {
            waitUntil("operator " + operator + " votes or reports a conflict", () -> {
                List<VoteOutcome> outcomes = environment.await(
                        callback -> guarantors.requestVotes(operator, List.of(payment), TAP_TIMEOUT, callback));
                return switch (outcomes.getFirst()) {
                    case VoteOutcome.Voted voted -> voted.vote().verify() && votes.add(voted.vote());
                    case VoteOutcome.Refused refused -> refused.code() == RefusalCode.CONFLICT;
                };
            });
        }
        return votes;
    }

    private void waitUntilWalletsAreIn(int committeeId) throws Exception {
        waitUntil("all funds are in committee " + committeeId, () -> {
            List<Balance> balances =
                    shoppers.listWallets().stream().map(Wallet::synchronize).toList();
            return balances.stream()
                    .flatMap(balance -> balance.locks().stream())
                    .allMatch(lock -> lock.committeeId() == committeeId);
        });
    }

    private static void registerCommittee(int committeeId, int firstOperatorIndex) {
        String operators = IntStream.range(firstOperatorIndex, OPERATOR_COUNT)
                .mapToObj(index -> "operator-" + index)
                .collect(Collectors.joining(","));
        CLUSTER.runCommand("committee", "register", committeeId, "--operators", operators, "--threshold", 15)
                .requireSuccess();
    }

    private static List<PublicKey> listOperatorKeys() {
        return CLUSTER.getNetwork().committees().getFirst().operators();
    }

    private static List<NodeSpec> listGuarantors(LocalCluster cluster) {
        return cluster.getDeployment().listNodes(Role.GUARANTOR);
    }
}

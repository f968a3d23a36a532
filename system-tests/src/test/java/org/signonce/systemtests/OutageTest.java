package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.crypto.PublicKey;

/** Payments in a 3-of-5 network while whole operators or the ledger are down. */
class OutageTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    private PublicKey merchant;
    private Terminal terminal;
    private Shoppers shoppers;
    private Wallet wallet;

    @BeforeEach
    void createParticipants() throws Exception {
        merchant = CLUSTER.createMerchant().getPublicKey();
        terminal = CLUSTER.openTerminal(merchant);
        shoppers = new Shoppers(CLUSTER, 4, 100_000);
        wallet = shoppers.listWallets().getFirst();
    }

    @Test
    void paymentsContinueWithTwoOperatorsKilled() throws Exception {
        CLUSTER.getCluster().killNodes(listOperatorNodes(0, 3));

        assertThat(payTimes(20)).allMatch(TapResult::isAccepted);
        waitForMerchantBalance(200);
    }

    @Test
    void paymentsContinueWithTheLedgerAndWatchtowersStoppedAndSettleLater() throws Exception {
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.WATCHTOWER));

        assertThat(payTimes(20)).allMatch(TapResult::isAccepted);

        CLUSTER.getCluster().startAll(_ -> {});
        waitForMerchantBalance(200);
    }

    @Test
    void paymentsFailWithThreeOperatorsKilledAndTheMerchantIsNotPaid() throws Exception {
        CLUSTER.getCluster().killNodes(listOperatorNodes(0, 2, 4));

        Tap tap = terminal.beginTap(10);
        Payment payment = wallet.pay(tap.getInvoice());
        Duration deadline = Terminal.DEFAULT_TAP_TIMEOUT;
        TapResult result = assertTimeout(TAP_TIMEOUT, () -> terminal.submit(tap, payment, deadline));

        assertThat(result.status()).isIn(TapResult.Status.REFUSED, TapResult.Status.TIMED_OUT);
        CLUSTER.getCluster().startAll(_ -> {});
        terminal.awaitReversals(TIMEOUT);
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), TIMEOUT);
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isZero();
    }

    /** With two other operators down, every accepted payment carries a vote of the operator that is then killed. */
    @Test
    void guarantorKilledUnderLoadRefusesEveryConflictAfterItsRestart() throws Exception {
        CLUSTER.getCluster().killNodes(listOperatorNodes(3, 4));
        var load = new PaymentLoad(shoppers.listWallets(), terminal);
        try (load) {
            load.waitForMorePayments(200);
            CLUSTER.getCluster().killNodes(listOperatorNodes(0));
            CLUSTER.getCluster().startNode(listOperatorNodes(0).getFirst());
            load.waitForMorePayments(20);
        }

        try (var probe = new VoteProbe(CLUSTER.getNetwork(), "operator-0")) {
            assertThat(probe.requestFinalAnswers(shoppers.createConflicts(load.listAccepted())))
                    .hasSizeGreaterThanOrEqualTo(220)
                    .containsOnly("CONFLICT");
        }
    }

    @Test
    void rollingRestartOfEveryNodeFailsNoPayment() throws Exception {
        var load = new PaymentLoad(shoppers.listWallets(), terminal);
        try (load) {
            load.waitForMorePayments(20);
            CLUSTER.runCommand("cluster", "restart", "all").requireSuccess();
            load.waitForMorePayments(20);
        }

        assertThat(load.listFailures()).isEmpty();
        waitForMerchantBalance(load.listAccepted().size());
    }

    private List<TapResult> payTimes(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> terminal.beginTap(10))
                .map(tap -> terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT))
                .toList();
    }

    private void waitForMerchantBalance(long expected) throws Exception {
        waitUntil(
                "the merchant is paid",
                () -> CLUSTER.getLedger().getAccount(merchant).balance() >= expected);
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isEqualTo(expected);
    }

    private static List<NodeSpec> listOperatorNodes(int... operators) {
        return IntStream.of(operators)
                .mapToObj(operator -> CLUSTER.getDeployment().listNodes(Role.GUARANTOR, operator))
                .flatMap(List::stream)
                .toList();
    }
}

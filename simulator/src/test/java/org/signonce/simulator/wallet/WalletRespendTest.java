package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.Sweep;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.simulated.Message;
import org.signonce.simulator.network.NetworkScenario;

/** Funds that arrive pay at once, in simulated time, with two committees and 20 batches to a confirmation. */
@Tag("slow")
class WalletRespendTest {
    private static final Duration RESPEND_LIMIT = Duration.ofSeconds(2);

    private final Shop shop = Shop.createWithCommittees(1, 5, 7, 2, 20);
    private final Shop.Device alice =
            shop.createWallet(WalletConfig.DEFAULT.withPreferredCommitteeId(0)).fundLocks(10_000);

    @Test
    void transferPaysOnAcrossCommitteesWithAnOperatorDown() {
        shop.isolate("operator-3");
        Shop.Device sender = alice;
        for (int depth = 0; depth < 6; depth++) {
            Shop.Device recipient = shop.createWallet(WalletConfig.DEFAULT.withPreferredCommitteeId(depth % 2));
            shop.simulation.runFor(Duration.ofMillis(500));

            assertThat(shop.await(sender.wallet.send(recipient.key.getPublicKey(), 1_000, "gift"))
                            .isAccepted())
                    .isTrue();

            recipient.expectSpendable(1_000, RESPEND_LIMIT);
            sender = recipient;
        }
        assertThat(sender.payAccepted(1_000).encode()).hasSizeLessThanOrEqualTo(320);
    }

    @Test
    void moneyOfAnAbortedTapPaysAgain() {
        Tap tap = shop.beginTap(10_000);
        shop.terminal.submit(tap, shop.await(alice.wallet.pay(tap.getInvoice())), Shop.TAP_TIMEOUT, _ -> {});
        assertThat(shop.terminal.abort(tap)).isTrue();

        alice.expectSpendable(10_000, RESPEND_LIMIT);

        alice.payAccepted(10_000);
    }

    @Test
    void refundPaysAgainAndIsInTheHistory() {
        Spend entry = alice.payAccepted(10_000).spend();
        shop.runBatches(30);

        refund(entry, 7_000);

        alice.expectSpendable(7_000, RESPEND_LIMIT);
        alice.payAccepted(7_000);
        shop.runBatches(1);
        assertThat(shop.await(alice.wallet.fetchHistory(2)))
                .extracting(HistoryEntry::amount, HistoryEntry::refundedAmount)
                .containsExactly(tuple(7_000L, 0L), tuple(10_000L, 7_000L));
    }

    @Test
    void tapsThatNoGateReceivedPayAgainWithinTenSeconds() {
        for (long amount : new long[] {3_000, 3_000, 4_000}) {
            alice.signUnusedPayment(amount);
        }

        alice.expectSpendable(10_000, Duration.ofSeconds(10));

        alice.payAccepted(10_000);
    }

    @Test
    void wholeBalancePaysFromFewLocksAfter1000TransfersAndReturns() {
        Shop.Device other = shop.createWallet(WalletConfig.DEFAULT.withPreferredCommitteeId(1))
                .fundLocks(10_000);
        Shop.Device recipient = shop.createWallet(WalletConfig.DEFAULT);
        for (int round = 1; round <= 50; round++) {
            String requestIdPrefix = "gift-" + round + "-";
            shop.await(Futures.collect(IntStream.range(0, 19)
                    .mapToObj(index -> (index % 2 == 0 ? alice : other)
                            .wallet.send(recipient.key.getPublicKey(), 10, requestIdPrefix + index))
                    .toList()));
            recipient.expectSpendable(190L * round, Duration.ofSeconds(5));
            refund(recipient.payAccepted(5).spend(), 5);
            shop.runBatches(2);

            assertThat(recipient.wallet.getBalance().locks()).hasSizeLessThanOrEqualTo(Spend.MAX_INPUTS);
        }
        assertThat(recipient.payAccepted(9_500).encode()).hasSizeLessThanOrEqualTo(1_200);
    }

    @Test
    void paymentWaitsForAMergeInProgress() {
        Shop.Device recipient = shop.createWallet(WalletConfig.DEFAULT);
        shop.await(
                alice.wallet.sendAll(Collections.nCopies(12, new Payout(recipient.key.getPublicKey(), 100)), "gifts"));
        shop.simulation.runUntil(
                () -> recipient.getTotalFunds() == 1_200
                        && recipient.wallet.getBalance().sumWaits(Wait.Reason.NEW_LOCK) > 0,
                RESPEND_LIMIT);

        recipient.payAccepted(1_200);
    }

    @Test
    void idleWalletOnlyKeepsOneCallOpenForEachCommittee() {
        alice.payAccepted(100);
        shop.runBatches(10);
        List<Message> requests = new ArrayList<>();
        shop.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.source().equals(alice.machine.getEndpoint())) {
                requests.add(message);
            }
        });

        shop.runBatches(30);

        assertThat(requests).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void historyListsEveryKindAfterARestartWithoutTheLedger() {
        Shop.Device bob = shop.createWallet(WalletConfig.DEFAULT);
        alice.payAccepted(1);
        shop.runBatches(2);
        alice.signUnusedPayment(2);
        shop.runBatches(2);
        shop.await(alice.wallet.send(bob.key.getPublicKey(), 30, "gift"));
        bob.expectSpendable(30, RESPEND_LIMIT);
        shop.runBatches(2);
        Transfer received = shop.await(bob.wallet.send(alice.key.getPublicKey(), 4, "gift"));
        shop.runBatches(10);
        alice.signUnusedPayment(5);
        shop.isolate("ledger");
        alice.restartAfterPowerLoss();

        List<HistoryEntry> entries = shop.await(alice.wallet.getHistory(10));

        assertThat(entries)
                .extracting(entry -> entry.kind() + " " + entry.amount() + " " + entry.state())
                .containsExactly(
                        "PAYMENT 5 PENDING",
                        "TRANSFER_RECEIVED 4 COMPLETED",
                        "TRANSFER_SENT 30 COMPLETED",
                        "PAYMENT 2 FAILED",
                        "PAYMENT 1 COMPLETED",
                        "TOP_UP 10000 COMPLETED");
        assertThat(entries.get(1).id()).isEqualTo(received.spend().id());
    }

    @Test
    void sweepMovesLocksAccountAndAbandonedTapsAndTheLostDeviceCannotPay() {
        alice.signUnusedPayment(300);
        alice.payAccepted(100);
        alice.machine.losePower();
        shop.ledger.issueFunds(alice.key.getPublicKey(), 50);
        Shop.Device restored = shop.restoreWallet(alice.key, Shop.MANUAL);
        Shop.Device replacement = shop.createWallet(WalletConfig.DEFAULT);
        PublicKey newKey = replacement.key.getPublicKey();

        assertThat(shop.await(restored.wallet.sweep(newKey)))
                .extracting(Sweep::movedAmount, Sweep::remainingAmount)
                .containsExactly(9_650L, 300L);
        shop.runBatches(8);
        assertThat(shop.await(restored.wallet.sweep(newKey))).isEqualTo(new Sweep(300, 0, List.of()));

        assertThat(shop.await(replacement.wallet.refresh()))
                .extracting("spendable", "account")
                .containsExactly(9_900L, 50L);
        shop.simulation.getNetwork().isolate(List.of(alice.machine.getEndpoint()));
        alice.restartAfterPowerLoss();
        Tap tap = shop.beginTap(10);
        assertThat(shop.submit(tap, shop.await(alice.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 250, 500, 750})
    void sweepFindsATopUpOfTheOpenBatch(int delayMillis) {
        Shop.Device lost = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(lost.key.getPublicKey(), 500);
        shop.simulation.runFor(Duration.ofMillis(delayMillis));
        shop.await(lost.wallet.fund(500));

        Sweep sweep =
                shop.await(shop.restoreWallet(lost.key, Shop.MANUAL).wallet.sweep(alice.key.getPublicKey()));

        assertThat(sweep.movedAmount() + sweep.remainingAmount()).isEqualTo(500);
    }

    @Test
    void sweepReportsAMerchantsDebtAsRemaining() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey recipient = shop.testbed.issuerKey.getPublicKey();
        Spend spend = device.payAccepted(300).spend();
        shop.simulation.runFor(Duration.ofMillis(NetworkScenario.ACCEPT_MARGIN_MILLIS));
        shop.runBatches(5);
        shop.ledger.submitOperation(new Operation.Transfer(recipient, 300), shop.merchantKey);
        shop.ledger.submitOperation(new Operation.Reverse(spend), shop.merchantKey);

        Sweep sweep = shop.await(device.wallet.sweep(recipient));

        assertThat(sweep).extracting(Sweep::movedAmount, Sweep::remainingAmount).containsExactly(700L, 300L);
        assertThat(sweep.waits()).extracting(Wait::amount).containsExactly(300L);
        shop.ledger.issueFunds(shop.credential.merchant(), 300);
        shop.runBatches(3);
        assertThat(shop.await(device.wallet.sweep(recipient))).isEqualTo(new Sweep(300, 0, List.of()));
    }

    @Test
    void sweepFindsACreditInTransit() {
        Shop.Device restored = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(shop.merchantKey.getPublicKey(), 500);
        shop.ledger.submitOperation(new Operation.Transfer(restored.key.getPublicKey(), 500), shop.merchantKey);

        assertThat(shop.await(restored.wallet.sweep(alice.key.getPublicKey()))).isEqualTo(new Sweep(500, 0, List.of()));
        assertThat(shop.await(restored.wallet.getHistory(10)))
                .extracting(entry -> entry.kind() + " " + entry.amount() + " " + entry.counterparty())
                .containsExactly("TRANSFER_SENT 500 " + alice.key.getPublicKey());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void sweepFindsARefundThatIsPaidInTheNextBatch(long seed) {
        Shop other = Shop.createWithCommittees(seed, 5, 7, 2, 1);
        Shop.Device lost = other.createWallet(Shop.MANUAL).fundLocks(1_000);
        Spend spend = lost.payAccepted(1_000).spend();
        lost.machine.kill();
        other.simulation.runFor(Duration.ofMillis(2 * NetworkScenario.ACCEPT_MARGIN_MILLIS));
        Shop.Device restored = other.restoreWallet(lost.key, Shop.MANUAL);
        other.ledger.submitOperation(new Operation.Refund(spend, 700), other.merchantKey);

        assertThat(other.await(restored.wallet.sweep(other.merchantKey.getPublicKey())))
                .isEqualTo(new Sweep(700, 0, List.of()));
    }

    private void refund(Spend spend, long amount) {
        shop.simulation.runFor(Duration.ofMillis(300));
        shop.ledger.submitOperation(new Operation.Refund(spend, amount), shop.merchantKey);
    }
}

package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.HistoryEntry.Kind;
import org.signonce.client.wallet.HistoryEntry.State;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SpendStatus;

class WalletHistoryTest {
    private enum Step {
        TOP_UP,
        RECEIVE,
        SEND,
        PAY,
        PAY_AND_REFUND,
        PAY_AND_REVERSE,
        ABANDON_TAP,
        RESTART
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void historyAgreesWithTheLedgerAfterASeededMixOfOperations(long seed) {
        Shop shop = new Shop(seed);
        var random = new SplittableRandom(seed);
        Shop.Device friend = shop.createWallet(Shop.MANUAL).fundLocks(100_000);
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT);
        List<Tuple> expected = new ArrayList<>(List.of(topUpWallet(shop, device, 100_000)));
        List<Spend> spends = new ArrayList<>();
        for (int index = 0; index < 60; index++) {
            long amount = random.nextLong(2, 500);
            switch (Step.values()[random.nextInt(Step.values().length)]) {
                case TOP_UP -> expected.add(topUpWallet(shop, device, amount));
                case RECEIVE -> {
                    Spend spend = shop.await(friend.wallet.send(device.key.getPublicKey(), amount, "gift-" + index))
                            .spend();
                    expected.add(tuple(Kind.TRANSFER_RECEIVED, spend.id(), amount, State.COMPLETED, 0L));
                }
                case SEND ->
                    spends.add(shop.await(device.wallet.send(friend.key.getPublicKey(), amount, "gift-" + index))
                            .spend());
                case PAY -> spends.add(device.payAccepted(amount).spend());
                case PAY_AND_REFUND -> spends.add(payAndRefund(shop, device, amount));
                case PAY_AND_REVERSE -> spends.add(payAndReverse(shop, device, amount));
                case ABANDON_TAP -> spends.add(device.signUnusedPayment(amount).spend());
                case RESTART -> device.restartAfterPowerLoss();
            }
            shop.simulation.runFor(Duration.ofMillis(random.nextLong(500)));
        }
        device.awaitBalance(balance -> balance.unsettled() + balance.pending() == 0, Duration.ofSeconds(30));
        shop.runBatches(3);
        spends.forEach(spend -> expected.add(readExpectedEntry(shop, spend)));

        List<HistoryEntry> history = shop.await(device.wallet.fetchHistory(1_000));

        assertThat(history)
                .extracting(
                        HistoryEntry::kind,
                        HistoryEntry::id,
                        HistoryEntry::amount,
                        HistoryEntry::state,
                        HistoryEntry::refundedAmount)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(history.stream()
                        .mapToLong(WalletHistoryTest::computeNetAmount)
                        .sum())
                .isEqualTo(device.getTotalFunds());
        assertThat(history.stream()
                        .filter(entry -> entry.kind() == Kind.PAYMENT)
                        .mapToLong(WalletHistoryTest::computeNetAmount)
                        .sum())
                .isEqualTo(-shop.getMerchantBalance());
    }

    private static Tuple topUpWallet(Shop shop, Shop.Device device, long amount) {
        shop.ledger.issueFunds(device.key.getPublicKey(), amount);
        Lock lock = shop.await(device.wallet.fund(amount));
        device.awaitBalance(balance -> balance.pending() == 0, Duration.ofSeconds(10));
        return tuple(Kind.TOP_UP, lock.fundingId(), amount, State.COMPLETED, 0L);
    }

    private static Spend payAndRefund(Shop shop, Shop.Device device, long amount) {
        Spend spend = device.payAccepted(amount).spend();
        shop.runBatches(1);
        shop.ledger.submitOperation(new Operation.Refund(spend, amount / 2), shop.merchantKey);
        return spend;
    }

    private static Spend payAndReverse(Shop shop, Shop.Device device, long amount) {
        Spend spend = device.payAccepted(amount).spend();
        shop.ledger.submitOperation(new Operation.Reverse(spend), shop.merchantKey);
        return spend;
    }

    private static Tuple readExpectedEntry(Shop shop, Spend spend) {
        SpendStatus status = shop.ledger.getSpendStatus(spend);
        Kind kind = spend.isMerchantPayment() ? Kind.PAYMENT : Kind.TRANSFER_SENT;
        return status.certificate() != null && status.reversal() == null
                ? tuple(kind, spend.id(), spend.amount(), State.COMPLETED, status.refundedAmount())
                : tuple(kind, spend.id(), spend.amount(), State.FAILED, 0L);
    }

    private static long computeNetAmount(HistoryEntry entry) {
        long amount = entry.state() == State.COMPLETED ? entry.amount() - entry.refundedAmount() : 0;
        return switch (entry.kind()) {
            case TOP_UP, TRANSFER_RECEIVED -> amount;
            case PAYMENT, HOLD, TRANSFER_SENT, REDEMPTION -> -amount;
        };
    }
}

package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;

/** Calls that are repeated after an unknown outcome. */
class WalletRetryTest {
    private final Shop shop = new Shop(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendWithOneRequestIdPaysOnce(boolean settlesBeforeTheRetry) {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device recipient = shop.createWallet(Shop.MANUAL);
        PublicKey key = recipient.key.getPublicKey();
        shop.isolate("operator-0", "operator-1", "operator-2");
        CompletableFuture<Transfer> concurrent = sender.wallet.send(key, 400, "order-1");
        Transfer pending = shop.await(sender.wallet.send(key, 400, "order-1"));
        assertThat(pending.isAccepted()).isFalse();
        assertThat(shop.await(concurrent)).isEqualTo(pending);
        sender.restartAfterPowerLoss();
        shop.simulation.getNetwork().heal();
        shop.runBatches(5);
        if (settlesBeforeTheRetry) {
            shop.await(sender.wallet.synchronize());
            sender.awaitBalance(balance -> balance.unsettled() == 0, Duration.ofSeconds(20));
        }

        assertThat(shop.await(sender.wallet.send(key, 400, "order-1")))
                .extracting(Transfer::spend, Transfer::isAccepted)
                .containsExactly(pending.spend(), true);
        assertThatThrownBy(() -> shop.await(sender.wallet.send(key, 1, "order-1")))
                .extracting("code")
                .isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
        assertThat(sender.wallet.getBalance().spendable()).isEqualTo(600);
        shop.await(sender.wallet.send(key, 400, "order-2"));
        recipient.awaitBalance(balance -> balance.spendable() == 800, Duration.ofSeconds(20));
    }

    @Test
    void everySendMethodRequiresARequestId() {
        assertThat(Stream.of(Wallet.class, WalletAgent.class).flatMap(type -> Stream.of(type.getMethods())))
                .filteredOn(method -> method.getName().startsWith("send"))
                .isNotEmpty()
                .allSatisfy(method -> assertThat(method.getParameterTypes()).endsWith(String.class));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalSendsThatArePendingTogetherPayOnceEach(boolean settlesBeforeTheRetry) {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey key = shop.credential.merchant();
        Supplier<List<Transfer>> sends = () -> shop.await(Futures.collect(
                List.of(sender.wallet.send(key, 400, "order-1"), sender.wallet.send(key, 400, "order-2"))));
        shop.isolate("operator-0", "operator-1", "operator-2");
        List<Transfer> pending = sends.get();
        assertThat(pending).noneMatch(Transfer::isAccepted).doesNotHaveDuplicates();
        sender.restartAfterPowerLoss();
        shop.simulation.getNetwork().heal();
        shop.runBatches(5);
        if (settlesBeforeTheRetry) {
            shop.await(sender.wallet.synchronize());
            sender.awaitBalance(balance -> balance.unsettled() == 0, Duration.ofSeconds(20));
        }

        assertThat(sends.get())
                .allMatch(Transfer::isAccepted)
                .extracting(Transfer::spend)
                .containsExactly(pending.getFirst().spend(), pending.getLast().spend());
        assertThat(sender.wallet.getBalance().spendable()).isEqualTo(200);
    }

    @Test
    void payoutThatAPowerLossInterruptsPaysEachRecipientOnce() {
        Shop.Device sender = shop.createWallet(WalletConfig.DEFAULT).fundLocks(10_000);
        List<Payout> payouts = Stream.generate(() ->
                        new Payout(SigningKey.generate(shop.testbed.random).getPublicKey(), 10))
                .limit(600)
                .toList();
        var _ = sender.wallet.sendAll(payouts, "wages");
        shop.simulation.runUntil(() -> sender.wallet.getBalance().spendable() < 6_000, Duration.ofSeconds(10));
        sender.restartAfterPowerLoss();

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(shop.await(sender.wallet.sendAll(payouts, "wages")))
                    .hasSize(600)
                    .allMatch(Payout.Result::isAccepted);
            assertThat(sender.awaitBalance(balance -> balance.unsettled() == 0, Duration.ofSeconds(5))
                            .spendable())
                    .isEqualTo(4_000);
            sender.restartAfterPowerLoss();
        }

        List<Payout> partlyCovered = List.of(new Payout(shop.credential.merchant(), 4_001), payouts.getFirst());
        assertThat(shop.await(sender.wallet.sendAll(partlyCovered, "bonus")))
                .extracting(Payout.Result::isAccepted)
                .containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatedFundingCreatesOneLockAndTheNextCallAnother(boolean hasRequestId) {
        Shop.Device device = shop.createWallet(Shop.MANUAL);
        Supplier<Lock> funding =
                () -> shop.await(hasRequestId ? device.wallet.fund(300, "top-up") : device.wallet.fund(300));
        shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThatThrownBy(funding::get).isInstanceOf(CallFailedException.class);
        assertThatThrownBy(funding::get).isInstanceOf(CallFailedException.class);
        loss.cancel();
        device.restartAfterPowerLoss();
        device.synchronizeRepeatedly(3, 1_000);

        Lock lock = funding.get();
        assertThat(shop.await(device.wallet.refresh()).account()).isEqualTo(700);
        assertThat(shop.await(device.wallet.fund(300))).isNotEqualTo(lock);
        assertThat(shop.await(device.wallet.refresh()).account()).isEqualTo(400);
    }

    @Test
    void payoutListThatDiffersFromTheFirstIsRefusedWhole() {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Payout first = new Payout(shop.credential.merchant(), 10);
        Payout second = new Payout(shop.credential.merchant(), 20);
        Payout uncovered = new Payout(shop.credential.merchant(), 5_000);
        shop.await(sender.wallet.sendAll(List.of(first, second, uncovered), "wages"));

        for (List<Payout> changed : List.of(
                List.of(first, second, second),
                List.of(first, second, uncovered, first),
                List.of(second, first, second),
                List.of(first, second),
                List.<Payout>of())) {
            sender.restartAfterPowerLoss();
            assertReuseIsRefused(sender.wallet.sendAll(changed, "wages"));
            assertThat(shop.await(sender.wallet.synchronize()).spendable()).isEqualTo(970);
        }
    }

    @Test
    void onlyOneOfTwoConcurrentListsGetsARequestId() {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Payout payout = new Payout(shop.credential.merchant(), 10);
        var first = sender.wallet.sendAll(List.of(payout), "wages");

        assertReuseIsRefused(sender.wallet.sendAll(List.of(payout, payout), "wages"));
        shop.await(first);
        assertThat(sender.wallet.getBalance().spendable()).isEqualTo(990);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void requestIdOfOneMethodIsRefusedByTheOthers(int firstIndex) {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.ledger.issueFunds(sender.key.getPublicKey(), 10);
        PublicKey key = shop.credential.merchant();
        List<Supplier<CompletableFuture<?>>> calls = List.of(
                () -> sender.wallet.send(key, 10, "order-1"),
                () -> sender.wallet.sendAll(List.of(new Payout(key, 10)), "order-1"),
                () -> sender.wallet.fund(10, "order-1"));
        shop.await(calls.get(firstIndex).get());
        sender.restartAfterPowerLoss();

        assertReuseIsRefused(calls.get((firstIndex + 1) % calls.size()).get());
        assertReuseIsRefused(calls.get((firstIndex + 2) % calls.size()).get());
        shop.await(calls.get(firstIndex).get());
    }

    @Test
    void requestIdKeepsItsIdentityOrIsRefused() {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey key = shop.credential.merchant();
        for (String requestId : List.of(
                "gift \uD83C",
                "\uDF81 gift",
                "\uDF81\uD83C",
                "gift\u00A0",
                " gift",
                "gi\u200Bft",
                "gift\uFE0F",
                "gi\u200Dft",
                "gi\u180Bft",
                "gi\uDB40\uDD00ft")) {
            for (CompletableFuture<?> call : List.of(
                    sender.wallet.send(key, 10, requestId),
                    sender.wallet.sendAll(List.of(new Payout(key, 10)), requestId),
                    sender.wallet.fund(10, requestId))) {
                assertThatThrownBy(() -> shop.await(call))
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageMatching(".*(unpaired surrogate|invisible character).*");
            }
        }
        for (int attempt = 0; attempt < 2; attempt++) {
            for (String suffix : List.of("", "?", " 1", "\u00E9", "e\u0301", "\uFFFD", "\uD83C\uDF81")) {
                shop.await(sender.wallet.send(key, 10, "gift" + suffix));
            }
            sender.restartAfterPowerLoss();
        }
        assertThatThrownBy(() -> shop.await(sender.wallet.send(key, 10, "gift\uD83C")))
                .hasMessageContaining("unpaired surrogate");
        assertThat(sender.wallet.getBalance().spendable()).isEqualTo(930);
    }

    @ParameterizedTest
    @CsvSource({"0, 700", "100, 700", "2140, 400"})
    void fundingWithoutARequestIdIsForgottenOnlyAfterAPaymentFromItsMergedCoins(long paidAmount, long expectedAccount) {
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(900, 900, 10, 10, 10, 10);
        shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> !message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        assertThatThrownBy(() -> shop.await(device.wallet.fund(300))).isInstanceOf(CallFailedException.class);
        loss.cancel();
        device.awaitBalance(balance -> balance.spendable() == 2_140, Duration.ofSeconds(10));
        assertThat(device.synchronizeRepeatedly(3, 2_840).locks()).hasSize(3);
        if (paidAmount > 0) {
            device.payAccepted(paidAmount);
        }
        device.restartAfterPowerLoss();

        shop.await(device.wallet.fund(300));

        assertThat(shop.await(device.wallet.refresh()).account()).isEqualTo(expectedAccount);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1_000})
    void restoredWalletRecognizesARequestId(long amount) {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey key = shop.credential.merchant();
        Transfer first = shop.await(lost.wallet.send(key, amount, "order-1"));
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        assertThat(shop.await(restored.wallet.send(key, amount, "order-1")))
                .extracting(Transfer::spend, Transfer::isAccepted)
                .containsExactly(first.spend(), true);
        restored.fundLocks(1_000);
        shop.await(restored.wallet.awaitDurable());
        restored.restartAfterPowerLoss();
        shop.isolate("ledger");
        assertThat(shop.await(restored.wallet.send(key, amount, "order-1")).spend())
                .isEqualTo(first.spend());
        assertReuseIsRefused(restored.wallet.send(key, 1, "order-1"));
        shop.simulation.getNetwork().heal();
        assertThat(shop.await(restored.wallet.send(key, amount, "order-2")).isAccepted())
                .isTrue();
        assertThat(restored.wallet.getBalance().spendable()).isEqualTo(2_000 - 2 * amount);
    }

    @Test
    void restoredWalletSendsNoPayoutUntilItHasReadAllEarlierOnes() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        List<Payout> payouts = Collections.nCopies(300, new Payout(shop.credential.merchant(), 1));
        shop.await(lost.wallet.sendAll(payouts, "wages"));
        Cancellable loss =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS));
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        assertThatThrownBy(() -> shop.await(restored.wallet.sendAll(payouts, "wages")))
                .isInstanceOf(CallFailedException.class);
        loss.cancel();

        assertThat(shop.await(restored.wallet.sendAll(payouts, "wages"))).allMatch(Payout.Result::isAccepted);
        restored.payAccepted(100);
        assertThat(restored.wallet.getBalance().spendable()).isEqualTo(600);
    }

    @Test
    void restoredWalletSignsNoTransferWhileAnEarlierOneHasNotReachedTheLedger() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey key = shop.credential.merchant();
        List<Payout> payouts = List.of(new Payout(key, 10));
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES));
        Transfer first = shop.await(lost.wallet.send(key, 400, "order-1"));
        shop.await(lost.wallet.sendAll(payouts, "wages"));
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        for (int attempt = 0; attempt < 2; attempt++) {
            for (CompletableFuture<?> call :
                    List.of(restored.wallet.send(key, 400, "order-1"), restored.wallet.sendAll(payouts, "wages"))) {
                assertThatThrownBy(() -> shop.await(call))
                        .isInstanceOf(CallFailedException.class)
                        .hasMessageContaining("repeat it");
            }
            assertThat(restored.wallet.getBalance().spendable()).isEqualTo(590);
            restored.restartAfterPowerLoss();
        }
        restored.signUnusedPayment(90);
        loss.cancel();

        assertThat(shop.await(restored.wallet.send(key, 400, "order-1")))
                .extracting(Transfer::spend, Transfer::isAccepted)
                .containsExactly(first.spend(), true);
        assertThat(shop.await(restored.wallet.sendAll(payouts, "wages"))).allMatch(Payout.Result::isAccepted);
        restored.synchronizeRepeatedly(10, 590);
    }

    @Test
    void restoredWalletReleasesTheCoinsOfAnUnusedPaymentBeforeItSends() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        lost.signUnusedPayment(400);
        lost.payAccepted(100);
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        Transfer transfer = shop.await(restored.wallet.send(shop.credential.merchant(), 400, "order-1"));

        assertThat(transfer.isAccepted()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsThatADiskFailureInterruptsAtAnyInstantTakeEffectOnce(boolean failsSync) {
        Payout payout = new Payout(shop.credential.merchant(), 10);
        for (int delayMillis = 0; delayMillis < 200; delayMillis += 4) {
            Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
            shop.ledger.issueFunds(device.key.getPublicKey(), 1_000);
            Supplier<CompletableFuture<Void>> calls = () -> CompletableFuture.allOf(
                    device.wallet.send(payout.recipient(), 400, "order-1"),
                    device.wallet.sendAll(List.of(payout, payout), "wages"),
                    device.wallet.fund(300, "top-up"));
            var _ = calls.get();
            shop.simulation.runFor(Duration.ofMillis(delayMillis));
            if (failsSync) {
                device.machine.getDisk().failNextSync();
            }
            device.machine.getDisk().setFull(!failsSync);
            var _ = device.wallet.refresh();
            shop.runBatches(1);
            device.machine.losePower();
            device.machine.replaceDisk(device.machine.getDisk().copyDurable());
            device.restartAfterPowerLoss();

            shop.await(calls.get());

            Balance balance = device.awaitBalance(
                    current -> current.pending() + current.unsettled() == 0, Duration.ofSeconds(10));
            assertThat(balance).extracting(Balance::spendable, Balance::account).containsExactly(880L, 700L);
        }
    }

    @Test
    void payoutThatWasReportedAsRefusedIsNotPaidByARepetition() {
        Shop.Device sender = shop.createWallet(Shop.MANUAL).fundLocks(1_500);
        List<Payout> payouts = Collections.nCopies(2, new Payout(shop.credential.merchant(), 1_000));

        for (int attempt = 0; attempt < 2; attempt++) {
            List<Payout.Result> results = shop.await(sender.wallet.sendAll(payouts, "wages"));
            assertThat(results.getFirst().isAccepted()).isTrue();
            assertThat(results.getLast().refusal())
                    .extracting("code")
                    .isEqualTo(WalletException.Code.INSUFFICIENT_FUNDS);
            sender.restartAfterPowerLoss();
            sender.fundLocks(5_000);
        }
    }

    @Test
    void restoredWalletKnowsTheLengthOfAPayoutList() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Payout payout = new Payout(shop.credential.merchant(), 10);
        shop.await(lost.wallet.sendAll(List.of(payout), "wages"));
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        assertReuseIsRefused(restored.wallet.sendAll(List.of(payout, payout), "wages"));
        assertReuseIsRefused(restored.wallet.sendAll(List.of(), "wages"));
        assertReuseIsRefused(restored.wallet.send(payout.recipient(), 10, "wages"));
        assertThat(shop.await(restored.wallet.sendAll(List.of(payout), "wages")))
                .allMatch(Payout.Result::isAccepted);
        assertThat(restored.wallet.getBalance().spendable()).isEqualTo(990);
    }

    @Test
    void restoredWalletPaysNoPayoutThatWasReportedAsRefused() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_500);
        List<Payout> payouts = Collections.nCopies(2, new Payout(shop.credential.merchant(), 1_000));
        assertThat(shop.await(lost.wallet.sendAll(payouts, "wages")).getLast().refusal())
                .isNotNull();
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL).fundLocks(5_000);

        for (int attempt = 0; attempt < 2; attempt++) {
            List<Payout.Result> results = shop.await(restored.wallet.sendAll(payouts, "wages"));
            assertThat(results.getFirst().isAccepted()).isTrue();
            assertThat(results.getLast().refusal()).isNotNull();
            assertThat(restored.wallet.getBalance().spendable()).isEqualTo(5_500);
            restored.restartAfterPowerLoss();
        }
    }

    @Test
    void restoredWalletRecognizesAFundingWhoseLockIsClosed() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL);
        shop.ledger.issueFunds(lost.key.getPublicKey(), 1_000);
        Lock lock = shop.await(lost.wallet.fund(300, "top-up"));
        lost.awaitBalance(balance -> balance.spendable() == 300, Duration.ofSeconds(10));
        lost.payAccepted(300);
        for (int count = 0; count < MovementQuery.MAX_LIMIT; count++) {
            shop.ledger.issueFunds(lost.key.getPublicKey(), 1);
        }
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(shop.await(restored.wallet.fund(300, "top-up"))).isEqualTo(lock);
            assertReuseIsRefused(restored.wallet.fund(1, "top-up"));
            restored.synchronizeRepeatedly(1, 700 + MovementQuery.MAX_LIMIT);
            shop.await(restored.wallet.awaitDurable());
            restored.restartAfterPowerLoss();
        }
    }

    @Test
    void restoredWalletRecognizesAPaidInvoiceAndATransferToItsOwnKey() {
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        PublicKey key = lost.key.getPublicKey();
        var invoice = new Invoice(
                shop.credential.merchant(), 100, lost.payAccepted(100).spend().paymentId());
        Transfer renewal = shop.await(lost.wallet.send(key, 200, "renewal"));
        shop.runBatches(3);
        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);
        shop.await(restored.wallet.refresh());
        shop.await(restored.wallet.awaitDurable());
        restored.restartAfterPowerLoss();

        assertReuseIsRefused(restored.wallet.pay(invoice));
        assertThat(shop.await(restored.wallet.send(key, 200, "renewal")).spend())
                .isEqualTo(renewal.spend());
    }

    private void assertReuseIsRefused(CompletableFuture<?> call) {
        assertThatThrownBy(() -> shop.await(call)).extracting("code").isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
    }
}

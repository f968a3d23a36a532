package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.Transfer;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.simulated.SimulatedDisk;

/** Requests that another store of the same key has paid, as after the restore of an older copy. */
class WalletCopyTest {
    private final Shop shop = new Shop(1);
    private final PublicKey recipient = shop.credential.merchant();
    private final Shop.Device original = shop.createWallet(Shop.MANUAL);

    @ParameterizedTest
    @CsvSource({"400, false", "400, true", "1000, false", "1000, true"})
    void olderCopyRecognizesARequestId(long amount, boolean refreshesFirst) {
        Shop.Device copy = shop.copyWallet(original.fundLocks(1_000, 1_000));
        Transfer first = sendOrder(original, amount);
        shop.runBatches(3);
        if (refreshesFirst) {
            shop.await(copy.wallet.refresh());
        }

        assertIsRepetition(sendOrder(copy, amount), first);
        assertThat(shop.await(copy.wallet.send(recipient, 100, "order-2")).isAccepted())
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({"400, false", "1000, false", "400, true", "1000, true"})
    void olderCopyWaitsForAnUnsettledTransferOfALockThatItKnowsOrNot(long amount, boolean isLockKnown) {
        Shop.Device copy = shop.copyWallet(isLockKnown ? original.fundLocks(1_000) : original);
        if (!isLockKnown) {
            original.fundLocks(1_000);
        }
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES));
        Transfer first = sendOrder(original, amount);
        copy.fundLocks(2_000);

        assertThatThrownBy(() -> sendOrder(copy, amount)).isInstanceOf(CallFailedException.class);
        loss.cancel();
        shop.runBatches(15);
        assertIsRepetition(sendOrder(copy, amount), first);
    }

    @Test
    void olderCopyRecognizesAListThatSpentALockWhichItNeverHeld() {
        Shop.Device copy = shop.copyWallet(original);
        List<Payout> payouts = List.of(new Payout(recipient, 400), new Payout(recipient, 600));
        shop.await(original.fundLocks(1_000).wallet.sendAll(payouts, "wages"));
        shop.runBatches(3);
        copy.fundLocks(1_000);

        assertThat(shop.await(copy.wallet.sendAll(payouts, "wages"))).allMatch(Payout.Result::isAccepted);
        assertThat(copy.wallet.getBalance().spendable()).isEqualTo(1_000);
    }

    @Test
    void olderCopyRecognizesAFunding() {
        Shop.Device copy = shop.copyWallet(original);
        shop.ledger.issueFunds(original.key.getPublicKey(), 1_000);
        Lock lock = shop.await(original.wallet.fund(300, "top-up"));
        shop.runBatches(3);
        Cancellable loss =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_FUNDINGS));

        assertThatThrownBy(() -> shop.await(copy.wallet.fund(300, "top-up"))).isInstanceOf(CallFailedException.class);
        loss.cancel();
        assertThat(shop.await(copy.wallet.fund(300, "top-up"))).isEqualTo(lock);
    }

    @ParameterizedTest
    @ValueSource(longs = {400, 1_000})
    void copyThatFindsCoinsSignedElsewhereSendsNothingUntilItHasReadTheTransfers(long amount) {
        Shop.Device copy = shop.copyWallet(original.fundLocks(1_000, 1_000));
        shop.await(copy.wallet.refresh());
        Transfer first = sendOrder(original, amount);
        shop.runBatches(3);
        Cancellable loss = dropTransferReads();
        shop.await(copy.wallet.refresh());

        assertThatThrownBy(() -> sendOrder(copy, amount)).isInstanceOf(CallFailedException.class);
        loss.cancel();
        assertIsRepetition(sendOrder(copy, amount), first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spendThatLostItsCoinsToTheSameRequestIsNotReportedAsRefused(boolean restarts) {
        Shop.Device sender = shop.createWallet(Shop.MANUAL.withOnlyCopy(true));
        Shop.Device copy = shop.copyWallet(sender.fundLocks(1_000));
        shop.await(copy.wallet.refresh());
        Cancellable registrationLoss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));
        Transfer first = sendOrder(sender, 400);
        shop.runBatches(15);
        registrationLoss.cancel();
        Cancellable loss = dropTransferAndOffsetReads();

        assertThat(sendOrder(copy, 400).isAccepted()).isFalse();
        if (restarts) {
            copy.restartAfterPowerLoss();
        }
        loss.cancel();
        assertIsRepetition(sendOrder(copy, 400), first);
    }

    @Test
    void restoredWalletRecognizesARequestThatArrivesAfterItsFirstRead() {
        original.fundLocks(1_000);
        Shop.Device restored = shop.restoreWallet(original.key, Shop.MANUAL);
        shop.await(restored.wallet.refresh());
        Transfer delayed = sendOrder(original, 400);
        restored.awaitBalance(balance -> balance.spendable() == 600, Duration.ofSeconds(10));

        assertIsRepetition(sendOrder(restored, 400), delayed);
    }

    @Test
    void olderCopyReadsABacklogOfItsOwnTransfersToTheEnd() {
        shop.await(original.fundLocks(600).wallet.sendAll(Collections.nCopies(600, new Payout(recipient, 1)), "wages"));
        original.awaitBalance(balance -> balance.unsettled() == 0, Duration.ofSeconds(10));
        Shop.Device copy = shop.copyWallet(original);
        Transfer first = sendOrder(original.fundLocks(400), 400);
        shop.runBatches(3);
        copy.fundLocks(400);
        shop.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(LedgerMethods.READ_TRANSFERS),
                        Duration.ofMillis(900));

        assertIsRepetition(sendOrder(copy, 400), first);
    }

    @Test
    void copyWhoseTransferGotAConflictSendsNothingUntilItHasReadTheTransfers() {
        Shop.Device copy = shop.copyWallet(original.fundLocks(1_000));
        shop.await(copy.wallet.refresh());
        Transfer first = sendOrder(original, 400);
        shop.runBatches(3);
        Cancellable loss = dropTransferAndOffsetReads();

        assertThat(shop.await(copy.wallet.send(recipient, 400, "order-2")).isAccepted())
                .isFalse();
        assertThatThrownBy(() -> sendOrder(copy, 400)).isInstanceOf(CallFailedException.class);
        loss.cancel();
        assertIsRepetition(sendOrder(copy, 400), first);
    }

    @Test
    void historyListsWhatAnotherDeviceHasPaidAndSwept() {
        original.fundLocks(1_000).payAccepted(100);
        Shop.Device restored = shop.restoreWallet(original.key, Shop.MANUAL);
        shop.await(restored.wallet.refresh());
        restored.payAccepted(200);
        shop.await(restored.wallet.sweep(recipient));

        for (int openingCount = 0; openingCount < 2; openingCount++) {
            assertThat(shop.await(original.wallet.fetchHistory(10)))
                    .extracting(HistoryEntry::kind, HistoryEntry::amount, HistoryEntry::counterparty)
                    .containsExactlyInAnyOrder(
                            tuple(HistoryEntry.Kind.TOP_UP, 1_000L, null),
                            tuple(HistoryEntry.Kind.PAYMENT, 100L, recipient),
                            tuple(HistoryEntry.Kind.PAYMENT, 200L, recipient),
                            tuple(HistoryEntry.Kind.TRANSFER_SENT, 700L, recipient));
            original.restartAfterPowerLoss();
        }
    }

    @Test
    void readBeforeATransferWritesNoCheckpoint() {
        shop.await(
                original.fundLocks(1_000).wallet.sendAll(Collections.nCopies(200, new Payout(recipient, 1)), "wages"));
        SimulatedDisk disk = original.machine.getDisk();
        IntSupplier byteCount =
                () -> disk.listFiles().stream().mapToInt(disk::getFileSize).sum();
        shop.runBatches(3);
        int earlierByteCount = byteCount.getAsInt();

        sendOrder(original, 1);

        assertThat(byteCount.getAsInt() - earlierByteCount).isBetween(1, 2_000);
    }

    private Cancellable dropTransferReads() {
        return shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS));
    }

    /** Only the conflict then shows a copy the original's transfer. */
    private Cancellable dropTransferAndOffsetReads() {
        return shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.READ_TRANSFERS)
                        || message.hasMethod(GuarantorMethods.GET_OFFSETS));
    }

    private Transfer sendOrder(Shop.Device device, long amount) {
        return shop.await(device.wallet.send(recipient, amount, "order-1"));
    }

    private static void assertIsRepetition(Transfer repeated, Transfer first) {
        assertThat(repeated).extracting(Transfer::spend, Transfer::isAccepted).containsExactly(first.spend(), true);
    }
}

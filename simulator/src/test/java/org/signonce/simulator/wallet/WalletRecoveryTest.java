package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.WaitingRange;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.simulator.network.NetworkScenario;

/** Coins that were signed and did not settle: after a failed tap, a restore, or a conflict between two devices. */
class WalletRecoveryTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void releasesCoinsThroughTheOnlyGatewayThatAnswers(int groupCount) {
        Shop shop = Shop.createWithGatewayGroups(groupCount);
        for (var group : shop.testbed.directory.gatewayGroups()) {
            for (var gateway : group.members()) {
                Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
                device.signUnusedPayment(900);
                Cancellable loss = shop.simulation
                        .getNetwork()
                        .dropMessages(message -> message.source().equals(device.machine.getEndpoint())
                                && message.hasMethod(GatewayMethods.RELEASE_COINS)
                                && !message.destination().equals(gateway));

                assertThat(device.synchronizeRepeatedly(12, 1_000).unsettled())
                        .as("unsettled with gateway=%s", gateway)
                        .isZero();
                loss.cancel();
            }
        }
    }

    /** Three holders and two liars could be a certificate, so no release is safe before the reversal. */
    @Test
    void waitsForTheReversalOfATapThatThreeOfSevenOperatorsHold() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.simulation.getNetwork().isolate(List.of(shop.terminalMachine.getEndpoint()));
        Payment payment = failTap(shop, device, 700);
        shop.recordAt(payment, 0, 1, 2);

        Balance waiting = device.synchronizeRepeatedly(15, 1_000);
        assertThat(waiting.unsettled()).isEqualTo(700);
        assertThat(waiting.waitingRanges())
                .containsExactly(
                        new WaitingRange(payment.spend().inputs().getFirst(), WaitingRange.Reason.HELD_BY_OPERATORS));

        shop.simulation.getNetwork().heal();
        assertThat(device.synchronizeRepeatedly(15, 1_000))
                .extracting("spendable", "waitingRanges")
                .containsExactly(1_000L, List.of());
    }

    @Test
    void reversalThatArrivesAfterTheReleaseReturnsNothingMore() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.simulation.getNetwork().isolate(List.of(shop.terminalMachine.getEndpoint()));
        Payment payment = failTap(shop, device, 700);
        assertThat(device.synchronizeRepeatedly(10, 1_000).spendable()).isEqualTo(1_000);

        shop.simulation.getNetwork().heal();

        assertThat(device.synchronizeRepeatedly(20, 1_000).spendable()).isEqualTo(1_000);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).reversal()).isNotNull();
    }

    @Test
    void releasesNothingUntilFiveOperatorsDenyTheTap() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.recordAt(device.signUnusedPayment(700), 0);
        shop.isolate("operator-5", "operator-6");

        Balance waiting = device.synchronizeRepeatedly(12, 1_000);
        assertThat(waiting.pending()).isZero();
        assertThat(waiting.waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.HELD_BY_OPERATORS);

        shop.simulation.getNetwork().heal();
        assertThat(device.synchronizeRepeatedly(10, 1_000).spendable()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 7"})
    void recoversEveryGapAfterARestore(int threshold, int size) {
        Shop shop = Shop.createWithCommittees(1, threshold, size, 1, 1);
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(10_000);
        shop.recordAt(lost.signUnusedPayment(100), 0, 1);
        shop.recordAt(lost.signUnusedPayment(100), 2);
        lost.signUnusedPayment(5_000);
        lost.payAccepted(300);
        lost.machine.losePower();

        Shop.Device restored = shop.restoreWallet(lost.key, Shop.MANUAL);
        assertThat(restored.synchronizeRepeatedly(15, 9_700))
                .extracting("spendable", "account")
                .containsExactly(9_700L, 0L);
    }

    /** The liars report random offsets and records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void restoresAndRecoversDespiteTwoLiarsOfSeven(long seed) {
        Shop shop = new Shop(
                seed,
                NetworkScenario.createScripted(1, NetworkScenario.Behavior.EQUIVOCATING, Shop.LONG_LIFETIME_MILLIS)
                        .withQuorum(5, 7)
                        .withColluders(2));
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        lost.signUnusedPayment(500);
        lost.payAccepted(100);
        lost.machine.losePower();

        assertThat(shop.restoreWallet(lost.key, Shop.MANUAL).synchronizeRepeatedly(15, 900))
                .extracting("spendable", "account")
                .containsExactly(900L, 0L);
    }

    /** Four operators have recorded the release, which tells the restored wallet that the range is signed. */
    @Test
    void restoredWalletFinishesTheRecoveryOfTheLostOne() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        lost.signUnusedPayment(700);
        shop.runBatches(12);
        Cancellable voteLoss = dropRequests(shop, "operator-4", "operator-5", "operator-6");
        assertThat(shop.await(lost.wallet.synchronize()).waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.NO_QUORUM);
        lost.machine.losePower();
        shop.runBatches(10);
        voteLoss.cancel();

        assertThat(shop.restoreWallet(lost.key, Shop.MANUAL).synchronizeRepeatedly(20, 1_000))
                .extracting("spendable", "account")
                .containsExactly(1_000L, 0L);
    }

    /** Two operators hold a spend of almost the whole lock, which is what two liars would report. */
    @Test
    void restoreTakesTheThirdHighestOffsetOfSeven() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.recordAt(lost.signUnusedPayment(100), 0, 1, 2, 3, 4);
        shop.recordAt(lost.signUnusedPayment(899), 0, 1);
        shop.isolate("operator-3", "operator-4");

        assertThat(shop.await(shop.restoreWallet(lost.key, Shop.MANUAL).wallet.refresh()))
                .extracting("spendable", "unsettled")
                .containsExactly(900L, 100L);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 7"})
    void secondDeviceRecoversTheCoinsOutsideTheOverlap(int threshold, int size) {
        Shop shop = Shop.createWithCommittees(1, threshold, size, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        first.payAccepted(100);
        failTap(shop, second, 800);
        second.payAccepted(50);

        assertThat(second.synchronizeRepeatedly(2, 850))
                .extracting("spendable", "account")
                .containsExactly(850L, 0L);
        assertThat(first.synchronizeRepeatedly(1, 850).spendable()).isEqualTo(850);
    }

    /** The spends before the rollback have not reached the ledger, so only the guarantors know the offset. */
    @Test
    void walletWithARolledBackDiskResynchronizesItsOffsetAfterAConflict() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.await(device.wallet.awaitDurable());
        SimulatedDisk backup = device.machine.getDisk().copyDurable();
        shop.recordAt(device.signUnusedPayment(300), 0, 1, 2, 3, 4);
        device.machine.losePower();
        device.machine.replaceDisk(backup);
        device.restartAfterPowerLoss();

        failTap(shop, device, 100);
        assertThat(device.synchronizeRepeatedly(1, 1_000).spendable()).isEqualTo(700);
        device.payAccepted(700);
    }

    @Test
    void overlapOfASplitRaceWaitsOnlyForTheReversalOfItsLargestSpend() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        Shop.Device third = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        shop.await(third.wallet.refresh());
        Payment largest = first.signUnusedPayment(100);
        shop.recordAt(largest, 0, 1, 2);
        shop.recordAt(third.signUnusedPayment(100), 3, 4);
        shop.recordAt(second.signUnusedPayment(800), 5, 6);

        Balance balance = second.synchronizeRepeatedly(15, 1_000);
        assertThat(balance).extracting("spendable", "unsettled").containsExactly(900L, 100L);
        assertThat(balance.waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.HELD_BY_OPERATORS);

        shop.ledger.submitOperation(new Operation.Reverse(largest.spend()), shop.merchantKey);
        assertThat(second.synchronizeRepeatedly(1, 1_000).spendable()).isEqualTo(1_000);
    }

    /** The coins [100, 150) are held by the spends [50, 150) and [100, 200), which both overlap settled coins. */
    @Test
    void releasesCoinsThatOnlySpendsOfSettledCoinsHold() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        second.signUnusedPayment(50);
        shop.recordAt(second.signUnusedPayment(100), 5, 6);
        first.payAccepted(100);
        shop.recordAt(first.signUnusedPayment(100), 0, 1);
        second.payAccepted(150);

        assertThat(first.synchronizeRepeatedly(15, 750))
                .extracting("unsettled", "awaitingReclaim")
                .containsExactly(0L, 0L);
    }

    @Test
    void refusedTransferReturnsItsCoinsOutsideTheOverlap() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        first.payAccepted(100);
        // Otherwise the transfer skips the coins of the tap.
        Cancellable loss =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(GuarantorMethods.GET_OFFSETS));

        assertThatThrownBy(() -> shop.await(second.wallet.send(shop.credential.merchant(), 800, "gift")))
                .extracting("code")
                .isEqualTo(WalletException.Code.REFUSED);
        loss.cancel();
        assertThat(second.synchronizeRepeatedly(15, 900).spendable()).isEqualTo(900);
    }

    /** Three colluders certify both spends, so the second is paid its other 700 from the lock and claims 100. */
    @Test
    void countsNothingOfAPartlyPaidPayment() {
        Shop shop = new Shop(
                1,
                NetworkScenario.createScripted(1, NetworkScenario.Behavior.EQUIVOCATING, Shop.LONG_LIFETIME_MILLIS)
                        .withQuorum(5, 7)
                        .withColluders(3));
        // Three false offsets exceed what a wallet tolerates at 5-of-7, and each colluder lies at random.
        shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(GuarantorMethods.GET_OFFSETS)
                        && message.source().organization().equals("operator-0"));
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.await(first.wallet.awaitDurable());
        SimulatedDisk backup = first.machine.getDisk().copyDurable();
        Cancellable loss = dropRequests(shop, "operator-5", "operator-6");
        first.payAccepted(100);
        shop.runBatches(4);
        first.machine.losePower();
        first.machine.replaceDisk(backup);
        first.restartAfterPowerLoss();
        loss.cancel();
        // This refresh reads the lock before the claim, and the spend after it.
        Tap tap = shop.beginTap(800);
        Payment claimed = shop.await(first.wallet.pay(tap.getInvoice()));
        Cancellable queryDelay = shop.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.isRequest() && message.hasMethod(LedgerMethods.GET_SPEND_DETAILS),
                        Duration.ofSeconds(3));
        CompletableFuture<Balance> refresh = first.wallet.refresh();
        shop.runBatches(1);
        assertThat(shop.submit(tap, claimed).isAccepted()).isTrue();
        shop.runBatches(2);
        queryDelay.cancel();

        assertThat(shop.await(refresh).unsettled()).isZero();
        assertThat(shop.ledger.getSpendStatus(claimed.spend()).certificate())
                .extracting("outcome")
                .isEqualTo(Outcome.CLAIMED);
        assertThat(first.synchronizeRepeatedly(12, 200).spendable()).isEqualTo(200);
    }

    @Test
    void countsAReleasedRangeOnceUntilItIsConfirmed() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 4);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        device.signUnusedPayment(700);

        assertThat(device.synchronizeRepeatedly(20, 1_000).spendable()).isEqualTo(1_000);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 7"})
    void releasesAVoidedTapThatEveryGatewayHasLost(int threshold, int size) {
        Shop shop = Shop.createWithCommittees(1, threshold, size, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        List<SimulatedMachine> gateways = shop.testbed.directory.gatewayGroups().getFirst().members().stream()
                .map(shop.testbed::getMachine)
                .toList();
        List<SimulatedDisk> backups = gateways.stream()
                .map(machine -> machine.getDisk().copyDurable())
                .toList();
        shop.isolate("operator-0", "operator-1", "operator-2");
        Payment payment = failTap(shop, device, 700);
        shop.runBatches(5);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).reversal()).isNotNull();
        shop.terminalMachine.losePower();
        gateways.forEach(SimulatedMachine::losePower);
        IntStream.range(0, gateways.size()).forEach(index -> gateways.get(index).replaceDisk(backups.get(index)));
        shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(ReturnMethods.TAKE_VOIDED_SPENDS));
        shop.simulation.getNetwork().heal();
        shop.runBatches(20);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).certificate()).isNull();

        assertThat(device.synchronizeRepeatedly(5, 1_000).spendable()).isEqualTo(1_000);
    }

    /** Three operators hold a tap of another device, so the merge gets four votes and can never be certified. */
    @Test
    void voidsAndReleasesAMergeWhoseVotesSplit() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(10, 10, 10, 10, 10, 100, 100);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        Payment tap = second.signUnusedPayment(50);
        shop.recordAt(tap, 0, 1, 2);
        shop.ledger.submitOperation(new Operation.Reverse(tap.spend()), shop.merchantKey);

        assertThat(first.synchronizeRepeatedly(1, 250).spendable()).isLessThan(250);

        assertThat(first.synchronizeRepeatedly(20, 250).spendable()).isEqualTo(250);
        // Only the second device knows the coins of its tap that the merge did not take.
        second.synchronizeRepeatedly(2, 250);
        first.synchronizeRepeatedly(1, 250);
        first.payAccepted(250);
    }

    private static Cancellable dropRequests(Shop shop, String... operators) {
        return shop.simulation
                .getNetwork()
                .dropMessages(message -> message.source().organization().equals("acquirer")
                        && List.of(operators).contains(message.destination().organization()));
    }

    private static Payment failTap(Shop shop, Shop.Device device, long amount) {
        Tap tap = shop.beginTap(amount);
        Payment payment = shop.await(device.wallet.pay(tap.getInvoice()));
        assertThat(shop.submit(tap, payment).isAccepted()).isFalse();
        return payment;
    }

    @Test
    void abandonedTapsInGapsThatTheLedgerHasMergedStayPendingUntilTheyAreReleased() {
        Shop shop = new Shop(1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(10_000);
        int pairCount = LockStatus.MAX_SPENT_RANGES + 10;
        for (int index = 0; index < pairCount; index++) {
            device.signUnusedPayment(1);
            device.payAccepted(1);
        }
        shop.runBatches(2);

        assertThat(shop.await(device.wallet.fetchHistory(10_000)))
                .filteredOn(entry -> entry.state() == HistoryEntry.State.FAILED)
                .isEmpty();
        for (int count = 0; count < 12; count++) {
            shop.runBatches(1);
            shop.await(device.wallet.synchronize());
        }
        assertThat(device.wallet.getBalance().spendable()).isEqualTo(10_000L - pairCount);
        assertThat(shop.await(device.wallet.getHistory(10_000)))
                .filteredOn(entry -> entry.state() == HistoryEntry.State.FAILED)
                .hasSize(pairCount);
    }
}

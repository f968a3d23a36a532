package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.WaitingRange;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.SimulatedNetwork;
import org.signonce.simulator.network.NetworkScenario;

/** Coins that were signed and did not settle: after a failed tap, a restore, or a conflict between two devices. */
class WalletRecoveryTest {
    /** A spend to the owner would get four votes and leave the tap three, so neither could settle. */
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
                .extracting("account", "waitingRanges")
                .containsExactly(700L, List.of());
    }

    /** A second attempt would race the completion, for which the operators have been unreachable just as long. */
    @Test
    void doesNotRepeatARecoverySpendOnceItsTapIsReversed() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        SimulatedNetwork network = shop.simulation.getNetwork();
        network.isolate(List.of(shop.terminalMachine.getEndpoint()));
        failTap(shop, device, 700);
        shop.runBatches(12);
        Cancellable voteLoss = network.dropMessages(message ->
                message.hasMethod(GuarantorMethods.VOTE) || message.hasMethod(GuarantorMethods.MARK_REVERSED));
        assertThat(shop.await(device.wallet.synchronize()).pending()).isEqualTo(700);
        network.heal();
        shop.runBatches(15);

        List<Message> submissions = new ArrayList<>();
        network.addObserver(message -> {
            if (message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS)) {
                submissions.add(message);
            }
        });
        assertThat(device.synchronizeRepeatedly(1, 1_000).waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.COMPLETING_REVERSAL);
        voteLoss.cancel();
        assertThat(device.synchronizeRepeatedly(10, 1_000).account()).isEqualTo(700);
        assertThat(submissions).isEmpty();
    }

    @Test
    void signsNoRecoveryUntilFiveOperatorsAreClear() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        shop.recordAt(device.signUnusedPayment(700), 0);
        shop.isolate("operator-5", "operator-6");

        Balance waiting = device.synchronizeRepeatedly(12, 1_000);
        assertThat(waiting.pending()).isZero();
        assertThat(waiting.waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.NO_QUORUM);

        shop.simulation.getNetwork().heal();
        assertThat(device.synchronizeRepeatedly(10, 1_000).account()).isEqualTo(700);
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
                .containsExactly(4_500L, 5_200L);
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
                .containsExactly(400L, 500L);
    }

    /** The recovery spend is derived from its range, so the restored wallet repeats the one that four operators hold. */
    @Test
    void restoredWalletFinishesTheRecoveryOfTheLostOne() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device lost = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        lost.signUnusedPayment(700);
        shop.runBatches(12);
        Cancellable voteLoss = dropRequests(shop, "operator-4", "operator-5", "operator-6");
        assertThat(shop.await(lost.wallet.synchronize()).pending()).isEqualTo(700);
        lost.machine.losePower();
        shop.runBatches(10);
        voteLoss.cancel();

        assertThat(shop.restoreWallet(lost.key, Shop.MANUAL).synchronizeRepeatedly(20, 1_000))
                .extracting("spendable", "account")
                .containsExactly(300L, 700L);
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
                .containsExactly(150L, 700L);
        assertThat(first.synchronizeRepeatedly(1, 850).spendable()).isEqualTo(150);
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
    void onlyTheOverlapOfASplitRaceAwaitsTheReclaim() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        Shop.Device third = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        shop.await(third.wallet.refresh());
        shop.recordAt(first.signUnusedPayment(100), 0, 1, 2);
        shop.recordAt(third.signUnusedPayment(100), 3, 4);
        shop.recordAt(second.signUnusedPayment(800), 5, 6);

        Balance balance = second.synchronizeRepeatedly(15, 1_000);
        assertThat(balance)
                .extracting("spendable", "account", "awaitingReclaim")
                .containsExactly(200L, 700L, 100L);
        assertThat(balance.waitingRanges())
                .extracting(WaitingRange::reason)
                .containsExactly(WaitingRange.Reason.CONFLICT);
    }

    /** The coins [100, 150) are held by the spends [50, 150) and [100, 200), which both overlap settled coins. */
    @Test
    void coinsThatOnlySpendsOfSettledCoinsHoldAwaitTheReclaim() {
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
                .containsExactly(0L, 50L);
    }

    @Test
    void refusedTransferReturnsItsCoinsOutsideTheOverlap() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 1);
        Shop.Device first = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        Shop.Device second = shop.restoreWallet(first.key, Shop.MANUAL);
        shop.await(second.wallet.refresh());
        first.payAccepted(100);

        assertThatThrownBy(() -> shop.await(second.wallet.send(shop.credential.merchant(), 800)))
                .extracting("code")
                .isEqualTo(WalletException.Code.REFUSED);
        assertThat(second.synchronizeRepeatedly(15, 900).account()).isEqualTo(700);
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
    void countsARecoveredRangeOnceUntilItIsConfirmed() {
        Shop shop = Shop.createWithCommittees(1, 5, 7, 1, 4);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(1_000);
        device.signUnusedPayment(700);

        assertThat(device.synchronizeRepeatedly(20, 1_000).account()).isEqualTo(700);
    }

    @ParameterizedTest
    @CsvSource({"3, 5", "5, 7"})
    void completesAVoidedTapThatEveryGatewayHasLost(int threshold, int size) {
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
        shop.simulation.getNetwork().heal();
        shop.runBatches(20);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).certificate()).isNull();

        assertThat(device.synchronizeRepeatedly(5, 1_000).account()).isEqualTo(700);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).certificate()).isNotNull();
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
}

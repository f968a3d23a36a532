package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.client.wallet.Wait;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.simulator.network.NetworkScenario;

/** A wallet's consent to an offline terminal, on a whole simulated network. */
class WalletConsentTest {
    private static final long FUNDS = 100_000;

    private static final class ModelTap {
        final Invoice invoice;
        final Payment payment;
        final @Nullable OfflinePayment offline;
        boolean isSettled;

        ModelTap(Invoice invoice, Payment payment, @Nullable OfflinePayment offline) {
            this.invoice = invoice;
            this.payment = payment;
            this.offline = offline;
        }

        boolean isKept(long ledgerTimeMillis) {
            return !isSettled && offline != null && ledgerTimeMillis < offline.consentEndMillis();
        }
    }

    /** Consents last from 1 s to 60 s, on both sides of the release delay and of the ten seconds between two steps. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void releasesExactlyWhatAPlainModelAllowsThroughPowerLossesAndClockSteps(long seed) {
        Shop shop = new Shop(seed);
        RandomGenerator random = new SplittableRandom(seed);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
        List<ModelTap> taps = new ArrayList<>();
        List<Input> orders = observeReleaseOrders(shop);
        for (int step = 0; step < 16; step++) {
            Invoice invoice = createInvoice(shop, random.nextLong(1, 50), Duration.ofSeconds(random.nextInt(1, 60)));
            OfflinePayment offline = random.nextInt(4) > 0 ? shop.await(device.wallet.payOffline(invoice)) : null;
            taps.add(new ModelTap(
                    invoice, offline == null ? shop.await(device.wallet.pay(invoice)) : offline.payment(), offline));
            if (random.nextBoolean()) {
                device.restartAfterPowerLoss();
            }
            ModelTap drawn = taps.get(random.nextInt(taps.size()));
            if (drawn.isKept(shop.simulation.getWallMillis() + 2_000)) {
                assertThat(shop.await(device.wallet.payOffline(drawn.invoice))).isEqualTo(drawn.offline);
                drawn.isSettled = random.nextBoolean()
                        && shop.submitToGateway(drawn.payment).isAccepted();
            }
            device.machine.setWallClockOffset(Duration.ofMinutes(random.nextLong(-20, 20)));
            shop.runBatches(10);
            long startMillis = shop.simulation.getWallMillis() - 2 * NetworkScenario.BATCH_INTERVAL_MILLIS;
            shop.await(device.wallet.synchronize());
            long endMillis = shop.simulation.getWallMillis();

            for (ModelTap tap : taps) {
                // A consent that ends during the synchronization may go either way.
                if (tap.isKept(startMillis) == tap.isKept(endMillis)) {
                    assertThat(orders.stream().anyMatch(order -> overlaps(tap.payment, order)))
                            .isEqualTo(!tap.isSettled && !tap.isKept(endMillis));
                }
            }
            assertThat(device.wallet.getBalance().sumWaits(Wait.Reason.DEFERRED_TAP))
                    .isBetween(sumKept(taps, endMillis), sumKept(taps, startMillis));
            device.machine.setWallClockOffset(Duration.ZERO);
        }
        shop.runBatches(62);
        shop.await(device.wallet.synchronize());
        device.awaitBalance(balance -> balance.spendable() == FUNDS - shop.getMerchantBalance(), Duration.ofSeconds(5));
    }

    @Test
    void gateAdmitsForTenMinutesAndCollectsEveryFareFromAWalletThatIsOnline() {
        Shop shop = new Shop(1);
        Shop.Device device = shop.createWallet(WalletConfig.DEFAULT).fundLocks(FUNDS);
        SimulatedMachine machine = shop.simulation.addClientMachine("gate");
        TerminalConfig config =
                TerminalConfig.DEFAULT.withOfflineLimits(new OfflineLimits(280, FUNDS, Duration.ofMinutes(30)));
        TerminalHost gate = TerminalHost.openSingle(machine.boot(), shop.testbed.directory, config, shop.credential);
        shop.simulation.runUntil(() -> gate.getOfflineStatus().hasPolicy(), Duration.ofSeconds(10));
        shop.simulation.getNetwork().isolate(List.of(machine.getEndpoint()));
        shop.runBatches(10);

        for (int count = 0; count < 60; count++) {
            long startNanos = shop.simulation.getNowNanos();
            assertThat(gate.hasCapacity()).isTrue();
            Tap tap = gate.beginTap(shop.credential, 280);
            OfflinePayment payment = shop.await(device.wallet.payOffline(tap.getInvoice()));
            assertThat(shop.simulation.<DeferralResult>await(callback -> gate.defer(tap, payment, callback)))
                    .isEqualTo(DeferralResult.DEFERRED);
            assertThat(Duration.ofNanos(shop.simulation.getNowNanos() - startNanos))
                    .isLessThan(Shop.TAP_TIMEOUT);
            shop.runBatches(10);
        }
        assertThat(shop.await(device.wallet.getHistory(1)).getFirst().state()).isEqualTo(HistoryEntry.State.DEFERRED);
        machine.losePower();
        shop.simulation.getNetwork().heal();
        TerminalHost.openSingle(machine.boot(), shop.testbed.directory, config, shop.credential);
        shop.runBatches(5);

        assertThat(shop.getMerchantBalance()).isEqualTo(60 * 280);
        assertThat(shop.await(device.wallet.refresh()))
                .extracting("spendable", "unsettled")
                .containsExactly(FUNDS - 60 * 280, 0L);
    }

    @Test
    void consentIsCappedAndNeedsALockThatOutlastsIt() {
        Shop shop = new Shop(1);
        Shop.Device capped = shop.createWallet(Shop.MANUAL.withMaxConsentDuration(Duration.ofMinutes(5)))
                .fundLocks(FUNDS);
        Shop.Device unwilling = shop.createWallet(Shop.MANUAL.withMaxConsentDuration(Duration.ZERO))
                .fundLocks(FUNDS);
        Shop.Device expiring = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
        Invoice invoice = createInvoice(shop, 10, Duration.ofMillis(Shop.LONG_LIFETIME_MILLIS));

        assertThat(shop.await(capped.wallet.payOffline(invoice)).consentEndMillis() - shop.simulation.getWallMillis())
                .isBetween(298_000L, 300_000L);
        for (Shop.Device device : List.of(unwilling, expiring)) {
            assertThatThrownBy(() -> shop.await(device.wallet.payOffline(invoice)))
                    .hasFieldOrPropertyWithValue("code", WalletException.Code.CONSENT_REFUSED);
            assertThat(device.wallet.getBalance().spendable()).isEqualTo(FUNDS);
        }
        shop.await(expiring.wallet.pay(invoice));
        assertThatThrownBy(() -> shop.await(expiring.wallet.payOffline(invoice)))
                .hasFieldOrPropertyWithValue("code", WalletException.Code.PAYMENT_ID_REUSED);
    }

    @Test
    void synchronizationRenewsTheLocksForARefusedConsentAlsoAfterARestart() {
        Shop shop = new Shop(
                1,
                NetworkScenario.createScripted(
                        1, NetworkScenario.Behavior.HONEST, NetworkScenario.ACCEPT_MARGIN_MILLIS + 100_000));
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
        Duration consent = Duration.ofSeconds(55);
        shop.simulation.runFor(Duration.ofSeconds(50));
        shop.await(device.wallet.synchronize());
        assertThatThrownBy(() -> shop.await(device.wallet.payOffline(createInvoice(shop, 10, consent))))
                .hasFieldOrPropertyWithValue("code", WalletException.Code.CONSENT_REFUSED);
        shop.await(device.wallet.awaitDurable());
        device.restartAfterPowerLoss();

        for (int count = 0; count < 12; count++) {
            shop.await(device.wallet.synchronize());
            Invoice invoice = createInvoice(shop, 10, consent);
            assertThat(shop.await(device.wallet.payOffline(invoice)).consentEndMillis())
                    .isEqualTo(invoice.consentEndMillis());
            shop.simulation.runFor(Duration.ofSeconds(10));
        }
    }

    @Test
    void reversalThatNoGatewayCompletesEndsTheConsent() {
        Shop shop = new Shop(1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
        OfflinePayment payment = shop.await(device.wallet.payOffline(createInvoice(shop, 10, Duration.ofMinutes(30))));
        shop.ledger.submitOperation(new Operation.Reverse(payment.spend()), shop.merchantKey);
        shop.runBatches(10);
        shop.await(device.wallet.synchronize());

        device.awaitBalance(balance -> balance.spendable() == FUNDS, Duration.ofSeconds(5));
    }

    @Test
    void twoDeferredTapsThatSplitTheVotesProveTheirOwner() {
        Shop shop = Shop.createWithCommittees(1, 3, 4, 1, 1);
        Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
        Shop.Device copy = shop.copyWallet(device);
        List<OfflinePayment> payments = Stream.of(device, copy)
                .map(payer -> shop.await(payer.wallet.payOffline(createInvoice(shop, 10, Duration.ofMinutes(5)))))
                .toList();
        shop.recordAt(payments.getFirst().payment(), 0, 1);
        shop.recordAt(payments.getLast().payment(), 2, 3);
        Network network = shop.simulation.addClientMachine("gate").boot().getNetwork();
        Function<OfflinePayment, DeferredOutcome> collect = payment -> shop.simulation
                .<CallResult<List<DeferredOutcome>>>await(callback -> network.call(
                        shop.testbed
                                .directory
                                .gatewayGroups()
                                .getFirst()
                                .members()
                                .getFirst(),
                        DeferredMethods.COLLECT_DEFERRED_TAPS,
                        new DeferredMethods.CollectRequest(shop.credential, List.of(payment)),
                        Duration.ofSeconds(10),
                        callback))
                .getOrThrow()
                .getFirst();

        assertThat(collect.apply(payments.getFirst())).isEqualTo(DeferredOutcome.ofPending(RefusalCode.CONFLICT));
        OfflinePayment unconsented = OfflinePayment.sign(payments.getLast().payment(), 1, shop.merchantKey);
        assertThat(collect.apply(unconsented).proof()).isNull();
        assertThat(payments.reversed().stream().map(collect))
                .allMatch(outcome -> outcome.isBlocked() && outcome.proof().verify());
    }

    private static Invoice createInvoice(Shop shop, long amount, Duration consent) {
        Invoice online = shop.beginTap(amount).getInvoice();
        return new Invoice(
                online.merchant(), amount, online.paymentId(), shop.simulation.getWallMillis() + consent.toMillis());
    }

    private static List<Input> observeReleaseOrders(Shop shop) {
        List<Input> ranges = new ArrayList<>();
        shop.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(GatewayMethods.RELEASE_COINS)) {
                message.decodeRequest(GatewayMethods.RELEASE_COINS).forEach(order -> ranges.add(order.range()));
            }
        });
        return ranges;
    }

    private static boolean overlaps(Payment payment, Input range) {
        return payment.spend().inputs().stream().anyMatch(range::overlaps);
    }

    private static long sumKept(List<ModelTap> taps, long ledgerTimeMillis) {
        return taps.stream()
                .filter(tap -> tap.isKept(ledgerTimeMillis))
                .mapToLong(tap -> tap.invoice.amount())
                .sum();
    }
}

package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Cancellable;

/** One deferred tap of an honest shopper whose coins are released or signed again, on a whole simulated network. */
class DeferredTapRecoveryTest {
    private static final long FUNDS = 1_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final DeferredOutcome LOST_WITHOUT_PROOF =
            new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.CONFLICT, null);

    private final Shop shop = Shop.createWithCommittees(1, 3, 4, 1, 1);
    private final Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(FUNDS);
    private final TerminalHost gate = TerminalHost.openSingle(
            shop.simulation.addClientMachine("gate").boot(),
            shop.testbed.directory,
            TerminalConfig.DEFAULT.withOfflineLimits(new OfflineLimits(500, 5_000, Duration.ofSeconds(20))),
            shop.credential);
    private Cancellable outage = Cancellable.NONE;

    @Test
    void coinsWithPartialVotesReturnAfterTheConsent() {
        shop.recordAt(deferTap().payment(), 0, 1);
        shop.runBatches(25);
        device.synchronizeRepeatedly(10, FUNDS);
        assertThat(device.wallet.getBalance().spendable()).isEqualTo(FUNDS - 280);

        assertThat(collectTap()).isEqualTo(LOST_WITHOUT_PROOF);

        assertThat(device.synchronizeRepeatedly(15, FUNDS).spendable()).isEqualTo(FUNDS);
    }

    @Test
    void sweepOfARestoredKeyAccusesNobody() {
        deferTap();
        Shop.Device restored = shop.restoreWallet(device.key, Shop.MANUAL);
        shop.await(restored.wallet.sweep(shop.createWallet(Shop.MANUAL).key.getPublicKey()));

        assertThat(collectTap()).isEqualTo(LOST_WITHOUT_PROOF);
    }

    @Test
    void paymentOfARestoredKeyAccusesNobody() {
        deferTap();
        Shop.Device restored = shop.restoreWallet(device.key, Shop.MANUAL);
        shop.await(restored.wallet.refresh());
        restored.payAccepted(100);
        shop.runBatches(3);

        DeferredOutcome outcome = collectTap();

        expectFailure(
                "a restored wallet that pays is denied offline",
                () -> assertThat(outcome.proof()).isNull());
    }

    private OfflinePayment deferTap() {
        shop.simulation.runUntil(() -> gate.getOfflineStatus().hasPolicy(), TIMEOUT);
        outage = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.source().host().equals("gate"));
        shop.simulation.runUntil(() -> gate.getOfflineStatus().isOffline(), TIMEOUT);
        Tap tap = gate.beginTap(shop.credential, 280);
        OfflinePayment payment = shop.await(device.wallet.payOffline(tap.getInvoice()));
        assertThat(shop.simulation.<DeferralResult>await(callback -> gate.defer(tap, payment, callback)))
                .isEqualTo(DeferralResult.DEFERRED);
        return payment;
    }

    private DeferredOutcome collectTap() {
        outage.cancel();
        shop.simulation.runUntil(() -> gate.getOfflineStatus().pendingCount() == 0, TIMEOUT);
        return gate.listDeferredTaps().getFirst().outcome();
    }
}

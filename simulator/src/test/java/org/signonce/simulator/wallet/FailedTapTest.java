package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.signonce.client.terminal.Tap;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;

/** The money of a failed tap returns although its reversal is delayed and the wallet goes on paying meanwhile. */
class FailedTapTest {
    /** Longer than a guarantor keeps the ID of a settled spend. */
    private static final int DELAY_BATCHES = 65;

    private final Shop shop = new Shop(1);
    private final Shop.Device device = shop.createWallet(Shop.MANUAL).fundLocks(100_000);

    @Test
    void guarantorsVoteAgainForAnOldUnsettledSpend() {
        Cancellable reversalLoss = dropMessages(message -> message.hasMethod(GatewayMethods.REVERSE_PAYMENTS));
        failTap(message -> !message.isRequest() && message.hasMethod(GuarantorMethods.VOTE));
        payRepeatedly(30);

        shop.runBatches(DELAY_BATCHES);
        reversalLoss.cancel();
        shop.runBatches(6);

        assertEveryUnpaidCoinIsSpendable();
    }

    @Test
    void guarantorsKeepTheGapsOfUnsettledSpendsOpen() {
        Cancellable reversalLoss = dropMessages(message -> message.hasMethod(GatewayMethods.REVERSE_PAYMENTS));
        for (int count = 0; count < 40; count++) {
            failTap(message -> message.isRequest() && message.hasMethod(GuarantorMethods.VOTE));
            payRepeatedly(3);
        }
        payRepeatedly(16);

        shop.runBatches(DELAY_BATCHES);
        reversalLoss.cancel();
        shop.runBatches(6);

        assertEveryUnpaidCoinIsSpendable();
    }

    /** The completion of the tap races with the release that the wallet orders. */
    @Test
    void reversedSpendReturnsOnceAfterALongOutage() {
        shop.isolate("operator-0", "operator-1", "operator-2");
        failTap(_ -> false);
        shop.runBatches(15);

        assertThat(shop.await(device.wallet.synchronize()))
                .extracting("unsettled", "pending")
                .containsExactly(100L, 0L);

        shop.simulation.getNetwork().heal();
        shop.runBatches(6);
        assertEveryUnpaidCoinIsSpendable();
    }

    @Test
    void tapThatADeadGroupHasVoidedReturnsThroughAnotherGroup() {
        Shop twoGroups = Shop.createWithGatewayGroups(2);
        Shop.Device payer = twoGroups.createWallet(Shop.MANUAL).fundLocks(1_000);
        List<Endpoint> voiders = new ArrayList<>();
        twoGroups.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(GatewayMethods.REVERSE_PAYMENTS)) {
                voiders.add(message.destination());
            }
        });
        twoGroups.isolate("operator-0", "operator-1");
        Tap tap = twoGroups.beginTap(100);
        assertThat(twoGroups
                        .submit(tap, twoGroups.await(payer.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isFalse();
        twoGroups.simulation.runUntil(() -> twoGroups.terminal.getPendingReversalCount() == 0, Duration.ofSeconds(10));
        twoGroups.testbed.directory.gatewayGroups().stream()
                .filter(group -> group.members().contains(voiders.getLast()))
                .flatMap(group -> group.members().stream())
                .forEach(gateway -> twoGroups.testbed.getMachine(gateway).pause());
        twoGroups.simulation.getNetwork().heal();
        twoGroups.runBatches(20);

        assertThat(twoGroups.await(payer.wallet.refresh()).unsettled()).isZero();
    }

    @Test
    void guarantorsForgetAnOldSettledSpendAndTheGatewayStillAcceptsItsRetry() {
        Payment settled = device.payAccepted(10);
        payRepeatedly(30);

        shop.runBatches(DELAY_BATCHES);

        assertThat(shop.requestVote(settled, 0)).extracting("code").isEqualTo(RefusalCode.CONFLICT);
        assertThat(shop.submitToGateway(settled).isAccepted()).isTrue();
    }

    private void assertEveryUnpaidCoinIsSpendable() {
        assertThat(shop.await(device.wallet.refresh()))
                .extracting("spendable", "unsettled")
                .containsExactly(100_000 - shop.getMerchantBalance(), 0L);
    }

    private void failTap(Predicate<Message> isLost) {
        Cancellable loss = dropMessages(isLost);
        Tap tap = shop.beginTap(100);
        assertThat(shop.submit(tap, shop.await(device.wallet.pay(tap.getInvoice())))
                        .isAccepted())
                .isFalse();
        loss.cancel();
        shop.runBatches(1);
    }

    private void payRepeatedly(int count) {
        for (int index = 0; index < count; index++) {
            device.payAccepted(10);
        }
    }

    private Cancellable dropMessages(Predicate<Message> condition) {
        return shop.simulation.getNetwork().dropMessages(condition);
    }
}

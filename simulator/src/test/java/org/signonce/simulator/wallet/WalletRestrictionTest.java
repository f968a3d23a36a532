package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;

class WalletRestrictionTest {
    private final Shop shop = new Shop(1);
    private final SigningKey complianceKey = SigningKey.generate(shop.testbed.random);
    private Shop.Device device;

    @BeforeEach
    void fundWallet() {
        shop.ledger.submitOperation(
                new Operation.SetComplianceKey(complianceKey.getPublicKey()), shop.testbed.issuerKey);
        shop.runBatches(2);
        device = shop.createWallet(Shop.MANUAL.withTopUpThreshold(2_000)).fundLocks(1_000);
    }

    @Test
    void unfrozenWalletPaysFromNoRecalledLockAndLocksItsCoinsAgain() {
        Cancellable withheldRecalls =
                shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(OwnerMethods.TAKE_RECALLS));
        setFrozen(true);
        shop.ledger.awaitConfirmed(setFrozen(false));

        Balance balance = shop.await(device.wallet.synchronize());
        shop.await(device.wallet.awaitDurable());
        device.restartAfterPowerLoss();

        assertThat(List.of(balance.spendable(), balance.pending(), balance.blocked()))
                .containsExactly(0L, 1_000L, 0L);
        assertThatThrownBy(() -> device.signUnusedPayment(280)).isInstanceOf(WalletException.class);
        withheldRecalls.cancel();
        device.awaitBalance(current -> current.spendable() == 1_000, Duration.ofSeconds(20));
        device.payAccepted(1_000);
    }

    @Test
    void walletThatIsUnfrozenInTheBatchOfItsFreezeLocksAboveTheRecalledHeights() {
        shop.ledger.issueFunds(device.key.getPublicKey(), 500);
        shop.ledger.awaitConfirmed(setFrozen(false));
        long height = setFrozen(true);
        assertThat(setFrozen(false)).isEqualTo(height);

        shop.ledger.awaitConfirmed(height);
        assertThat(shop.await(device.wallet.synchronize()).account()).isEqualTo(500);
        shop.ledger.awaitConfirmed(height + 1);
        assertThat(shop.await(device.wallet.synchronize()).account()).isZero();

        device.awaitBalance(balance -> balance.spendable() == 1_500, Duration.ofSeconds(20));
        device.payAccepted(1_500);
    }

    @Test
    void walletOutsidePartition0PaysFromNoLockThatTheOpenBatchRecalls() {
        var partitioned = Shop.createWithCommittees(1, 3, 4, 1, 1);
        partitioned.ledger.submitOperation(
                new Operation.SetComplianceKey(complianceKey.getPublicKey()), partitioned.testbed.issuerKey);
        partitioned.runBatches(2);
        var routing = new LedgerRouting(partitioned.testbed.directory);
        Shop.Device shopper = Stream.generate(() -> partitioned.createWallet(Shop.MANUAL))
                .filter(created -> routing.getAccountPartition(created.key.getPublicKey()) != 0)
                .findFirst()
                .orElseThrow()
                .fundLocks(1_000);
        PublicKey owner = shopper.key.getPublicKey();
        long height = partitioned
                .ledger
                .tryOperation(new Operation.SetFrozen(owner, true), complianceKey)
                .height();
        assertThat(partitioned
                        .ledger
                        .tryOperation(new Operation.SetFrozen(owner, false), complianceKey)
                        .height())
                .isEqualTo(height);

        Balance balance = partitioned.await(shopper.wallet.refresh());

        assertThat(partitioned.simulation.getWallMillis())
                .isLessThan(partitioned.testbed.directory.parameters().getBatchTimeMillis(height));
        assertThat(List.of(balance.spendable(), balance.pending())).containsExactly(0L, 1_000L);
        assertThatThrownBy(() -> shopper.signUnusedPayment(280)).isInstanceOf(WalletException.class);
        shopper.awaitBalance(current -> current.spendable() == 1_000, Duration.ofSeconds(20));
    }

    @Test
    void recallLeavesTheCoinsOfAnAcceptedPaymentThatHasNotSettled() {
        Cancellable withheldCertificates = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES)
                        || message.hasMethod(EndorsementMethods.SUBMIT_CERTIFICATES));
        Payment payment = device.payAccepted(280);
        shop.ledger.awaitConfirmed(setFrozen(true));
        shop.simulation.runFor(Duration.ofSeconds(10));

        assertThat(shop.ledger.listLocks(device.key.getPublicKey()))
                .extracting(LockStatus::getUnspentAmount)
                .containsExactly(280L);
        withheldCertificates.cancel();
        shop.runBatches(20);
        assertThat(shop.ledger.getSpendStatus(payment.spend()).certificate().outcome())
                .isEqualTo(Outcome.SETTLED);
        assertThat(shop.getMerchantBalance()).isEqualTo(280);
    }

    /** The guarantors refuse it without a spend ID, as they would a new spend, so that proves nothing. */
    @Test
    void settledPaymentOfAFrozenOwnerGetsNoFinalRefusalWhileTheLedgerIsDown() {
        Payment payment = device.payAccepted(280);
        shop.ledger.awaitConfirmed(setFrozen(true));
        shop.simulation.runFor(Duration.ofMinutes(3));
        Cancellable outage = shop.simulation
                .getNetwork()
                .dropMessages(
                        message -> shop.testbed.directory.listLedgerNodes().contains(message.destination()));

        assertThat(shop.requestVote(payment, 0)).isEqualTo(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
        assertThat(shop.submitToGateway(payment).refusal()).matches(code -> code == null || code.isRetryable());
        outage.cancel();
        shop.runBatches(10);
        assertThat(shop.submitToGateway(payment).isAccepted()).isTrue();
        assertThat(shop.getMerchantBalance()).isEqualTo(280);
    }

    private long setFrozen(boolean isFrozen) {
        return shop.ledger
                .tryOperation(new Operation.SetFrozen(device.key.getPublicKey(), isFrozen), complianceKey)
                .height();
    }
}

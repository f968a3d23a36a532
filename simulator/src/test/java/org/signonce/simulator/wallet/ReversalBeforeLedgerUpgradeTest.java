package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Cancellable;

/** Upgraded gateways beside a ledger that reports rules version 4, and so fails the reversals that it would have to list. */
class ReversalBeforeLedgerUpgradeTest {
    private static final long PRICE = 300;

    private final OldLedgerFixture ledger = new OldLedgerFixture(/* isUpgraded= */ false);
    private final Shop shop = new Shop(ledger.createTestbed());
    private final Payment tap = shop.createWallet(Shop.MANUAL).fundLocks(1_000).signUnusedPayment(PRICE);

    @Test
    void failedTapIsVoidedAndReturned() {
        assertThat(shop.reverseAtGateway(tap).state()).isEqualTo(SettlementOutcome.State.VOIDED);
        assertThat(isReturned()).isTrue();
    }

    @Test
    void acceptedTapIsReversed() {
        assertThat(shop.submitToGateway(tap).isAccepted()).isTrue();
        shop.runBatches(2);

        assertThat(shop.reverseAtGateway(tap).isReversed()).isTrue();
        shop.runBatches(3);
        assertThat(shop.getMerchantBalance()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reversalIsAnsweredOnlyOnceItsCoinsAreBackOrListed(boolean upgradesLedger) {
        Cancellable loss = shop.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES));
        assertThat(shop.reverseAtGateway(tap).isRetryable()).isTrue();
        shop.runBatches(20);
        assertThat(shop.reverseAtGateway(tap).isRetryable()).isTrue();

        ledger.isUpgraded = upgradesLedger;
        if (!upgradesLedger) {
            loss.cancel();
        }
        shop.runBatches(20);
        // The first repetition may only end the reversal that has failed.
        shop.reverseAtGateway(tap);
        assertThat(shop.reverseAtGateway(tap).state()).isEqualTo(SettlementOutcome.State.VOIDED);
        loss.cancel();

        shop.runBatches(20);
        assertThat(isReturned()).isTrue();
    }

    private boolean isReturned() {
        return shop.ledger.getSpendStatus(tap.spend()).certificate() != null;
    }
}

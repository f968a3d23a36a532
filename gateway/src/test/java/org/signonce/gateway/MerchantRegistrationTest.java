package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A gateway takes only payments that it can reverse. */
class MerchantRegistrationTest {
    private static final int EXCHANGE_METHOD_ID = 444;

    private final GatewayFixture fixture = new GatewayFixture(91);
    private final Payer payer = fixture.createPayer();
    private final SigningKey merchant = fixture.keys.createKey();
    private final GatewayCredential terminal = fixture.tokens.issueTerminalCredential(merchant.getPublicKey(), 7);
    private final PublicKey acquirerKey = fixture.secrets.reversalKey().getPublicKey();

    @Test
    void firstPaymentIsRefusedBeforeTheRegistrationAndAcceptedFromItsReceiptOn() {
        assertThat(submitAt(0, signPayment()).refusal()).isEqualTo(RefusalCode.REVERSAL_KEY_UNREGISTERED);
        assertThat(fixture.countRequestedVotes()).isZero();

        registerKey(acquirerKey);

        // The ledger's list lacks the merchant until the batch ends, which must not undo the registration.
        for (int count = 0; count < 60; count++) {
            assertThat(submitAt(count % 3, signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
            fixture.simulation.runFor(Duration.ofMillis(40));
        }
    }

    /** Any account may register the acquirer's key, and each exchange between gateways carries all of them. */
    @Test
    void changesToALongListAreReadAndSharedAtALimitedRate() {
        for (int chunk = 0; chunk < 40; chunk++) {
            List<SignedOperation> operations = Stream.generate(() -> fixture.ledger.signOperation(
                            new Operation.RegisterReversalKey(acquirerKey), fixture.keys.createKey()))
                    .limit(200)
                    .toList();
            fixture.simulation
                    .<CallResult<List<Decision>>>await(
                            callback -> fixture.ledger.submitOperations(operations, callback))
                    .getOrThrow();
        }
        fixture.runBatches(6);
        AtomicInteger exchangeCount = new AtomicInteger();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.request().method().id() == EXCHANGE_METHOD_ID) {
                exchangeCount.incrementAndGet();
            }
        });

        for (int count = 0; count < 100; count++) {
            fixture.submitOperation(new Operation.RegisterReversalKey(acquirerKey), fixture.keys.createKey());
            fixture.simulation.runFor(Duration.ofMillis(100));
        }

        // Six directed pairs of gateways, once in 2 s.
        assertThat(exchangeCount.get()).isBetween(6, 6 * 7);
        fixture.runBatches(5);
        assertThat(fixture.gateways[0].getStatus()).containsEntry("registered_merchants", 8_101);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unknownMerchantIsRefusedWhileTheLedgerIsDown(boolean isLedgerSilent) {
        fixture.ledgerMachines.forEach(isLedgerSilent ? SimulatedMachine::pause : SimulatedMachine::kill);

        assertThat(submitAt(0, signPayment()).isAccepted()).isFalse();
        fixture.simulation.runFor(Duration.ofMillis(10));

        assertThat(fixture.countRequestedVotes()).isZero();
        assertThat(fixture.gateways[0].getStatus()).containsEntry("payments_in_flight", 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void merchantThatNeverPaidIsServedWithoutTheLedgerAfterARestart(boolean isDiskLost) {
        registerKey(acquirerKey);
        fixture.runBatches(2);
        fixture.stopLedger();

        fixture.restartGateway(0, isDiskLost);
        fixture.awaitReady();

        assertThat(submitAt(0, signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @Test
    void gatewayThatIsCutOffFromTheLedgerLearnsOfARevocationFromItsPeers() {
        registerKey(acquirerKey);
        fixture.runBatches(2);
        fixture.ledgerMachines.forEach(
                machine -> fixture.simulation.getNetwork().blockLink(fixture.getGateway(0), machine.getEndpoint()));

        fixture.submitOperation(new Operation.RevokeReversalKey(), fixture.reversalKey);
        fixture.runBatches(2);

        assertThat(submitAt(0, signPayment()).isAccepted()).isFalse();
        assertThat(submitAt(1, signPayment()).refusal()).isEqualTo(RefusalCode.REVERSAL_KEY_UNREGISTERED);
    }

    @Test
    void revokedKeyStopsAllPayments() {
        fixture.submitOperation(new Operation.RevokeReversalKey(), fixture.secrets.reversalKey());
        fixture.runBatches(2);

        assertThat(fixture.submitPayment(payer.signPayment()).refusal())
                .isEqualTo(RefusalCode.REVERSAL_KEY_UNREGISTERED);
    }

    @Test
    void paymentsContinueWhileTheGatewaysReceiveARotatedKey() {
        registerKey(acquirerKey);
        fixture.runBatches(2);
        SigningKey newKey = fixture.rotateKey();

        for (int count = 0; count < 12; count++) {
            fixture.runBatches(1);
            Payment tap = signPayment();
            assertThat(submitAt(count % 3, tap)).isEqualTo(PaymentOutcome.ACCEPTED);
            if (count == 6) {
                fixture.reversalKey = newKey;
            }
            SettlementOutcome outcome = fixture.reversePayment(count % 3, new ReversalRequest(terminal, tap));
            assertThat(count < 6 ? outcome.isRetryable() : outcome.isReversed()).isTrue();
        }
    }

    /** Every tap fails, from before the revocation until the gateways refuse, and the rotation comes long afterwards. */
    @Test
    void failedTapsCostNothingAcrossARevocation() {
        registerKey(acquirerKey);
        fixture.runBatches(2);
        List<Payment> taps = new ArrayList<>();
        for (int count = 0; count < 30; count++) {
            if (count == 3) {
                fixture.submitOperation(new Operation.RevokeReversalKey(), fixture.reversalKey);
            }
            taps.add(signPayment());
            assertThat(submitAt(count % 3, taps.getLast()).isAccepted() || count > 3)
                    .isTrue();
            fixture.simulation.runFor(Duration.ofMillis(100));
        }
        assertThat(submitAt(0, signPayment()).refusal()).isEqualTo(RefusalCode.REVERSAL_KEY_UNREGISTERED);
        fixture.simulation.runFor(Duration.ofMillis(3 * GatewayFixture.ACCEPT_MARGIN_MILLIS));

        assertThat(fixture.reversePayment(1, new ReversalRequest(terminal, taps.getFirst()))
                        .isRetryable())
                .isTrue();
        fixture.submitOperation(new Operation.Transfer(acquirerKey, 1), merchant, Outcome.INSUFFICIENT_FUNDS);
        fixture.reversalKey = fixture.rotateKey();
        fixture.runBatches(2);

        taps.forEach(tap -> assertThat(fixture.reversePayment(1, new ReversalRequest(terminal, tap))
                        .isReversed())
                .isTrue());
        fixture.runBatches(4);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(taps.size() * PRICE);
        assertThat(fixture.getBalance(merchant)).isZero();
        assertThat(submitAt(0, signPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    private void registerKey(PublicKey key) {
        fixture.submitOperation(new Operation.RegisterReversalKey(key), merchant);
    }

    private Payment signPayment() {
        return payer.signPayment(new Payee.Account(merchant.getPublicKey()));
    }

    private PaymentOutcome submitAt(int gatewayIndex, Payment payment) {
        return fixture.submitPayment(
                gatewayIndex, PaymentRequest.ofTerminal(terminal, payment, PRICE, GatewayFixture.TIMEOUT_MILLIS));
    }
}

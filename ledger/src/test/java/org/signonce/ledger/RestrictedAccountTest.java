package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Capture;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

/** Which keys reach the money of a frozen or recovered account, and which decisions outlast their signer's authority. */
class RestrictedAccountTest {
    private static final int WINDOW_BATCHES = 30;

    private final SimulatedLedger ledger =
            new SimulatedLedger(new TestNetwork(1), 1, 2, 1, SimulatedLedger.createConfig(WINDOW_BATCHES, 0));
    private final SigningKey complianceKey = ledger.keys.createKey();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey reversalKey = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(1_000);

    @BeforeEach
    void registerKeys() {
        applyInAllPartitions(new Operation.SetComplianceKey(complianceKey.getPublicKey()), ledger.keys.issuerKey);
        applyInAllPartitions(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ownReversalKeyReachesOnlyTheReservesOfARestrictedAccount(boolean isFrozen) {
        Spend paid = settlePayment(0);
        ledger.awaitConfirmed(ledger.getSpendDetails(paid).reservedUntilHeight() + 1);
        Spend reserved = settlePayment(200);
        if (isFrozen) {
            setFrozen(merchant, true);
        } else {
            applyInAllPartitions(
                    new Operation.SetRecoveryKey(merchant.getPublicKey(), complianceKey.getPublicKey(), null),
                    merchant);
            applyInAllPartitions(
                    new Operation.RecoverOwner(merchant.getPublicKey(), complianceKey.getPublicKey()), complianceKey);
        }

        assertThat(submitAsReversalKey(new Operation.Refund(paid, 1))).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(submitAsReversalKey(new Operation.Reverse(paid))).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(submitAsReversalKey(new Operation.Reverse(
                        ledger.createSpend(lock, 100, 100, merchant).spend())))
                .isEqualTo(Outcome.VOIDED);
        assertThat(submitAsReversalKey(new Operation.Refund(reserved, 1))).isEqualTo(Outcome.APPLIED);
        assertThat(submitAsReversalKey(new Operation.Reverse(reserved))).isEqualTo(Outcome.REFUND_DUE);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(100);

        registerAcquirer();
        assertThat(submitAsReversalKey(new Operation.Reverse(paid))).isEqualTo(Outcome.REFUND_DUE);
    }

    @Test
    void frozenReversalKeyReversesRefundsAndCapturesNothing() {
        registerAcquirer();
        Spend paid = settlePayment(0);
        SignedSpend hold = ledger.createHold(lock, 100, 100, merchant, 60);
        ledger.submit(ledger.certify(hold));
        setFrozen(reversalKey, true);

        assertThat(submitAsReversalKey(new Operation.Refund(paid, 1))).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(submitAsReversalKey(new Operation.Reverse(paid))).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submitCaptures(List.of(Capture.of(hold.spend(), "desk", 0)), reversalKey))
                .extracting(Decision::outcome)
                .containsExactly(Outcome.UNAUTHORIZED);
    }

    @Test
    void lateReversalIsPaidAtTheUnfreeze() {
        registerAcquirer();
        Spend paid = settlePayment(0);
        ledger.awaitConfirmed(ledger.getSpendDetails(paid).reservedUntilHeight() + 1);
        setFrozen(merchant, true);

        assertThat(submitAsReversalKey(new Operation.Reverse(paid))).isEqualTo(Outcome.REFUND_DUE);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 4);
        ledger.restartAll();
        assertThat(ledger.getBalance(merchant)).isEqualTo(100);
        assertThat(ledger.getAccount(merchant.getPublicKey()).refundDebt()).isEqualTo(100);

        setFrozen(merchant, false);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        assertThat(ledger.getBalance(merchant)).isZero();
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(100);
        new ExportAudit(ledger);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void signerGetsItsDecisionsAgainAfterItHasLostItsAuthority(boolean isMerchant) {
        SigningKey signer = isMerchant ? merchant : reversalKey;
        Spend reversed = settlePayment(0);
        List<SignedOperation> operations = List.of(
                ledger.client.signOperation(new Operation.Reverse(reversed), signer),
                ledger.client.signOperation(new Operation.Refund(settlePayment(100), 101), signer));
        List<Decision> decisions = operations.stream().map(ledger::submit).toList();
        assertThat(decisions).extracting(Decision::outcome).containsExactly(Outcome.REFUND_DUE, Outcome.LIMIT_EXCEEDED);

        setFrozen(merchant, true);
        applyInAllPartitions(new Operation.RevokeReversalKey(), reversalKey);

        assertThat(operations.stream().map(ledger::submit)).containsExactlyElementsOf(decisions);
        assertThat(ledger.submit(new Operation.Reverse(reversed), complianceKey).outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
    }

    @Test
    void repeatedOrderOfARecoveryKeyNeverRunsLater() {
        SigningKey firstKey = ledger.keys.createKey();
        SigningKey secondKey = ledger.keys.createKey();
        var toFirst = new Operation.SetRecoveryKey(merchant.getPublicKey(), firstKey.getPublicKey(), null);
        var toSecond = new Operation.SetRecoveryKey(merchant.getPublicKey(), secondKey.getPublicKey(), null);
        applyInAllPartitions(toFirst, merchant);
        applyInAllPartitions(toSecond, firstKey);
        SignedOperation repetition = ledger.client.signOperation(toSecond, firstKey);
        Decision decision = ledger.submit(repetition);
        applyInAllPartitions(toFirst, secondKey);
        ledger.restartAll();

        assertThat(ledger.submit(repetition)).isEqualTo(decision);
        assertThat(getMerchantStatus(0).recoveryKey()).isEqualTo(firstKey.getPublicKey());
    }

    /** Access control shows a status to the recovery key that it names. */
    @Test
    void everyPartitionNamesTheCurrentRecoveryKeyOfARestrictedOwner() {
        SigningKey firstKey = ledger.keys.createKey();
        SigningKey secondKey = ledger.keys.createKey();
        applyInAllPartitions(
                new Operation.SetRecoveryKey(merchant.getPublicKey(), firstKey.getPublicKey(), null), merchant);
        setFrozen(merchant, true);
        assertThat(getMerchantStatus(1).recoveryKey()).isEqualTo(firstKey.getPublicKey());

        applyInAllPartitions(new Operation.RecoverOwner(merchant.getPublicKey(), secondKey.getPublicKey()), firstKey);
        ledger.submit(new Operation.SetRecoveryKey(merchant.getPublicKey(), secondKey.getPublicKey(), null), firstKey);
        assertThat(getMerchantStatus(1).recoveryKey()).isEqualTo(secondKey.getPublicKey());

        ledger.getPrimary(0).kill();
        assertThat(getMerchantStatus(1).restriction().isFrozen()).isTrue();
    }

    private OwnerStatus getMerchantStatus(int partition) {
        return ledger.call(callback -> ledger.client.getOwnerStatus(partition, merchant.getPublicKey(), callback));
    }

    private Spend settlePayment(long offset) {
        SignedSpend signed = ledger.createSpend(lock, offset, 100, merchant);
        assertThat(ledger.submit(ledger.certify(signed)).outcome()).isEqualTo(Outcome.SETTLED);
        return signed.spend();
    }

    private Outcome submitAsReversalKey(Operation operation) {
        return ledger.submit(operation, reversalKey).outcome();
    }

    private void registerAcquirer() {
        applyInAllPartitions(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
    }

    private void setFrozen(SigningKey owner, boolean isFrozen) {
        applyInAllPartitions(new Operation.SetFrozen(owner.getPublicKey(), isFrozen), complianceKey);
    }

    private void applyInAllPartitions(Operation operation, SigningKey signer) {
        ledger.awaitConfirmed(ledger.apply(operation, signer) + 1);
    }
}

package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

class ReversalTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);
    private final SignedSpend fare = ledger.createSpend(lock, 0, 280, merchant);

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void certificateAfterAReversalCreditsTheOwner() {
        Decision reversal = reverse(merchant);
        Decision certificate = ledger.submit(ledger.certify(fare));
        ledger.awaitConfirmed(certificate.height());

        assertThat(reversal.outcome()).isEqualTo(Outcome.VOIDED);
        assertThat(certificate.outcome()).isEqualTo(Outcome.RETURNED);
        assertThat(reverse(merchant)).isEqualTo(reversal);
        assertThat(refund(1).outcome()).isEqualTo(Outcome.NOT_SETTLED);
        assertBalances(280, 0);
    }

    @Test
    void reversalAfterSettlementIsPaidBackOnceWithinTwoBatches() {
        ledger.submit(ledger.certify(fare));
        Decision reversal = reverse(merchant);
        assertThat(reverse(merchant)).isEqualTo(reversal);
        ledger.awaitConfirmed(reversal.height() + 1);

        assertThat(reversal.outcome()).isEqualTo(Outcome.REFUND_DUE);
        assertThat(ledger.getSpendStatus(fare.spend()).refundedAmount()).isEqualTo(280);
        assertBalances(280, 0);
    }

    @Test
    void merchantWithoutBalancePaysFromLaterCredits() {
        ledger.awaitConfirmed(ledger.submit(ledger.certify(fare)).height());
        ledger.submit(new Operation.Transfer(ledger.keys.createKey().getPublicKey(), 200), merchant);
        ledger.awaitConfirmed(reverse(merchant).height() + 1);
        assertBalances(80, 0);
        assertThat(ledger.getAccount(merchant.getPublicKey()).refundDebt()).isEqualTo(200);

        ledger.awaitConfirmed(ledger.submit(ledger.certify(ledger.createSpend(lock, 280, 500, merchant)))
                        .height()
                + 1);

        assertBalances(280, 300);
        assertThat(ledger.getAccount(merchant.getPublicKey()).refundDebt()).isZero();
    }

    @Test
    void refundsAndTheReversalNeverExceedThePayment() {
        assertThat(refund(100).outcome()).isEqualTo(Outcome.NOT_SETTLED);
        ledger.submit(ledger.certify(fare));
        SignedOperation refund = ledger.client.signOperation(new Operation.Refund(fare.spend(), 100), merchant);

        assertThat(ledger.submit(refund).outcome()).isEqualTo(Outcome.APPLIED);
        ledger.awaitConfirmed(ledger.submit(refund).height() + 1);
        assertBalances(100, 180);
        assertThat(refund(181).outcome()).isEqualTo(Outcome.LIMIT_EXCEEDED);
        ledger.awaitConfirmed(reverse(merchant).height() + 1);
        assertThat(refund(1).outcome()).isEqualTo(Outcome.LIMIT_EXCEEDED);
        assertBalances(280, 0);
    }

    @Test
    void refundNonceTakesEffectOnceForAnyAmountAndSigner() {
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.awaitConfirmed(ledger.submit(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant)
                .height());
        ledger.submit(ledger.certify(fare));

        assertThat(refundWithNonce(1, 100, merchant).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(refundWithNonce(1, 50, merchant).outcome()).isEqualTo(Outcome.REFUND_ID_REUSED);
        assertThat(refundWithNonce(1, 100, reversalKey).outcome()).isEqualTo(Outcome.APPLIED);
        ledger.awaitConfirmed(refundWithNonce(2, 50, merchant).height() + 1);

        assertBalances(150, 130);
    }

    @Test
    void onlyThePayeeOrItsCurrentReversalKeyReverses() {
        SigningKey oldKey = ledger.keys.createKey();
        SigningKey newKey = ledger.keys.createKey();
        ledger.submit(new Operation.RegisterReversalKey(oldKey.getPublicKey()), merchant);
        ledger.awaitConfirmed(ledger.submit(new Operation.RegisterReversalKey(newKey.getPublicKey()), merchant)
                .height());

        assertThat(reverse(lock.ownerKey()).outcome()).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(reverse(oldKey).outcome()).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(reverse(newKey).outcome()).isEqualTo(Outcome.VOIDED);
    }

    @Test
    void spendToALockIsIrreversible() {
        SignedSpend spend = ledger.createSpend(
                lock.ownerKey(), new Payee.NewLock(ledger.createTerms(merchant.getPublicKey(), 99)), lock.range(0, 1));

        assertThat(ledger.submit(new Operation.Reverse(spend.spend()), merchant).outcome())
                .isEqualTo(Outcome.IRREVERSIBLE);
    }

    @Test
    void paymentFromAFullySpentLockCanStillBeReversed() {
        ledger.submit(List.of(ledger.certify(fare), ledger.certify(ledger.createSpend(lock, 280, 4720, merchant))));

        ledger.awaitConfirmed(reverse(merchant).height() + 1);

        assertBalances(280, 4720);
    }

    private Decision reverse(SigningKey signer) {
        return ledger.submit(new Operation.Reverse(fare.spend()), signer);
    }

    private Decision refund(long amount) {
        return ledger.submit(new Operation.Refund(fare.spend(), amount), merchant);
    }

    private Decision refundWithNonce(long nonce, long amount, SigningKey signer) {
        return ledger.submit(
                SignedOperation.sign(ledger.keys.networkId, new Operation.Refund(fare.spend(), amount), nonce, signer));
    }

    private void assertBalances(long expectedOwnerBalance, long expectedMerchantBalance) {
        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(expectedOwnerBalance);
        assertThat(ledger.getBalance(merchant)).isEqualTo(expectedMerchantBalance);
    }
}

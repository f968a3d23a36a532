package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.Committee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** A delayed or replayed copy of a refused request meets a state that would permit it. */
class FinalRefusalTest {
    private static final long NONCE = 7;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final NetworkId networkId = ledger.keys.networkId;
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey reversalKey = ledger.keys.createKey();
    private final PublicKey supplier = ledger.keys.createKey().getPublicKey();

    @BeforeEach
    void registerMerchant() {
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant);
    }

    @Test
    void onlyTheAcceptedListOfAPayoutRuns() {
        List<SignedOperation> accepted = List.of(signTransfer(10), signTransfer(20));
        addPayoutNote(PayoutTransfers.computeDigest(networkId, accepted));
        issueAndRestart();

        assertThat(submitOperations(List.of(signTransfer(40))))
                .extracting("code")
                .isEqualTo(ErrorCode.FAILED_PRECONDITION);
        List<Decision> decisions = submitOperations(accepted).getOrThrow();

        assertThat(ledger.submit(accepted.getLast())).isEqualTo(decisions.getLast());
        assertThat(submitOperations(List.of(signTransfer(10), signTransfer(20), signTransfer(40))))
                .isInstanceOf(CallResult.Failure.class);
        assertThat(ledger.getBalance(merchant)).isEqualTo(970);
    }

    @Test
    void acquirerCannotRunAPartOfAnInvalidPayoutThatTheMerchantAbandoned() {
        List<SignedOperation> part = List.of(signTransfer(40));
        addPayoutNote("invalid");
        issueAndRestart();

        Decision acceptance = ledger.submit(
                new Operation.AddNote(
                        merchant.getPublicKey(),
                        PayoutTransfers.createSubject(NONCE),
                        PayoutTransfers.computeDigest(networkId, part)),
                reversalKey);

        assertThat(acceptance.outcome()).isEqualTo(Outcome.ALREADY_REGISTERED);
        assertThat(submitOperations(part)).isInstanceOf(CallResult.Failure.class);
        assertThat(ledger.getBalance(merchant)).isEqualTo(1000);
    }

    @Test
    void transferOfARefusedPayoutNeverRuns() {
        addPayoutNote("refused");
        issueAndRestart();

        assertThat(submitOperations(List.of(signTransfer(40)))).isInstanceOf(CallResult.Failure.class);
        assertThat(ledger.getBalance(merchant)).isEqualTo(1000);
    }

    @Test
    void unfundedRefundStaysRefusedWhoeverSignsIt() {
        SignedSpend payment = ledger.createSpend(ledger.fundLock(100), 0, 100, merchant);
        ledger.awaitConfirmed(
                ledger.submit(ledger.certify(payment)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES + 1);
        ledger.apply(new Operation.Transfer(supplier, 100), merchant);
        Decision refusal = submitRefund(payment, 100, reversalKey);
        issueAndRestart();

        assertThat(refusal.outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(submitRefund(payment, 100, reversalKey)).isEqualTo(refusal);
        assertThat(submitRefund(payment, 100, merchant)).isEqualTo(refusal);
        assertThat(ledger.getAccountDetails(merchant).getAvailableAmount()).isEqualTo(1000);
    }

    @Test
    void excessiveRefundStaysRefusedAfterABondHasPaidTheClaim() {
        ledger.postBond(ledger.keys.committee.operators().getFirst(), 500);
        SimulatedLedger.OwnedLock lock = ledger.fundLock(100);
        SignedSpend claimed = ledger.createSpend(lock, 0, 100, merchant);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 60, reversalKey)));
        long height = ledger.submit(ledger.certify(claimed)).height();
        Decision refusal = submitRefund(claimed, 100, merchant);
        ledger.awaitConfirmed(height + SimulatedLedger.CLAIM_WINDOW_BATCHES + 2);

        assertThat(refusal.outcome()).isEqualTo(Outcome.LIMIT_EXCEEDED);
        assertThat(ledger.getSpendDetails(claimed.spend()).getPaidAmount()).isEqualTo(100);
        assertThat(submitRefund(claimed, 100, merchant)).isEqualTo(refusal);
    }

    @Test
    void refusedAdministrationStaysRefused() {
        SigningKey identityKey = ledger.keys.createKey();
        List<SignedOperation> early = List.of(
                ledger.client.signOperation(new Operation.RetireCommittee(1), ledger.keys.issuerKey),
                ledger.client.signOperation(
                        new Operation.RotateReversalKey(reversalKey.getPublicKey(), supplier), identityKey));
        List<Decision> refusals = submitOperations(early).getOrThrow();
        ledger.apply(
                new Operation.RegisterCommittee(
                        new Committee(1, ledger.keys.committee.operators(), ledger.keys.committee.threshold())),
                ledger.keys.issuerKey);
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.restartAll();

        assertThat(refusals).map(Decision::outcome).containsExactly(Outcome.UNKNOWN_COMMITTEE, Outcome.UNAUTHORIZED);
        assertThat(submitOperations(early).getOrThrow()).isEqualTo(refusals);
    }

    @Test
    void newestRulesSurviveASnapshot() {
        ledger.awaitConfirmed(ledger.getSealedHeight() + 30);
        SignedSpend payment = ledger.createSpend(ledger.fundLock(100), 0, 100, merchant);
        ledger.submit(ledger.certify(payment));
        submitRefund(payment, 10, merchant);
        ledger.restartAll();

        Decision aliased = ledger.submit(SignedOperation.sign(
                networkId,
                new Operation.Refund(payment.spend(), 20),
                RefundIds.hashText(networkId, Long.toString(NONCE)),
                merchant));

        assertThat(aliased.outcome()).isEqualTo(Outcome.REFUND_ID_REUSED);
    }

    @ParameterizedTest
    @CsvSource({"-8,true", "-8,false", "18446744073709551608,true", "18446744073709551608,false"})
    void signedAndUnsignedTextOfARefundIdAreItsNumber(String text, boolean isNumberFirst) {
        SignedSpend payment = ledger.createSpend(ledger.fundLock(100), 0, 100, merchant);
        ledger.submit(ledger.certify(payment));
        List<Long> nonces = List.of(-8L, RefundIds.hashText(networkId, text));

        for (long nonce : isNumberFirst ? nonces : nonces.reversed()) {
            ledger.submit(SignedOperation.sign(networkId, new Operation.Refund(payment.spend(), 10), nonce, merchant));
        }

        assertThat(ledger.getSpendStatus(payment.spend()).refundedAmount()).isEqualTo(10);
    }

    private SignedOperation signTransfer(long amount) {
        return SignedOperation.sign(networkId, new Operation.Transfer(supplier, amount), NONCE, merchant);
    }

    private Decision submitRefund(SignedSpend payment, long amount, SigningKey signerKey) {
        return ledger.submit(
                SignedOperation.sign(networkId, new Operation.Refund(payment.spend(), amount), NONCE, signerKey));
    }

    private void addPayoutNote(String text) {
        ledger.apply(
                new Operation.AddNote(merchant.getPublicKey(), PayoutTransfers.createSubject(NONCE), text),
                reversalKey);
    }

    private void issueAndRestart() {
        ledger.apply(new Operation.Issue(merchant.getPublicKey(), 1000), ledger.keys.issuerKey);
        ledger.restartAll();
    }

    private CallResult<List<Decision>> submitOperations(List<SignedOperation> operations) {
        return ledger.tryCall(callback -> ledger.client.submitOperations(operations, callback));
    }
}

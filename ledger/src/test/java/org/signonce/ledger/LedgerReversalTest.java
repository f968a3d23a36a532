package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedMachine;

class LedgerReversalTest {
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

    /** The ledger skips the lookup above a lock's highest reversed spend, which it knows only until a restart. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4, 5})
    void certificateIsReturnedExactlyIfItsReversalCameFirstInAnyOrderAndThroughRestarts(long seed) {
        var random = new Random(seed);
        List<SignedSpend> unsettled = new ArrayList<>();
        Set<SignedSpend> reversed = new HashSet<>();
        for (int offset = 0; offset < 80; offset++) {
            unsettled.add(ledger.createSpend(lock, offset, 1, merchant));
            SignedSpend candidate = unsettled.get(random.nextInt(unsettled.size()));
            if (random.nextInt(4) == 0) {
                assertThat(ledger.submit(new Operation.Reverse(candidate.spend()), merchant)
                                .outcome())
                        .isEqualTo(Outcome.VOIDED);
                reversed.add(candidate);
            }
            if (random.nextInt(25) == 0) {
                ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
                ledger.restartAll();
            }
            if (random.nextInt(4) == 0) {
                List<SignedSpend> bundle =
                        unsettled.stream().filter(_ -> random.nextInt(4) > 0).toList();
                unsettled.removeAll(bundle);
                assertThat(ledger.submit(bundle.stream().map(ledger::certify).toList()).stream()
                                .map(Decision::outcome)
                                .toList())
                        .isEqualTo(bundle.stream()
                                .map(spend -> reversed.contains(spend) ? Outcome.RETURNED : Outcome.SETTLED)
                                .toList());
            }
        }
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

    @Test
    void paymentCannotBeDebitedUntilItsWindowEnds() {
        long endHeight = ledger.submit(ledger.certify(fare)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES;
        ledger.submit(new Operation.Issue(merchant.getPublicKey(), 5), ledger.keys.issuerKey);
        ledger.awaitConfirmed(endHeight - 4);
        ledger.restartAll();
        ledger.awaitConfirmed(endHeight - 1);

        AccountDetails account = ledger.getAccountDetails(merchant);
        assertThat(account)
                .isEqualTo(new AccountDetails(new AccountStatus(285, 0, null), 280, endHeight, endHeight - 1));
        assertThat(ledger.getSpendDetails(fare.spend()).reservedUntilHeight()).isEqualTo(endHeight);
        assertThat(List.<Operation>of(
                        new Operation.Transfer(lock.owner(), 6),
                        new Operation.PostBond(ledger.keys.committee.operators().getFirst(), 6),
                        new Operation.FundLocks(List.of(new LockOrder(ledger.createTerms(lock.owner(), 99), 6)))))
                .allMatch(debit -> ledger.submit(debit, merchant).outcome() == Outcome.INSUFFICIENT_FUNDS);
        ledger.awaitConfirmed(endHeight);
        assertThat(withdraw(285)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void reversalInTheLastBatchOfTheWindowIsFunded() {
        long endHeight = ledger.submit(ledger.certify(fare)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES;
        ledger.awaitConfirmed(endHeight - 1);

        assertThat(reverse(merchant)).isEqualTo(new Decision(Outcome.REFUND_DUE, endHeight));
        assertRefunds(0, 280, 0);
        ledger.awaitConfirmed(endHeight);
        assertThat(withdraw(1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertRefunds(0, 280, 0);
        ledger.awaitConfirmed(endHeight + 1);
        assertRefunds(280, 0, 0);
        assertBalances(280, 0);
    }

    @Test
    void spendToTheOwnersOwnAccountIsNotReserved() {
        ledger.awaitConfirmed(ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 70, lock.ownerKey())))
                .height());

        assertThat(ledger.getAccountDetails(lock.ownerKey()).getAvailableAmount())
                .isEqualTo(70);
    }

    @Test
    void lateReversalIsOwedUntilTheAvailableBalancePaysIt() {
        settleAndAwaitAvailability();
        withdraw(200);
        SignedSpend otherFare = ledger.createSpend(lock, 280, 500, merchant);
        long releaseHeight =
                ledger.submit(ledger.certify(otherFare)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES;

        Decision reversal = reverse(merchant);
        assertThat(reversal.outcome()).isEqualTo(Outcome.REFUND_DUE);
        assertRefunds(0, 0, 280);
        ledger.awaitConfirmed(reversal.height() + 1);
        assertRefunds(80, 0, 200);
        assertBalances(80, 500);
        assertThat(ledger.getAccount(merchant.getPublicKey()).refundDebt()).isEqualTo(200);

        assertThat(ledger.submit(new Operation.Refund(otherFare.spend(), 100), merchant)
                        .outcome())
                .as("a debt does not take another payment's reserve")
                .isEqualTo(Outcome.APPLIED);
        ledger.restartAll();
        ledger.awaitConfirmed(releaseHeight + 1);
        assertRefunds(280, 0, 0);
        assertBalances(380, 200);
    }

    @Test
    void lateRefundNeedsTheAvailableBalance() {
        settleAndAwaitAvailability();
        withdraw(180);
        ledger.awaitConfirmed(ledger.submit(ledger.certify(ledger.createSpend(lock, 280, 500, merchant)))
                .height());

        assertThat(refundWithNonce(1, 101, merchant).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertRefunds(0, 0, 0);
        ledger.submit(new Operation.Issue(merchant.getPublicKey(), 1), ledger.keys.issuerKey);
        ledger.restartAll();
        assertThat(refundWithNonce(1, 101, merchant).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        Decision refund = refundWithNonce(2, 101, merchant);

        assertThat(refund.outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(refundWithNonce(2, 101, merchant)).isEqualTo(refund);
        assertThat(withdraw(1)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertRefunds(0, 101, 0);
        ledger.restartAll();
        ledger.awaitConfirmed(refund.height() + 1);
        assertRefunds(101, 0, 0);
        assertBalances(101, 500);
    }

    /** Both attempts at the first refund share a hold, and only one of the two refunds fits the payment. */
    @Test
    void concurrentLateRefundsArePaidOnceAndAnUnusedHoldExpires() {
        settleAndAwaitAvailability();
        ledger.submit(new Operation.Issue(merchant.getPublicKey(), 120), ledger.keys.issuerKey);
        SignedOperation first = ledger.client.signOperation(new Operation.Refund(fare.spend(), 200), merchant);
        SignedOperation second = ledger.client.signOperation(new Operation.Refund(fare.spend(), 200), merchant);
        Map<SignedOperation, Set<Outcome>> outcomes = new HashMap<>();
        for (SignedOperation refund : List.of(first, first, second)) {
            ledger.client.submitOperation(
                    refund,
                    result -> outcomes.computeIfAbsent(refund, _ -> new HashSet<>())
                            .add(result.getOrThrow().outcome()));
        }

        ledger.awaitConfirmed(ledger.getSealedHeight() + 4);

        assertThat(outcomes.values())
                .containsExactlyInAnyOrder(Set.of(Outcome.APPLIED), Set.of(Outcome.LIMIT_EXCEEDED));
        assertBalances(200, 200);
        assertThat(withdraw(200)).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void lateRefundWaitsForThePayeesPartition() {
        LedgerRouting routing = ledger.client.getRouting();
        SigningKey payee = Stream.generate(ledger.keys::createKey)
                .filter(key -> routing.getAccountPartition(key.getPublicKey()) != ledger.getPartition(lock))
                .findFirst()
                .orElseThrow();
        SignedSpend payment = ledger.createSpend(lock, 0, 280, payee);
        ledger.awaitConfirmed(
                ledger.submit(ledger.certify(payment)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES);
        SignedOperation refund = ledger.client.signOperation(new Operation.Refund(payment.spend(), 280), payee);
        SimulatedMachine primary = ledger.getPrimary(routing.getAccountPartition(payee.getPublicKey()));

        primary.kill();
        assertThat(ledger.<Decision>tryCall(callback -> ledger.client.submitOperation(refund, callback)))
                .isInstanceOf(CallResult.Failure.class);
        assertThat(ledger.getSpendDetails(payment.spend()).refunds()).isEqualTo(SpendDetails.Refunds.NONE);
        ledger.start(primary);
        ledger.awaitConfirmed(ledger.submit(refund).height() + 1);

        assertThat(ledger.getBalance(lock.ownerKey())).isEqualTo(280);
    }

    @Test
    void changedWindowAppliesOnlyToLaterPayments() {
        long endHeight = ledger.submit(ledger.certify(fare)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES;
        ledger.config = SimulatedLedger.createConfig(240, 0);
        ledger.restartAll();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        SignedSpend later = ledger.createSpend(lock, 280, 20, merchant);
        long laterHeight = ledger.submit(ledger.certify(later)).height();

        assertThat(ledger.getSpendDetails(fare.spend()).reservedUntilHeight()).isEqualTo(endHeight);
        assertThat(ledger.getSpendDetails(later.spend()).reservedUntilHeight())
                .isBetween(laterHeight + 240, laterHeight + 249)
                .matches(height -> height % 10 == 0);
        ledger.awaitConfirmed(endHeight);
        assertThat(ledger.getAccountDetails(merchant).reservedAmount()).isEqualTo(20);
    }

    @Test
    void onlyAReversedSpendHasAProof() {
        Spend other = ledger.createSpend(lock, 280, 20, merchant).spend();
        reverse(merchant);

        List<ReversalStatus> statuses =
                ledger.call(callback -> ledger.client.proveReversals(List.of(other, fare.spend()), callback));

        assertThat(statuses.getFirst().proof()).isNull();
        assertThat(statuses.getLast().proof().verify(ledger.parameters)).isTrue();
        assertThat(statuses.getLast().proof().spendIds())
                .containsExactly(fare.spend().id());
    }

    private void settleAndAwaitAvailability() {
        ledger.awaitConfirmed(ledger.submit(ledger.certify(fare)).height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES);
    }

    private Outcome withdraw(long amount) {
        return ledger.submit(new Operation.Transfer(ledger.keys.createKey().getPublicKey(), amount), merchant)
                .outcome();
    }

    private void assertRefunds(long expectedReceived, long expectedInTransit, long expectedOwed) {
        assertThat(ledger.getSpendDetails(fare.spend()).refunds())
                .isEqualTo(new SpendDetails.Refunds(expectedReceived, expectedInTransit, expectedOwed));
        assertThat(ledger.getSpendStatus(fare.spend()).refundedAmount())
                .isEqualTo(expectedReceived + expectedInTransit);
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

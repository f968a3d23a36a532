package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

class ReturnBalanceTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchantKey = ledger.keys.createKey();
    private final int merchantPartition = ledger.client.getRouting().getAccountPartition(merchantKey.getPublicKey());
    private final SigningKey ownerKey = ledger.createOwnerKey((merchantPartition + 1) % 3);
    private final OwnedLock lock = ledger.fundLocks(List.of(ownerKey), 5000, SimulatedLedger.DISTANT_HEIGHT)
            .getFirst();
    private final SignedSpend tap = ledger.createSpend(lock, 0, 900, merchantKey);

    @AfterEach
    void auditExport() {
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        Funds funds = ledger.getFunds(ownerKey);
        ledger.restartAll();
        assertThat(ledger.getFunds(ownerKey)).isEqualTo(funds);
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void repeatedCollectionNoteAndReclaimGetTheirFirstDecisions() {
        long height = ledger.submit(new Operation.RegisterReversalKey(ownerKey.getPublicKey()), merchantKey)
                .height();
        ledger.awaitConfirmed(height);
        OwnedLock expiring = ledger.fundLocks(List.of(ownerKey), 1, ledger.getSealedHeight() + 6)
                .getFirst();
        List<SignedOperation> operations = Stream.of(
                        new Operation.CollectReturns(0, lock.id()),
                        new Operation.AddNote(merchantKey.getPublicKey(), Hash.ZERO, "text"),
                        new Operation.Reclaim(0, expiring.id()))
                .map(operation -> ledger.client.signOperation(operation, ownerKey))
                .toList();
        List<Decision> decisions = operations.stream().map(ledger::submit).toList();
        assertThat(decisions).extracting(Decision::outcome).containsOnly(Outcome.APPLIED);

        ledger.awaitConfirmed(decisions.getLast().height() + 1);
        ledger.restartAll();

        assertThat(operations.stream().map(ledger::submit)).containsExactlyElementsOf(decisions);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reversalReturnsTheAmountOnceInEitherOrderWithItsCertificate(boolean isReversalFirst) {
        collectReturns();
        for (int step = 0; step < 4; step++) {
            if ((step % 2 == 0) == isReversalFirst) {
                assertThat(ledger.submit(new Operation.Reverse(tap.spend()), merchantKey)
                                .outcome())
                        .isEqualTo(isReversalFirst ? Outcome.VOIDED : Outcome.REFUND_DUE);
            } else {
                ledger.submit(ledger.certify(tap));
            }
        }

        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(900);
        assertAccountBalances(0, 0);
    }

    @Test
    void refundFundsALockWhileThePayeesPartitionIsDown() {
        collectReturns();
        ledger.destroyDisk(ledger.getPrimary(merchantPartition));
        ledger.submit(ledger.certify(tap));
        List<CallResult<Funds>> answers = new ArrayList<>();
        ledger.client.watchFunds(
                new FundsQuery(0, lock.owner(), List.of(lock.id().word0()), 0, 30_000), answers::add);
        ledger.simulation.runFor(Duration.ofSeconds(1));
        assertThat(answers).isEmpty();

        ledger.submit(new Operation.Refund(tap.spend(), 620), merchantKey);
        SignedOperation move = signMove(SimulatedLedger.DISTANT_HEIGHT, 620);
        assertThat(ledger.submit(move)).isEqualTo(ledger.submit(move));

        assertThat(answers.getFirst().getOrThrow().returnBalance()).isEqualTo(620);
        assertThat(ledger.getFunds(ownerKey).newLocks())
                .extracting(LockStatus::lock)
                .containsExactly(
                        lock.lock(), move.getFundedLocks(ledger.keys.networkId).getFirst());
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);
        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(280);
        ledger.start(ledger.getPrimary(merchantPartition));
        ledger.awaitReady();
        assertAccountBalances(0, 0);
    }

    @Test
    void onlyRefundsInsideTheWindowReachTheReturnBalance() {
        collectReturns();
        ledger.submit(ledger.certify(tap));
        long windowEndHeight = ledger.getSpendDetails(tap.spend()).reservedUntilHeight();
        ledger.awaitConfirmed(windowEndHeight - 1);

        assertThat(ledger.apply(new Operation.Refund(tap.spend(), 100), merchantKey))
                .isEqualTo(windowEndHeight);
        ledger.apply(new Operation.Refund(tap.spend(), 20), merchantKey);
        assertAccountBalances(20, 780);
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);

        assertAccountBalances(800, 0);
        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(100);
    }

    @Test
    void refundOfAClaimGoesToTheAccount() {
        collectReturns();
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 600, ledger.keys.createKey())));
        assertThat(ledger.submit(ledger.certify(tap, 2, 3, 4)).outcome()).isEqualTo(Outcome.CLAIMED);
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);

        assertAccountBalances(300, 0);
        assertThat(ledger.getFunds(ownerKey).returnBalance()).isZero();
    }

    @Test
    void refusedMoveCannotBeReplayedOnceTheBalanceCoversIt() {
        collectReturns();
        SignedOperation early = signMove(SimulatedLedger.DISTANT_HEIGHT, 900);
        ledger.submit(early);
        ledger.submit(ledger.certify(tap));
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);

        assertThat(ledger.submit(early).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(ledger.submit(signMove(SimulatedLedger.DISTANT_HEIGHT, 901)).outcome())
                .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(ledger.submit(signMove(1, 900)).outcome()).isEqualTo(Outcome.INVALID_TERMS);
        Operation toMerchant = new Operation.MoveReturns(0, new Payee.Account(merchantKey.getPublicKey()), 1);
        assertThat(ledger.submit(toMerchant, ownerKey).outcome()).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(toMerchant, merchantKey).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        ledger.apply(new Operation.MoveReturns(0, new Payee.Account(lock.owner()), 400), ownerKey);
        assertAccountBalances(400, 0);
        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(500);
    }

    @Test
    void onlyTheOwnerRedirectsItsReturns() {
        SigningKey otherKey = ledger.createOwnerKey(ledger.getPartition(lock));
        assertThat(ledger.submit(new Operation.CollectReturns(0, lock.id()), otherKey)
                        .outcome())
                .isEqualTo(Outcome.UNKNOWN_LOCK);
        ledger.submit(ledger.certify(tap));
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);

        assertAccountBalances(900, 0);
        assertThat(ledger.getFunds(ownerKey).isCollecting()).isFalse();
    }

    @Test
    void refundsInEveryBatchOfAnExtendedWindowAreCoveredByTheReserve() {
        SigningKey identityKey = ledger.keys.createKey();
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchantKey);
        collectReturns();
        ledger.submit(ledger.certify(tap));
        ledger.submit(new Operation.RevokeReversalKey(), reversalKey);
        for (int refundCount = 0; refundCount < 30; refundCount++) {
            if (refundCount == 12) {
                ledger.submit(
                        new Operation.RotateReversalKey(
                                reversalKey.getPublicKey(),
                                ledger.keys.createKey().getPublicKey()),
                        identityKey);
            }
            ledger.apply(new Operation.Refund(tap.spend(), 1), merchantKey);
        }

        long expectedReturns = 12L + 1 + SimulatedLedger.REVERSAL_WINDOW_BATCHES;
        assertThat(ledger.getFunds(ownerKey).returnBalance()).isEqualTo(expectedReturns);
        assertAccountBalances(30 - expectedReturns, 870);
    }

    @Test
    void nextReleaseHeightIncludesTheExtensionOfAKeyRotation() {
        SigningKey identityKey = ledger.keys.createKey();
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchantKey);
        ledger.submit(ledger.certify(tap));
        ledger.apply(new Operation.RevokeReversalKey(), reversalKey);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        assertThat(ledger.getAccountDetails(merchantKey).nextReleaseHeight()).isZero();

        ledger.apply(
                new Operation.RotateReversalKey(
                        reversalKey.getPublicKey(), ledger.keys.createKey().getPublicKey()),
                identityKey);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        long releaseHeight = ledger.getAccountDetails(merchantKey).nextReleaseHeight();

        for (long height = ledger.getSealedHeight(); height <= releaseHeight + 1; height++) {
            ledger.awaitConfirmed(height);
            var account = ledger.getAccountDetails(merchantKey);
            assertThat(account.reservedAmount() == 0).isEqualTo(account.creditedHeight() >= releaseHeight);
        }
        assertThat(ledger.getAccountDetails(merchantKey).reservedAmount()).isZero();
    }

    private void collectReturns() {
        ledger.apply(new Operation.CollectReturns(0, lock.id()), ownerKey);
    }

    private SignedOperation signMove(long fallbackHeight, long amount) {
        return ledger.client.signOperation(
                new Operation.MoveReturns(
                        0, new Payee.NewLock(ledger.createTerms(lock.owner(), fallbackHeight)), amount),
                ownerKey);
    }

    private void assertAccountBalances(long expectedOwnerBalance, long expectedMerchantBalance) {
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        assertThat(ledger.getBalance(ownerKey)).isEqualTo(expectedOwnerBalance);
        assertThat(ledger.getBalance(merchantKey)).isEqualTo(expectedMerchantBalance);
    }
}

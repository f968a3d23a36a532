package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** What locks and bonds pay of certificates that overlap settled coins. Member 2 of the committee equivocates. */
class ClaimTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final OwnedLock lock = ledger.fundLock(100_000);
    private final SigningKey owner = lock.ownerKey();
    private final SigningKey firstMerchant = ledger.keys.createKey();
    private final SigningKey secondMerchant = ledger.keys.createKey();
    private final PublicKey equivocator = ledger.keys.committee.operators().get(2);

    @AfterEach
    void auditBatches() {
        ledger.awaitConfirmed(ledger.getSealedHeight() + SimulatedLedger.CLAIM_WINDOW_BATCHES + 4);
        new ExportAudit(ledger).auditSpendDetails();
    }

    /** The other acquirer submits with its gateway's certificate, or endorses with its reversal key. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void claimRanksFirstOnlyThroughTheAcquirerOfItsMerchant(boolean isEndorsed) {
        SigningKey ownKey = ledger.keys.createKey();
        SigningKey otherKey = ledger.keys.createKey();
        for (SigningKey key : List.of(ownKey, otherKey)) {
            ledger.apply(
                    new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), key.getPublicKey()),
                    ledger.keys.issuerKey);
        }
        ledger.awaitConfirmed(
                ledger.apply(new Operation.RegisterReversalKey(ownKey.getPublicKey()), firstMerchant) + 1);
        LedgerClient own = new LedgerClient(
                        ledger.simulation
                                .addMachine(Endpoint.parse("own@own-gateway:1"))
                                .boot(),
                        ledger.directory)
                .setReaderKey(() -> ownKey);
        var poll = new VoidedSpendQuery(ownKey.getPublicKey(), 1, false, false, List.of());
        ledger.<VoidedSpendPage>call(callback -> own.takeVoidedSpends(ledger.getPartition(lock), poll, callback));
        LedgerClient other = isEndorsed
                ? new LedgerClient(ledger.clientEnvironment, ledger.directory).setReaderKey(() -> otherKey)
                : ledger.acquirerClient;
        settle(lock, 0, 100_000);
        Certificate payment = certify(ledger.createSpend(lock, 0, 300, firstMerchant));

        ledger.<List<Decision>>call(callback -> other.submitCertificates(List.of(payment), callback));
        assertThat(ledger.getSpendDetails(payment.spend()).isClaimFromGateway()).isFalse();

        ledger.<List<Decision>>call(callback -> own.submitCertificates(List.of(payment), callback));
        assertThat(ledger.getSpendDetails(payment.spend()).isClaimFromGateway()).isTrue();
    }

    @Test
    void claimOfAnAcquirerThatHasJustJoinedRanksFirst() {
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), secondMerchant.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(secondMerchant.getPublicKey()), firstMerchant);
        LedgerClient joined = new LedgerClient(
                        ledger.simulation
                                .addMachine(Endpoint.parse("joined@joined-gateway:1"))
                                .boot(),
                        ledger.directory)
                .setReaderKey(() -> secondMerchant);
        settle(lock, 0, 100_000);
        Certificate payment = certify(ledger.createSpend(lock, 0, 300, firstMerchant));

        List<Decision> decisions = ledger.call(callback -> joined.submitCertificates(List.of(payment), callback));

        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.CLAIMED);
        SpendDetails details = ledger.getSpendDetails(payment.spend());
        assertThat(details.isPriorityClaim()).isTrue();
    }

    @Test
    void endorsementNeedsTheCurrentKeyOfARegisteredAcquirer() {
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(owner.getPublicKey()), firstMerchant);
        settle(lock, 0, 100_000);
        Certificate payment = certify(ledger.createSpend(lock, 0, 300, firstMerchant));
        byte[] bundle = new CertificateBundle(List.of(payment)).encode();
        Endorsement own = Endorsement.sign(ledger.keys.networkId, Endorsement.BUNDLE_DOMAIN, bundle, owner);

        assertThat(submitEndorsed(own)).isInstanceOf(CallResult.Success.class);
        submitEndorsed(new Endorsement(reversalKey.getPublicKey(), own.signature(), bundle));
        ledger.apply(new Operation.RevokeReversalKey(), reversalKey);
        assertThat(submitEndorsed(
                        Endorsement.sign(ledger.keys.networkId, Endorsement.BUNDLE_DOMAIN, bundle, reversalKey)))
                .asString()
                .contains("is revoked");

        assertThat(ledger.getSpendDetails(payment.spend()).isPriorityClaim()).isFalse();
    }

    @Test
    void lockPaysAllItsUnspentCoinsAndEveryPaymentIsListed() {
        List<Certificate> payments = settleBothEndsAndPayTwice();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);

        assertThat(Stream.of(owner, firstMerchant, secondMerchant).map(ledger::getBalance))
                .containsExactly(2L, 99_998L, 0L);
        assertThat(ledger.getLock(lock.lock()).state()).isEqualTo(LockStatus.State.FULLY_SPENT);
        assertAmounts(payments.getFirst(), 99_998, 0, 1);
        assertAmounts(payments.getLast(), 0, 0, 99_999);
        assertThat(ledger.getMovements(firstMerchant))
                .containsExactly(
                        AccountMovement.ofClaimedPayment(payments.getFirst().spend(), 99_998));
        assertThat(ledger.getMovements(secondMerchant))
                .containsExactly(
                        AccountMovement.ofClaimedPayment(payments.getLast().spend(), 0));

        payments.forEach(ledger::submitAsAcquirer);
        assertThat(ledger.getClaimTotals(firstMerchant)).isEqualTo(new ClaimTotals(1, 1, 0, 1));
        assertThat(ledger.getClaimTotals(secondMerchant)).isEqualTo(new ClaimTotals(1, 99_999, 0, 99_999));
    }

    @Test
    void victimsArePaidBeforeTheOwnersOwnClaims() {
        ledger.postBond(equivocator, 200_000);
        OwnedLock largeLock = ledger.fundLocks(List.of(owner), 10_000_000, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        List<Certificate> payments = settleBothEndsAndPayTwice();
        SigningKey accomplice = ledger.keys.createKey();
        settle(largeLock, 0, 10_000_000);
        Certificate ownClaim = certify(ledger.createSpend(largeLock, 0, 10_000_000, owner));
        Certificate accompliceClaim = certify(ledger.createSpend(largeLock, 0, 10_000_000, accomplice));
        ledger.submitAsAcquirer(ownClaim);
        long height = ledger.submit(accompliceClaim).height();

        ledger.awaitConfirmed(height);
        assertThat(ledger.getBondDetails(equivocator).priorityClaimAmount()).isEqualTo(100_000);
        ledger.restartAll();
        ledger.awaitConfirmed(height + SimulatedLedger.CLAIM_WINDOW_BATCHES);

        assertThat(Stream.of(firstMerchant, secondMerchant).map(ledger::getBalance))
                .containsOnly(99_999L);
        assertAmounts(payments.getFirst(), 99_998, 1, 0);
        assertAmounts(ownClaim, 0, 50_000, 9_950_000);
        assertAmounts(accompliceClaim, 0, 50_000, 9_950_000);
        assertThat(ledger.getClaimTotals(secondMerchant)).isEqualTo(new ClaimTotals(1, 99_999, 99_999, 0));
    }

    @Test
    void acquirerRaisesTheRankOfAClaimThatTheOwnerSubmittedFirst() {
        ledger.postBond(equivocator, 100);
        settle(lock, 0, 100_000);
        Certificate payment = certify(ledger.createSpend(lock, 0, 300, firstMerchant));
        Decision decision = ledger.submit(payment);
        ledger.submit(certify(ledger.createSpend(lock, 0, 100_000, owner)));
        ledger.awaitConfirmed(decision.height());
        assertThat(ledger.getSpendDetails(payment.spend()).isPriorityClaim()).isFalse();

        assertThat(ledger.submitAsAcquirer(payment)).isEqualTo(decision);
        ledger.awaitConfirmed(decision.height() + SimulatedLedger.CLAIM_WINDOW_BATCHES);

        assertAmounts(payment, 0, 100, 200);
    }

    /** Member 3 equivocates on the lowest coins, and member 2, which has no bond, on each later coin. */
    @ParameterizedTest
    @ValueSource(ints = {4, 100})
    void everyEquivocatorIsLiableBehindManySmallConflicts(int smallConflictCount) {
        PublicKey bondedEquivocator = ledger.keys.committee.operators().get(3);
        ledger.postBond(bondedEquivocator, 100_000);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 90_000, owner), 0, 1, 3));
        IntStream.range(0, smallConflictCount).forEach(index -> settle(lock, 90_000 + index, 1));
        ledger.restartAll();
        Certificate payment = certify(ledger.createSpend(lock, 0, 90_000 + smallConflictCount, firstMerchant));
        ledger.awaitConfirmed(ledger.submitAsAcquirer(payment).height() + SimulatedLedger.CLAIM_WINDOW_BATCHES);

        assertAmounts(payment, 0, payment.spend().amount(), 0);
        assertThat(ledger.keys.committee.operators())
                .filteredOn(operator -> ledger.getBondDetails(operator).status().isFrozen())
                .containsExactly(equivocator, bondedEquivocator);
    }

    /** Member 1 has the only bond, and only the second certificate of the payment has its vote. */
    @Test
    void equivocatorOfASecondCertificateIsLiableForTheClaim() {
        PublicKey bondedEquivocator = ledger.keys.committee.operators().get(1);
        ledger.postBond(bondedEquivocator, 1000);
        settle(lock, 0, 300);
        SignedSpend payment = ledger.createSpend(lock, 0, 300, firstMerchant);
        Certificate second = ledger.certify(payment, 1, 3, 4);

        Decision decision = ledger.submit(certify(payment));
        assertThat(ledger.submitAsAcquirer(second)).isEqualTo(decision);
        ledger.awaitConfirmed(decision.height() + 2 * SimulatedLedger.CLAIM_WINDOW_BATCHES);

        assertThat(ledger.getBondDetails(bondedEquivocator).status().isFrozen()).isTrue();
        assertAmounts(second, 0, 300, 0);
        assertThat(ledger.getAccountDetails(firstMerchant).reservedAmount()).isEqualTo(300);
    }

    /** Ledger time can run 5% faster than the wall clock by which a gateway meets the accept margin. */
    @Test
    void ownClaimCannotDrainTheBondWithinTheAcceptMarginByDefault() {
        ledger.config =
                new LedgerConfig(0, 1 << 20, 4096, 0, ledger.config.reversalWindowMillis(), 0L, null, null, 0, 0, 0);
        ledger.restartAll();
        ledger.postBond(equivocator, 1000);
        settle(lock, 0, 100_000);
        Certificate payment = certify(ledger.createSpend(lock, 0, 300, firstMerchant));
        long height = ledger.submit(certify(ledger.createSpend(lock, 0, 100_000, owner)))
                .height();
        long arrivalHeight = height + SimulatedLedger.ACCEPT_MARGIN_BATCHES * 105 / 100;
        while (ledger.getSealedHeight() < arrivalHeight - 1) {
            ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        }
        assertThat(ledger.submitAsAcquirer(payment).height()).isEqualTo(arrivalHeight);
        ledger.awaitConfirmed(arrivalHeight + 2);

        assertAmounts(payment, 0, 300, 0);
    }

    /** With 1,200 spends the lock's lowest gaps are merged, and their payment needs two entries. */
    @ParameterizedTest
    @ValueSource(ints = {10, 1200})
    void everyGapBetweenManyConflictsIsPaid(int conflictCount) {
        ledger.submit(IntStream.range(0, conflictCount)
                .mapToObj(index -> ledger.certify(ledger.createSpend(lock, 3L * index + 1, 1, owner)))
                .toList());
        Certificate payment = certify(ledger.createSpend(lock, 0, 5000, firstMerchant));
        Certificate inGap = ledger.certify(ledger.createSpend(lock, 2, 1, secondMerchant));
        Certificate beyond = ledger.certify(ledger.createSpend(lock, 5000, 1, secondMerchant));

        assertThat(ledger.submit(List.of(payment, inGap, beyond)))
                .extracting(Decision::outcome)
                .containsExactly(Outcome.CLAIMED, Outcome.CLAIMED, Outcome.SETTLED);
        assertAmounts(payment, 5000 - conflictCount, 0, conflictCount);
        assertAmounts(inGap, 0, 0, 1);
        assertThat(ledger.getLock(lock.lock()).spentRanges()).isEqualTo(IntervalSet.ofBounds(0, 5001));
    }

    @Test
    void coinsOfAReclaimedLockJoinTheClaim() {
        OwnedLock expiring = ledger.fundLocks(List.of(owner), 40, ledger.getSealedHeight() + 5)
                .getFirst();
        OwnedLock untouched = ledger.fundLocks(List.of(owner), 7, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        ledger.awaitConfirmed(
                ledger.submit(new Operation.Reclaim(0, expiring.id()), owner).height());
        settle(lock, 0, 1);
        Certificate payment = certify(ledger.createSpend(
                owner,
                new Payee.Account(firstMerchant.getPublicKey()),
                lock.range(0, 100),
                expiring.range(0, 40),
                untouched.range(0, 7)));

        assertThat(ledger.submit(payment).outcome()).isEqualTo(Outcome.CLAIMED);
        assertAmounts(payment, 106, 0, 41);
    }

    @Test
    void partlyPaidSpendToALockCreditsAnAccount() {
        settle(lock, 0, 1);
        Certificate transfer = certify(ledger.createSpend(
                owner, new Payee.NewLock(ledger.createTerms(firstMerchant.getPublicKey(), 99)), lock.range(0, 100)));

        ledger.awaitConfirmed(ledger.submitAsAcquirer(transfer).height());

        assertThat(ledger.getAccountDetails(firstMerchant).getAvailableAmount()).isEqualTo(99);
        assertThat(ledger.<List<LockStatus>>call(
                        callback -> ledger.client.getLocks(0, firstMerchant.getPublicKey(), callback)))
                .isEmpty();
    }

    @Test
    void voidedCertificateReturnsOnlyItsUnspentCoins() {
        settle(lock, 0, 30);
        Certificate tap = certify(ledger.createSpend(lock, 0, 100, firstMerchant));
        ledger.submit(new Operation.Reverse(tap.spend()), firstMerchant);

        Decision decision = ledger.submit(tap);
        ledger.awaitConfirmed(decision.height());

        assertThat(decision.outcome()).isEqualTo(Outcome.CLAIM_VOIDED);
        assertThat(ledger.getSpendDetails(tap.spend()).returnedAmount()).isEqualTo(70);
        assertThat(ledger.getBalance(owner)).isEqualTo(100);
        assertThat(ledger.getClaimTotals(firstMerchant)).isEqualTo(ClaimTotals.ZERO);
    }

    @Test
    void refundsAreLimitedToWhatLocksAndBondsHavePaid() {
        ledger.postBond(equivocator, 10);
        settle(lock, 0, 30);
        Certificate payment = certify(ledger.createSpend(lock, 0, 100, firstMerchant));
        long height = ledger.submitAsAcquirer(payment).height();

        assertThat(Stream.of(71, 70).map(amount -> refund(payment, amount)))
                .containsExactly(Outcome.LIMIT_EXCEEDED, Outcome.APPLIED);
        ledger.awaitConfirmed(height + SimulatedLedger.CLAIM_WINDOW_BATCHES);
        assertThat(ledger.getAccountDetails(firstMerchant).reservedAmount()).isEqualTo(10);
        assertThat(Stream.of(11, 10).map(amount -> refund(payment, amount)))
                .containsExactly(Outcome.LIMIT_EXCEEDED, Outcome.APPLIED);
    }

    /** With a delay of 2, the reversal is in the batch of the payout, and its cancellation comes too late. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void reversalLeavesThePayeeNothingWheneverTheBondPays(int delayBatches) {
        ledger.postBond(equivocator, 1000);
        settle(lock, 0, 30);
        Certificate payment = certify(ledger.createSpend(lock, 0, 100, firstMerchant));
        long height = ledger.submitAsAcquirer(payment).height();
        ledger.awaitConfirmed(height + delayBatches);

        assertThat(ledger.submit(new Operation.Reverse(payment.spend()), firstMerchant)
                        .outcome())
                .isEqualTo(Outcome.REFUND_DUE);
        ledger.awaitConfirmed(height + 7);

        long expectedBondPayment = delayBatches < SimulatedLedger.CLAIM_WINDOW_BATCHES - 1 ? 0 : 30;
        assertThat(ledger.getBalance(firstMerchant)).isZero();
        assertThat(ledger.getBalance(owner)).isEqualTo(100 + expectedBondPayment);
        assertThat(ledger.getClaimTotals(firstMerchant)).isEqualTo(new ClaimTotals(1, 30, expectedBondPayment, 0));
    }

    private List<Certificate> settleBothEndsAndPayTwice() {
        settle(lock, 0, 1);
        ledger.submit(certify(ledger.createSpend(lock, 99_999, 1, owner)));
        List<Certificate> payments = List.of(
                certify(ledger.createSpend(lock, 0, 99_999, firstMerchant)),
                ledger.certify(ledger.createSpend(lock, 1, 99_999, secondMerchant), 0, 1, 2));
        payments.forEach(payment ->
                assertThat(ledger.submitAsAcquirer(payment).outcome()).isEqualTo(Outcome.CLAIMED));
        return payments;
    }

    private void settle(OwnedLock source, long offset, long amount) {
        ledger.submit(ledger.certify(ledger.createSpend(source, offset, amount, owner), 0, 1, 2));
    }

    private Certificate certify(SignedSpend spend) {
        return ledger.certify(spend, 2, 3, 4);
    }

    private Outcome refund(Certificate payment, long amount) {
        return ledger.submit(new Operation.Refund(payment.spend(), amount), firstMerchant)
                .outcome();
    }

    private void assertAmounts(
            Certificate claim, long expectedLockPaid, long expectedBondPaid, long expectedOutstanding) {
        assertThat(ledger.getSpendDetails(claim.spend()))
                .extracting(SpendDetails::lockPaidAmount, SpendDetails::bondPaidAmount, SpendDetails::outstandingAmount)
                .containsExactly(expectedLockPaid, expectedBondPaid, expectedOutstanding);
    }

    private CallResult<Receipt> submitEndorsed(Endorsement endorsement) {
        Endpoint primary = ledger.getPrimary(ledger.getPartition(lock)).getEndpoint();
        return ledger.tryCall(callback -> ledger.clientEnvironment
                .getNetwork()
                .call(primary, EndorsementMethods.SUBMIT_CERTIFICATES, endorsement, Duration.ofSeconds(10), callback));
    }
}

package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.Endpoint;

/** The release of coins at 5-of-7. Unless a test says otherwise, the range is the coins 0 to 99 of a lock of 1,000. */
class LedgerReleaseTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1, 5, 7), 1, 3, 1);
    private final SimulatedLedger.OwnedLock lock =
            ledger.fundLocks(List.of(ledger.keys.createKey()), 1_000, 40).getFirst();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SignedSpend first = ledger.createSpend(lock, 0, 100, merchant);
    private final SignedSpend second = ledger.createSpend(lock, 0, 100, merchant);
    private final SigningKey acquirer = ledger.keys.createKey();
    private final List<Statement> denials = signStatements(Statement.RELEASED, 0, 1, 2, 3, 4);

    @BeforeEach
    void registerAcquirer() {
        ledger.apply(new Operation.RegisterReversalKey(acquirer.getPublicKey()), merchant);
    }

    @Test
    void returnsSplitCoinsOnceBothSpendsAreVoided() {
        List<Statement> statements = concat(signStatements(first.id(), 0, 1, 2), signStatements(second.id(), 3, 4));
        assertThat(submitRelease(statements)).isEqualTo(Outcome.PARTLY_APPLIED);
        voidSpend(first, merchant);
        assertThat(submitRelease(statements)).isEqualTo(Outcome.PARTLY_APPLIED);
        assertReturned(0);

        voidSpend(second, merchant);

        assertThat(submitRelease(statements)).isEqualTo(Outcome.APPLIED);
        assertReturned(100);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void releasedTapHasOneReturnedEvent(boolean isVoidedFirst, boolean isNamed) {
        List<Statement> statements = isNamed ? signStatements(first.id(), 0, 1, 2, 3, 4) : denials;
        if (isVoidedFirst) {
            voidTap(first);
        } else {
            submitRelease(statements);
        }
        assertThat(listReturnedSpends()).isEmpty();

        for (int count = 0; count < 2; count++) {
            ledger.restartAll();
            if (isVoidedFirst) {
                submitRelease(statements);
            } else {
                voidTap(first);
            }
            assertThat(listReturnedSpends()).containsExactly(first.spend());
        }

        assertThat(ledger.submit(ledger.certify(first)).outcome()).isEqualTo(Outcome.CLAIM_VOIDED);
        assertThat(listReturnedSpends()).containsExactly(first.spend());
        List<PaymentHistory> found = ledger.call(callback -> ledger.client
                .getMerchantQueries()
                .findPayments(PaymentQuery.parseId(null, first.id().toString()), callback));
        assertThat(found.getFirst().listDistinctEvents())
                .map(PaymentEvent::kind)
                .containsExactly(PaymentEvent.Kind.REVERSED, PaymentEvent.Kind.RETURNED);
        assertThat(found.getFirst().findCertificate()).isNotNull();
        assertReturned(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachOfManyUnnamedTapsHasAReturnedEvent(boolean isReleasedTogether) {
        List<SignedSpend> taps = IntStream.range(0, 100)
                .mapToObj(offset -> ledger.createSpend(lock, offset, 1, merchant))
                .toList();
        taps.forEach(tap -> voidTap(tap));
        ledger.restartAll();

        if (isReleasedTogether) {
            submitRelease(denials);
        } else {
            IntStream.range(0, 100).forEach(offset -> submitRelease(signDenials(offset)));
        }

        assertThat(listReturnedSpends())
                .containsExactlyInAnyOrderElementsOf(
                        taps.stream().map(SignedSpend::spend).toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reversalOfASpendThatItsOwnerHasNotSignedRevealsNoRelease(boolean isReleasedFirst) {
        SignedSpend forged = ledger.createSpend(lock, 10, 1, merchant).spend().sign(merchant);
        if (isReleasedFirst) {
            submitRelease(denials);
        }

        assertThat(voidTap(forged)).isEqualTo(Outcome.INVALID_SIGNATURE);
        assertThat(voidSpend(forged, merchant)).isEqualTo(Outcome.VOIDED);
        assertThat(voidSpend(forged, acquirer)).isEqualTo(Outcome.VOIDED);
        submitRelease(denials);

        assertThat(listReturnedSpends()).isEmpty();
    }

    @Test
    void tapThatAnOperatorNamesHasAReturnedEventWithoutItsSignature() {
        voidSpend(first, merchant);

        submitRelease(signStatements(first.id(), 0, 1, 2, 3, 4));

        assertThat(listReturnedSpends()).containsExactly(first.spend());
    }

    @Test
    void tapBehindManyLaterTapsOfItsCoinsHasAReturnedEvent() {
        voidTap(first);
        IntStream.range(0, 32).forEach(_ -> voidTap(ledger.createSpend(lock, 0, 100, merchant)));

        submitRelease(denials);

        assertThat(listReturnedSpends()).hasSize(33).contains(first.spend());
    }

    @Test
    void tapWithAnUnreleasedCoinHasNoReturnedEvent() {
        voidTap(ledger.createSpend(lock, 60, 41, merchant));
        voidTap(first);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 40, 20, merchant)));

        submitRelease(denials);

        assertThat(listReturnedSpends()).isEmpty();
    }

    @Test
    void needsThresholdDenialsOfEachUnvoidedSpend() {
        List<Statement> others = signStatements(Statement.RELEASED, 0, 1, 2, 3);
        assertThat(submitRelease(concat(others, signStatements(first.id(), 4, 5, 6))))
                .isEqualTo(Outcome.PARTLY_APPLIED);
        assertReturned(0);

        assertThat(submitRelease(
                        concat(concat(others, signStatements(second.id(), 4)), signStatements(first.id(), 5, 6))))
                .isEqualTo(Outcome.APPLIED);
        assertReturned(100);
    }

    /** The member with the truncated list may have voted for a spend that no entry names. */
    @Test
    void unlistedCoinsDenyNothing() {
        Statement truncated = signStatement(4, new Statement.Entry(0, 30, Statement.RELEASED));

        assertThat(submitRelease(concat(denials.subList(0, 4), List.of(truncated, signStatement(5)))))
                .isEqualTo(Outcome.PARTLY_APPLIED);

        assertReturned(30);
    }

    @Test
    void releasesNoCoinOutsideTheRequestedRange() {
        submitRelease(IntStream.range(0, 5)
                .mapToObj(member -> signStatement(member, new Statement.Entry(0, 5_000, Statement.RELEASED)))
                .toList());

        assertReturned(100);
    }

    @Test
    void countsOneValidStatementOfEachMember() {
        Statement repeated = signStatement(0, new Statement.Entry(0, 101, Statement.RELEASED));
        Statement foreign = Statement.sign(ledger.keys.networkId, repeated.range(), repeated.entries(), merchant);
        Statement forged = new Statement(
                ledger.keys.networkId,
                denials.getLast().operator(),
                repeated.range(),
                repeated.entries(),
                repeated.signature());
        List<Statement> statements =
                concat(denials.subList(0, 4), List.of(denials.getFirst(), repeated, foreign, forged));

        assertThat(submitRelease(statements)).isEqualTo(Outcome.INSUFFICIENT_VOTES);
        assertThat(submitRelease(concat(statements, List.of(signStatement(5))))).isEqualTo(Outcome.PARTLY_APPLIED);
        assertReturned(0);
    }

    @Test
    void creditsNoKeyButTheOwnerOfTheLock() {
        PublicKey otherKey = Stream.generate(() -> ledger.keys.createKey().getPublicKey())
                .filter(key -> ledger.client.getRouting().getLockPartition(0, key) == ledger.getPartition(lock))
                .findFirst()
                .orElseThrow();

        assertThat(submitReleases(new CoinRelease(0, otherKey, denials))).containsExactly(Outcome.LOCK_MISMATCH);
        assertReturned(0);
    }

    @Test
    void skipsSettledCoinsAndCreditsOnceAcrossReplaysAndTheReclaim() {
        ledger.submit(ledger.certify(ledger.createSpend(lock, 40, 20, merchant)));
        CoinRelease release = new CoinRelease(0, lock.owner(), denials);
        assertThat(submitReleases(release, release)).containsExactly(Outcome.APPLIED, Outcome.APPLIED);
        ledger.restartAll();
        assertThat(submitRelease(denials)).isEqualTo(Outcome.APPLIED);
        assertReturned(80);

        ledger.apply(new Operation.Reclaim(0, lock.id()), lock.ownerKey());

        assertReturned(980);
    }

    @Test
    void creditsNothingAfterTheReclaim() {
        ledger.apply(new Operation.Reclaim(0, lock.id()), lock.ownerKey());

        assertThat(submitRelease(denials)).isEqualTo(Outcome.APPLIED);

        assertReturned(1_000);
    }

    @Test
    void laterCertificateGetsOnlyItsOtherCoinsAndConvictsTheVotersThatDeniedIt() {
        SignedSpend late = ledger.createSpend(lock, 70, 100, merchant);
        submitRelease(concat(denials, List.of(signStatement(5, new Statement.Entry(70, 170, late.id())))));
        ledger.restartAll();

        assertThat(ledger.submit(ledger.certify(late, 2, 3, 4, 5, 6)).outcome()).isEqualTo(Outcome.CLAIMED);

        assertReturned(100);
        assertThat(ledger.getBalance(merchant)).isEqualTo(70);
        assertThat(ledger.getSpendDetails(late.spend()).outstandingAmount()).isEqualTo(30);
        assertThat(ledger.<Registry>call(ledger.client::getRegistry).convictions())
                .allMatch(Evidence::verify)
                .map(Evidence::operator)
                .isEqualTo(ledger.keys.committee.operators().subList(2, 5));
        assertThat(ledger.<List<List<Certificate>>>call(
                                callback -> ledger.client.findConflicts(List.of(first.spend()), callback))
                        .getFirst())
                .extracting(Certificate::id)
                .containsExactly(late.id());
    }

    @Test
    void methodsOfThePreviousVersionListOnlyDoubleVotes() {
        submitRelease(denials);
        ledger.submit(ledger.certify(first, 2, 3, 4, 5, 6));
        ledger.submit(ledger.certify(ledger.createSpend(lock, 500, 1, merchant), 0, 1, 2, 3, 4));
        ledger.submit(ledger.certify(ledger.createSpend(lock, 500, 1, merchant), 0, 1, 2, 5, 6));
        assertReturned(100);
        ledger.restartAll();

        assertThat(callPartition(LedgerMethods.POLL_EVIDENCE, 1L)).hasSize(5);

        assertThat(callPartition(LedgerMethods.GET_REGISTRY, Empty.INSTANCE).convictions())
                .hasSize(2)
                .hasOnlyElementsOfType(Evidence.DoubleVote.class);
    }

    @Test
    void laterCertificateOfAVoidedSpendReturnsNothingAndConvictsNoHolder() {
        voidSpend(first, merchant);
        submitRelease(signStatements(first.id(), 0, 1, 2, 3, 4));

        assertThat(ledger.submit(ledger.certify(first)).outcome()).isEqualTo(Outcome.CLAIM_VOIDED);

        assertReturned(100);
        assertThat(callPartition(LedgerMethods.GET_REGISTRY_DETAILS, Empty.INSTANCE)
                        .registry()
                        .convictions())
                .isEmpty();
    }

    @Test
    void spendToTheOwnersLockHoldsItsCoinsUntilTheOwnerVoidsIt() {
        SignedSpend renewal = createSpendToLock(lock.owner());
        List<Statement> statements = signStatements(renewal.id(), 0, 1, 2, 3, 4);
        assertThat(voidSpend(renewal, merchant)).isEqualTo(Outcome.IRREVERSIBLE);
        assertThat(submitRelease(statements)).isEqualTo(Outcome.PARTLY_APPLIED);

        assertThat(voidSpend(renewal, lock.ownerKey())).isEqualTo(Outcome.VOIDED);

        assertThat(submitRelease(statements)).isEqualTo(Outcome.APPLIED);
        assertReturned(100);
    }

    @Test
    void certificateOfAVoidedSpendToTheOwnersLockCreatesNoLock() {
        SignedSpend renewal = createSpendToLock(lock.owner());
        voidSpend(renewal, lock.ownerKey());

        assertThat(ledger.submit(ledger.certify(renewal)).outcome()).isEqualTo(Outcome.RETURNED);

        assertReturned(100);
        assertThat(voidSpend(renewal, lock.ownerKey())).isEqualTo(Outcome.VOIDED);
        assertThat(callPartition(LedgerMethods.GET_OWNER_LOCKS, new OwnerLocksRequest(0, lock.owner(), null))
                        .locks())
                .hasSize(1);
    }

    @Test
    void ownerVoidsNeitherATransferNorACertifiedSpendToItsOwnLock() {
        SignedSpend renewal = createSpendToLock(lock.owner());
        assertThat(voidSpend(createSpendToLock(merchant.getPublicKey()), lock.ownerKey()))
                .isEqualTo(Outcome.IRREVERSIBLE);

        ledger.submit(ledger.certify(renewal));

        assertThat(voidSpend(renewal, lock.ownerKey())).isEqualTo(Outcome.IRREVERSIBLE);
        assertReturned(0);
    }

    private SignedSpend createSpendToLock(PublicKey owner) {
        return ledger.createSpend(
                lock.ownerKey(), new Payee.NewLock(ledger.createTerms(owner, 500)), lock.range(0, 100));
    }

    private Outcome voidTap(SignedSpend spend) {
        return ledger.submitAsAcquirer(new Operation.ReverseSigned(spend), acquirer)
                .outcome();
    }

    private Outcome voidSpend(SignedSpend spend, SigningKey signerKey) {
        return ledger.submit(new Operation.Reverse(spend.spend()), signerKey).outcome();
    }

    private List<Statement> signStatements(Hash spendId, int... memberIndexes) {
        return IntStream.of(memberIndexes)
                .mapToObj(member -> signStatement(member, new Statement.Entry(0, 100, spendId)))
                .toList();
    }

    private Statement signStatement(int memberIndex, Statement.Entry... entries) {
        return Statement.sign(
                ledger.keys.networkId, lock.range(0, 100), List.of(entries), ledger.keys.operatorKeys.get(memberIndex));
    }

    private List<Statement> signDenials(long offset) {
        var entry = new Statement.Entry(offset, offset + 1, Statement.RELEASED);
        return ledger.keys.operatorKeys.stream()
                .limit(ledger.keys.committee.threshold())
                .map(key -> Statement.sign(ledger.keys.networkId, lock.range(offset, 1), List.of(entry), key))
                .toList();
    }

    private Outcome submitRelease(List<Statement> statements) {
        return submitReleases(new CoinRelease(0, lock.owner(), statements)).getFirst();
    }

    private List<Outcome> submitReleases(CoinRelease... releases) {
        return ledger
                .<List<Decision>>call(callback -> ledger.client.submitReleases(List.of(releases), callback))
                .stream()
                .map(Decision::outcome)
                .toList();
    }

    private <Q, R> R callPartition(Method<Q, R> method, Q request) {
        Endpoint primary = ledger.getPrimary(ledger.getPartition(lock)).getEndpoint();
        return ledger.call(callback ->
                ledger.clientEnvironment.getNetwork().call(primary, method, request, Duration.ofSeconds(10), callback));
    }

    private List<Spend> listReturnedSpends() {
        var query = new PaymentFeedQuery(
                merchant.getPublicKey(), PaymentEvent.Kind.RETURNED, PaymentEvent.Position.createStartOfBatch(0), 1000);
        return callPartition(LedgerMethods.READ_PAYMENT_FEED, query).events().stream()
                .map(PaymentEvent::spend)
                .toList();
    }

    private void assertReturned(long expectedAmount) {
        assertThat(new ExportAudit(ledger).balances.getOrDefault(lock.owner(), 0L))
                .isEqualTo(expectedAmount);
    }

    private static List<Statement> concat(List<Statement> left, List<Statement> right) {
        return Stream.concat(left.stream(), right.stream()).toList();
    }
}

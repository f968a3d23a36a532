package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

class SettlementTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void spendsInAnyOrderAreEachPaidOnceAndFoundAgain() {
        List<Certificate> certificates = new ArrayList<>();
        for (int index = 0; index < 500; index++) {
            certificates.add(ledger.certify(ledger.createSpend(lock, index * 10L, 10, merchant)));
        }
        Collections.shuffle(certificates, ledger.keys.random);

        List<Decision> decisions = ledger.submit(certificates);
        ledger.awaitConfirmed(decisions.getLast().height());

        assertThat(decisions).extracting(Decision::outcome).containsOnly(Outcome.SETTLED);
        assertThat(ledger.getLock(lock.lock()).state()).isEqualTo(LockStatus.State.FULLY_SPENT);
        assertThat(ledger.submit(certificates)).isEqualTo(decisions);
        assertThat(ledger.getSpendStatus(certificates.getFirst().spend()).isConfirmed())
                .isTrue();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        assertThat(ledger.getBalance(merchant)).isEqualTo(5000);
    }

    @Test
    void gapsBeyondTheRangeLimitStaySpendableExactlyOnce() {
        int spendCount = LockStatus.MAX_SPENT_RANGES + 100;
        ledger.submit(IntStream.range(0, spendCount)
                .mapToObj(index -> ledger.certify(ledger.createSpend(lock, 3L * index, 1, merchant)))
                .toList());
        LockStatus status = ledger.getLock(lock.lock());

        List<Decision> decisions = ledger.submit(List.of(
                ledger.certify(ledger.createSpend(lock, 1, 2, merchant)),
                ledger.certify(ledger.createSpend(lock, 2, 1, merchant)),
                ledger.certify(ledger.createSpend(lock, 4, 3, merchant))));

        assertThat(status.spentRanges().getIntervalCount()).isEqualTo(LockStatus.MAX_SPENT_RANGES);
        assertThat(status.spentAmount()).isEqualTo(spendCount);
        assertThat(decisions)
                .extracting(Decision::outcome)
                .containsExactly(Outcome.SETTLED, Outcome.CLAIMED, Outcome.CLAIMED);
        assertThat(ledger.getLock(lock.lock()).spentAmount())
                .as("the last claim is paid the coins 4 and 5 of a merged gap")
                .isEqualTo(spendCount + 4);
    }

    @Test
    void spentRangesNeverIncludeACoinThatCanStillBeSpent() {
        SignedSpend first = ledger.createSpend(lock, 0, 1, merchant);
        ledger.submit(List.of(ledger.certify(first), ledger.certify(ledger.createSpend(lock, 2, 1, merchant))));
        long partitionKey = first.spend().partitionKey();
        List<LockReference> references = List.of(
                new LockReference(partitionKey, lock.id().word0(), lock.id().word1()),
                new LockReference(partitionKey, lock.id().word0(), ~lock.id().word1()));
        assertThat(ledger.<List<IntervalSet>>call(callback -> ledger.client.getSpentRanges(references, callback)))
                .containsExactly(IntervalSet.ofBounds(0, 1, 2, 3), IntervalSet.ofBounds(0, Long.MAX_VALUE));

        ledger.submit(IntStream.range(2, LockStatus.MAX_SPENT_RANGES + 1)
                .mapToObj(index -> ledger.certify(ledger.createSpend(lock, 2L * index, 1, merchant)))
                .toList());

        assertThat(ledger.<List<IntervalSet>>call(callback -> ledger.client.getSpentRanges(references, callback)))
                .startsWith(IntervalSet.EMPTY);
    }

    /** One partition has more than one page of locks, and no tree is complete. */
    @Test
    void closedLocksHaveTheDistinctNumbersThatTheirProofsState() {
        List<SigningKey> ownerKeys = new ArrayList<>(Collections.nCopies(1_100, lock.ownerKey()));
        IntStream.range(0, 20).forEach(_ -> ownerKeys.add(ledger.keys.createKey()));
        List<OwnedLock> locks = ledger.fundLocks(ownerKeys, 1, SimulatedLedger.DISTANT_HEIGHT);
        List<List<Long>> expectedNumbers = locks.stream()
                .map(owned -> List.of(ledger.getLock(owned.lock()).proof().getLockNumber()))
                .toList();
        List<SignedSpend> spends = locks.stream()
                .map(owned -> ledger.createSpend(owned, 0, 1, merchant))
                .toList();
        List<LockReference> references = IntStream.range(0, locks.size())
                .mapToObj(index -> new LockReference(
                        spends.get(index).spend().partitionKey(),
                        locks.get(index).id().word0(),
                        locks.get(index).id().word1()))
                .toList();
        assertThat(ledger.<List<List<Long>>>call(callback -> ledger.client.getClosedLockNumbers(references, callback)))
                .containsOnly(List.of());

        ledger.submit(spends.stream().map(ledger::certify).toList());

        assertThat(ledger.<List<List<Long>>>call(callback -> ledger.client.getClosedLockNumbers(references, callback)))
                .doesNotHaveDuplicates()
                .isEqualTo(expectedNumbers);
    }

    @Test
    void anotherSubsetOfVotesIsTheSameCertificate() {
        SignedSpend spend = ledger.createSpend(lock, 100, 280, merchant);

        List<Decision> decisions =
                ledger.submit(List.of(ledger.certify(spend, 0, 1, 2), ledger.certify(spend, 2, 3, 4)));
        ledger.awaitConfirmed(decisions.getFirst().height());

        assertThat(decisions.getLast()).isEqualTo(decisions.getFirst());
        assertThat(ledger.getBalance(merchant)).isEqualTo(280);
        assertThat(ledger.getLock(lock.lock()).spentRanges()).isEqualTo(IntervalSet.EMPTY.add(100, 380));
    }

    @Test
    void invalidCertificatesAreRefusedBesideAValidOne() {
        Payee payee = new Payee.Account(merchant.getPublicKey());
        SignedSpend valid = ledger.createSpend(lock, 0, 10, merchant);
        SigningKey thief = Stream.generate(ledger.keys::createKey)
                .filter(key ->
                        ledger.client.getRouting().getLockPartition(0, key.getPublicKey()) == ledger.getPartition(lock))
                .findFirst()
                .orElseThrow();

        List<Decision> decisions = ledger.submit(List.of(
                ledger.certify(valid, 0, 1, 1),
                ledger.certify(valid.spend().sign(thief)),
                ledger.certify(ledger.createSpend(thief, payee, lock.range(0, 10))),
                ledger.certify(ledger.createSpend(lock, 4991, 10, merchant)),
                ledger.certify(
                        ledger.createSpend(lock.ownerKey(), payee, lock.range(20, 10), new Input(Hash.ZERO, 0, 1))),
                ledger.certify(valid)));

        assertThat(decisions)
                .extracting(Decision::outcome)
                .containsExactly(
                        Outcome.INSUFFICIENT_VOTES,
                        Outcome.INVALID_SIGNATURE,
                        Outcome.LOCK_MISMATCH,
                        Outcome.RANGE_OUT_OF_BOUNDS,
                        Outcome.UNKNOWN_LOCK,
                        Outcome.SETTLED);
        assertThat(ledger.getLock(lock.lock()).getUnspentAmount()).isEqualTo(4990);
    }

    @Test
    void malformedOrMisroutedSubmissionChangesNothing() {
        byte[] bundle =
                new CertificateBundle(List.of(ledger.certify(ledger.createSpend(lock, 0, 10, merchant)))).encode();
        int partition = ledger.getPartition(lock);

        CallResult<Receipt> truncated =
                ledger.tryCall(callback -> ledger.client.submitBundle(partition, Arrays.copyOf(bundle, 200), callback));
        Receipt misrouted = ledger.call(callback -> ledger.client.submitBundle((partition + 1) % 3, bundle, callback));

        assertThat(truncated).extracting("code").isEqualTo(ErrorCode.MALFORMED);
        assertThat(misrouted.decisions()).extracting(Decision::outcome).containsExactly(Outcome.WRONG_PARTITION);
        assertThat(ledger.getLock(lock.lock()).getUnspentAmount()).isEqualTo(5000);
    }

    @Test
    void spendOfTwoLocksCreatesASpendableLock() {
        OwnedLock second = ledger.fundLocks(List.of(lock.ownerKey()), 70, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        SigningKey friend = ledger.keys.createKey();
        SignedSpend spend = ledger.createSpend(
                lock.ownerKey(),
                new Payee.NewLock(ledger.createTerms(friend.getPublicKey(), 500)),
                lock.range(0, 30),
                second.range(0, 70));

        ledger.awaitConfirmed(ledger.submit(ledger.certify(spend)).height());
        Lock created = spend.spend().getPayeeLock();
        OwnedLock received = new OwnedLock(friend, created, created.computeId(ledger.keys.networkId));

        assertThat(ledger.getLock(created).proof()).isNotNull();
        assertThat(ledger.submit(ledger.certify(ledger.createSpend(received, 0, 100, merchant)))
                        .outcome())
                .isEqualTo(Outcome.SETTLED);
        List<LockStatus> live = ledger.call(callback -> ledger.client.getLocks(0, lock.owner(), callback));
        assertThat(live).extracting(LockStatus::lock).containsExactly(lock.lock());
    }

    @Test
    void payeeLockWithInvalidTermsCreditsItsOwnersAccount() {
        SignedSpend spend = ledger.createSpend(
                lock.ownerKey(), new Payee.NewLock(ledger.createTerms(merchant.getPublicKey(), 1)), lock.range(0, 30));

        Decision decision = ledger.submit(ledger.certify(spend));
        ledger.awaitConfirmed(decision.height());

        assertThat(decision.outcome()).isEqualTo(Outcome.SETTLED_TO_ACCOUNT);
        assertThat(ledger.getBalance(merchant)).isEqualTo(30);
    }
}

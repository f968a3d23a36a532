package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Capture;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;

/** The cases of recoveries and freezes that {@link OwnerDifferentialTest} does not reach, because it lets each order take effect first. */
class OwnerOrderTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey complianceKey = ledger.keys.createKey();

    @BeforeEach
    void setComplianceKey() {
        ledger.apply(new Operation.SetComplianceKey(complianceKey.getPublicKey()), ledger.keys.issuerKey);
    }

    @Test
    void lockInTransitIsRecalledAsItArrives() {
        SigningKey owner = ledger.createOwnerKey(0);
        SigningKey payer = Stream.generate(() -> ledger.createAccount(500))
                .filter(key -> ledger.client.getRouting().getAccountPartition(key.getPublicKey()) != 0)
                .findFirst()
                .orElseThrow();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);

        setFrozen(owner, true);
        ledger.apply(
                new Operation.FundLocks(List.of(new LockOrder(ledger.createTerms(owner.getPublicKey(), 500), 500))),
                payer);

        assertThat(takeRecalls(0, List.of()))
                .singleElement()
                .extracting(recall -> recall.range().amount())
                .isEqualTo(500L);
    }

    @Test
    void largeLocksPrecedeAnyNumberOfSmallOnes() {
        SigningKey thief = ledger.createOwnerKey(0);
        SigningKey victim = ledger.createOwnerKey(0);
        List<SigningKey> dustOwners =
                Stream.generate(() -> ledger.createOwnerKey(0)).limit(200).toList();
        ledger.fundLocks(dustOwners, 1, 500);
        ledger.fundLocks(Collections.nCopies(300, thief), 1, 500);
        List<OwnedLock> large = Stream.of(thief, thief, victim, victim)
                .map(owner -> ledger.fundLocks(List.of(owner), 1_000, 500).getFirst())
                .toList();
        ledger.fundLocks(Collections.nCopies(300, thief), 1, 500);
        Stream.concat(dustOwners.stream(), Stream.of(thief, victim)).forEach(owner -> setFrozen(owner, true));

        assertThat(takeRecalls(0, List.of()).subList(0, 4))
                .extracting(recall -> recall.range().lockId())
                .containsExactlyInAnyOrderElementsOf(
                        large.stream().map(OwnedLock::id).toList());
    }

    @Test
    void recallIsLeasedAndPostponedWhileASpendHoldsItsCoins() {
        OwnedLock lock = ledger.fundLock(500);
        int partition = ledger.getPartition(lock);
        ledger.awaitConfirmed(setFrozen(lock.ownerKey(), true).height());

        assertThat(takeRecalls(partition, List.of())).hasSize(1);
        assertThat(takeRecalls(partition, List.of())).isEmpty();
        ledger.simulation.runFor(Duration.ofSeconds(2));
        assertThat(takeRecalls(partition, List.of())).hasSize(1);
        ledger.simulation.runFor(Duration.ofSeconds(2));
        assertThat(takeRecalls(partition, List.of(lock.id()))).isEmpty();
        assertThat(ledger.<List<LockRecall>>call(callback -> ledger.client.takeRecalls(partition, List.of(), callback)))
                .as("another caller has its own schedule")
                .hasSize(1);
        ledger.simulation.runFor(Duration.ofSeconds(29));
        assertThat(takeRecalls(partition, List.of())).isEmpty();
        ledger.simulation.runFor(Duration.ofSeconds(1));
        assertThat(takeRecalls(partition, List.of())).hasSize(1);
    }

    @Test
    void attemptsAtAHeldLockBackOff() {
        OwnedLock lock =
                ledger.fundLocks(List.of(ledger.createOwnerKey(0)), 500, 500).getFirst();
        int partition = ledger.getPartition(lock);
        ledger.awaitConfirmed(setFrozen(lock.ownerKey(), true).height());

        for (long delaySeconds : List.of(30, 60)) {
            assertThat(takeRecalls(partition, List.of())).hasSize(1);
            assertThat(takeRecalls(partition, List.of(lock.id()))).isEmpty();
            ledger.simulation.runFor(Duration.ofSeconds(delaySeconds - 1));
            assertThat(takeRecalls(partition, List.of())).isEmpty();
            ledger.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void failingLocksDoNotKeepASmallerOneWaiting() {
        SigningKey small = ledger.createOwnerKey(0);
        List<SigningKey> large = Stream.generate(() -> ledger.createOwnerKey(0))
                .limit(OwnerMethods.MAX_RECALLS)
                .toList();
        ledger.fundLocks(large, 10, 500);
        OwnedLock lock = ledger.fundLocks(List.of(small), 5, 500).getFirst();
        Stream.concat(large.stream(), Stream.of(small)).forEach(owner -> setFrozen(owner, true));

        assertThat(takeRecalls(0, List.of())).extracting(LockRecall::getOwner).doesNotContain(small.getPublicKey());
        ledger.simulation.runFor(Duration.ofSeconds(2));

        assertThat(takeRecalls(0, List.of()).getFirst().range().lockId()).isEqualTo(lock.id());
    }

    @Test
    void unfreezeLeavesExactlyTheRestrictedHeightsRecalled() {
        SigningKey owner = ledger.createOwnerKey(0);
        long height = setFrozen(owner, true).height();
        assertThat(setFrozen(owner, false).height()).isEqualTo(height);
        OwnedLock inside = ledger.fundLocks(List.of(owner), 100, 500).getFirst();
        ledger.awaitConfirmed(height + 1);
        ledger.fundLocks(List.of(owner), 100, 500);
        ledger.restartAll();

        assertThat(ledger.readRestrictions(0))
                .singleElement()
                .extracting(LockRestriction::maxHeight)
                .isEqualTo(height + 1);
        assertThat(takeRecalls(0, List.of()))
                .extracting(recall -> recall.range().lockId())
                .containsExactly(inside.id());
    }

    @Test
    void restrictionIsListedBeforeALockCanArriveAndUntilNoneIsLeft() {
        SigningKey owner = ledger.createOwnerKey(0);
        long height = setFrozen(owner, true).height();

        assertThat(ledger.readRestrictions(0))
                .extracting(LockRestriction::owner)
                .containsExactly(owner.getPublicKey());
        ledger.awaitConfirmed(height + 3);
        assertThat(ledger.readRestrictions(0)).isEmpty();
    }

    @Test
    void recallIsValidOnlyForItsLockAndNumberAndProvesNoLock() {
        OwnedLock lock = ledger.fundLock(500);
        ledger.awaitConfirmed(setFrozen(lock.ownerKey(), true).height());
        LockRecall recall = takeRecalls(ledger.getPartition(lock), List.of()).getFirst();
        OwnedLock other = ledger.fundLock(500);
        var validator = new SpendValidator(ledger.parameters);

        assertThat(Stream.of(
                        new LockRecall(other.lock(), recall.lockNumber(), other.range(0, 500), recall.signature()),
                        new LockRecall(other.lock(), recall.lockNumber(), recall.range(), recall.signature()),
                        new LockRecall(lock.lock(), recall.lockNumber() + 1, recall.range(), recall.signature()),
                        LockRecall.sign(ledger.keys.networkId, lock.lock(), recall.lockNumber(), 0, complianceKey)))
                .allMatch(forged -> forged.validate(ledger.parameters, validator) instanceof Validation.Refused);
        assertThat(validator.verifyLockProof(
                        lock.id(), new LockProof.LedgerSignature(recall.lockNumber(), recall.signature())))
                .isFalse();
    }

    @Test
    void frozenMerchantClosesNoHoldRedeemsNothingAndChoosesNoAcquirer() {
        SigningKey merchant = ledger.createAccount(1);
        SignedSpend hold = ledger.createHold(ledger.fundLock(500), 0, 100, merchant, 60);
        ledger.submit(ledger.certify(hold));
        List<Capture> cancellation = List.of(Capture.of(hold.spend(), "desk", 0));
        ledger.awaitConfirmed(setFrozen(merchant, true).height());

        assertThat(ledger.submitCaptures(cancellation, merchant).getFirst().outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(
                                new Operation.RegisterReversalKey(
                                        ledger.keys.createKey().getPublicKey()),
                                merchant)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(new Operation.Redeem(new BankReference("payout"), 1), merchant)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        ledger.awaitConfirmed(setFrozen(merchant, false).height());
        assertThat(ledger.submitCaptures(cancellation, merchant).getFirst().outcome())
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void refusedRecoveryStaysRefusedOnceItsSignerIsTheRecoveryKey() {
        SigningKey owner = ledger.createAccount(500);
        SigningKey recoveryKey = ledger.keys.createKey();
        SignedOperation recovery = ledger.client.signOperation(
                new Operation.RecoverOwner(owner.getPublicKey(), recoveryKey.getPublicKey()), recoveryKey);
        Decision refusal = ledger.submit(recovery);
        ledger.apply(new Operation.SetRecoveryKey(owner.getPublicKey(), recoveryKey.getPublicKey(), null), owner);
        ledger.restartAll();

        assertThat(refusal.outcome()).isEqualTo(Outcome.NO_RECOVERY_KEY);
        assertThat(ledger.submit(recovery)).isEqualTo(refusal);
        assertThat(ledger.submit(new Operation.SetComplianceKey(recoveryKey.getPublicKey()), complianceKey)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
    }

    private Decision setFrozen(SigningKey owner, boolean isFrozen) {
        Decision decision = ledger.submit(new Operation.SetFrozen(owner.getPublicKey(), isFrozen), complianceKey);
        assertThat(decision.outcome()).isEqualTo(Outcome.APPLIED);
        return decision;
    }

    private List<LockRecall> takeRecalls(int partition, List<Hash> heldLockIds) {
        return ledger.call(callback -> ledger.acquirerClient.takeRecalls(partition, heldLockIds, callback));
    }
}

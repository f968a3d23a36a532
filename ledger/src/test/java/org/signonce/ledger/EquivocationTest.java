package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class EquivocationTest {
    private SimulatedLedger ledger = new SimulatedLedger();
    private OwnedLock lock = ledger.fundLock(1000);
    private final SigningKey firstMerchant = ledger.keys.createKey();
    private final SigningKey secondMerchant = ledger.keys.createKey();

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void lateSecondCertificateYieldsEvidenceAtOnceAndAConvictionEverywhere() {
        Certificate first = certify(0, 1000, firstMerchant, 0, 1, 2);
        Certificate second = certify(990, 10, secondMerchant, 2, 3, 4);
        ledger.awaitConfirmed(ledger.submit(first).height() + 20);
        ledger.restartAll();
        List<Evidence> feed = new ArrayList<>();
        ledger.client.pollEvidence(ledger.getPartition(lock), 0, result -> feed.addAll(result.getOrThrow()));

        List<List<Certificate>> conflicts =
                ledger.call(callback -> ledger.client.findConflicts(List.of(second.spend(), first.spend()), callback));
        Decision decision = ledger.submit(second);
        ledger.simulation.runUntil(() -> !feed.isEmpty(), Duration.ofMillis(50));

        assertThat(conflicts.getFirst()).extracting(Certificate::id).containsExactly(first.id());
        assertThat(conflicts.getLast()).isEmpty();
        assertThat(decision.outcome()).isEqualTo(Outcome.CLAIMED);
        assertThat(feed)
                .singleElement()
                .matches(Evidence::verify)
                .extracting(Evidence::operator)
                .isEqualTo(getOperator(2));
        ledger.awaitConfirmed(decision.height());
        assertThat(ledger.submit(second)).isEqualTo(decision);
        for (int partition : List.of(0, 1, 2)) {
            Registry registry = ledger.call(callback -> ledger.client.getRegistry(partition, callback));
            assertThat(registry.convictions()).extracting(Evidence::operator).containsExactly(getOperator(2));
        }
    }

    @Test
    void bondThatIsTooSmallPaysProRataAfterTheClaimWindow() {
        SigningKey thirdMerchant = ledger.keys.createKey();
        postBond(2, 200);
        List<Decision> decisions = ledger.submit(List.of(
                certify(0, 1000, firstMerchant, 0, 1, 2),
                certify(0, 300, secondMerchant, 2, 3, 4),
                certify(300, 100, thirdMerchant, 2, 3, 4)));
        long payoutHeight = decisions.getLast().height() + SimulatedLedger.CLAIM_WINDOW_BATCHES;

        ledger.awaitConfirmed(payoutHeight - 1);
        assertThat(getBond(2)).isEqualTo(new BondStatus(200, true, 400, 0));
        ledger.awaitConfirmed(payoutHeight);

        assertThat(getBond(2)).isEqualTo(new BondStatus(0, true, 0, 200));
        assertThat(Stream.of(firstMerchant, secondMerchant, thirdMerchant).map(ledger::getBalance))
                .containsExactly(1000L, 150L, 50L);
    }

    @Test
    void claimAgainstThreeEquivocatorsIsPaidOnceFromTheirBonds() {
        ledger = new SimulatedLedger(new TestNetwork(2, 4, 5), 2, 2, 1);
        lock = ledger.fundLock(1000);
        IntStream.range(0, 5).forEach(member -> postBond(member, 200));

        Decision claim = ledger.submit(List.of(
                        certify(0, 500, firstMerchant, 0, 1, 2, 3), certify(0, 500, secondMerchant, 1, 2, 3, 4)))
                .getLast();
        ledger.awaitConfirmed(claim.height() + SimulatedLedger.CLAIM_WINDOW_BATCHES + 2);

        List<BondStatus> bonds = IntStream.range(0, 5).mapToObj(this::getBond).toList();
        assertThat(ledger.getBalance(secondMerchant)).isEqualTo(500);
        assertThat(bonds).extracting(BondStatus::isFrozen).containsExactly(false, true, true, true, false);
        assertThat(bonds).extracting(BondStatus::amount).containsExactly(200L, 0L, 0L, 100L, 200L);
    }

    @Test
    void reversedSecondCertificateYieldsEvidenceButNoPayment() {
        postBond(2, 1000);
        Certificate reversedBefore = certify(0, 100, secondMerchant, 2, 3, 4);
        Certificate reversedAfter = certify(100, 100, secondMerchant, 2, 3, 4);
        ledger.submit(certify(0, 1000, firstMerchant, 0, 1, 2));

        ledger.submit(new Operation.Reverse(reversedBefore.spend()), secondMerchant);
        assertThat(ledger.submit(List.of(reversedBefore, reversedAfter)))
                .extracting(Decision::outcome)
                .containsExactly(Outcome.CLAIM_VOIDED, Outcome.CLAIMED);
        Decision reversal = ledger.submit(new Operation.Reverse(reversedAfter.spend()), secondMerchant);
        ledger.awaitConfirmed(reversal.height() + SimulatedLedger.CLAIM_WINDOW_BATCHES + 1);

        assertThat(reversal.outcome()).isEqualTo(Outcome.VOIDED);
        assertThat(readFeed()).hasSize(2);
        assertThat(getBond(2)).isEqualTo(new BondStatus(1000, true, 0, 0));
        assertThat(ledger.getBalance(secondMerchant) + ledger.getBalance(lock.ownerKey()))
                .isZero();
    }

    @Test
    void submittedEvidenceIsVerifiedAndPublishedOnce() {
        Certificate first = certify(0, 10, firstMerchant, 0, 1, 2);
        Certificate overlapping = certify(5, 10, secondMerchant, 0);
        Certificate disjoint = certify(10, 10, secondMerchant, 0);
        SigningKey stranger = ledger.keys.createKey();

        assertThat(submitEvidence(new Evidence.DoubleVote(
                        first.spend(),
                        first.votes().getFirst(),
                        disjoint.spend(),
                        disjoint.votes().getFirst())))
                .isEqualTo(Outcome.INVALID_EVIDENCE);
        assertThat(submitEvidence(new Evidence.DoubleVote(
                        first.spend(), Vote.sign(ledger.keys.networkId, first.id(), stranger),
                        overlapping.spend(), Vote.sign(ledger.keys.networkId, overlapping.id(), stranger))))
                .isEqualTo(Outcome.UNKNOWN_OPERATOR);
        assertThat(submitEvidence(Evidence.extract(first, overlapping).getFirst()))
                .isEqualTo(Outcome.APPLIED);
        assertThat(submitEvidence(Evidence.extract(overlapping, first).getFirst()))
                .isEqualTo(Outcome.APPLIED);

        assertThat(readFeed()).extracting(Evidence::operator).containsExactly(getOperator(0));
        assertThat(ledger.submit(first).outcome())
                .as("a convicted operator's vote still counts")
                .isEqualTo(Outcome.SETTLED);
    }

    @Test
    void bondReturnsToItsPayersAfterItsClaimsAndTheLastLockOfItsCommittees() {
        SigningKey treasury = ledger.postBond(getOperator(0), 70);
        SigningKey firstPayer = ledger.postBond(getOperator(2), 300);
        SigningKey secondPayer = ledger.postBond(getOperator(2), 100);
        assertThat(releaseBond(0).outcome()).isEqualTo(Outcome.BOND_FROZEN);
        long retirementHeight = ledger.submit(new Operation.RetireCommittee(0), ledger.keys.issuerKey)
                .height();
        ledger.awaitConfirmed(retirementHeight);
        assertThat(releaseBond(0).outcome()).isEqualTo(Outcome.BOND_FROZEN);

        ledger.submit(certify(0, 500, firstMerchant, 0, 1, 2));
        ledger.awaitConfirmed(
                ledger.submit(certify(0, 200, secondMerchant, 2, 3, 4)).height()
                        + SimulatedLedger.CLAIM_WINDOW_BATCHES);
        SigningKey latePayer = ledger.postBond(getOperator(2), 200);
        ledger.restartAll();
        long lastFallbackHeight = retirementHeight + 1 + 2 * SimulatedLedger.LOCK_LIFETIME_BATCHES;
        while (ledger.getSealedHeight() < lastFallbackHeight) {
            ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        }
        assertThat(releaseBond(0)).isEqualTo(new Decision(Outcome.BOND_FROZEN, lastFallbackHeight + 1));
        assertThat(ledger.getBondDetails(getOperator(0)).releasableHeight()).isEqualTo(lastFallbackHeight + 2);
        Decision lastClaim = ledger.submit(certify(200, 40, secondMerchant, 2, 3, 4));
        ledger.awaitConfirmed(lastFallbackHeight + 1);

        assertThat(releaseBond(2).outcome()).as("a claim is pending").isEqualTo(Outcome.BOND_FROZEN);
        assertThat(releaseBond(0).outcome()).isEqualTo(Outcome.APPLIED);
        ledger.awaitConfirmed(lastClaim.height() + SimulatedLedger.CLAIM_WINDOW_BATCHES);
        assertThat(ledger.getBondDetails(getOperator(2)).payers())
                .containsExactly(
                        new BondDetails.Payer(latePayer.getPublicKey(), 180),
                        new BondDetails.Payer(firstPayer.getPublicKey(), 135),
                        new BondDetails.Payer(secondPayer.getPublicKey(), 45));
        ledger.awaitConfirmed(releaseBond(2).height());

        assertThat(Stream.of(treasury, firstPayer, secondPayer, latePayer).map(ledger::getBalance))
                .containsExactly(70L, 135L, 45L, 180L);
        assertThat(ledger.keys.operatorKeys.stream().map(ledger::getBalance)).containsOnly(0L);
    }

    private Certificate certify(long offset, long amount, SigningKey merchant, int... members) {
        return ledger.certify(ledger.createSpend(lock, offset, amount, merchant), members);
    }

    private PublicKey getOperator(int member) {
        return ledger.keys.committee.operators().get(member);
    }

    private void postBond(int member, long amount) {
        ledger.postBond(getOperator(member), amount);
    }

    private Decision releaseBond(int member) {
        return ledger.submit(new Operation.ReleaseBond(getOperator(member)), ledger.keys.issuerKey);
    }

    private BondStatus getBond(int member) {
        return ledger.call(callback -> ledger.client.getBond(getOperator(member), callback));
    }

    private Outcome submitEvidence(Evidence evidence) {
        return ledger.<Decision>call(callback -> ledger.client.submitEvidence(evidence, callback))
                .outcome();
    }

    private List<Evidence> readFeed() {
        return ledger.call(callback -> ledger.client.pollEvidence(ledger.getPartition(lock), 0, callback));
    }
}

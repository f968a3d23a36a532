package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.SigningKey;

class AccountOperationsTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 3, 3);
    private final SigningKey payer = ledger.createAccount(10_000);
    private final SigningKey payee = ledger.keys.createKey();

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void onlyTheIssuerIssuesAndOnlyWithinTheSupplyLimit() {
        assertThat(ledger.submit(new Operation.Issue(payee.getPublicKey(), 5), payer)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(new Operation.Issue(payee.getPublicKey(), Long.MAX_VALUE), ledger.keys.issuerKey)
                        .outcome())
                .isEqualTo(Outcome.LIMIT_EXCEEDED);
        assertThat(ledger.getBalance(payee)).isZero();
    }

    @Test
    void repeatedTransferRunsOnceAndReturnsTheFirstDecision() {
        SignedOperation transfer =
                ledger.client.signOperation(new Operation.Transfer(payee.getPublicKey(), 300), payer);
        Decision first = ledger.submit(transfer);
        ledger.awaitConfirmed(first.height());

        assertThat(ledger.submit(transfer)).isEqualTo(first);
        assertThat(ledger.getBalance(payer)).isEqualTo(9_700);
        assertThat(ledger.getBalance(payee)).isEqualTo(300);
    }

    @Test
    void refusedTransferCannotBeReplayedOnceFundsArrive() {
        SignedOperation transfer =
                ledger.client.signOperation(new Operation.Transfer(payee.getPublicKey(), 10_001), payer);
        assertThat(ledger.submit(transfer).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        ledger.submit(new Operation.Issue(payer.getPublicKey(), 1), ledger.keys.issuerKey);

        assertThat(ledger.submit(transfer).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(ledger.getBalance(payer)).isEqualTo(10_001);
    }

    @Test
    void forgedOperationIsRefusedAndDoesNotBlockTheGenuineOne() {
        SignedOperation genuine = ledger.client.signOperation(new Operation.Transfer(payee.getPublicKey(), 1), payer);
        SignedOperation forged = new SignedOperation(
                genuine.signer(), genuine.nonce(), genuine.operation(), genuine.id(), payee.sign(genuine.id()));

        List<Decision> decisions =
                ledger.call(callback -> ledger.client.submitOperations(List.of(forged, genuine), callback));

        assertThat(decisions).extracting(Decision::outcome).containsExactly(Outcome.INVALID_SIGNATURE, Outcome.APPLIED);
    }

    @Test
    void fundingIsAllOrNone() {
        LockOrder valid = new LockOrder(ledger.createTerms(payee.getPublicKey(), 100), 6_000);
        LockOrder expired = new LockOrder(ledger.createTerms(payee.getPublicKey(), 1), 1);
        LockOrder unknownCommittee = new LockOrder(
                new LockTerms(
                        payee.getPublicKey(), 9, ledger.parameters.getBatchTimeMillis(SimulatedLedger.DISTANT_HEIGHT)),
                1);
        LockOrder distant =
                new LockOrder(ledger.createTerms(payee.getPublicKey(), SimulatedLedger.DISTANT_HEIGHT + 100), 1);
        assertThat(fund(valid, distant)).isEqualTo(Outcome.INVALID_TERMS);
        assertThat(fund(valid, expired)).isEqualTo(Outcome.INVALID_TERMS);
        assertThat(fund(valid, unknownCommittee)).isEqualTo(Outcome.INVALID_TERMS);
        assertThat(fund(valid, valid)).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        assertThat(ledger.getBalance(payer)).isEqualTo(10_000);
    }

    @Test
    void lockHasAProofOnlyAtTheConfirmationDepth() {
        SignedOperation funding = ledger.client.signOperation(
                new Operation.FundLocks(List.of(new LockOrder(ledger.createTerms(payee.getPublicKey(), 100), 50))),
                payer);
        long height = ledger.submit(funding).height();
        Lock lock = funding.getFundedLocks(ledger.keys.networkId).getFirst();
        int partition = ledger.client.getRouting().getLockPartition(0, lock.owner());

        ledger.<PartitionStatus>call(callback -> ledger.client.awaitSealed(partition, height + 1, callback));
        assertThat(ledger.getLock(lock).proof()).isNull();
        ledger.<PartitionStatus>call(callback -> ledger.client.awaitSealed(partition, height + 2, callback));
        LockStatus status = ledger.getLock(lock);

        assertThat(status.lock()).isEqualTo(lock);
        assertThat(status.proof().getCreationHeight()).isEqualTo(height);
        assertThat(new SpendValidator(ledger.parameters)
                        .verifyLockProof(lock.computeId(ledger.keys.networkId), status.proof()))
                .isTrue();
    }

    @Test
    void bulkPagesAndOwnerListingProveEveryLock() {
        List<SimulatedLedger.OwnedLock> locks =
                ledger.fundLocks(Collections.nCopies(2500, payee), 7, SimulatedLedger.DISTANT_HEIGHT);
        long height = ledger.getLock(locks.getFirst().lock()).proof().getCreationHeight();
        int partition = ledger.getPartition(locks.getFirst());
        SpendValidator validator = new SpendValidator(ledger.parameters);

        Map<Hash, LockProof> bulkProofs = new HashMap<>();
        for (int pageIndex : List.of(0, 1, 2)) {
            LockIdPage page = ledger.call(callback -> ledger.client.getLockIds(partition, height, pageIndex, callback));
            assertThat(page.pageCount()).isEqualTo(3);
            MerkleTree tree = MerkleTree.build(ledger.keys.networkId, page.lockIds());
            IntStream.range(0, tree.getLeafCount())
                    .forEach(index -> bulkProofs.put(page.lockIds().get(index), page.createProof(tree, index)));
        }
        List<LockStatus> listed = ledger.call(callback -> ledger.client.getLocks(0, payee.getPublicKey(), callback));

        assertThat(locks).allMatch(lock -> validator.verifyLockProof(lock.id(), bulkProofs.get(lock.id())));
        assertThat(listed)
                .hasSize(2500)
                .allMatch(status ->
                        status.proof().equals(bulkProofs.get(status.lock().computeId(ledger.keys.networkId))));
    }

    private Outcome fund(LockOrder... orders) {
        return ledger.submit(new Operation.FundLocks(List.of(orders)), payer).outcome();
    }
}

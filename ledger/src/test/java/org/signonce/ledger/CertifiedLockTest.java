package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payee;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A transfer's lock has a proof long before its batch is confirmed, and exists exactly once whatever fails. */
class CertifiedLockTest {
    private static final int SOURCE = 1;
    private static final int TARGET = 2;

    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 3, 20);
    private final SpendValidator validator = new SpendValidator(ledger.parameters);
    private final OwnedLock lock = ledger.fundLocks(
                    List.of(ledger.createOwnerKey(SOURCE)), 5000, SimulatedLedger.DISTANT_HEIGHT)
            .getFirst();
    private final SigningKey recipientKey = ledger.createOwnerKey(TARGET);
    private final SigningKey merchantKey = ledger.keys.createKey();

    @AfterEach
    void auditExport() {
        ledger.awaitReady();
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void transfersChainAcrossPartitionsWhileNoBatchEnds() {
        Cancellable stall = stallBatches();
        OwnedLock current = lock;
        Set<Long> lockNumbers = new HashSet<>();
        for (int partition : new int[] {0, 0, 1, 2, 2, 0, 2, 1, 1}) {
            current = submitTransfer(current, 0, 5000, ledger.createOwnerKey(partition));
            lockNumbers.add(awaitProof(current).getLockNumber());
        }
        Decision payment = ledger.submit(ledger.certify(ledger.createSpend(current, 0, 5000, merchantKey)));
        stall.cancel();

        assertThat(payment.outcome()).isEqualTo(Outcome.SETTLED);
        assertThat(lockNumbers).hasSize(9).allMatch(number -> LockNumber.getCreationHeight(number) == payment.height());
    }

    @Test
    void lockFromAnAccountIsReportedOnlyOnceItIsConfirmed() {
        SignedOperation funding = ledger.client.signOperation(
                new Operation.FundLocks(List.of(new LockOrder(createTerms(recipientKey), 10))),
                ledger.createAccount(10));
        long height = ledger.submit(funding).height();
        OwnedLock funded = toOwnedLock(
                recipientKey, funding.getFundedLocks(ledger.keys.networkId).getFirst());
        ledger.awaitConfirmed(height - 1);
        assertThat(findProof(funded)).isEmpty();

        LockProof proof = awaitProof(funded);

        assertThat(ledger.getSealedHeight()).isEqualTo(height + 19);
        assertThat(proof.getLockNumber())
                .isEqualTo(ledger.getLock(funded.lock()).proof().getLockNumber());
    }

    @Test
    void lockThatClosesBeforeItsCreditStaysClosedAndListsBothNumbers() {
        Cancellable stall = stallBatches();
        OwnedLock received = submitTransfer(lock, 0, 100, recipientKey);
        LockProof signed = awaitProof(received);
        spendWholeLock(received);
        assertThat(getClosedNumbers(received)).isEmpty();

        // The nodes restart between the close and the credits.
        Cancellable finishStall = dropCalls("ledger.finish_batch");
        stall.cancel();
        ledger.simulation.runFor(Duration.ofSeconds(10));
        ledger.restartAll();
        finishStall.cancel();
        ledger.awaitConfirmed(signed.getCreationHeight());

        LockStatus status = ledger.getLock(received.lock());
        assertThat(status.state()).isEqualTo(LockStatus.State.FULLY_SPENT);
        assertThat(validator.verifyLockProof(received.id(), status.proof())).isTrue();
        assertThat(getClosedNumbers(received)).containsExactly(status.proof().getLockNumber(), signed.getLockNumber());
        assertThat(findProof(received)).contains(signed);
    }

    @Test
    void advanceThatArrivesAfterItsBatchDoesNotReviveASpentLock() {
        ledger.simulation
                .getNetwork()
                .delayMessages(
                        message -> message.request().method().name().equals("ledger.advance_locks"),
                        Duration.ofSeconds(5));
        OwnedLock received = submitTransfer(lock, 0, 100, recipientKey);
        awaitProof(received);
        spendWholeLock(received);
        ledger.simulation.runFor(Duration.ofSeconds(10));

        assertThat(ledger.getFunds(recipientKey).newLocks()).isEmpty();
    }

    @Test
    void restartedSourceSendsItsAdvancesAgainWithoutRevivingASpentLock() {
        Cancellable stall = stallBatches();
        OwnedLock spent = submitTransfer(lock, 0, 100, recipientKey);
        awaitProof(spent);
        spendWholeLock(spent);
        Cancellable drop = dropCalls("ledger.advance_locks");
        OwnedLock unsent = submitTransfer(lock, 100, 100, recipientKey);
        ledger.destroyDisk(ledger.getPrimary(SOURCE));
        drop.cancel();
        ledger.start(ledger.getPrimary(SOURCE));

        awaitProof(unsent);
        assertThat(ledger.getLock(spent.lock()).state()).isEqualTo(LockStatus.State.FULLY_SPENT);
        stall.cancel();
    }

    @ParameterizedTest
    @ValueSource(ints = {SOURCE, TARGET})
    void noProofLeavesBeforeBothPartitionsHaveMirroredTheLock(int partition) {
        Cancellable stall = stallBatches();
        List<CallResult<Funds>> answers = new ArrayList<>();
        ledger.client.watchFunds(new FundsQuery(0, recipientKey.getPublicKey(), List.of(), 0, 20_000), answers::add);
        ledger.simulation.runFor(Duration.ofMillis(100));
        ledger.getMirror(partition).setDiskLatency(DelayRange.ofMillis(3000, 3000));
        Certificate certificate = ledger.certify(createTransfer(lock, 0, 100, createTerms(recipientKey)));
        ledger.client.submitCertificates(List.of(certificate), _ -> {});
        ledger.simulation.runFor(Duration.ofSeconds(1));
        assertThat(answers).isEmpty();

        ledger.getMirror(partition).losePower();
        ledger.getMirror(partition).setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
        ledger.destroyDisk(ledger.getPrimary(partition));
        ledger.start(ledger.getMirror(partition));
        ledger.start(ledger.getPrimary(partition));
        stall.cancel();
        long height = ledger.submit(certificate).height();

        assertThat(awaitProof(toOwnedLock(recipientKey, certificate.spend().getPayeeLock()))
                        .getCreationHeight())
                .isEqualTo(height);
    }

    @Test
    void proofsKeepTheirNumbersWhenEachDiskIsLostInTurn() {
        Map<OwnedLock, LockProof> proofs = new LinkedHashMap<>();
        for (SimulatedMachine machine : ledger.machines) {
            OwnedLock received = submitTransfer(lock, proofs.size(), 1, ledger.createOwnerKey(TARGET));
            proofs.put(received, awaitProof(received));
            ledger.destroyDisk(machine);
            ledger.start(machine);
            ledger.awaitReady();
        }

        proofs.forEach((received, proof) -> assertThat(findProof(received)).contains(proof));
        assertThat(proofs.values().stream().map(LockProof::getLockNumber)).doesNotHaveDuplicates();
        proofs.keySet().forEach(this::spendWholeLock);
    }

    @ParameterizedTest
    @ValueSource(ints = {SOURCE, TARGET})
    void lockHasItsFundingsHeightWhileOnePartitionIsABatchBehind(int lagging) {
        Cancellable drop = ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.request().method().name().equals("ledger.close_batch")
                        && message.destination()
                                .equals(ledger.getPrimary(lagging).getEndpoint()));
        ledger.simulation.runFor(Duration.ofSeconds(2));
        long fundingHeight = ledger.getSealedHeight() + (lagging == SOURCE ? 1 : 2);
        OwnedLock received = submitTransfer(lock, 0, 100, recipientKey);
        ledger.simulation.runFor(Duration.ofSeconds(1));

        assertThat(findProof(received).isPresent()).isEqualTo(lagging == SOURCE);
        drop.cancel();
        assertThat(awaitProof(received).getCreationHeight()).isEqualTo(fundingHeight);
        spendWholeLock(received);
    }

    @Test
    void respentTransferStandsAgainstAReversalAndASecondCertificate() {
        SignedSpend first = createTransfer(lock, 0, 100, createTerms(recipientKey));
        SignedSpend second = createTransfer(lock, 50, 100, createTerms(recipientKey));
        ledger.submit(ledger.certify(first));
        OwnedLock received = toOwnedLock(recipientKey, first.spend().getPayeeLock());
        awaitProof(received);
        spendWholeLock(received);

        assertThat(ledger.submit(new Operation.Reverse(first.spend()), recipientKey)
                        .outcome())
                .isEqualTo(Outcome.IRREVERSIBLE);
        assertThat(ledger.submit(new Operation.Reverse(first.spend()), lock.ownerKey())
                        .outcome())
                .isEqualTo(Outcome.IRREVERSIBLE);
        Decision claim = ledger.submit(ledger.certify(second, 2, 3, 4));
        ledger.awaitConfirmed(claim.height());
        assertThat(claim.outcome()).isEqualTo(Outcome.CLAIMED);
        assertThat(ledger.getFunds(recipientKey).newLocks()).isEmpty();
        assertThat(ledger.getBalance(merchantKey)).isEqualTo(100);
    }

    @Test
    void watchReportsEveryLockOnceAndThenWaits() {
        ledger.submit(IntStream.range(0, 100)
                .mapToObj(offset -> ledger.certify(createTransfer(lock, offset, 1, createTerms(recipientKey))))
                .toList());
        List<Long> knownLocks = new ArrayList<>();
        long startMillis;
        Funds funds;
        do {
            startMillis = ledger.simulation.getWallMillis();
            funds = ledger.call(callback -> ledger.client.watchFunds(
                    new FundsQuery(0, recipientKey.getPublicKey(), knownLocks, 0, 15_000), callback));
            funds.newLocks()
                    .forEach(status -> knownLocks.add(
                            status.lock().computeId(ledger.keys.networkId).word0()));
        } while (!funds.newLocks().isEmpty());

        assertThat(knownLocks).hasSize(100).doesNotHaveDuplicates();
        assertThat(ledger.simulation.getWallMillis() - startMillis).isBetween(15_000L, 16_000L);
    }

    @Test
    void lockOfANewCommitteeHasNoProofUntilReceiversHadABatchToLearnIt() {
        Cancellable stall = stallBatches();
        OwnedLock source = submitTransfer(lock, 0, 100, ledger.createOwnerKey(0));
        awaitProof(source);
        Committee committee = new Committee(1, ledger.keys.committee.operators(), 4);
        long height = ledger.submit(new Operation.RegisterCommittee(committee), ledger.keys.issuerKey)
                .height();
        SignedSpend transfer = createTransfer(
                source, 0, 100, new LockTerms(source.owner(), 1, source.lock().fallbackTimeMillis()));
        assertThat(ledger.submit(ledger.certify(transfer)).outcome()).isEqualTo(Outcome.SETTLED);
        FundsQuery query = new FundsQuery(1, source.owner(), List.of(), 0, 1000);

        assertThat(ledger.<Funds>call(callback -> ledger.client.watchFunds(query, callback))
                        .newLocks())
                .isEmpty();
        stall.cancel();
        ledger.<PartitionStatus>call(callback -> ledger.client.awaitSealed(0, height + 1, callback));
        assertThat(ledger.<Funds>call(callback -> ledger.client.watchFunds(query, callback))
                        .newLocks())
                .hasSize(1);
    }

    private Cancellable stallBatches() {
        Cancellable stall = dropCalls("ledger.close_batch");
        ledger.simulation.runFor(Duration.ofSeconds(2));
        return stall;
    }

    private Cancellable dropCalls(String methodName) {
        return ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.request().method().name().equals(methodName));
    }

    private LockTerms createTerms(SigningKey ownerKey) {
        return ledger.createTerms(ownerKey.getPublicKey(), SimulatedLedger.DISTANT_HEIGHT);
    }

    private SignedSpend createTransfer(OwnedLock source, long offset, long amount, LockTerms terms) {
        return ledger.createSpend(source.ownerKey(), new Payee.NewLock(terms), source.range(offset, amount));
    }

    private OwnedLock submitTransfer(OwnedLock source, long offset, long amount, SigningKey ownerKey) {
        SignedSpend transfer = createTransfer(source, offset, amount, createTerms(ownerKey));
        assertThat(ledger.submit(ledger.certify(transfer)).outcome()).isEqualTo(Outcome.SETTLED);
        return toOwnedLock(ownerKey, transfer.spend().getPayeeLock());
    }

    private OwnedLock toOwnedLock(SigningKey ownerKey, Lock created) {
        return new OwnedLock(ownerKey, created, created.computeId(ledger.keys.networkId));
    }

    private void spendWholeLock(OwnedLock source) {
        assertThat(ledger.submit(ledger.certify(
                                ledger.createSpend(source, 0, source.lock().amount(), merchantKey)))
                        .outcome())
                .isEqualTo(Outcome.SETTLED);
    }

    /** Requires that one watch reports {@code expected} as its owner's only lock. */
    private LockProof awaitProof(OwnedLock expected) {
        Funds funds = ledger.call(callback -> ledger.client.watchFunds(
                new FundsQuery(0, expected.owner(), List.of(), 0, FundsQuery.MAX_WAIT_MILLIS), callback));
        assertThat(funds.newLocks()).extracting(LockStatus::lock).containsExactly(expected.lock());
        LockProof proof = funds.newLocks().getFirst().proof();
        assertThat(validator.verifyLockProof(expected.id(), proof)).isTrue();
        return proof;
    }

    private Optional<LockProof> findProof(OwnedLock owned) {
        List<Optional<ProvenLock>> found = ledger.call(
                callback -> ledger.client.proveLocks(ledger.getPartition(owned), List.of(owned.id()), callback));
        return found.getFirst().map(ProvenLock::proof);
    }

    private List<Long> getClosedNumbers(OwnedLock owned) {
        var reference = new LockReference(
                PartitionKey.compute(ledger.keys.networkId, 0, owned.owner()),
                owned.id().word0(),
                owned.id().word1());
        return ledger.<List<List<Long>>>call(
                        callback -> ledger.client.getClosedLockNumbers(List.of(reference), callback))
                .getFirst();
    }

    @Test
    void lockOfANewCommitteeIsNotProvenByAPartitionThatLacksTheRegistration() {
        SimulatedLedger.OwnedLock source = ledger.fundLocks(
                        List.of(ledger.createOwnerKey(0)), 100, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        PublicKey payeeKey = Stream.generate(() -> ledger.keys.createKey().getPublicKey())
                .filter(key -> ledger.client.getRouting().getLockPartition(1, key) == 1)
                .findFirst()
                .orElseThrow();
        var terms = new LockTerms(payeeKey, 1, source.lock().fallbackTimeMillis());
        var query = new FundsQuery(1, payeeKey, List.of(), 0, 0);
        Committee committee = new Committee(1, ledger.keys.committee.operators(), ledger.keys.committee.threshold());

        long height = ledger.submit(new Operation.RegisterCommittee(committee), ledger.keys.issuerKey)
                .height();
        ledger.submit(
                ledger.certify(ledger.createSpend(source.ownerKey(), new Payee.NewLock(terms), source.range(0, 10))));
        ledger.simulation.runFor(Duration.ofMillis(200));

        assertThat(ledger.<Funds>call(callback -> ledger.client.watchFunds(query, callback))
                        .newLocks())
                .isEmpty();
        ledger.awaitConfirmed(height + 1);
        assertThat(ledger.<Funds>call(callback -> ledger.client.watchFunds(query, callback))
                        .newLocks())
                .hasSize(1);
    }
}

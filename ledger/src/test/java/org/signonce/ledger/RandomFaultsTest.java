package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.ledger.history.BlockFile;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * Submits every kind of item while nodes crash, lose disks and are cut off, then checks that each receipt still holds,
 * that the batches audit, and that a replay from genesis reproduces them. {@code -Dledger.seeds=N} runs more seeds.
 */
class RandomFaultsTest {
    private static final int STEP_COUNT = 120;
    private static final long LOCK_AMOUNT = 400;
    private static final long SHORT_FALLBACK_HEIGHT = 14;

    private final List<OwnedLock> locks = new ArrayList<>();
    private final List<Certificate> certificates = new ArrayList<>();
    private final Map<Hash, Decision> certificateReceipts = new HashMap<>();
    private final Map<SignedOperation, Decision> operationReceipts = new LinkedHashMap<>();
    private final Map<SimulatedMachine, SimulatedDisk> backups = new HashMap<>();
    private SimulatedLedger ledger;
    private RandomGenerator random;
    private SigningKey merchant;
    private int pendingCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("ledger.seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void receiptsHoldUnderFaults(long seed) throws IOException {
        ledger = new SimulatedLedger(new TestNetwork(1), seed, 1 + (int) (seed % 3), 1 + (int) (seed % 2));
        random = ledger.simulation.getRandom();
        merchant = ledger.createAccount(1000);
        List<SigningKey> owners =
                Stream.generate(ledger.keys::createKey).limit(3).toList();
        locks.addAll(ledger.fundLocks(owners, LOCK_AMOUNT, SHORT_FALLBACK_HEIGHT));
        locks.addAll(ledger.fundLocks(owners, LOCK_AMOUNT, SimulatedLedger.DISTANT_HEIGHT));
        setLinkFaults(0.01);

        for (int step = 0; step < STEP_COUNT; step++) {
            submitRandomItem();
            ledger.machines.stream()
                    .filter(ledger::isReady)
                    .forEach(machine -> assertThat(
                                    ledger.getNode(machine).getStatus().getOrDefault("blocking_lookups", 0L))
                            .isEqualTo(0L));
            if (random.nextInt(8) == 0) {
                injectFault(pick(ledger.machines));
            }
            ledger.simulation.runFor(
                    Duration.ofNanos(random.nextLong(random.nextBoolean() ? 5_000_000 : 1_500_000_000)));
            ledger.machines.stream()
                    .filter(machine -> !machine.isRunning() && random.nextBoolean())
                    .forEach(ledger::start);
        }
        recoverFromFaults();

        assertReceiptsHold();
        for (int partition = 0; partition < ledger.machines.size() / 2; partition++) {
            ledger.destroyDisk(ledger.getPrimary(partition));
            ledger.start(ledger.getPrimary(partition));
        }
        assertReceiptsHold();
        assertReplayFromGenesisWritesTheSameHistory();
        assertReceiptsHold();
    }

    /** Nodes repair each other's history, which is right only if neither restarts nor snapshots affect its bytes. */
    private void assertReplayFromGenesisWritesTheSameHistory() throws IOException {
        ledger.awaitReady();
        ledger.simulation.runFor(Duration.ofSeconds(5));
        for (SimulatedMachine machine : ledger.machines) {
            machine.kill();
            machine.getDisk().delete(SimulatedLedger.SNAPSHOT_FILE);
        }
        ledger.machines.forEach(ledger::start);
        ledger.awaitReady();
        ledger.simulation.runFor(Duration.ofSeconds(10));
        for (int partition = 0; partition < ledger.machines.size() / 2; partition++) {
            SimulatedDisk archive = ledger.getPrimary(partition).getSecondDisk();
            Map<Long, List<ByteBuffer>> copiesByOffset = new TreeMap<>();
            for (String fileName : archive.listFiles()) {
                BlockFile file = BlockFile.parseName(fileName);
                if (file != null && fileName.startsWith("ledger-history")) {
                    copiesByOffset
                            .computeIfAbsent(file.start(), _ -> new ArrayList<>())
                            .add(ByteBuffer.wrap(file.read(
                                    archive.open(fileName), file.start(), SimulatedLedger.ARCHIVE_FILE_BYTES)));
                }
            }
            assertThat(copiesByOffset.get(0L)).hasSizeGreaterThan(1);
            assertThat(copiesByOffset.values())
                    .allMatch(copies -> Set.copyOf(copies).size() == 1);
        }
    }

    private void submitRandomItem() {
        OwnedLock lock = pick(locks);
        switch (certificates.isEmpty() ? 9 : random.nextInt(14)) {
            case 0 -> submitOperation(new Operation.Reclaim(0, lock.id()), lock.ownerKey());
            case 1, 12 ->
                submitOperation(new Operation.Reverse(pick(certificates).spend()), merchant);
            case 2, 13 ->
                submitOperation(new Operation.Refund(pick(certificates).spend(), 2), merchant);
            case 3 -> submitOperation(new Operation.Transfer(lock.owner(), random.nextLong(1, 900)), merchant);
            case 4 -> submitOperation(new Operation.PostBond(pick(ledger.keys.committee.operators()), 9), merchant);
            case 5 -> submitCertificates(List.of(pick(certificates)));
            case 6 -> submitBundleOfOneLock(lock);
            default -> {
                Payee payee = random.nextInt(5) == 0
                        ? new Payee.NewLock(ledger.createTerms(pick(locks).owner(), 30))
                        : new Payee.Account(merchant.getPublicKey());
                Input input = lock.range(random.nextLong(LOCK_AMOUNT - 40), random.nextLong(1, 40));
                certificates.add(ledger.certify(ledger.createSpend(lock.ownerKey(), payee, input)));
                if (payee instanceof Payee.Account && random.nextInt(8) == 0) {
                    submitOperation(new Operation.Reverse(certificates.getLast().spend()), merchant);
                }
                submitCertificates(List.of(certificates.getLast()));
            }
        }
    }

    /** What the later certificates read depends on the earlier ones. */
    private void submitBundleOfOneLock(OwnedLock lock) {
        List<Certificate> bundle = Stream.generate(() -> ledger.certify(
                        ledger.createSpend(lock, random.nextLong(LOCK_AMOUNT - 4), random.nextLong(1, 4), merchant)))
                .limit(12)
                .toList();
        certificates.addAll(bundle);
        submitCertificates(bundle);
    }

    private void submitCertificates(List<Certificate> bundle) {
        pendingCount += bundle.size();
        (random.nextBoolean() ? ledger.client : ledger.acquirerClient).submitCertificates(bundle, result -> {
            for (int index = 0; index < bundle.size(); index++) {
                Hash spendId = bundle.get(index).id();
                int position = index;
                recordDecision(
                        result.map(decisions -> decisions.get(position)),
                        decision -> assertThat(certificateReceipts.computeIfAbsent(spendId, _ -> decision))
                                .isEqualTo(decision));
            }
        });
    }

    private void submitOperation(Operation operation, SigningKey signer) {
        pendingCount++;
        SignedOperation signed = ledger.client.signOperation(operation, signer);
        ledger.client.submitOperation(
                signed, result -> recordDecision(result, decision -> operationReceipts.put(signed, decision)));
    }

    private void recordDecision(CallResult<Decision> result, Consumer<Decision> recorder) {
        pendingCount--;
        if (result instanceof CallResult.Success<Decision>(Decision decision)
                && !decision.outcome().isRefusal()) {
            recorder.accept(decision);
        }
    }

    private void injectFault(SimulatedMachine machine) {
        if (!machine.isRunning()) {
            return;
        }
        switch (random.nextInt(9)) {
            case 0 -> machine.kill();
            case 1 -> machine.losePower();
            case 2 -> machine.losePowerAfterDiskOperations(random.nextInt(12));
            case 3 -> machine.getDisk().failNextSync();
            case 4 -> {
                ledger.simulation.getNetwork().isolate(List.of(machine.getEndpoint()));
                ledger.simulation.schedule(
                        Duration.ofMillis(random.nextInt(3000)), ledger.simulation.getNetwork()::heal);
            }
            case 5 -> backups.put(machine, machine.getDisk().copyDurable());
            case 6 -> {
                machine.getSecondDisk().setFull(true);
                ledger.simulation.schedule(
                        Duration.ofMillis(random.nextInt(10_000)),
                        () -> machine.getSecondDisk().setFull(false));
            }
            default -> maybeLoseDisk(machine);
        }
    }

    /** The fault model allows one lost or old disk per pair, so the pair must have recovered from the last. */
    private void maybeLoseDisk(SimulatedMachine machine) {
        SimulatedMachine peer = ledger.machines.get(ledger.machines.indexOf(machine) ^ 1);
        if (!ledger.isReady(machine) || !ledger.isReady(peer)) {
            return;
        }
        SimulatedDisk backup = backups.remove(machine);
        backups.remove(peer);
        if (backup == null) {
            ledger.destroyDisk(machine);
            if (random.nextBoolean()) {
                machine.getSecondDisk().listFiles().forEach(machine.getSecondDisk()::delete);
            }
        } else {
            machine.losePower();
            machine.replaceDisk(backup);
        }
    }

    private void setLinkFaults(double probability) {
        ledger.simulation.getNetwork().setLossProbability(probability);
        ledger.simulation.getNetwork().setDuplicateProbability(5 * probability);
        ledger.simulation
                .getNetwork()
                .setReordering(5 * probability, new DelayRange(Duration.ofMillis(1), Duration.ofMillis(500)));
    }

    /** Keeps restarting nodes for a while, because an armed disk fault may strike late. */
    private void recoverFromFaults() {
        setLinkFaults(0);
        for (int second = 0; second < 30 || pendingCount > 0; second++) {
            ledger.machines.stream().filter(machine -> !machine.isRunning()).forEach(ledger::start);
            ledger.simulation.runFor(Duration.ofSeconds(1));
        }
        ledger.awaitReady();
        // A bond's payment is reserved, and its release can pay a debt.
        ledger.awaitConfirmed(ledger.getSealedHeight()
                + SimulatedLedger.CLAIM_WINDOW_BATCHES
                + SimulatedLedger.REVERSAL_WINDOW_BATCHES
                + 6);
    }

    private void assertReceiptsHold() {
        ExportAudit audit = new ExportAudit(ledger);
        audit.auditSpendDetails();
        List<SpendDetails> details = certificates.stream()
                .map(certificate -> ledger.getSpendDetails(certificate.spend()))
                .toList();
        assertThat(ledger.getAccountDetails(merchant).reservedAmount()).isZero();
        assertThat(ledger.getAccountDetails(merchant).status().refundDebt())
                .isEqualTo(details.stream()
                        .mapToLong(spend -> spend.refunds().owedAmount())
                        .sum());
        assertThat(ledger.getClaimTotals(merchant).outstandingAmount())
                .isEqualTo(certificates.stream()
                        .map(Certificate::spend)
                        .filter(spend -> spend.getPayeeLock() == null)
                        .mapToLong(spend -> ledger.getSpendDetails(spend).outstandingAmount())
                        .sum());
        assertThat(certificateReceipts).isNotEmpty();
        assertThat(audit.certificateDecisions).containsAllEntriesOf(certificateReceipts);
        for (Certificate certificate : certificates) {
            assertThat(ledger.getSpendStatus(certificate.spend()).certificate())
                    .isEqualTo(audit.certificateDecisions.get(certificate.id()));
        }
        operationReceipts.forEach((signed, decision) -> {
            if (signed.operation() instanceof Operation.Reclaim reclaim) {
                Lock lock = locks.stream()
                        .filter(owned -> owned.id().equals(reclaim.lockId()))
                        .findFirst()
                        .orElseThrow()
                        .lock();
                assertThat(ledger.getLock(lock).state()).isNotEqualTo(LockStatus.State.OPEN);
            } else {
                assertThat(ledger.submit(signed)).isEqualTo(decision);
            }
        });
        audit.balances.forEach((account, balance) ->
                assertThat(ledger.getAccount(account).balance()).isEqualTo(balance));
    }

    private <T> T pick(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}

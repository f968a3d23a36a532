package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.Capture;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Lock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.EarlyReversalPage;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.DiskFile;

/**
 * Starts rules version 2 on the disks of a 5-of-7 network that commit 9f6e65e wrote. Never regenerate them. They hold:
 *
 * <ul>
 *   <li>bonds of 300 and 100 from two treasuries for member 2, which has paid a claim of 100 and has one of 60 pending;
 *   <li>a joined operator, whose bond of 50 from the first treasury was released before the second posted 20;
 *   <li>a reversed payment of 300, of which its payee still owes 250, and a settled one of 40;
 *   <li>a 1-of-1 committee.
 * </ul>
 */
class ActivationTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/released-ledger.zip");

    private final SigningKey firstTreasury = createKey(1);
    private final SigningKey secondTreasury = createKey(2);
    private final SigningKey joinedOperator = createKey(3);
    private final SigningKey owner = createKey(4);
    private final SigningKey debtor = createKey(5);
    private final SigningKey victim = createKey(6);
    private final SigningKey pendingVictim = createKey(9);
    private SimulatedLedger ledger;
    private SignedHeader oldVersionHeader;
    private OwnedLock lock;
    private Spend reversed;
    private Spend settled;
    private Spend paidClaim;
    private Spend pendingClaim;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stateOfTheOldVersionIsWholeUnderTheNewRules(boolean hasSnapshots) throws IOException {
        loadDisks(1, hasSnapshots);
        ledger.restartAll();
        awaitNewestRules();
        ledger.restartAll();

        SealedBatch batch = ledger.call(
                callback -> ledger.client.getBatch(1, oldVersionHeader.header().height(), callback));
        assertThat(batch.header().header()).isEqualTo(oldVersionHeader.header());
        assertThat(ledger.getPolicy(1).minBond()).isZero();
        assertThat(ledger.getPolicy(1).committees())
                .extracting(NetworkPolicy.CommitteeStatus::state)
                .containsExactly(NetworkPolicy.CommitteeState.OPEN, NetworkPolicy.CommitteeState.BELOW_FLOOR);
        assertThat(ledger.getAccount(debtor.getPublicKey()).reversalKey())
                .isEqualTo(createKey(7).getPublicKey());
        assertThat(ledger.getMovements(victim)).contains(AccountMovement.ofClaimedPayment(paidClaim, 0));
        assertMigratedAmounts();

        ledger.submit(new Operation.Issue(debtor.getPublicKey(), 250), ledger.keys.issuerKey);
        ledger.submit(new Operation.ReleaseBond(joinedOperator.getPublicKey()), ledger.keys.issuerKey);
        assertThat(ledger.submit(new Operation.Refund(settled, 40), victim).outcome())
                .isEqualTo(Outcome.APPLIED);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 3);
        assertThat(ledger.getSpendDetails(reversed).refunds()).isEqualTo(new SpendDetails.Refunds(300, 0, 0));
        assertThat(Stream.of(owner, secondTreasury, joinedOperator).map(ledger::getBalance))
                .containsExactly(340L, 900L, 50L);
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void recoveryWaitsForTheRulesAGatewayAndTheGuarantors() throws IOException {
        loadDisks(1, true);
        var guarantor = new Endpoint("operator", "guarantor", 7000);
        Environment guarantorEnvironment =
                ledger.simulation.addMachine(guarantor).boot();
        ledger.operators = List.of(new NetworkDirectory.Operator(
                "operator", ledger.keys.operatorKeys.getFirst().getPublicKey(), List.of(guarantor)));
        ledger.oldVersionMachines.add(ledger.getPrimary(1));
        ledger.machines.forEach(ledger::start);
        SigningKey recoveryKey = ledger.keys.createKey();
        var registration = new Operation.SetRecoveryKey(owner.getPublicKey(), recoveryKey.getPublicKey(), null);
        var recovery = new Operation.RecoverOwner(owner.getPublicKey(), victim.getPublicKey());

        assertThatThrownBy(() -> ledger.submit(registration, owner)).hasMessageContaining("newer ledger rules");
        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        ledger.apply(registration, owner);
        assertThatThrownBy(() -> ledger.submit(recovery, recoveryKey)).hasMessageContaining("need a running gateway");
        ledger.<List<LockRecall>>call(callback -> ledger.acquirerClient.takeRecalls(0, List.of(), callback));
        assertThatThrownBy(() -> ledger.submit(recovery, recoveryKey)).hasMessageContaining(guarantor + " is older");
        guarantorEnvironment
                .getNetwork()
                .register(
                        GuarantorMethods.GET_FEATURE_LEVEL,
                        (_, _, responder) -> responder.respond(GuarantorMethods.FEATURE_LEVEL));
        ledger.apply(recovery, recoveryKey);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void oldRulesApplyUntilEveryPrimaryIsUpgraded(int oldVersionPartition) throws IOException {
        loadDisks(1, true);
        SimulatedMachine oldPrimary = ledger.getPrimary(oldVersionPartition);
        ledger.oldVersionMachines.add(oldPrimary);
        ledger.machines.forEach(ledger::start);
        ledger.awaitConfirmed(oldVersionHeader.header().height() + 10);
        SigningKey merchant = ledger.keys.createKey();
        SignedSpend overlapping = ledger.createSpend(lock, 1000, 100, merchant);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 1000, 10, merchant)));
        ledger.awaitConfirmed(ledger.submitAsAcquirer(ledger.certify(overlapping, 2, 3, 4, 5, 6))
                .height());

        assertThat(Stream.of(0, 1, 2).map(ledger::getPolicy))
                .allMatch(policy -> policy.rulesVersion() == 1 && policy.rulesHeight() == 0);
        assertThat(ledger.getAccountDetails(merchant).getAvailableAmount()).isEqualTo(10);
        assertThat(ledger.getSpendDetails(overlapping.spend()).outstandingAmount())
                .isEqualTo(100);
        assertThat(ledger.getSpendDetails(reversed).refunds().receivedAmount()).isZero();
        assertThat(ledger.submit(new Operation.RevokeReversalKey(), ledger.keys.createKey())
                        .outcome())
                .isEqualTo(Outcome.INVALID_TERMS);
        assertThat(ledger.submit(new Operation.SetMinBond(1), ledger.keys.issuerKey)
                        .outcome())
                .isEqualTo(Outcome.INVALID_TERMS);

        ledger.oldVersionMachines.clear();
        oldPrimary.kill();
        ledger.start(oldPrimary);
        awaitNewestRules();
        assertThat(ledger.getClaimTotals(merchant)).isEqualTo(new ClaimTotals(1, 100, 100, 0));
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void holdThatSettledUnderTheOldRulesStaysAPurchase() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getMirror(2));
        ledger.restartAll();
        SigningKey merchant = ledger.keys.createKey();
        SignedSpend hold = ledger.createHold(lock, 1000, 100, merchant, 1);
        ledger.submit(ledger.certify(hold));

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        awaitNewestRules();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 5);

        assertThat(ledger.submitCaptures(List.of(Capture.of(hold.spend(), "exit", 40)), merchant))
                .extracting(Decision::outcome)
                .containsExactly(Outcome.NOT_HELD);
        assertThat(ledger.getBalance(merchant)).isEqualTo(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tapThatWasVoidedUnderVersion4HasAReturnedEvent(boolean isReleasedUnderVersion5) {
        startVersion4Ledger();
        lock = ledger.fundLocks(List.of(owner), 2_000, 60).getFirst();
        assertThat(ledger.getPolicy(0).rulesVersion()).isEqualTo(4);
        // More than the first search reads.
        List<Spend> taps = IntStream.range(1000, 1040)
                .mapToObj(offset -> ledger.createSpend(lock, offset, 1, victim).spend())
                .toList();
        taps.forEach(tap -> assertThat(ledger.submitAsAcquirer(new Operation.Reverse(tap), victim)
                        .outcome())
                .isEqualTo(Outcome.VOIDED));
        if (isReleasedUnderVersion5) {
            ledger.oldVersionMachines.clear();
            ledger.restartAll();
            awaitNewestRules();
        }

        var entry = new Statement.Entry(1000, 1040, Statement.RELEASED);
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .map(key -> Statement.sign(ledger.keys.networkId, lock.range(1000, 40), List.of(entry), key))
                .toList();
        ledger.<List<Decision>>call(callback ->
                ledger.client.submitReleases(List.of(new CoinRelease(0, lock.owner(), statements)), callback));
        ledger.restartAll();

        for (Spend tap : taps) {
            List<PaymentHistory> found = ledger.call(callback -> ledger.client
                    .getMerchantQueries()
                    .findPayments(PaymentQuery.parseId(null, tap.id().toString()), callback));
            assertThat(found.getFirst().listDistinctEvents())
                    .map(PaymentEvent::kind)
                    .containsExactly(PaymentEvent.Kind.REVERSED, PaymentEvent.Kind.RETURNED);
        }
    }

    @Test
    void compactBundlesWaitUntilEveryMirrorIsUpgraded() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getMirror(2));
        ledger.restartAll();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 10);
        SigningKey merchant = ledger.keys.createKey();
        byte[] bundle = new CertificateBundle(List.of(ledger.certify(ledger.createSpend(lock, 1000, 10, merchant))))
                .encode(/* isCompact= */ true);
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        Consumer<Consumer<CallResult<Receipt>>> submission =
                callback -> client.submitBundle(ledger.getPartition(lock), bundle, callback);
        assertThat(ledger.tryCall(submission))
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        awaitNewestRules();
        List<Decision> decisions = ledger.call(submission).decisions();
        ledger.restartAll();

        assertThat(decisions).extracting(Decision::outcome).containsExactly(Outcome.SETTLED);
        assertThat(ledger.call(submission).decisions()).isEqualTo(decisions);
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void newRulesStartWhileOnlyTheMirrorsHaveTheOldBatches() throws IOException {
        loadDisks(1, true);
        SimulatedMachine oldPrimary = ledger.getPrimary(1);
        ledger.oldVersionMachines.add(oldPrimary);
        ledger.machines.forEach(ledger::start);
        ledger.awaitConfirmed(oldVersionHeader.header().height() + 100);
        Stream.of(0, 1, 2)
                .forEach(partition ->
                        ledger.getPrimary(partition).getSecondDisk().setAbsent(true));

        ledger.oldVersionMachines.clear();
        oldPrimary.kill();
        ledger.start(oldPrimary);
        awaitNewestRules();

        assertMigratedAmounts();
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void reversalsBeforeTheNewestRulesAreListedInPages() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getPrimary(ledger.getPartition(lock) == 1 ? 2 : 1));
        ledger.restartAll();
        List<Hash> expectedIds = new ArrayList<>(List.of(reversed.id()));
        for (int offset = 1000; offset < 1600; offset++) {
            expectedIds.add(voidSpend(offset));
        }
        assertThat(listEarlyReversals()).isEqualTo(expectedIds);

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        awaitNewestRules();
        voidSpend(1600);
        assertThat(listEarlyReversals()).isEqualTo(expectedIds);
    }

    /** A primary that returns to the first release cannot decode an operation of rules version 2 in its log. */
    @Test
    void newOperationsAreNotLoggedUnderTheOldRules() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getPrimary(1));
        ledger.machines.forEach(ledger::start);
        List<SignedOperation> operations = Stream.of(
                        new Operation.RegisterReversalKey(victim.getPublicKey()),
                        new Operation.SetMinBond(1),
                        new Operation.SetMinQuorumOverlap(5),
                        new Operation.RevokeReversalKey())
                .map(operation -> ledger.client.signOperation(operation, owner))
                .toList();
        ledger.<List<Decision>>call(callback -> ledger.client.submitOperations(operations, callback));

        String logHex = readLogHex(ledger.getPrimary(0).getDisk());
        assertThat(operations)
                .filteredOn(signed -> logHex.contains(HexFormat.of().formatHex(signed.encode())))
                .containsExactly(operations.getFirst());
    }

    /** Payments, reversals and refunds continue while nodes lose power around the activation. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void allPartitionsActivateAtOneHeightUnderCrashes(long seed) throws IOException {
        loadDisks(seed, true);
        ledger.machines.forEach(ledger::start);
        var random = ledger.simulation.getRandom();
        SigningKey merchant = ledger.keys.createKey();
        for (int step = 0; step < 30; step++) {
            SignedSpend payment = ledger.createSpend(lock, 1000 + 10L * step, 10, merchant);
            ledger.submit(ledger.certify(payment));
            SimulatedMachine machine = ledger.machines.get(random.nextInt(ledger.machines.size()));
            if (step % 4 == 0 && machine.isRunning()) {
                machine.losePower();
                ledger.start(machine);
            }
            ledger.simulation.runFor(Duration.ofMillis(random.nextInt(700)));
            Operation payback =
                    step % 2 == 0 ? new Operation.Reverse(payment.spend()) : new Operation.Refund(payment.spend(), 10);

            // A payment of the last batch of version 1 has no reserve, so its refund has to wait for its credit.
            while (ledger.submit(payback, merchant).outcome() == Outcome.INSUFFICIENT_FUNDS) {
                ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
            }
        }
        awaitNewestRules();

        assertThat(Stream.of(0, 1, 2)
                        .map(partition -> ledger.getPolicy(partition).rulesHeight())
                        .distinct())
                .hasSize(1);
        assertMigratedAmounts();
        assertThat(ledger.getAccount(merchant.getPublicKey())).isEqualTo(new AccountStatus(0, 0, null));
        ledger.destroyDisk(ledger.getPrimary(ledger.getPartition(lock)));
        ledger.start(ledger.getPrimary(ledger.getPartition(lock)));
        new ExportAudit(ledger).auditSpendDetails();
    }

    private Hash voidSpend(long offset) {
        Spend spend = ledger.createSpend(lock, offset, 1, victim).spend();
        assertThat(ledger.submit(new Operation.Reverse(spend), victim).outcome())
                .isEqualTo(Outcome.VOIDED);
        return spend.id();
    }

    private List<Hash> listEarlyReversals() {
        List<Hash> spendIds = new ArrayList<>();
        for (PageRequest next = EarlyReversalPage.FIRST_REQUEST; next != null; ) {
            PageRequest request = next;
            EarlyReversalPage page = ledger.call(
                    callback -> ledger.client.getEarlyReversals(ledger.getPartition(lock), request, callback));
            spendIds.addAll(page.spendIds());
            next = page.next();
        }
        return spendIds;
    }

    private void assertMigratedAmounts() {
        assertThat(ledger.getBondDetails(ledger.keys.committee.operators().get(2))
                        .payers())
                .containsExactly(
                        new BondDetails.Payer(firstTreasury.getPublicKey(), 180),
                        new BondDetails.Payer(secondTreasury.getPublicKey(), 60));
        assertThat(ledger.getBondDetails(joinedOperator.getPublicKey()).payers())
                .containsExactly(new BondDetails.Payer(secondTreasury.getPublicKey(), 20));
        assertThat(ledger.getSpendDetails(reversed).refunds()).isEqualTo(new SpendDetails.Refunds(50, 0, 250));
        assertThat(ledger.getSpendStatus(reversed).refundedAmount()).isEqualTo(50);
        assertThat(ledger.getClaimTotals(victim)).isEqualTo(new ClaimTotals(1, 100, 100, 0));
        assertThat(ledger.getClaimTotals(pendingVictim)).isEqualTo(new ClaimTotals(1, 60, 60, 0));
        assertThat(ledger.getSpendDetails(pendingClaim).bondPaidAmount()).isEqualTo(60);
    }

    @Test
    void version6StartsInAllPartitionsOnceTheLastMirrorIsUpgraded() {
        startOldLedger(2, 3, 5);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 6);
        assertThat(ledger.getPolicy(0).rulesVersion()).isEqualTo(5);

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        awaitNewestRules();
        ledger.restartAll();

        assertThat(Stream.of(0, 1, 2).map(ledger::getPolicy)).allMatch(policy -> policy.rulesVersion() == 6);
    }

    @Test
    void version6RestrictsTheOwnersOfEarlierOrdersAlikeInAllPartitions() {
        startOldLedger(2, 3, 5);
        SigningKey complianceKey = ledger.keys.createKey();
        ledger.apply(new Operation.SetComplianceKey(complianceKey.getPublicKey()), ledger.keys.issuerKey);
        List<SigningKey> owners = Stream.of(0, 1, 2).map(ledger::createOwnerKey).toList();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        ledger.fundLocks(owners, 100, 500);
        owners.forEach(key -> ledger.apply(new Operation.SetFrozen(key.getPublicKey(), true), complianceKey));
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        assertThat(ledger.readRestrictions(0)).isEmpty();

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        awaitNewestRules();
        ledger.restartAll();

        List<LockRestriction> restrictions = Stream.of(0, 1, 2)
                .flatMap(partition -> ledger.readRestrictions(partition).stream())
                .toList();
        assertThat(restrictions)
                .extracting(LockRestriction::owner)
                .isEqualTo(owners.stream().map(SigningKey::getPublicKey).toList());
        assertThat(restrictions)
                .extracting(LockRestriction::maxHeight)
                .containsOnly(restrictions.getFirst().maxHeight());
    }

    private void awaitNewestRules() {
        ledger.awaitConfirmed(ledger.getSealedHeight() + 6);
        assertThat(ledger.getPolicy(0).rulesVersion()).isEqualTo(6);
    }

    /** Starts a new ledger with the log that release 0.4.0 creates. */
    private void startVersion4Ledger() {
        startOldLedger(2, 3);
    }

    /** Starts a new ledger whose log schedules {@code rulesVersions}. One mirror keeps it from starting version 5 or 6. */
    private void startOldLedger(int... rulesVersions) {
        ledger = new SimulatedLedger(new TestNetwork(1, 5, 7), 1, 3, 1);
        ledger.machines.forEach(SimulatedMachine::kill);
        for (SimulatedMachine machine : ledger.machines) {
            List<byte[]> records = new ArrayList<>();
            records.add(Command.Genesis.of(ledger.directory, ledger.machines.indexOf(machine) / 2)
                    .encode());
            IntStream.of(rulesVersions).forEach(version -> records.add(new Command.ScheduleRules(version, 1).encode()));
            machine.replaceDisk(new SimulatedDisk());
            ledger.simulation.awaitCompletion(
                    onDurable -> MirroredLog.create(machine.boot().getStorage(), records, onDurable));
            machine.kill();
        }
        ledger.oldVersionMachines.add(ledger.getMirror(2));
        ledger.machines.forEach(ledger::start);
        ledger.awaitReady();
    }

    private void loadDisks(long seed, boolean hasSnapshots) throws IOException {
        ledger = new SimulatedLedger(new TestNetwork(1, 5, 7), seed, 3, 1, SimulatedLedger.createConfig(8, 777));
        try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
            ledger.loadDisks(archive, hasSnapshots);
            ByteReader expected =
                    new ByteReader(ledger.keys.networkId, Files.readAllBytes(archive.getPath("expected")));
            oldVersionHeader = SignedHeader.readFrom(expected);
            Lock storedLock = Lock.readFrom(expected);
            lock = new OwnedLock(owner, storedLock, storedLock.computeId(ledger.keys.networkId));
            reversed = Spend.readFrom(expected);
            settled = Spend.readFrom(expected);
            paidClaim = Spend.readFrom(expected);
            pendingClaim = Spend.readFrom(expected);
        }
        // The run that wrote the disks drew its keys from the same sequence.
        ledger.keys.random.setSeed(-seed);
    }

    private static String readLogHex(SimulatedDisk disk) throws IOException {
        StringBuilder hex = new StringBuilder();
        for (String fileName : disk.listFiles()) {
            if (fileName.endsWith(".log")) {
                DiskFile file = disk.open(fileName);
                ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize());
                file.read(0, bytes);
                hex.append(HexFormat.of().formatHex(bytes.array()));
            }
        }
        return hex.toString();
    }

    private static SigningKey createKey(int index) {
        return SigningKey.generate(new Random(1000 + index));
    }
}

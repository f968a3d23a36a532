package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * Starts rules version 3 on disks that commit e7ea293 wrote. Never regenerate them. They hold:
 *
 * <ul>
 *   <li>a merchant that replaced its key, and two payments of 10 that the replaced key reversed, before and after the snapshot;
 *   <li>a merchant whose key was revoked, with a settled payment of 700;
 *   <li>the revocation of a key that no account had registered.
 * </ul>
 */
class AcquirerActivationTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/released-ledger-2.zip");

    private final SigningKey owner = createKey(1);
    private final SigningKey merchant = createKey(2);
    private final SigningKey replacedKey = createKey(3);
    private final SigningKey currentKey = createKey(4);
    private final SigningKey revokedMerchant = createKey(5);
    private final SigningKey identityKey = createKey(8);
    private final SigningKey newKey = createKey(9);
    private final Operation registration =
            new Operation.RegisterAcquirer(identityKey.getPublicKey(), currentKey.getPublicKey());

    private SimulatedLedger ledger;
    private SignedHeader oldVersionHeader;
    private SimulatedLedger.OwnedLock lock;
    private Spend settled;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void accountsOfTheOldVersionAreBoundToTheirCurrentKeys(boolean hasSnapshots) throws IOException {
        loadDisks(1, hasSnapshots);
        ledger.restartAll();
        ledger.apply(registration, ledger.keys.issuerKey);
        ledger.restartAll();

        SealedBatch batch = ledger.call(
                callback -> ledger.client.getBatch(1, oldVersionHeader.header().height(), callback));
        assertThat(batch.header().header()).isEqualTo(oldVersionHeader.header());
        assertThat(ledger.getBalance(owner)).isEqualTo(20);
        assertThat(registerKey(merchant, replacedKey).outcome()).isEqualTo(Outcome.ALREADY_REGISTERED);
        SignedSpend tap = ledger.createSpend(lock, 1000, 90_000, merchant);
        assertThat(reverseSpend(tap.spend(), replacedKey)).isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(ledger.submit(ledger.certify(tap)).outcome()).isEqualTo(Outcome.SETTLED);

        assertThat(registerKey(revokedMerchant, currentKey).outcome()).isEqualTo(Outcome.APPLIED);
        ledger.apply(new Operation.RotateReversalKey(currentKey.getPublicKey(), newKey.getPublicKey()), identityKey);
        assertThat(Stream.of(settled, tap.spend()).map(spend -> reverseSpend(spend, newKey)))
                .containsOnly(Outcome.REFUND_DUE);
    }

    @Test
    void conversionOfTheHistoryFileSurvivesAPowerLossAtEveryStep() throws IOException {
        for (int operationCount = 0; operationCount < 45; operationCount++) {
            loadDisks(operationCount, true);
            SimulatedMachine primary = ledger.getPrimary(ledger.getPartition(lock));
            primary.losePowerAfterDiskOperations(operationCount);
            ledger.machines.forEach(ledger::start);
            ledger.simulation.runUntil(() -> !primary.isRunning(), Duration.ofMinutes(1));
            ledger.start(primary);
            ledger.simulation.runUntil(
                    () -> {
                        assertThat(primary.getDisk().getFileSize(SimulatedLedger.SNAPSHOT_FILE))
                                .as("a replay from genesis empties the snapshot")
                                .isGreaterThan(1000);
                        return ledger.isReady(primary);
                    },
                    Duration.ofMinutes(1));

            assertThat(primary.getDisk().listFiles()).doesNotContain("ledger-history");
            ledger.awaitConfirmed(ledger.getSealedHeight() + 4);
            new ExportAudit(ledger).auditSpendDetails();
            assertThat(ledger.getBalance(owner)).isEqualTo(20);
        }
    }

    /** A replay derives other bytes than the conversion has written, so its blocks must not fill a gap. */
    @Test
    void gapInConvertedHistoryIsLeftToARestart() throws IOException {
        loadDisks(1, true);
        ledger.restartAll();
        ledger.simulation.runFor(Duration.ofSeconds(70));
        for (SimulatedMachine machine : List.of(ledger.getPrimary(0), ledger.getMirror(0))) {
            machine.getSecondDisk().delete(machine.getSecondDisk().listFiles().getFirst());
        }
        ledger.simulation.runFor(Duration.ofSeconds(70));
        assertThat(ledger.getNode(ledger.getPrimary(0))
                        .getStatus()
                        .get("storage_errors")
                        .toString())
                .contains("no node can read", "HISTORY");

        ledger.getPrimary(0).kill();
        ledger.start(ledger.getPrimary(0));
        ledger.awaitReady();
        new ExportAudit(ledger).auditSpendDetails();
    }

    @Test
    void registrationOfAnAcquirerIsRetryableUntilEveryPrimaryIsUpgraded() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getPrimary(2));
        ledger.restartAll();
        SignedOperation signed = ledger.client.signOperation(registration, ledger.keys.issuerKey);

        assertThat(ledger.<Decision>tryCall(callback -> ledger.client.submitOperation(signed, callback)))
                .matches(result -> result instanceof CallResult.Failure<Decision> failure
                        && failure.code().isRetryable());
        assertThat(ledger.getPolicy(0).rulesVersion()).isEqualTo(2);

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        assertThat(ledger.submit(signed).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void releasesAndTheirEvidenceAreRetryableUntilEveryPrimaryIsUpgraded() throws IOException {
        loadDisks(1, true);
        ledger.oldVersionMachines.add(ledger.getPrimary((ledger.getPartition(lock) % 2) + 1));
        ledger.restartAll();
        SignedSpend renewal = ledger.createSpend(
                owner, new Payee.NewLock(ledger.createTerms(lock.owner(), 500)), lock.range(1000, 10));
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .map(key -> Statement.sign(
                        ledger.keys.networkId,
                        lock.range(1000, 10),
                        List.of(new Statement.Entry(1000, 1010, Statement.RELEASED)),
                        key))
                .toList();
        Evidence evidence =
                Evidence.extract(ledger.certify(renewal), statements).getFirst();
        List<Consumer<Consumer<CallResult<Decision>>>> calls = List.of(
                callback -> ledger.client.submitReleases(
                        List.of(new CoinRelease(0, lock.owner(), statements)),
                        result -> callback.accept(result.map(List::getFirst))),
                callback -> ledger.client.submitEvidence(evidence, callback),
                callback -> ledger.client.submitOperation(
                        ledger.client.signOperation(new Operation.Reverse(renewal.spend()), owner), callback));

        assertThat(calls)
                .allMatch(call -> ledger.tryCall(call) instanceof CallResult.Failure<Decision> failure
                        && failure.code() == ErrorCode.UNAVAILABLE);

        ledger.oldVersionMachines.clear();
        ledger.restartAll();
        assertThat(calls).noneMatch(call -> ledger.call(call).outcome().isRefusal());
    }

    /** A lost call keeps each batch unfinished for some seconds after partition 0 has opened the next. */
    @Test
    void partitionsAgreeOnAKeyThatIsReplacedAroundTheActivation() throws IOException {
        loadDisks(1, true);
        Set<String> droppedRequests = new HashSet<>();
        ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && message.request().method().name().equals("ledger.finish_batch")
                        && droppedRequests.add(message.destination()
                                + Arrays.toString(message.request().body())));
        ledger.restartAll();
        // Each account registers twice, so that one of them does so on both sides of the activation.
        Map<PublicKey, PublicKey> keysByAccount = new LinkedHashMap<>();
        for (int step = 0; step < 200; step++) {

            for (int index = step; index <= step + 1; index++) {
                SigningKey account = createKey(100 + index);
                SigningKey key = createKey(1000 + step + index);
                if (registerKey(account, key).outcome() == Outcome.APPLIED) {
                    keysByAccount.put(account.getPublicKey(), key.getPublicKey());
                }
            }
            ledger.simulation.runFor(Duration.ofMillis(200));
        }

        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        assertThat(ledger.getPolicy(0).rulesVersion()).isEqualTo(6);
        keysByAccount.forEach((account, key) -> {
            var query = new ReversalKeyQuery(key, null, 8);
            assertThat(Stream.of(0, 1, 2)
                            .map(partition -> ledger.<ReversalKeyPage>call(callback ->
                                            ledger.client.getReversalKeyAccounts(partition, query, callback))
                                    .accounts()))
                    .containsOnly(List.of(account));
        });
    }

    private Decision registerKey(SigningKey account, SigningKey key) {
        return ledger.submit(new Operation.RegisterReversalKey(key.getPublicKey()), account);
    }

    private Outcome reverseSpend(Spend spend, SigningKey signer) {
        return ledger.submit(new Operation.Reverse(spend), signer).outcome();
    }

    private void loadDisks(long seed, boolean hasSnapshots) throws IOException {
        ledger = new SimulatedLedger(new TestNetwork(1), seed, 3, 1);
        try (FileSystem archive = FileSystems.newFileSystem(ARCHIVE)) {
            ledger.loadDisks(archive, hasSnapshots);
            var expected = new ByteReader(ledger.keys.networkId, Files.readAllBytes(archive.getPath("expected")));
            oldVersionHeader = SignedHeader.readFrom(expected);
            Lock storedLock = Lock.readFrom(expected);
            lock = new SimulatedLedger.OwnedLock(owner, storedLock, storedLock.computeId(ledger.keys.networkId));
            settled = Spend.readFrom(expected);
        }
    }

    private static SigningKey createKey(int index) {
        return SigningKey.generate(new Random(2000 + index));
    }
}

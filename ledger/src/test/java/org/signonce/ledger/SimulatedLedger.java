package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.DiskFile;

/** A mirrored, partitioned ledger in the simulator, with a client and blocking helpers. */
final class SimulatedLedger {
    static final long INTERVAL_MILLIS = 1000;
    static final Duration INTERVAL = Duration.ofMillis(INTERVAL_MILLIS);
    static final int CLAIM_WINDOW_BATCHES = 3;
    static final int LOCK_LIFETIME_BATCHES = 1000;
    static final long DISTANT_HEIGHT = 2 * LOCK_LIFETIME_BATCHES;

    static final String SNAPSHOT_FILE = "ledger-state.snapshot";
    static final int LOCAL_HISTORY_BYTES = 4096;
    static final int ARCHIVE_FILE_BYTES = 8192;
    static final int REVERSAL_WINDOW_BATCHES = 8;
    static final int ACCEPT_MARGIN_BATCHES = 100;

    /** A lock and its owner's key. */
    record OwnedLock(SigningKey ownerKey, Lock lock, Hash id) {
        PublicKey owner() {
            return lock.owner();
        }

        Input range(long offset, long amount) {
            return new Input(id, offset, amount);
        }
    }

    final TestNetwork keys;
    final NetworkParameters parameters;
    final NetworkDirectory directory;
    final Simulation simulation;
    final Environment clientEnvironment;
    final LedgerClient client;

    /** Calls the ledger as a gateway of the network directory. */
    final LedgerClient acquirerClient;

    LedgerConfig config;

    /** The nodes read it at their next start. */
    List<NetworkDirectory.Operator> operators = List.of();

    /** From their next start, these nodes serve only the methods of the previous release. */
    final Set<SimulatedMachine> oldVersionMachines = new HashSet<>();

    final List<SimulatedMachine> machines = new ArrayList<>();
    private final Map<SimulatedMachine, LedgerNode> nodes = new HashMap<>();

    SimulatedLedger() {
        this(new TestNetwork(1), 1, 3, 1);
    }

    SimulatedLedger(TestNetwork keys, long seed, int partitionCount, int confirmationDepth) {
        this(keys, seed, partitionCount, confirmationDepth, createConfig(REVERSAL_WINDOW_BATCHES, 0));
    }

    SimulatedLedger(TestNetwork keys, long seed, int partitionCount, int confirmationDepth, LedgerConfig config) {
        this.keys = keys;
        this.config = config;
        Endpoint gateway = new Endpoint("acquirer", "gateway", 7000);
        parameters = new NetworkParameters(
                keys.networkId,
                keys.ledgerKey.getPublicKey(),
                keys.issuerKey.getPublicKey(),
                Simulation.START_WALL_MILLIS,
                INTERVAL_MILLIS,
                confirmationDepth,
                ACCEPT_MARGIN_BATCHES * INTERVAL_MILLIS,
                LOCK_LIFETIME_BATCHES * INTERVAL_MILLIS);
        List<NetworkDirectory.LedgerPartition> partitions = IntStream.range(0, partitionCount)
                .mapToObj(index -> new NetworkDirectory.LedgerPartition(
                        new Endpoint("ledger", "primary-" + index, 7000),
                        new Endpoint("ledger", "mirror-" + index, 7000)))
                .toList();
        directory = new NetworkDirectory(
                parameters,
                List.of(),
                List.of(),
                List.of(keys.committee),
                partitions,
                List.of(new NetworkDirectory.GatewayGroup(List.of(gateway))),
                List.of());
        simulation = new Simulation(seed, keys.networkId);
        for (NetworkDirectory.LedgerPartition partition : partitions) {
            machines.add(simulation.addMachine(partition.primary()));
            machines.add(simulation.addMachine(partition.mirror()));
        }
        for (SimulatedMachine machine : machines) {
            simulation.awaitCompletion(onDurable ->
                    LedgerNode.initialize(machine.boot().getStorage(), directory, machine.getEndpoint(), onDurable));
            machine.kill();
        }
        machines.forEach(this::start);
        clientEnvironment = simulation.addClientMachine("client").boot();
        client = new LedgerClient(clientEnvironment, directory);
        acquirerClient = new LedgerClient(simulation.addMachine(gateway).boot(), directory);
        awaitReady();
    }

    /** Frequent snapshots and early archiving exercise the paths that production reaches only after hours. */
    static LedgerConfig createConfig(int reversalWindowBatches, long genesisMinBond) {
        return new LedgerConfig(
                CLAIM_WINDOW_BATCHES * INTERVAL_MILLIS,
                1 << 20,
                4096,
                0,
                reversalWindowBatches * INTERVAL_MILLIS,
                genesisMinBond,
                null,
                "archive",
                LOCAL_HISTORY_BYTES,
                ARCHIVE_FILE_BYTES,
                0);
    }

    SimulatedMachine getPrimary(int partition) {
        return machines.get(2 * partition);
    }

    SimulatedMachine getMirror(int partition) {
        return machines.get(2 * partition + 1);
    }

    LedgerNode getNode(SimulatedMachine machine) {
        return nodes.get(machine);
    }

    void start(SimulatedMachine machine) {
        nodes.remove(machine);
        machine.boot(environment -> {
            LedgerNode node = new LedgerNode(
                    oldVersionMachines.contains(machine)
                            ? OldVersionMethods.restrictEnvironment(environment)
                            : environment,
                    config,
                    new NetworkDirectory(
                            parameters,
                            List.of(),
                            operators,
                            directory.committees(),
                            directory.ledgerPartitions(),
                            directory.gatewayGroups(),
                            List.of()),
                    keys.ledgerKey,
                    machine.getEndpoint());
            nodes.put(machine, node);
            node.start();
        });
    }

    /** Stops {@code machine} and gives it an empty disk, initialized as a replacement. */
    void destroyDisk(SimulatedMachine machine) {
        machine.losePower();
        machine.replaceDisk(new SimulatedDisk());
        simulation.awaitCompletion(
                onDurable -> LedgerNode.initializeReplacement(machine.boot().getStorage(), onDurable));
        machine.kill();
    }

    /** Stops every node, and gives it the disk that {@code archive} holds under its host name. */
    void loadDisks(FileSystem archive, boolean hasSnapshots) throws IOException {
        for (SimulatedMachine machine : machines) {
            machine.losePower();
            machine.replaceDisk(readDisk(archive.getPath(machine.getEndpoint().host()), hasSnapshots));
        }
    }

    private static SimulatedDisk readDisk(Path directory, boolean hasSnapshots) throws IOException {
        SimulatedDisk disk = new SimulatedDisk();
        try (Stream<Path> paths = Files.list(directory)) {
            for (Path path : paths.sorted().toList()) {
                String fileName = path.getFileName().toString();
                if (hasSnapshots || !fileName.equals(SNAPSHOT_FILE)) {
                    DiskFile file = disk.open(fileName);
                    file.write(0, ByteBuffer.wrap(Files.readAllBytes(path)));
                    file.sync();
                }
            }
        }
        disk.syncDirectory();
        return disk;
    }

    boolean isReady(SimulatedMachine machine) {
        return machine.isRunning()
                && nodes.containsKey(machine)
                && nodes.get(machine).isReady();
    }

    void awaitReady() {
        simulation.runUntil(() -> machines.stream().allMatch(this::isReady), Duration.ofMinutes(2));
    }

    <R> CallResult<R> tryCall(Consumer<Consumer<CallResult<R>>> call) {
        return simulation.await(call);
    }

    <R> R call(Consumer<Consumer<CallResult<R>>> call) {
        return tryCall(call).getOrThrow();
    }

    Decision submit(SignedOperation operation) {
        return call(callback -> client.submitOperation(operation, callback));
    }

    Decision submit(Operation operation, SigningKey signerKey) {
        return submit(client.signOperation(operation, signerKey));
    }

    /** Requires that {@code operation} is applied, and returns its height once every partition has confirmed that. */
    long apply(Operation operation, SigningKey signerKey) {
        Decision decision = submit(operation, signerKey);
        assertThat(decision.outcome()).isEqualTo(Outcome.APPLIED);
        awaitConfirmed(decision.height());
        return decision.height();
    }

    Decision submit(Certificate certificate) {
        return submit(List.of(certificate)).getFirst();
    }

    List<Decision> submit(List<Certificate> certificates) {
        return call(callback -> client.submitCertificates(certificates, callback));
    }

    Decision submitAsAcquirer(Operation operation, SigningKey signerKey) {
        return call(callback -> acquirerClient.submitOperation(client.signOperation(operation, signerKey), callback));
    }

    Decision submitAsAcquirer(Certificate certificate) {
        return this.<List<Decision>>call(callback -> acquirerClient.submitCertificates(List.of(certificate), callback))
                .getFirst();
    }

    /** Posts a bond from a new account, waits until it is credited, and returns that account's key. */
    SigningKey postBond(PublicKey operator, long amount) {
        SigningKey payerKey = createAccount(amount);
        Decision decision = submit(new Operation.PostBond(operator, amount), payerKey);
        assertThat(decision.outcome()).isEqualTo(Outcome.APPLIED);
        awaitConfirmed(decision.height());
        return payerKey;
    }

    /** Restarts every node, so that the primaries load their snapshots and replay the rest of their logs. */
    void restartAll() {
        machines.forEach(SimulatedMachine::losePower);
        List<Long> initialSizes =
                machines.stream().map(SimulatedLedger::getSnapshotBytes).toList();
        machines.forEach(this::start);
        awaitReady();
        for (int index = 0; index < machines.size(); index++) {
            assertThat(getSnapshotBytes(machines.get(index)))
                    .as("a primary empties a snapshot that it cannot load")
                    .isGreaterThanOrEqualTo(initialSizes.get(index) / 2);
        }
    }

    private static long getSnapshotBytes(SimulatedMachine machine) {
        SimulatedDisk disk = machine.getDisk();
        try {
            return disk.exists(SNAPSHOT_FILE) ? disk.open(SNAPSHOT_FILE).getSize() : 0;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    SigningKey createAccount(long balance) {
        SigningKey key = keys.createKey();
        assertThat(submit(new Operation.Issue(key.getPublicKey(), balance), keys.issuerKey)
                        .outcome())
                .isEqualTo(Outcome.APPLIED);
        return key;
    }

    LockTerms createTerms(PublicKey owner, long fallbackHeight) {
        return new LockTerms(owner, 0, parameters.getBatchTimeMillis(fallbackHeight));
    }

    OwnedLock fundLock(long amount) {
        return fundLocks(List.of(keys.createKey()), amount, DISTANT_HEIGHT).getFirst();
    }

    /** Creates one lock per key and waits until they are confirmed. */
    List<OwnedLock> fundLocks(List<SigningKey> ownerKeys, long amount, long fallbackHeight) {
        SigningKey payerKey = createAccount(amount * ownerKeys.size());
        List<OwnedLock> locks = new ArrayList<>();
        for (int first = 0; first < ownerKeys.size(); first += Operation.FundLocks.MAX_LOCKS) {
            List<LockOrder> orders = ownerKeys.stream()
                    .skip(first)
                    .limit(Operation.FundLocks.MAX_LOCKS)
                    .map(key -> new LockOrder(createTerms(key.getPublicKey(), fallbackHeight), amount))
                    .toList();
            SignedOperation funding = client.signOperation(new Operation.FundLocks(orders), payerKey);
            assertThat(submit(funding).outcome()).isEqualTo(Outcome.APPLIED);
            for (Lock lock : funding.getFundedLocks(keys.networkId)) {
                locks.add(new OwnedLock(ownerKeys.get(locks.size()), lock, lock.computeId(keys.networkId)));
            }
        }
        awaitConfirmed(getSealedHeight() + 2);
        return locks;
    }

    SignedSpend createSpend(SigningKey ownerKey, Payee payee, Input... inputs) {
        List<Input> sorted =
                Stream.of(inputs).sorted(Comparator.comparing(Input::lockId)).toList();
        return new Spend(
                        keys.networkId,
                        ownerKey.getPublicKey(),
                        0,
                        sorted,
                        payee,
                        PaymentId.createRandom(1, keys.random))
                .sign(ownerKey);
    }

    SignedSpend createSpend(OwnedLock lock, long offset, long amount, SigningKey payeeKey) {
        return createSpend(lock.ownerKey(), new Payee.Account(payeeKey.getPublicKey()), lock.range(offset, amount));
    }

    SignedSpend createHold(OwnedLock lock, long offset, long amount, SigningKey payeeKey, int seconds) {
        return new Spend(
                        keys.networkId,
                        lock.owner(),
                        0,
                        List.of(lock.range(offset, amount)),
                        new Payee.Account(payeeKey.getPublicKey()),
                        PaymentId.createRandom(1, keys.random).toHoldId(seconds))
                .sign(lock.ownerKey());
    }

    /** Submits {@code captures} to the partition of the first. */
    List<Decision> submitCaptures(List<Capture> captures, SigningKey signerKey) {
        int partition =
                client.getRouting().getSpendPartition(captures.getFirst().getHold());
        byte[] submission =
                Endorsement.signCaptures(keys.networkId, captures, signerKey).encode();
        return call(callback -> client.submitCaptures(partition, submission, callback));
    }

    /** Certifies {@code spend} with the votes of the given members, or of the first quorum if there are none. */
    Certificate certify(SignedSpend spend, int... memberIndexes) {
        IntStream members = memberIndexes.length == 0
                ? IntStream.range(0, keys.committee.threshold())
                : IntStream.of(memberIndexes);
        return new Certificate(
                spend,
                members.mapToObj(index -> Vote.sign(keys.networkId, spend.id(), keys.operatorKeys.get(index)))
                        .toList());
    }

    long getSealedHeight() {
        return this.<PartitionStatus>call(callback -> client.getStatus(0, callback))
                .getSealedHeight();
    }

    /** Waits until every partition knows that batch {@code height} is confirmed. */
    void awaitConfirmed(long height) {
        for (int partition = 0; partition < directory.ledgerPartitions().size(); partition++) {
            int index = partition;
            this.<PartitionStatus>call(callback -> client.awaitConfirmed(index, height, callback));
        }
    }

    AccountStatus getAccount(PublicKey account) {
        return call(callback -> client.getAccount(account, callback));
    }

    List<MovementReader.Item> readAllMovements(MovementReader reader) {
        List<MovementReader.Item> items = new ArrayList<>();
        List<MovementReader.Item> page;
        do {
            page = call(reader::readMovements);
        } while (items.addAll(page));
        return items;
    }

    long getBalance(SigningKey key) {
        return getAccount(key.getPublicKey()).balance();
    }

    LockStatus getLock(Lock lock) {
        return call(
                callback -> client.getLock(lock.committeeId(), lock.owner(), lock.computeId(keys.networkId), callback));
    }

    Funds getFunds(SigningKey ownerKey) {
        return call(
                callback -> client.watchFunds(new FundsQuery(0, ownerKey.getPublicKey(), List.of(), 0, 0), callback));
    }

    /** Returns a new key whose locks are in {@code partition}. */
    SigningKey createOwnerKey(int partition) {
        return Stream.generate(keys::createKey)
                .filter(key -> client.getRouting().getLockPartition(0, key.getPublicKey()) == partition)
                .findFirst()
                .orElseThrow();
    }

    SpendStatus getSpendStatus(Spend spend) {
        return call(callback -> client.getSpendStatus(spend, callback));
    }

    SpendDetails getSpendDetails(Spend spend) {
        return call(callback -> client.getSpendDetails(spend, callback));
    }

    AccountDetails getAccountDetails(SigningKey key) {
        return call(callback -> client.getAccountDetails(key.getPublicKey(), callback));
    }

    BondDetails getBondDetails(PublicKey operator) {
        return call(callback -> client.getBondDetails(operator, callback));
    }

    ClaimTotals getClaimTotals(SigningKey payeeKey) {
        return call(callback -> client.getClaimTotals(payeeKey.getPublicKey(), callback));
    }

    NetworkPolicy getPolicy(int partition) {
        return call(callback -> client.getPolicy(partition, callback));
    }

    /** Returns the first page of restrictions that a member of the committee gets. */
    List<LockRestriction> readRestrictions(int partition) {
        var query = new SettlementFeedQuery(keys.committee.operators().getFirst(), KeyRange.ALL, 0);
        RestrictionPage page = call(callback -> clientEnvironment
                .getNetwork()
                .call(
                        getPrimary(partition).getEndpoint(),
                        OwnerMethods.READ_RESTRICTIONS,
                        query,
                        Duration.ofSeconds(5),
                        callback));
        return page.entries().stream().map(RestrictionPage.Entry::restriction).toList();
    }

    /** Returns the movements of an account, newest first. */
    List<AccountMovement> getMovements(SigningKey key) {
        var start = MovementReader.Position.createEndOfBatch(Integer.MAX_VALUE);
        return readAllMovements(new MovementReader(client, key.getPublicKey(), start, 0, 16)).stream()
                .map(MovementReader.Item::movement)
                .toList();
    }

    int getPartition(OwnedLock lock) {
        return client.getRouting().getLockPartition(0, lock.owner());
    }
}

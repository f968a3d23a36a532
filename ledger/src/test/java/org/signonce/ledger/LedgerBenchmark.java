package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.tls.CertificateAuthority;

/**
 * Times one mirrored partition on real disks and TLS, without guarantors or gateways: funding, settlement, restart,
 * repair and a mass expiry. It is a program, not a test; journal/decisions/ledger-storage.md has the command.
 *
 * <p>Arguments: a new directory, the lock count, certificates per second, seconds, and the percentage of the traffic
 * that comes from one wallet. {@code -DbundleSize=N} sets the certificates per submission, {@code -Dthreshold=K} and {@code
 * -DcommitteeSize=N} the committee, and {@code
 * -DsettlementOnly=true} skips the later phases. With {@code -Dages=true}, the only other argument is the lock count of one round,
 * and it compares a round after one earlier round with a round after a hundred.
 *
 * <p>{@code -DfailedPercent=P} reverses that share of the bundles first, and makes the queries of their return. {@code
 * -DlookupRate=N} and {@code -DproofRate=N} ask about that many locks a second, without waiting for the answers.
 * {@code -Dholds=true} makes every spend a hold, and captures a part of it after its receipt.
 */
public final class LedgerBenchmark {
    private static final long INTERVAL_MILLIS = 5000;
    private static final long LOCK_AMOUNT = 1L << 32;
    private static final int OWNER_COUNT = 1 << 15;
    private static final int MAX_ACTIVE_LOCKS = 1 << 20;
    static final int BUNDLE_SIZE = Integer.getInteger("bundleSize", 256);

    private static final boolean IS_HOLDS = Boolean.getBoolean("holds");
    private static final int MERCHANT_COUNT = 14_000;
    private static final int FAILED_PERCENT = Integer.getInteger("failedPercent", 0);

    final TestNetwork keys =
            new TestNetwork(1, Integer.getInteger("threshold", 3), Integer.getInteger("committeeSize", 5));
    private final CertificateAuthority authority = CertificateAuthority.generate("ledger");
    private final List<SigningKey> owners =
            Stream.generate(keys::createKey).limit(OWNER_COUNT).toList();
    final SigningKey reversalKey = keys.createKey();
    final List<Hash> activeLockIds = new ArrayList<>();
    private final Path root;
    private final NetworkDirectory directory;
    final ProductionEnvironment clientEnvironment;
    final LedgerClient client;

    LedgerBenchmark(Path root) throws IOException {
        this.root = Files.createDirectory(root);
        owners.parallelStream().forEach(SigningKey::getPublicKey);
        NetworkParameters parameters = new NetworkParameters(
                keys.networkId,
                keys.ledgerKey.getPublicKey(),
                keys.issuerKey.getPublicKey(),
                System.currentTimeMillis(),
                INTERVAL_MILLIS,
                1,
                60_000,
                NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS);
        directory = new NetworkDirectory(
                parameters,
                List.of(new NetworkDirectory.Organization("ledger", authority.getCertificatePem())),
                List.of(),
                List.of(keys.committee),
                List.of(new NetworkDirectory.LedgerPartition(findFreeEndpoint(), findFreeEndpoint())),
                List.of(new NetworkDirectory.GatewayGroup(List.of(findFreeEndpoint()))),
                List.of());
        // With the certificate of a gateway's organization, its bundles are verified in groups of any size.
        clientEnvironment = ProductionEnvironment.builder("client", directory)
                .setIdentity(authority.issue("client"))
                .build();
        client = new LedgerClient(clientEnvironment, directory, Duration.ofMinutes(10));
    }

    public static void main(String[] arguments) throws Exception {
        if (Boolean.getBoolean("ages")) {
            compareAges(Files.createDirectory(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
            return;
        }
        new LedgerBenchmark(Path.of(arguments[0]))
                .run(
                        Integer.parseInt(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]),
                        Integer.parseInt(arguments[4]));
    }

    private static void compareAges(Path root, int lockCount) throws IOException {
        LedgerBenchmark old = new LedgerBenchmark(root.resolve("old"));
        old.startPair();
        for (int round = 1; round <= 100; round++) {
            old.useUpLocks("filling, round " + round, lockCount);
        }
        for (int repetition = 0; repetition < 5; repetition++) {
            LedgerBenchmark young = new LedgerBenchmark(root.resolve("young-" + repetition));
            young.startPair();
            young.useUpLocks("filling", lockCount);
            young.useUpLocks("after 1 round", lockCount);
            old.useUpLocks("after 100 rounds", lockCount);
        }
    }

    /** Funds each lock with an operation of its own, and spends it in five fares. */
    private void useUpLocks(String name, int lockCount) {
        submit(List.of(sign(new Operation.Issue(keys.issuerKey.getPublicKey(), lockCount * 1400L), keys.issuerKey)));
        long fallbackTimeMillis =
                System.currentTimeMillis() + directory.parameters().lockLifetimeMillis();
        List<SignedOperation> fundings = IntStream.range(0, lockCount)
                .parallel()
                .mapToObj(index ->
                        new LockOrder(new LockTerms(getOwner(index).getPublicKey(), 0, fallbackTimeMillis), 1400))
                .map(order -> sign(new Operation.FundLocks(List.of(order)), keys.issuerKey))
                .toList();
        activeLockIds.clear();
        fundings.forEach(funding -> activeLockIds.add(
                funding.getFundedLocks(keys.networkId).getFirst().computeId(keys.networkId)));
        List<byte[]> bundles = IntStream.range(0, 5 * lockCount / BUNDLE_SIZE)
                .parallel()
                .mapToObj(bundle -> {
                    int[] fares = IntStream.range(bundle * BUNDLE_SIZE, (bundle + 1) * BUNDLE_SIZE)
                            .toArray();
                    return createBundle(
                                    IntStream.of(fares)
                                            .map(fare -> fare % lockCount)
                                            .toArray(),
                                    IntStream.of(fares)
                                            .mapToLong(fare -> 280L * (fare / lockCount))
                                            .toArray())
                            .encode(/* isCompact= */ true);
                })
                .toList();
        Phase phase = new Phase();
        long height = submit(fundings);
        phase.report(name + ", funding", lockCount);
        awaitSealed(height);
        phase = new Phase();
        for (List<byte[]> window :
                bundles.stream().gather(Gatherers.windowFixed(50)).toList()) {
            window.stream()
                    .map(bundle -> clientEnvironment.<CallResult<Receipt>>submit(
                            callback -> client.submitBundle(0, bundle, callback)))
                    .toList()
                    .forEach(receipt -> assertThat(receipt.join().getOrThrow().decisions())
                            .allMatch(decision -> decision.outcome() == Outcome.SETTLED));
        }
        phase.report(name + ", settlement", 5L * lockCount);
    }

    /** Returns the primary. */
    private ProductionEnvironment startPair() {
        NetworkDirectory.LedgerPartition endpoints =
                directory.ledgerPartitions().getFirst();
        startNode(
                "mirror",
                endpoints.mirror(),
                (storage, onDurable) -> LedgerNode.initialize(storage, directory, endpoints.mirror(), onDurable));
        return startNode(
                "primary",
                endpoints.primary(),
                (storage, onDurable) -> LedgerNode.initialize(storage, directory, endpoints.primary(), onDurable));
    }

    /** Returns the primary, with {@code lockCount} locks and the merchants of {@link #reversalKey}. */
    ProductionEnvironment startFundedPair(int lockCount) {
        ProductionEnvironment primary = startPair();
        Phase phase = new Phase();
        fundLocks(lockCount, System.currentTimeMillis() + directory.parameters().lockLifetimeMillis());
        phase.report("funding", lockCount);
        submit(owners.stream()
                .limit(MERCHANT_COUNT)
                .map(merchant -> sign(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant))
                .toList());
        awaitSealed(getSealedHeight() + 2);
        return primary;
    }

    private void run(int lockCount, int rate, int seconds, int hotPercent) throws IOException, InterruptedException {
        NetworkDirectory.LedgerPartition endpoints =
                directory.ledgerPartitions().getFirst();
        ProductionEnvironment primary = startFundedPair(lockCount);
        startQueries();
        long[] offsets = new long[activeLockIds.size()];
        for (int roundSeconds : List.of(10, seconds / 2, seconds / 2)) {
            settle(rate, roundSeconds, hotPercent, offsets);
        }
        if (Boolean.getBoolean("settlementOnly")) {
            return;
        }
        primary.close();
        Phase phase = new Phase();
        primary = startNode("primary", endpoints.primary(), (_, onDurable) -> onDurable.run());
        getSealedHeight();
        phase.report("restart", 1);
        expireLocks(Math.min(lockCount, MAX_ACTIVE_LOCKS));
        primary.close();
        try (Stream<Path> paths = Files.walk(root.resolve("primary"))) {
            for (Path path : paths.skip(1).toList().reversed()) {
                Files.delete(path);
            }
        }
        phase = new Phase();
        startNode("primary", endpoints.primary(), LedgerNode::initializeReplacement);
        getSealedHeight();
        phase.report("repair of an empty primary", 1);
    }

    private ProductionEnvironment startNode(String name, Endpoint endpoint, BiConsumer<Storage, Runnable> initializer) {
        ProductionEnvironment environment = ProductionEnvironment.builder(name, directory)
                .setIdentity(authority.issue(name))
                .createDataDirectory(root.resolve(name))
                .setPeerThreadCount(Integer.getInteger("peerThreads", 0))
                .exitOnHalt()
                .build();
        environment.await(callback -> initializer.accept(environment.getStorage(), () -> callback.accept(true)));
        environment.runOnLoop(
                new LedgerNode(environment, LedgerConfig.createDefault(), directory, keys.ledgerKey, endpoint)::start);
        environment.listen(endpoint.host(), endpoint.port());
        return environment;
    }

    /** The first locks belong to real keys and are spent later; the others have random owners. */
    private void fundLocks(int lockCount, long fallbackTimeMillis) {
        activeLockIds.clear();
        submit(List.of(
                sign(new Operation.Issue(keys.issuerKey.getPublicKey(), lockCount * LOCK_AMOUNT), keys.issuerKey)));
        SplittableRandom random = new SplittableRandom(1);
        long height = 0;
        List<SignedOperation> operations = new ArrayList<>();
        for (int first = 0; first < lockCount; first += Operation.FundLocks.MAX_LOCKS) {
            List<LockOrder> orders = IntStream.range(first, Math.min(lockCount, first + Operation.FundLocks.MAX_LOCKS))
                    .mapToObj(index -> index < MAX_ACTIVE_LOCKS
                            ? getOwner(index).getPublicKey()
                            : new PublicKey(Hash.createRandom(random)))
                    .map(owner -> new LockOrder(new LockTerms(owner, 0, fallbackTimeMillis), LOCK_AMOUNT))
                    .toList();
            operations.add(sign(new Operation.FundLocks(orders), keys.issuerKey));
            if (first < MAX_ACTIVE_LOCKS) {
                operations
                        .getLast()
                        .getFundedLocks(keys.networkId)
                        .forEach(lock -> activeLockIds.add(lock.computeId(keys.networkId)));
            }
            if (operations.size() == 64 || first + orders.size() == lockCount) {
                height = submit(operations);
                operations.clear();
            }
        }
        awaitSealed(height);
    }

    private void startQueries() {
        List<Hash> lockIds = List.copyOf(activeLockIds);
        var queryClient = new LedgerClient(clientEnvironment, directory, Duration.ZERO);
        long[] partitionKeys = owners.stream()
                .mapToLong(owner -> PartitionKey.compute(keys.networkId, 0, owner.getPublicKey()))
                .toArray();
        repeatQuery(
                Integer.getInteger("lookupRate", 0),
                lockIds.size(),
                indexes -> queryClient.getSpentRanges(
                        indexes.mapToObj(index -> new LockReference(
                                        partitionKeys[index % OWNER_COUNT],
                                        lockIds.get(index).word0(),
                                        lockIds.get(index).word1()))
                                .toList(),
                        _ -> {}));
        repeatQuery(
                Integer.getInteger("proofRate", 0),
                lockIds.size(),
                indexes ->
                        queryClient.proveLocks(0, indexes.mapToObj(lockIds::get).toList(), _ -> {}));
    }

    /** Passes {@code query} the indexes of random locks, {@code lockRate} of them a second. */
    private void repeatQuery(int lockRate, int indexLimit, Consumer<IntStream> query) {
        if (lockRate > 0) {
            int lockCount = LedgerMethods.MAX_LOCK_REFERENCES;
            clientEnvironment.execute(() ->
                    clientEnvironment.schedule(Duration.ofSeconds(lockCount).dividedBy(lockRate), () -> {
                        repeatQuery(lockRate, indexLimit, query);
                        query.accept(clientEnvironment.getRandom().ints(lockCount, 0, indexLimit));
                    }));
        }
    }

    /** Makes the calls with which a gateway voids failed taps and prepares their return. */
    private void reverseSpends(List<SignedOperation> reversals, List<Spend> spends, Runnable onProven) {
        List<Hash> lockIds =
                spends.stream().map(spend -> spend.inputs().getFirst().lockId()).toList();
        client.submitOperations(reversals, decisions -> {
            assertThat(decisions.getOrThrow()).allMatch(decision -> decision.outcome() == Outcome.VOIDED);
            client.proveReversals(spends, _ -> client.proveLocks(0, lockIds, _ -> onProven.run()));
        });
    }

    private void settle(int rate, int seconds, int hotPercent, long[] offsets) throws InterruptedException {
        long[] latencyNanos = new long[(int) ((long) rate * seconds / BUNDLE_SIZE)];
        CountDownLatch receipts = new CountDownLatch(latencyNanos.length);
        Phase phase = new Phase();
        long startNanos = System.nanoTime();
        try (ExecutorService signers = Executors.newFixedThreadPool(4)) {
            for (int bundle = 0; bundle < latencyNanos.length; bundle++) {
                LockSupport.parkNanos(startNanos + bundle * (1_000_000_000L * BUNDLE_SIZE / rate) - System.nanoTime());
                int bundleIndex = bundle;
                int[] lockIndexes = keys.random
                        .ints(BUNDLE_SIZE, 0, offsets.length)
                        .map(index -> index % 100 < hotPercent ? 0 : index)
                        .toArray();
                long[] inputOffsets = IntStream.of(lockIndexes)
                        .mapToLong(index -> 280 * offsets[index]++)
                        .toArray();
                signers.execute(() -> {
                    CertificateBundle certified = createBundle(lockIndexes, inputOffsets);
                    byte[] encoded = certified.encode(/* isCompact= */ true);
                    // The multiplier spreads the failed bundles evenly.
                    boolean isFailed = bundleIndex * 37 % 100 < FAILED_PERCENT;
                    List<SignedOperation> reversals = certified.certificates().stream()
                            .filter(_ -> isFailed)
                            .map(certificate ->
                                    sign(new Operation.ReverseSigned(certificate.signedSpend()), reversalKey))
                            .toList();
                    List<Spend> spends = certified.certificates().stream()
                            .map(Certificate::spend)
                            .toList();
                    byte[] captures = IS_HOLDS ? signCaptures(spends) : null;
                    long sentNanos = System.nanoTime();
                    Runnable submission = () -> client.submitBundle(0, encoded, result -> {
                        assertThat(result.getOrThrow().decisions())
                                .allMatch(decision ->
                                        decision.outcome() == (isFailed ? Outcome.RETURNED : Outcome.SETTLED));
                        latencyNanos[bundleIndex] = System.nanoTime() - sentNanos;
                        if (captures == null) {
                            receipts.countDown();
                        } else {
                            submitCaptures(captures, receipts::countDown);
                        }
                    });
                    clientEnvironment.execute(
                            isFailed ? () -> reverseSpends(reversals, spends, submission) : submission);
                });
            }
        }
        receipts.await();
        phase.report("settlement", (long) latencyNanos.length * BUNDLE_SIZE);
        Arrays.sort(latencyNanos);
        System.out.printf(
                "  receipt_ms p50=%.1f p99=%.1f max=%.1f%n",
                latencyNanos[latencyNanos.length / 2] / 1e6,
                latencyNanos[latencyNanos.length * 99 / 100] / 1e6,
                latencyNanos[latencyNanos.length - 1] / 1e6);
    }

    private byte[] signCaptures(List<Spend> holds) {
        List<Capture> captures = holds.stream()
                .filter(Spend::isHold)
                .map(hold -> Capture.of(hold, "exit", 200))
                .toList();
        return Endorsement.signCaptures(keys.networkId, captures, reversalKey).encode();
    }

    private void submitCaptures(byte[] submission, Runnable onCaptured) {
        client.submitCaptures(0, submission, decisions -> {
            assertThat(decisions.getOrThrow()).allMatch(decision -> decision.outcome() == Outcome.APPLIED);
            onCaptured.run();
        });
    }

    private CertificateBundle createBundle(int[] lockIndexes, long[] offsets) {
        return certifySpends(IntStream.range(0, lockIndexes.length)
                .mapToObj(index -> createSpend(lockIndexes[index], offsets[index]))
                .toList());
    }

    SignedSpend createSpend(int lockIndex, long offset) {
        SigningKey owner = getOwner(lockIndex);
        Input input = new Input(activeLockIds.get(lockIndex), offset, 280);
        Payee merchant = new Payee.Account(getOwner(lockIndex % MERCHANT_COUNT).getPublicKey());
        PaymentId paymentId = IS_HOLDS ? new PaymentId(1, 0, 0).toHoldId(3600) : new PaymentId(1, 0, 0);
        return new Spend(keys.networkId, owner.getPublicKey(), 0, List.of(input), merchant, paymentId).sign(owner);
    }

    CertificateBundle certifySpends(List<SignedSpend> spends) {
        VoteTree tree = VoteTree.build(
                keys.networkId, spends.stream().map(SignedSpend::id).toList());
        List<SignedRoot> roots = keys.operatorKeys.stream()
                .limit(keys.committee.threshold())
                .map(key -> SignedRoot.sign(tree, key))
                .toList();
        return new CertificateBundle(IntStream.range(0, spends.size())
                .mapToObj(index -> new Certificate(
                        spends.get(index),
                        roots.stream().map(signed -> signed.getVote(index)).toList()))
                .toList());
    }

    private void expireLocks(int lockCount) {
        long fallbackHeight = getSealedHeight() + 5 + lockCount / 100_000;
        fundLocks(lockCount, directory.parameters().getBatchTimeMillis(fallbackHeight));
        List<SignedOperation> reclaims = IntStream.range(0, lockCount)
                .parallel()
                .mapToObj(index -> sign(new Operation.Reclaim(0, activeLockIds.get(index)), getOwner(index)))
                .toList();
        Phase phase = new Phase();
        long height = submit(reclaims);
        phase.report("queueing reclaims", lockCount);
        awaitSealed(height - 1);
        phase = new Phase();
        awaitSealed(height);
        phase.report("mass expiry, with one batch interval", lockCount);
    }

    SigningKey getOwner(int lockIndex) {
        return owners.get(lockIndex % OWNER_COUNT);
    }

    SignedOperation sign(Operation operation, SigningKey key) {
        return SignedOperation.sign(keys.networkId, operation, System.nanoTime(), key);
    }

    /** Returns the height of the last decision. */
    private long submit(List<SignedOperation> operations) {
        List<Decision> decisions = this.<List<Decision>>call(callback -> client.submitOperations(operations, callback));
        assertThat(decisions).allMatch(decision -> decision.outcome() == Outcome.APPLIED);
        return decisions.getLast().height();
    }

    private long getSealedHeight() {
        return awaitSealed(0);
    }

    private long awaitSealed(long height) {
        return this.<PartitionStatus>call(callback -> client.awaitSealed(0, height, callback))
                .getSealedHeight();
    }

    private <R> R call(Consumer<Consumer<CallResult<R>>> call) {
        return clientEnvironment.await(call).getOrThrow();
    }

    private static Endpoint findFreeEndpoint() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Endpoint("ledger", "127.0.0.1", socket.getLocalPort());
        }
    }

    /** Measures from its creation to {@link #report}: wall time, CPU by thread group, growth of the files, live heap. */
    final class Phase {
        private final long startNanos = System.nanoTime();
        private final Map<String, Long> initialCpuNanos = sampleCpuNanos();
        private final Map<String, Long> initialFileBytes = sampleFileBytes();

        void report(String name, long itemCount) {
            System.out.printf(
                    "%s: %d in %.2f s%n  cpu_us each:", name, itemCount, (System.nanoTime() - startNanos) / 1e9);
            sampleCpuNanos()
                    .forEach((group, nanos) -> System.out.printf(
                            " %s=%.2f", group, (nanos - initialCpuNanos.getOrDefault(group, 0L)) / 1e3 / itemCount));
            System.out.printf("%n  disk_bytes each:");
            sampleFileBytes()
                    .forEach((group, bytes) -> System.out.printf(
                            " %s=%d", group, (bytes - initialFileBytes.getOrDefault(group, 0L)) / itemCount));
            System.gc();
            System.out.printf(
                    "%n  live_heap_mb=%d%n",
                    ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        }

        private static Map<String, Long> sampleCpuNanos() {
            return Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().matches("(primary|mirror|ForkJoinPool-).*"))
                    .collect(Collectors.toMap(
                            thread -> thread.getName().replaceAll("-[0-9]+", ""),
                            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()),
                            Long::sum,
                            TreeMap::new));
        }

        private Map<String, Long> sampleFileBytes() {
            try (Stream<Path> files = Files.list(root.resolve("primary"))) {
                return files.collect(Collectors.toMap(
                        file -> file.getFileName().toString().replaceAll("[-.][0-9a-f]{16}.*", ""),
                        file -> file.toFile().length(),
                        Long::sum,
                        TreeMap::new));
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}

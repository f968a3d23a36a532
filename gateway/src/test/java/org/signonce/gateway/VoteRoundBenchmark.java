package org.signonce.gateway;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.receiver.ReceiverOptions;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.storage.Storage;

/**
 * Measures what a {@link Receiver} costs its event loop and its workers, without sockets, for journal/decisions/votes-per-batch.md. Operators
 * answer at once. Each pass pays from the same locks, so only the first one sends proofs.
 */
public final class VoteRoundBenchmark implements Environment, Network {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int PAYMENT_COUNT = 20_000;
    private static final int PASS_COUNT = 16;
    private static final long BATCH_INTERVAL_NANOS = 15_000_000;

    private final TestNetwork keys;
    private final int shardCount;
    private final Map<String, SigningKey> keysByOrganization = new HashMap<>();
    private final Deque<Runnable> events = new ArrayDeque<>();
    private final Metrics metrics = new Metrics();
    private final Random random = new Random(1);
    private long clockNanos;
    private long loopNanos;
    private long workerNanos;
    private long sentByteCount;
    private long certifiedCount;

    private record Request(Payment payment) implements CertificateRequest {
        @Override
        public Payment getPayment() {
            return payment;
        }
    }

    private VoteRoundBenchmark(TestNetwork keys, int shardCount) {
        this.keys = keys;
        this.shardCount = shardCount;
    }

    /** {@code arguments} are k, n, the batch size and the number of shards that a batch spans at each operator. */
    public static void main(String[] arguments) {
        SignatureSupport.warmUp();
        TestNetwork keys = new TestNetwork(1, Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
        new VoteRoundBenchmark(keys, Integer.parseInt(arguments[3])).runPasses(Integer.parseInt(arguments[2]));
    }

    private void runPasses(int batchSize) {
        Receiver receiver = new Receiver(this, createDirectory(), ReceiverOptions.DEFAULTS);
        List<Request> requests = new ArrayList<>();
        for (int index = 0; index < PAYMENT_COUNT; index++) {
            SigningKey owner = keys.createKey();
            ProvenLock lock = keys.signProof(keys.createLock(owner, 1_000_000).lock(), (1L << 40) + index);
            requests.add(new Request(keys.createPayment(owner, lock, 20_000, 280)));
        }
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            loopNanos = workerNanos = sentByteCount = certifiedCount = 0;
            for (int start = 0; start + batchSize <= PAYMENT_COUNT; start += batchSize) {
                List<Request> batch = requests.subList(start, start + batchSize);
                clockNanos += BATCH_INTERVAL_NANOS;
                execute(() -> receiver.collectCertificates(
                        batch,
                        CollectionPurpose.ACCEPTANCE,
                        Duration.ZERO,
                        results ->
                                results.forEach(result -> certifiedCount += result.getCertificate() == null ? 0 : 1)));
                while (!events.isEmpty()) {
                    events.remove().run();
                }
            }
            System.out.printf(
                    "pass %d: %d certified; per transfer %.2f us on the loop, %.2f us on workers, %d bytes%n",
                    pass,
                    certifiedCount,
                    loopNanos / 1e3 / certifiedCount,
                    workerNanos / 1e3 / certifiedCount,
                    sentByteCount / certifiedCount);
        }
    }

    private NetworkDirectory createDirectory() {
        List<NetworkDirectory.Operator> operators = new ArrayList<>();
        for (SigningKey key : keys.operatorKeys) {
            String organization = "operator-" + operators.size();
            keysByOrganization.put(organization, key);
            operators.add(new NetworkDirectory.Operator(
                    organization, key.getPublicKey(), List.of(new Endpoint(organization, "node", 7000))));
        }
        return new NetworkDirectory(
                keys.parameters,
                List.of(),
                operators,
                List.of(keys.committee),
                List.of(new NetworkDirectory.LedgerPartition(new Endpoint("ledger", "node", 7000), null)),
                List.of(new NetworkDirectory.GatewayGroup(List.of(new Endpoint("acquirer", "node", 7000)))),
                List.of(new NetworkDirectory.WatchtowerGroup(List.of(new Endpoint("watchtower", "node", 7000)))));
    }

    private static long readCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public void execute(Runnable task) {
        events.add(() -> {
            long startNanos = readCpuNanos();
            task.run();
            loopNanos += readCpuNanos() - startNanos;
        });
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        events.add(() -> {
            long startNanos = readCpuNanos();
            T result = work.get();
            workerNanos += readCpuNanos() - startNanos;
            execute(() -> callback.accept(result));
        });
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        events.add(() -> {
            R response = (R) createResponse(endpoint, request);
            if (response != null) {
                execute(() -> callback.accept(new CallResult.Success<>(response)));
            }
        });
    }

    /** Returns null for a call that gets no response. */
    private Object createResponse(Endpoint endpoint, EncodedRequest<?> request) {
        if (request.method().equals(GuarantorMethods.GET_FEATURE_LEVEL)) {
            return GuarantorMethods.FEATURE_LEVEL;
        }
        if (!request.method().equals(GuarantorMethods.VOTE)) {
            return null;
        }
        sentByteCount += request.body().length;
        VoteRequest votes = GuarantorMethods.VOTE.requestCodec().decode(keys.networkId, request.body());
        List<Hash> spendIds = votes.payments().stream().map(Payment::id).toList();
        long shardKeyCount = PartitionKey.HASH_COUNT / shardCount;
        List<RoutingTable.Route> routes = IntStream.range(0, shardCount)
                .mapToObj(shard -> new RoutingTable.Route(shard * shardKeyCount, 0))
                .toList();
        return VoteResponse.sign(
                keys.networkId,
                keysByOrganization.get(endpoint.organization()),
                spendIds,
                List.of(),
                votes.routingVersion() == 0 ? new RoutingTable(1, List.of(endpoint.toAddress()), routes) : null);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return Cancellable.NONE;
    }

    @Override
    public long getMonotonicNanos() {
        return clockNanos;
    }

    @Override
    public long getWallMillis() {
        return getMonotonicMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    @Override
    public Storage getStorage() {
        throw new IllegalStateException("a receiver needs no storage");
    }

    @Override
    public void halt(String reason, Throwable cause) {
        throw new IllegalStateException(reason, cause);
    }

    @Override
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {}

    @Override
    public void trustOrganization(OrganizationTrust trust) {}
}

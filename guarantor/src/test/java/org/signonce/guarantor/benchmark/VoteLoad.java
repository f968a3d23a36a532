package org.signonce.guarantor.benchmark;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedHeader;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Network;

/** Signs and sends batches of payments from three gateways at a fixed rate, from a batch of a million locks, and records their latency. */
final class VoteLoad implements AutoCloseable {
    private static final int TREE_LEAF_COUNT = 1 << 20;
    private static final int WALLET_COUNT = 100_000;
    private static final int GATEWAY_COUNT = 3;
    private static final long SPEND_AMOUNT = 280;

    /** The results since the previous sample. {@code cpuNanos} is the time of the load's own threads. */
    record Sample(long voteCount, long refusalCount, long[] sortedLatenciesNanos, long cpuNanos) {
        double getLatencyMillis(double quantile) {
            return sortedLatenciesNanos[(int) (quantile * (sortedLatenciesNanos.length - 1))] / 1e6;
        }
    }

    private final TestNetwork network;
    private final List<SigningKey> owners;
    private final List<ProvenLock> locks;
    private final long[] nextOffsets = new long[WALLET_COUNT];
    private final ProductionEnvironment environment;
    private final List<GuarantorClient> clients;
    private final Thread signer;
    private final List<Long> latenciesNanos = new ArrayList<>();
    private long voteCount;
    private long refusalCount;
    private long sampledCpuNanos;

    VoteLoad(TestNetwork network, NetworkDirectory directory, int votesPerSecond, int batchSize, boolean isInPhase) {
        this.network = network;
        owners = Stream.generate(network::createKey).limit(WALLET_COUNT).toList();
        long fallbackTimeMillis = TestNetwork.GENESIS_TIME_MILLIS + network.parameters.lockLifetimeMillis();
        List<Lock> unproven = owners.parallelStream()
                .map(owner -> new Lock(new LockTerms(owner.getPublicKey(), 0, fallbackTimeMillis), 1L << 30, Hash.ZERO))
                .toList();
        MerkleTree tree = MerkleTree.build(
                network.networkId,
                TREE_LEAF_COUNT,
                index -> unproven.get(index % WALLET_COUNT).computeId(network.networkId));
        SignedHeader header = SignedHeader.sign(
                network.networkId,
                new BatchHeader(1, network.parameters.getBatchTimeMillis(1), Hash.ZERO, tree.getRoot(), Hash.ZERO),
                SignedHeader.Status.CONFIRMED,
                network.ledgerKey);
        locks = IntStream.range(0, WALLET_COUNT)
                .mapToObj(index ->
                        new ProvenLock(unproven.get(index), new LockProof.BatchInclusion(tree.getPath(index), header)))
                .toList();
        environment = ProductionEnvironment.builder("load", directory).build();
        clients = Stream.generate(() -> new GuarantorClient(createGatewayEnvironment(), directory))
                .limit(GATEWAY_COUNT)
                .toList();
        signer = Thread.ofPlatform()
                .daemon()
                .start(() -> sendBatches(
                        batchSize, isInPhase ? GATEWAY_COUNT : 1, batchSize * 1_000_000_000L / votesPerSecond));
    }

    Sample takeSample() {
        return environment.callOnLoop(() -> {
            ThreadMXBean threads = ManagementFactory.getThreadMXBean();
            long cpuNanos = threads.getCurrentThreadCpuTime() + threads.getThreadCpuTime(signer.threadId());
            long[] sorted =
                    latenciesNanos.stream().mapToLong(Long::longValue).sorted().toArray();
            Sample sample = new Sample(voteCount, refusalCount, sorted, cpuNanos - sampledCpuNanos);
            sampledCpuNanos = cpuNanos;
            latenciesNanos.clear();
            voteCount = 0;
            refusalCount = 0;
            return sample;
        });
    }

    @Override
    public void close() {
        environment.close();
    }

    /** Returns the load's environment with connections of its own. */
    private Environment createGatewayEnvironment() {
        Network connections = environment.createClientNetwork().getNetwork();
        return (Environment) Proxy.newProxyInstance(
                Environment.class.getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) ->
                        method.getName().equals("getNetwork") ? connections : method.invoke(environment, arguments));
    }

    /** Sends {@code simultaneousCount} batches at a time, and one for each {@code intervalNanos} on average. */
    private void sendBatches(int batchSize, int simultaneousCount, long intervalNanos) {
        long sendNanos = System.nanoTime();
        int requestCount = 0;
        while (!environment.isStopped()) {
            List<List<Payment>> batches = Stream.generate(() -> Stream.generate(this::createPayment)
                            .limit(batchSize)
                            .toList())
                    .limit(simultaneousCount)
                    .toList();
            sendNanos = Math.max(sendNanos + simultaneousCount * intervalNanos, System.nanoTime());
            LockSupport.parkNanos(sendNanos - System.nanoTime());
            long startNanos = System.nanoTime();
            for (List<Payment> batch : batches) {
                GuarantorClient client = clients.get(requestCount++ % GATEWAY_COUNT);
                environment.execute(() -> client.requestVotes(
                        network.committee.operators().getFirst(),
                        batch,
                        Duration.ofSeconds(1),
                        outcomes -> recordOutcomes(outcomes, startNanos)));
            }
        }
    }

    private Payment createPayment() {
        int wallet = network.random.nextInt(WALLET_COUNT);
        nextOffsets[wallet] += SPEND_AMOUNT;
        return network.createPayment(
                owners.get(wallet), locks.get(wallet), nextOffsets[wallet] - SPEND_AMOUNT, SPEND_AMOUNT);
    }

    private void recordOutcomes(List<VoteOutcome> outcomes, long startNanos) {
        long votedCount =
                outcomes.stream().filter(VoteOutcome.Voted.class::isInstance).count();
        voteCount += votedCount;
        refusalCount += outcomes.size() - votedCount;
        latenciesNanos.add(System.nanoTime() - startNanos);
    }
}

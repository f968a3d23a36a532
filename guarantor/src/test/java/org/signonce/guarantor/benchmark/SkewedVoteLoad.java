package org.signonce.guarantor.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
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
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.MerkleTree;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.tls.TlsIdentity;

/** One gateway that sends a batch at each multiple of 10 ms. Its wallets have the skew 0.8, and all but the busiest spend a new lock each time. */
final class SkewedVoteLoad {
    private static final int BATCHES_PER_SECOND = 100;
    private static final int LOCKS_PER_TREE = 1 << 14;
    private static final int WALLET_COUNT = 8_000_000;
    private static final int BUSY_WALLET_COUNT = 6 * LOCKS_PER_TREE;

    private final TestNetwork network;
    private final TestNetwork wallets;
    private final ReceiptFeed feed;
    private final ProductionEnvironment environment;
    private final GuarantorClient client;
    private final BlockingQueue<List<Payment>> batches = new ArrayBlockingQueue<>(BATCHES_PER_SECOND);

    SkewedVoteLoad(
            TestNetwork network, NetworkDirectory directory, TlsIdentity identity, ReceiptFeed feed, int gatewayIndex) {
        this.network = network;
        this.feed = feed;
        wallets = OperatorBenchmark.createNetwork();
        wallets.random.setSeed(100L + gatewayIndex);
        environment = ProductionEnvironment.builder("load", directory)
                .setIdentity(identity)
                .build();
        client = new GuarantorClient(environment, directory);
    }

    void start(int votesPerSecond) {
        Thread.ofPlatform().daemon().start(() -> signBatches(votesPerSecond / BATCHES_PER_SECOND));
        environment.execute(this::sendBatch);
    }

    private void signBatches(int batchSize) {
        List<SigningKey> owners =
                Stream.generate(wallets::createKey).limit(LOCKS_PER_TREE).toList();
        Iterator<ProvenLock> newLocks =
                Stream.generate(() -> createLocks(owners)).flatMap(List::stream).iterator();
        List<ProvenLock> busyLocks =
                Stream.generate(newLocks::next).limit(BUSY_WALLET_COUNT).toList();
        long[] nextOffsets = new long[BUSY_WALLET_COUNT];
        int newLockCount = 0;
        while (!environment.isStopped()) {
            List<Payment> batch = new ArrayList<>();
            while (batch.size() < batchSize) {
                int rank = (int) (WALLET_COUNT * Math.pow(wallets.random.nextDouble(), 5));
                boolean isBusy = rank < BUSY_WALLET_COUNT;
                batch.add(wallets.createPayment(
                        owners.get((isBusy ? rank : newLockCount++) % LOCKS_PER_TREE),
                        isBusy ? busyLocks.get(rank) : newLocks.next(),
                        isBusy ? SyntheticRecords.AMOUNT * nextOffsets[rank]++ : 0,
                        SyntheticRecords.AMOUNT));
            }
            while (!batches.offer(batch)) {
                LockSupport.parkNanos(50_000_000);
            }
        }
    }

    private List<ProvenLock> createLocks(List<SigningKey> owners) {
        long fallbackTimeMillis = TestNetwork.GENESIS_TIME_MILLIS + network.parameters.lockLifetimeMillis();
        Hash origin = Hash.createRandom(wallets.random);
        List<Lock> locks = owners.stream()
                .map(owner -> new Lock(new LockTerms(owner.getPublicKey(), 0, fallbackTimeMillis), 1L << 30, origin))
                .toList();
        MerkleTree tree = MerkleTree.build(
                network.networkId, LOCKS_PER_TREE, index -> locks.get(index).computeId(network.networkId));
        SignedHeader header = SignedHeader.sign(
                network.networkId,
                new BatchHeader(1, network.parameters.getBatchTimeMillis(1), Hash.ZERO, tree.getRoot(), Hash.ZERO),
                SignedHeader.Status.CONFIRMED,
                network.ledgerKey);
        return IntStream.range(0, LOCKS_PER_TREE)
                .mapToObj(index ->
                        new ProvenLock(locks.get(index), new LockProof.BatchInclusion(tree.getPath(index), header)))
                .toList();
    }

    private void sendBatch() {
        List<Payment> batch = batches.poll();
        if (batch != null) {
            client.requestVotes(network.committee.operators().getFirst(), batch, Duration.ofSeconds(2), outcomes -> {
                if (outcomes.getFirst() instanceof VoteOutcome.Voted(int index, Vote vote)) {
                    feed.addTree(
                            batch.get(index).spend().partitionKey(), vote.root().tree());
                }
            });
        }
        long intervalNanos = 1_000_000_000 / BATCHES_PER_SECOND;
        environment.schedule(
                Duration.ofNanos(intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos)), this::sendBatch);
    }
}

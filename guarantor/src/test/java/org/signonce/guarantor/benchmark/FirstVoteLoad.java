package org.signonce.guarantor.benchmark;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;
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

/** One gateway that sends a batch at each multiple of 10 ms. Each payment is the first of a new lock, and carries its proof. */
final class FirstVoteLoad {
    private static final int BATCHES_PER_SECOND = 100;
    private static final int LOCKS_PER_TREE = 1 << 14;

    private final TestNetwork network;
    private final TestNetwork wallets;
    private final ReceiptFeed feed;
    private final ProductionEnvironment environment;
    private final GuarantorClient client;
    private final BlockingQueue<List<Payment>> batches = new ArrayBlockingQueue<>(BATCHES_PER_SECOND);

    FirstVoteLoad(TestNetwork network, NetworkDirectory directory, TlsIdentity identity, ReceiptFeed feed, int gatewayIndex) {
        this.network = network;
        this.feed = feed;
        wallets = OperatorBenchmark.createNetwork();
        wallets.random.setSeed(100L + gatewayIndex);
        environment = ProductionEnvironment.builder("load", directory).setIdentity(identity).build();
        client = new GuarantorClient(environment, directory);
    }

    void start(int votesPerSecond) {
        Thread.ofPlatform().daemon().start(() -> signBatches(votesPerSecond / BATCHES_PER_SECOND));
        environment.execute(this::sendBatch);
    }

    private void signBatches(int batchSize) {
        List<SigningKey> owners = Stream.generate(wallets::createKey).limit(LOCKS_PER_TREE).toList();
        long fallbackTimeMillis = TestNetwork.GENESIS_TIME_MILLIS + network.parameters.lockLifetimeMillis();
        List<Payment> batch = new ArrayList<>();
        while (!environment.isStopped()) {
            Hash origin = Hash.createRandom(wallets.random);
            List<Lock> locks = owners.stream()
                    .map(owner -> new Lock(new LockTerms(owner.getPublicKey(), 0, fallbackTimeMillis), 1L << 30, origin))
                    .toList();
            MerkleTree tree = MerkleTree.build(network.networkId, LOCKS_PER_TREE, index -> locks.get(index).computeId(network.networkId));
            SignedHeader header = SignedHeader.sign(
                    network.networkId,
                    new BatchHeader(1, network.parameters.getBatchTimeMillis(1), Hash.ZERO, tree.getRoot(), Hash.ZERO),
                    SignedHeader.Status.CONFIRMED,
                    network.ledgerKey);
            for (int index = 0; index < LOCKS_PER_TREE; index++) {
                var lock = new ProvenLock(locks.get(index), new LockProof.BatchInclusion(tree.getPath(index), header));
                batch.add(wallets.createPayment(owners.get(index), lock, 0, SyntheticRecords.AMOUNT));
                if (batch.size() == batchSize) {
                    while (!batches.offer(batch)) {
                        LockSupport.parkNanos(50_000_000);
                    }
                    batch = new ArrayList<>();
                }
            }
        }
    }

    private void sendBatch() {
        List<Payment> batch = batches.poll();
        if (batch != null) {
            client.requestVotes(network.committee.operators().getFirst(), batch, Duration.ofSeconds(2), outcomes -> {
                if (outcomes.getFirst() instanceof VoteOutcome.Voted(int index, Vote vote)) {
                    feed.addTree(batch.get(index).spend().partitionKey(), vote.root().tree());
                }
            });
        }
        long intervalNanos = 1_000_000_000 / BATCHES_PER_SECOND;
        environment.schedule(Duration.ofNanos(intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos)), this::sendBatch);
    }
}

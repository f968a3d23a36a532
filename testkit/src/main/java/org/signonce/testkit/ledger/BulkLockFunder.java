package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.ProofStore.PartitionBatch;

/** Creates locks in bulk through the ledger's public methods. Thread-safe. */
public final class BulkLockFunder {
    private static final int LOCKS_PER_OPERATION = Operation.FundLocks.MAX_LOCKS;
    private static final int LOCKS_PER_SUBMISSION = 16 * LOCKS_PER_OPERATION;

    /** Each is about a megabyte. A few in flight hide the round trip and the ledger's commit. */
    private static final int MAX_OPEN_SUBMISSIONS = 4;

    private final BlockingLedgerClient ledger;
    private final SigningKey issuerKey;
    private final NetworkId networkId;
    private final boolean usesMerkleProofs;

    public BulkLockFunder(BlockingLedgerClient ledger, SigningKey issuerKey, boolean usesMerkleProofs) {
        this.usesMerkleProofs = usesMerkleProofs;
        this.ledger = ledger;
        this.issuerKey = issuerKey;
        this.networkId = ledger.getDirectory().parameters().networkId();
    }

    /**
     * Issues the money, creates {@code count} locks and blocks until they are confirmed.
     *
     * @param orders is thread-safe and returns equal orders for equal indexes; the result calls it again instead of storing them
     */
    public FundedLocks fundLocks(int count, IntFunction<LockOrder> orders) throws InterruptedException {
        return fundLocks(count, orders, null);
    }

    /** With {@code ledgerKey}, it signs the proofs itself. It then reads the ID of every lock in their batches, which suits only many locks. */
    public FundedLocks fundLocks(int count, IntFunction<LockOrder> orders, @Nullable SigningKey ledgerKey)
            throws InterruptedException {
        ProofStore proofs =
                usesMerkleProofs ? new MerkleProofStore(ledger, count) : new SignedProofStore(ledger, count, ledgerKey);
        var locks = new FundedLocks(networkId, count, orders, proofs);
        Map<Integer, NavigableMap<Long, IntList>> lockIndexesByPartition = new TreeMap<>();
        List<Integer> startIndexes = IntStream.iterate(0, start -> start < count, start -> start + LOCKS_PER_SUBMISSION)
                .boxed()
                .toList();
        BlockingLedgerClient.runConcurrently(startIndexes, MAX_OPEN_SUBMISSIONS, start -> {
            List<LockOrder> submittedOrders = IntStream.range(start, Math.min(count, start + LOCKS_PER_SUBMISSION))
                    .mapToObj(orders)
                    .toList();
            Map<PartitionBatch, IntList> batches = submitOrders(submittedOrders, start, locks);
            synchronized (lockIndexesByPartition) {
                batches.forEach((batch, lockIndexes) -> lockIndexesByPartition
                        .computeIfAbsent(batch.partition(), _ -> new TreeMap<>())
                        .computeIfAbsent(batch.height(), _ -> new IntArrayList())
                        .addAll(lockIndexes));
            }
        });
        // Each partition signs its proofs on one thread, so all must be busy at once.
        BlockingLedgerClient.runConcurrently(
                List.copyOf(lockIndexesByPartition.entrySet()),
                ledger.getRouting().getPartitionCount(),
                partition -> {
                    for (Map.Entry<Long, IntList> batch : partition.getValue().entrySet()) {
                        ledger.awaitConfirmed(partition.getKey(), batch.getKey());
                        proofs.fetchProofs(
                                new PartitionBatch(partition.getKey(), batch.getKey()), batch.getValue(), locks);
                    }
                });
        return locks;
    }

    /** Each submission has a new funding account, which spreads the debits over the partitions. Returns the lock indexes by the batch that creates them. */
    private Map<PartitionBatch, IntList> submitOrders(List<LockOrder> orders, int firstIndex, FundedLocks locks)
            throws InterruptedException {
        SigningKey accountKey = SigningKey.generate(new SecureRandom());
        long totalAmount = orders.stream().mapToLong(LockOrder::amount).reduce(0, Math::addExact);
        List<SignedOperation> operations = new ArrayList<>();
        operations.add(ledger.signOperation(new Operation.Issue(accountKey.getPublicKey(), totalAmount), issuerKey));
        for (int start = 0; start < orders.size(); start += LOCKS_PER_OPERATION) {
            List<LockOrder> chunk = orders.subList(start, Math.min(orders.size(), start + LOCKS_PER_OPERATION));
            operations.add(ledger.signOperation(new Operation.FundLocks(chunk), accountKey));
        }
        List<Decision> decisions = ledger.submitOperations(operations);
        Map<PartitionBatch, IntList> batches = new HashMap<>();
        int lockIndex = firstIndex;
        for (int index = 0; index < operations.size(); index++) {
            Decision decision = decisions.get(index);
            if (decision.outcome().isRefusal()) {
                throw new IllegalStateException("the ledger refused a funding operation: "
                        + decision.outcome().getExternalName());
            }
            for (Lock lock : operations.get(index).getFundedLocks(networkId)) {
                locks.setLock(lockIndex, lock);
                int partition = ledger.getRouting().getLockPartition(lock.committeeId(), lock.owner());
                batches.computeIfAbsent(new PartitionBatch(partition, decision.height()), _ -> new IntArrayList())
                        .add(lockIndex++);
            }
        }
        return batches;
    }
}

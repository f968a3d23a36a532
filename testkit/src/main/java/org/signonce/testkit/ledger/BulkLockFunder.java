package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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
     * @param orders returns equal orders for equal indexes; the result calls it again instead of storing them
     */
    public FundedLocks fundLocks(int count, IntFunction<LockOrder> orders) throws InterruptedException {
        ProofStore proofs =
                usesMerkleProofs ? new MerkleProofStore(ledger, count) : new SignedProofStore(ledger, count);
        var locks = new FundedLocks(networkId, count, orders, proofs);
        Map<PartitionBatch, IntList> batches = new LinkedHashMap<>();
        for (int start = 0; start < count; start += LOCKS_PER_SUBMISSION) {
            List<LockOrder> submittedOrders = IntStream.range(start, Math.min(count, start + LOCKS_PER_SUBMISSION))
                    .mapToObj(orders)
                    .toList();
            submitOrders(submittedOrders, start, locks, batches);
        }
        for (Map.Entry<PartitionBatch, IntList> batch : batches.entrySet()) {
            ledger.awaitConfirmed(batch.getKey().partition(), batch.getKey().height());
            proofs.fetchProofs(batch.getKey(), batch.getValue(), locks);
        }
        return locks;
    }

    /** Each submission has a new funding account, which spreads the debits over the partitions. */
    private void submitOrders(
            List<LockOrder> orders, int firstIndex, FundedLocks locks, Map<PartitionBatch, IntList> batches)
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
    }
}

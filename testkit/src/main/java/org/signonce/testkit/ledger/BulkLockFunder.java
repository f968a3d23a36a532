package org.signonce.testkit.ledger;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

/** Creates locks in bulk through the ledger's public methods. Thread-safe. */
public final class BulkLockFunder {
    private static final int LOCKS_PER_OPERATION = Operation.FundLocks.MAX_LOCKS;
    private static final int LOCKS_PER_SUBMISSION = 16 * LOCKS_PER_OPERATION;
    private static final int MAX_PAGES_IN_FLIGHT = 16;

    private record PartitionBatch(int partition, long height) {}

    private final BlockingLedgerClient ledger;
    private final SigningKey issuerKey;
    private final NetworkId networkId;

    public BulkLockFunder(BlockingLedgerClient ledger, SigningKey issuerKey) {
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
        var locks = new FundedLocks(networkId, count, orders);
        Set<PartitionBatch> batches = new LinkedHashSet<>();
        for (int start = 0; start < count; start += LOCKS_PER_SUBMISSION) {
            List<LockOrder> submittedOrders = IntStream.range(start, Math.min(count, start + LOCKS_PER_SUBMISSION))
                    .mapToObj(orders)
                    .toList();
            submitOrders(submittedOrders, start, locks, batches);
        }
        for (PartitionBatch batch : batches) {
            loadPages(batch, locks);
        }
        locks.finishLoading();
        return locks;
    }

    /** Each submission has a new funding account, which spreads the debits over the partitions. */
    private void submitOrders(List<LockOrder> orders, int firstIndex, FundedLocks locks, Set<PartitionBatch> batches)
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
                locks.setLock(lockIndex++, lock);
                int partition = ledger.getRouting().getLockPartition(lock.committeeId(), lock.owner());
                batches.add(new PartitionBatch(partition, decision.height()));
            }
        }
    }

    private void loadPages(PartitionBatch batch, FundedLocks locks) throws InterruptedException {
        ledger.awaitConfirmed(batch.partition(), batch.height());
        Deque<CompletableFuture<CallResult<LockIdPage>>> inFlight = new ArrayDeque<>();
        inFlight.add(requestPage(batch, 0));
        int nextPageIndex = 1;
        while (!inFlight.isEmpty()) {
            LockIdPage page = BlockingLedgerClient.awaitValue(inFlight.removeFirst());
            while (nextPageIndex < page.pageCount() && inFlight.size() < MAX_PAGES_IN_FLIGHT) {
                inFlight.add(requestPage(batch, nextPageIndex++));
            }
            locks.addPage(page);
        }
    }

    private CompletableFuture<CallResult<LockIdPage>> requestPage(PartitionBatch batch, int pageIndex) {
        return ledger.startCall(
                (client, callback) -> client.getLockIds(batch.partition(), batch.height(), pageIndex, callback));
    }
}

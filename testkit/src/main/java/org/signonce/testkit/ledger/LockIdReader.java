package org.signonce.testkit.ledger;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.signonce.protocol.api.ledger.LockIdPage;
import org.signonce.protocol.crypto.Hash;
import org.signonce.testkit.ledger.ProofStore.PartitionBatch;

/** Finds funded locks among all that one partition's batch has created. */
final class LockIdReader {
    @FunctionalInterface
    interface PageConsumer {
        /** Runs on several threads at once. */
        void acceptPage(LockIdPage page, Int2IntMap lockIndexesByLeaf);
    }

    private LockIdReader() {}

    /** Passes each page that holds any of {@code lockIndexes} to {@code consumer}, and throws if one of them is in no page. */
    static void readPages(
            BlockingLedgerClient ledger,
            PartitionBatch batch,
            IntList lockIndexes,
            FundedLocks locks,
            PageConsumer consumer)
            throws InterruptedException {
        var lockIndexesByFirstWord = new Long2IntOpenHashMap(lockIndexes.size());
        lockIndexesByFirstWord.defaultReturnValue(-1);
        lockIndexes
                .intStream()
                .forEach(lockIndex ->
                        lockIndexesByFirstWord.put(locks.getLockId(lockIndex).word0(), lockIndex));
        var missingCount = new AtomicInteger(lockIndexes.size());
        LockIdPage firstPage = fetchPage(ledger, batch, 0);
        BlockingLedgerClient.runConcurrently(
                IntStream.range(0, firstPage.pageCount()).boxed().toList(),
                ProofStore.MAX_OPEN_CALLS_PER_PARTITION,
                pageIndex -> {
                    LockIdPage page = pageIndex == 0 ? firstPage : fetchPage(ledger, batch, pageIndex);
                    Int2IntMap lockIndexesByLeaf = new Int2IntOpenHashMap();
                    for (int leafIndex = 0; leafIndex < page.lockIds().size(); leafIndex++) {
                        Hash lockId = page.lockIds().get(leafIndex);
                        int lockIndex = lockIndexesByFirstWord.get(lockId.word0());
                        if (lockIndex >= 0 && locks.getLockId(lockIndex).equals(lockId)) {
                            lockIndexesByLeaf.put(leafIndex, lockIndex);
                        }
                    }
                    if (!lockIndexesByLeaf.isEmpty()) {
                        missingCount.addAndGet(-lockIndexesByLeaf.size());
                        // Pages of one batch share one header instance, which requests encode once.
                        consumer.acceptPage(
                                new LockIdPage(page.pageCount(), page.lockIds(), page.upperPath(), firstPage.header()),
                                lockIndexesByLeaf);
                    }
                });
        if (missingCount.get() != 0) {
            throw new IllegalStateException("%d funded locks are missing from %s".formatted(missingCount.get(), batch));
        }
    }

    private static LockIdPage fetchPage(BlockingLedgerClient ledger, PartitionBatch batch, int pageIndex)
            throws InterruptedException {
        return ledger.runCall(
                (client, callback) -> client.getLockIds(batch.partition(), batch.height(), pageIndex, callback));
    }
}

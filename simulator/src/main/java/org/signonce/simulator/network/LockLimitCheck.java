package org.signonce.simulator.network;

import java.util.Set;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.ByteReader;

/** Sets a largest lock that the wallets' first locks and many of their transfers exceed, and checks every later lock in the export. */
final class LockLimitCheck {
    static final LockLimit LIMIT = new LockLimit(4_000);
    private static final int SPLIT_ENTRY_TAG = 25;
    private static final Set<Integer> LOCK_ENTRY_TAGS = Set.of(33, 50);

    private final Testbed testbed;
    private final BlockingLedger ledger;
    private long firstHeight;

    LockLimitCheck(Testbed testbed, BlockingLedger ledger) {
        this.testbed = testbed;
        this.ledger = ledger;
    }

    void setLimit() {
        ledger.submitOperation(new Operation.SetLockLimit(LIMIT), testbed.issuerKey);
        ledger.awaitBatches(1);
        firstHeight = ledger.getOpenHeight() + 1;
    }

    void checkLocks() {
        long lastHeight = ledger.getOpenHeight();
        ledger.awaitConfirmed(lastHeight);
        for (int partition = 0; partition < testbed.scenario.settings().ledgerPartitionCount(); partition++) {
            for (long height = firstHeight; height <= lastHeight; height++) {
                ledger.readEntries(partition, height, 0).forEach(this::checkEntry);
            }
        }
    }

    private void checkEntry(ByteReader entry) {
        int tag = entry.readByte();
        if (tag == SPLIT_ENTRY_TAG) {
            testbed.counters.increment("split_transfers");
        } else if (LOCK_ENTRY_TAGS.contains(tag)) {
            Lock lock = Lock.readFrom(entry);
            testbed.counters.increment("limited_locks");
            testbed.require(
                    lock.amount() <= LIMIT.maxAmount(),
                    () -> Rule.LOCK_LIMIT.describeViolation("the ledger created %s under %s", lock, LIMIT));
        }
    }
}

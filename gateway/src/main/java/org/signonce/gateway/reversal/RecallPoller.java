package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes the recalled locks of frozen and recovered owners from one ledger partition, and releases their coins. It stores nothing. */
public final class RecallPoller {
    /** After a page that is not full, and after a failure. */
    private static final Duration POLL_DELAY = Duration.ofMillis(500);

    /** With the size of a page, this matches the rate at which the {@link ReleaseService} starts releases. */
    private static final Duration BACKLOG_POLL_DELAY = Duration.ofMillis(200);

    private final Environment environment;
    private final LedgerClient ledger;
    private final ReleaseService releases;
    private final int partition;
    private final Set<Hash> openLockIds = new HashSet<>();
    private final List<Hash> heldLockIds = new ArrayList<>();

    private RecallPoller(Environment environment, LedgerClient ledger, ReleaseService releases, int partition) {
        this.environment = environment;
        this.ledger = ledger;
        this.releases = releases;
        this.partition = partition;
    }

    /** Starts one poller for each partition. */
    public static void startAll(Environment environment, LedgerClient ledger, ReleaseService releases) {
        for (int partition = 0; partition < ledger.getRouting().getPartitionCount(); partition++) {
            new RecallPoller(environment, ledger, releases, partition).pollRecalls();
        }
    }

    private void pollRecalls() {
        if (openLockIds.size() > 2 * OwnerMethods.MAX_RECALLS) {
            environment.schedule(BACKLOG_POLL_DELAY, this::pollRecalls);
            return;
        }
        // A lost report only repeats a release.
        List<Hash> reportedIds =
                heldLockIds.stream().limit(OwnerMethods.MAX_RECALLS).toList();
        heldLockIds.clear();
        ledger.takeRecalls(partition, reportedIds, result -> {
            List<LockRecall> recalls =
                    result instanceof CallResult.Success<List<LockRecall>> success ? success.value() : List.of();
            recalls.forEach(this::releaseLock);
            environment.schedule(
                    recalls.size() == OwnerMethods.MAX_RECALLS ? BACKLOG_POLL_DELAY : POLL_DELAY, this::pollRecalls);
        });
    }

    private void releaseLock(LockRecall recall) {
        Hash lockId = recall.range().lockId();
        if (openLockIds.add(lockId)) {
            releases.releaseRecalledLock(recall, outcome -> {
                openLockIds.remove(lockId);
                if (outcome == ReleaseOutcome.HELD || outcome == ReleaseOutcome.LOCK_CLOSED) {
                    heldLockIds.add(lockId);
                }
            });
        }
    }
}

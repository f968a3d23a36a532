package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes the recalled locks of frozen and recovered owners from one ledger partition, and releases their coins. It stores nothing. */
public final class RecallPoller {
    /** After a page that is not full, and after a failure. */
    private static final Duration POLL_DELAY = Duration.ofMillis(500);

    /** With the size of a page, this matches the rate at which the {@link ReleaseService} starts releases. */
    private static final Duration BACKLOG_POLL_DELAY = Duration.ofMillis(200);

    private static final Duration RESTRICTION_TIMEOUT = Duration.ofMillis(500);

    /** A committee whose last release has failed does not pause the polls, which serve the others too. It has this limit instead. */
    private static final int MAX_FAILING_LOCKS = 8 * OwnerMethods.MAX_RECALLS;

    private final Environment environment;
    private final LedgerClient ledger;
    private final ReleaseService releases;
    private final int partition;
    private final Duration idleDelay;
    private final Set<Hash> openLockIds = new HashSet<>();
    private final List<Hash> heldLockIds = new ArrayList<>();
    private final Map<Integer, CommitteeWork> workByCommitteeId = new HashMap<>();

    private static final class CommitteeWork {
        int firstStepCount;
        boolean isFailing;
    }

    private RecallPoller(
            Environment environment, LedgerClient ledger, ReleaseService releases, int partition, Duration idleDelay) {
        this.environment = environment;
        this.ledger = ledger;
        this.releases = releases;
        this.partition = partition;
        this.idleDelay = idleDelay;
    }

    /** Starts one poller for each partition. While they have nothing due, the partitions of other lanes share the polls of one. */
    public static void startAll(
            Environment environment, LedgerClient ledger, ReleaseService releases, AcquirerGroups groups) {
        int partitionCount = ledger.getRouting().getPartitionCount();
        IntPredicate isOwnPartition = partition -> groups.overlapsOwnLane(partition, partitionCount);
        long otherCount = IntStream.range(0, partitionCount)
                .filter(isOwnPartition.negate())
                .count();
        Duration otherDelay = Duration.ofMillis(
                Math.min(POLL_DELAY.toMillis() * otherCount, LedgerMethods.MAX_POLL_DURATION.toMillis()));
        for (int partition = 0; partition < partitionCount; partition++) {
            new RecallPoller(
                            environment,
                            ledger,
                            releases,
                            partition,
                            isOwnPartition.test(partition) ? POLL_DELAY : otherDelay)
                    .pollRecalls();
        }
    }

    private void pollRecalls() {
        int firstStepCount = workByCommitteeId.values().stream()
                .filter(work -> !work.isFailing)
                .mapToInt(work -> work.firstStepCount)
                .sum();
        if (firstStepCount > 2 * OwnerMethods.MAX_RECALLS) {
            environment.schedule(BACKLOG_POLL_DELAY, this::pollRecalls);
            return;
        }
        // A lost report only repeats a release.
        List<Hash> nextReport = heldLockIds.subList(0, Math.min(heldLockIds.size(), OwnerMethods.MAX_RECALLS));
        List<Hash> reportedIds = List.copyOf(nextReport);
        nextReport.clear();
        ledger.takeRecalls(partition, reportedIds, result -> {
            List<LockRecall> recalls =
                    result instanceof CallResult.Success<List<LockRecall>> success ? success.value() : List.of();
            if (recalls.isEmpty()) {
                environment.schedule(idleDelay, this::pollRecalls);
                return;
            }
            releaseLocks(recalls);
            environment.schedule(
                    recalls.size() == OwnerMethods.MAX_RECALLS ? BACKLOG_POLL_DELAY : POLL_DELAY, this::pollRecalls);
        });
    }

    /** A recall does not need its restriction, which guarantors also read from the ledger. */
    private void releaseLocks(List<LockRecall> recalls) {
        ledger.tryGetLockRestrictions(
                partition,
                recalls.stream().map(LockRecall::getOwner).distinct().toList(),
                RESTRICTION_TIMEOUT,
                result -> {
                    Map<PublicKey, LockRestriction.Signed> restrictionsByOwner = new HashMap<>();
                    if (result instanceof CallResult.Success<List<LockRestriction.Signed>> success) {
                        success.value()
                                .forEach(signed -> restrictionsByOwner.put(
                                        signed.restriction().owner(), signed));
                    }
                    recalls.forEach(recall -> releaseLock(new RecallStep(
                            recall, /* listsSpends= */ false, restrictionsByOwner.get(recall.getOwner()))));
                });
    }

    /** A lock that is left out returns when its lease ends. */
    private void releaseLock(RecallStep step) {
        Hash lockId = step.recall().range().lockId();
        CommitteeWork work = workByCommitteeId.computeIfAbsent(step.getCommitteeId(), _ -> new CommitteeWork());
        if (work.firstStepCount >= MAX_FAILING_LOCKS || !openLockIds.add(lockId)) {
            return;
        }
        work.firstStepCount++;
        new LockRecaller(environment, releases, step, () -> openLockIds.remove(lockId)).start(outcome -> {
            work.firstStepCount--;
            work.isFailing = outcome == ReleaseOutcome.UNAVAILABLE;
            // The report also keeps other gateways from repeating the remaining steps.
            if (outcome == ReleaseOutcome.HELD || outcome == ReleaseOutcome.LOCK_CLOSED) {
                heldLockIds.add(lockId);
            }
        });
    }
}

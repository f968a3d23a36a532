package org.signonce.ledger.replica;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogMirror;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a mirror's snapshot and derived streams up to date, so that a primary with a new disk need not replay the whole log. */
public final class SnapshotFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotFollower.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration INITIAL_POLL_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final StreamStore store;
    private final HistoryReplica replica;
    private final LogMirror mirror;
    private final SnapshotCopier copier;
    /** Each attempt transfers the whole snapshot. */
    private final Backoff copyBackoff;

    private boolean hasStarted;
    private boolean hasCaughtUp;

    public SnapshotFollower(Environment environment, StreamStore store, HistoryReplica replica, LogMirror mirror) {
        this.environment = environment;
        this.store = store;
        this.replica = replica;
        this.mirror = mirror;
        copier = new SnapshotCopier(environment, store);
        copyBackoff = new Backoff(INITIAL_POLL_INTERVAL, Duration.ofSeconds(30), environment.getRandom());
    }

    public void start() {
        List<SnapshotHead> heads = new ArrayList<>(List.of(SnapshotHead.createEmpty(0)));
        environment
                .getStorage()
                .createIoQueue()
                .submit(() -> copier.verifyFile(SnapshotCopier.FILE_NAME, heads::add), isIntact -> {
                    replica.start(heads.getLast());
                    hasStarted = true;
                    if (!isIntact) {
                        replica.repairSnapshot(environment.getStorage(), SnapshotHead.SNAPSHOT_NAME);
                    }
                    pollPrimary();
                });
    }

    /** Returns whether this process has, at some point, held the primary's log and snapshot. */
    public boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Returns the head of the snapshot, or null while the primary is sending what this mirror lacks. */
    public @Nullable SnapshotHead findCurrentHead() {
        return hasCaughtUp || (hasStarted && mirror.isPrimarySilent()) ? replica.getHead() : null;
    }

    private void pollPrimary() {
        // Until then, the primary has not compared the two logs.
        if (!mirror.hasCaughtUp()) {
            schedulePoll(/* isCurrent= */ false);
            return;
        }
        environment
                .getNetwork()
                .call(
                        Objects.requireNonNull(store.getSetup().peer()),
                        SnapshotMethods.GET_STATUS,
                        (long) store.getSetup().partition(),
                        SnapshotMethods.CALL_TIMEOUT,
                        result -> {
                            switch (result) {
                                case CallResult.Success<SnapshotMethods.PeerStatus>(
                                        SnapshotMethods.PeerStatus status) -> maybeCopy(status.head());
                                case CallResult.Failure<SnapshotMethods.PeerStatus> _ ->
                                    schedulePoll(/* isCurrent= */ false);
                            }
                        });
    }

    private void maybeCopy(SnapshotHead offered) {
        SnapshotHead current = replica.getHead();
        long minPosition = replica.isSnapshotDamaged() ? Math.max(1, current.getPosition()) : current.getPosition() + 1;
        if (offered.getPosition() < minPosition) {
            schedulePoll(/* isCurrent= */ true);
            return;
        }
        copier.copy(current, result -> {
            switch (result) {
                case CallResult.Success<SnapshotHead>(SnapshotHead copied) -> {
                    replica.setHead(copied);
                    if (copier.leavesGap(current, copied)) {
                        replica.markIncomplete();
                    }
                    copyBackoff.reset();
                    schedulePoll(/* isCurrent= */ true);
                }
                case CallResult.Failure<SnapshotHead> failure -> {
                    LOGGER.warn("cannot copy the primary's snapshot: {}", failure.message());
                    environment.schedule(copyBackoff.nextDelay(), this::pollPrimary);
                }
            }
        });
    }

    private void schedulePoll(boolean isCurrent) {
        hasCaughtUp |= isCurrent;
        environment.schedule(hasCaughtUp ? POLL_INTERVAL : INITIAL_POLL_INTERVAL, this::pollPrimary);
    }
}

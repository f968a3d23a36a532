package org.signonce.ledger.service;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.ledger.history.StagedBlocks;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.replica.SnapshotCopier;
import org.signonce.ledger.replica.SnapshotMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores derived history that neither node can read, while the primary serves. A {@link HistoryReplay} starts at the mirror's
 * snapshot if that precedes the gap, and otherwise at genesis. Its blocks are installed only after it has reached the primary's
 * log position without any difference from the readable history.
 *
 * <p>A failed attempt keeps no state, because whoever needs the gap reports it again.
 */
final class GapRepairer {
    private static final Logger LOGGER = LoggerFactory.getLogger(GapRepairer.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    /** A replay outlasts a restart of the mirror, from which it may have to read. */
    private static final int MAX_STEP_FAILURES = 60;

    /** For the caches of both state machines, and the growth of the state since its snapshot. */
    private static final long RESERVED_HEAP_BYTES = 384 << 20;

    private static final long NEGLIGIBLE_STATE_BYTES = 16 << 20;

    private final Environment environment;
    private final Partition partition;
    private final SnapshotStore snapshots;
    private final DiskSpace diskSpace;
    private final StreamStore store;
    private final SnapshotCopier copier;
    private final IoQueue queue;
    private final Backoff backoff;
    private boolean isRunning;

    /** Whether a replay from genesis has differed, as it does from history that was converted from an earlier format. */
    private boolean differsFromGenesis;

    GapRepairer(Environment environment, Partition partition, SnapshotStore snapshots, DiskSpace diskSpace) {
        this.environment = environment;
        this.partition = partition;
        this.snapshots = snapshots;
        this.diskSpace = diskSpace;
        store = partition.getStore();
        copier = new SnapshotCopier(environment, store);
        queue = environment.getStorage().createIoQueue();
        backoff = new Backoff(RETRY_DELAY, Duration.ofMinutes(1), environment.getRandom());
    }

    void start() {
        store.setGapListener(this::confirmGap);
    }

    private void confirmGap(HistoryMethods.Range gap) {
        if (isRunning || gap.offset() >= partition.getCheckpoint().extent().getSizeBytes(gap.stream())) {
            return;
        }
        isRunning = true;
        store.submit(queue, reader -> reader.read(gap.stream(), gap.offset(), 1), result -> {
            if (isGap(result)) {
                selectBase(gap);
            } else {
                isRunning = false;
            }
        });
    }

    private void selectBase(HistoryMethods.Range gap) {
        long stateBytes = 2 * snapshots.getMaxSizeBytes() + partition.getView().estimateMerchantHeapBytes();
        long requiredHeapBytes = 2 * stateBytes + RESERVED_HEAP_BYTES;
        if (stateBytes > NEGLIGIBLE_STATE_BYTES
                && requiredHeapBytes > Runtime.getRuntime().maxMemory()) {
            failAttempt("a second copy of the state needs heap_bytes=" + requiredHeapBytes);
            return;
        }
        if (!checkDiskSpace()) {
            return;
        }
        Endpoint mirror = store.getSetup().peer();
        if (mirror == null) {
            new Attempt(/* isFromGenesis= */ true).start();
            return;
        }
        long partitionIndex = store.getSetup().partition();
        environment
                .getNetwork()
                .call(
                        mirror,
                        SnapshotMethods.GET_STATUS,
                        partitionIndex,
                        SnapshotMethods.CALL_TIMEOUT,
                        onSuccess(status -> {
                            long mirroredBytes = status.head().extent().getSizeBytes(gap.stream());
                            if (mirroredBytes > 0 && mirroredBytes <= gap.offset()) {
                                copier.downloadSnapshot(
                                        () -> new Attempt(/* isFromGenesis= */ false).start(),
                                        () -> failAttempt("cannot copy the mirror's snapshot"));
                            } else {
                                new Attempt(/* isFromGenesis= */ true).start();
                            }
                        }));
    }

    /** Fails the attempt and returns false if its files could take the space that payments need. */
    private boolean checkDiskSpace() {
        boolean isSufficient = diskSpace.getLevel() == DiskSpace.Level.SUFFICIENT;
        if (!isSufficient) {
            failAttempt("the disk is nearly full");
        }
        return isSufficient;
    }

    private void failAttempt(String reason) {
        LOGGER.error(
                "cannot derive the history that both nodes lack: {}; restore the file, or restart the primary", reason);
        deleteTemporaryFiles(() -> environment.schedule(backoff.nextDelay(), () -> isRunning = false));
    }

    private void deleteTemporaryFiles(Runnable onFinished) {
        store.submit(
                queue,
                _ -> {
                    StagedBlocks.deleteFiles(store);
                    store.getLocalDisk().delete(SnapshotCopier.COPY_FILE_NAME);
                    return Empty.INSTANCE;
                },
                _ -> onFinished.run());
    }

    private <T> Consumer<CallResult<T>> onSuccess(Consumer<T> next) {
        return result -> {
            switch (result) {
                case CallResult.Success<T>(T value) -> next.accept(value);
                case CallResult.Failure<T> failure -> failAttempt(failure.message());
            }
        };
    }

    private static boolean isGap(CallResult<?> result) {
        return result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.NOT_FOUND;
    }

    /** One replay, up to the primary's position at its start. */
    private final class Attempt {
        private final HistoryReplay.Checkpoint end = partition.getCheckpoint();
        private final StagedBlocks staged = new StagedBlocks(store);
        private final boolean isFromGenesis;

        Attempt(boolean isFromGenesis) {
            this.isFromGenesis = isFromGenesis;
        }

        void start() {
            if (isFromGenesis && differsFromGenesis) {
                failAttempt("a replay from genesis differs from the stored history");
                return;
            }
            LOGGER.warn(
                    "deriving history that both nodes lack, from {}",
                    isFromGenesis ? "genesis" : "the mirror's snapshot");
            store.submit(
                    queue,
                    _ -> new HistoryReplay(
                            partition,
                            isFromGenesis ? null : snapshots.readFile(SnapshotCopier.COPY_FILE_NAME),
                            end,
                            staged),
                    result -> {
                        switch (result) {
                            case CallResult.Success<HistoryReplay>(HistoryReplay replay) ->
                                submitStep(replay, /* hasGap= */ false, 0);
                            case CallResult.Failure<HistoryReplay> failure -> failReplay(failure.message());
                        }
                    });
        }

        private void submitStep(HistoryReplay replay, boolean hasGap, int failureCount) {
            if (!checkDiskSpace()) {
                return;
            }
            store.<Runnable>submit(
                    queue,
                    reader -> {
                        try {
                            return replay.runStep(reader, hasGap)
                                    ? () -> submitStep(replay, /* hasGap= */ false, 0)
                                    : this::installBlocks;
                        } catch (StagedBlocks.MismatchException mismatch) {
                            return () -> {
                                differsFromGenesis |= isFromGenesis;
                                failReplay(String.valueOf(mismatch.getMessage()));
                            };
                        }
                    },
                    result -> {
                        switch (result) {
                            case CallResult.Success<Runnable>(Runnable next) -> next.run();
                            case CallResult.Failure<Runnable> failure
                            when (hasGap && isGap(failure)) || failureCount >= MAX_STEP_FAILURES ->
                                failReplay(failure.message());
                            case CallResult.Failure<Runnable> failure ->
                                environment.schedule(
                                        isGap(failure) ? Duration.ZERO : RETRY_DELAY,
                                        () -> submitStep(replay, isGap(failure), failureCount + 1));
                        }
                    });
        }

        /** A replay from the mirror's snapshot fails if its commands read a second, earlier gap. */
        private void failReplay(String reason) {
            if (isFromGenesis) {
                failAttempt(reason);
            } else {
                LOGGER.warn("the replay from the mirror's snapshot failed: {}", reason);
                deleteTemporaryFiles(() -> new Attempt(/* isFromGenesis= */ true).start());
            }
        }

        private void installBlocks() {
            if (!checkDiskSpace()) {
                return;
            }
            store.submit(queue, reader -> staged.installPiece(reader, end.extent()), onSuccess(hasMore -> {
                if (hasMore) {
                    installBlocks();
                } else {
                    LOGGER.info("restored the derived history up to log_position={}", end.logPosition());
                    backoff.reset();
                    deleteTemporaryFiles(() -> isRunning = false);
                }
            }));
        }
    }
}

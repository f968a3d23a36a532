package org.signonce.ledger.replica;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.PointerIndex;
import org.signonce.ledger.history.StreamStore;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the keys that the snapshot covers to the node's index, verifies the index, and fills it again after damage. */
final class IndexBuilder {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexBuilder.class);
    private static final String REPORTED_NAME = "ledger-index";
    private static final Duration IDLE_DELAY = Duration.ofSeconds(1);

    private final Environment environment;
    private final StreamStore store;
    private final PointerIndex index;
    private final Supplier<SnapshotHead> head;
    private final StorageScrubber report;
    private final IoQueue writes;
    private final IoQueue verifications;
    private OptionalLong preparedLineage = OptionalLong.empty();
    private @Nullable Cancellable idleTimer;
    private boolean hasCaughtUp;
    private boolean isFailing;

    IndexBuilder(Environment environment, StreamStore store, Supplier<SnapshotHead> head, StorageScrubber report) {
        this.environment = environment;
        this.store = store;
        this.head = head;
        this.report = report;
        index = store.getIndex();
        writes = environment.getStorage().createIoQueue();
        verifications = environment.getStorage().createIoQueue();
    }

    void start() {
        runStep();
        scheduleVerification(0);
    }

    /** Returns whether the index has covered a snapshot since it was last emptied. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    void onSnapshotChanged() {
        if (idleTimer != null) {
            idleTimer.cancel();
            runStep();
        }
    }

    private void runStep() {
        idleTimer = null;
        HistoryExtent extent = head.get().extent();
        long offset = index.getKeyBytes(extent.lineage());
        if (offset >= extent.keyBytes()) {
            hasCaughtUp = true;
            report.recordCheck(REPORTED_NAME, /* isDamaged= */ false);
            idleTimer = environment.schedule(IDLE_DELAY, this::runStep);
        } else if (index.isDamaged() || !preparedLineage.equals(OptionalLong.of(extent.lineage()))) {
            hasCaughtUp = false;
            report.recordCheck(REPORTED_NAME, index.isDamaged());
            preparedLineage = OptionalLong.of(extent.lineage());
            submitStep(_ -> {
                index.prepare(extent.lineage());
                return Empty.INSTANCE;
            });
        } else {
            submitStep(reader -> {
                index.addEntries(reader.read(extent.getKeyStream(), offset, (int)
                        Math.min(Archiver.PIECE_BYTES, extent.keyBytes() - offset)));
                return Empty.INSTANCE;
            });
        }
    }

    private void submitStep(StreamStore.Task<Empty> task) {
        store.submit(writes, task, result -> {
            if (result instanceof CallResult.Failure<Empty> failure && !isFailing) {
                LOGGER.warn("cannot extend the index: {}", failure.message());
            }
            isFailing = result instanceof CallResult.Failure<Empty> || index.isDamaged();
            idleTimer = environment.schedule(isFailing ? IDLE_DELAY : Duration.ZERO, this::runStep);
        });
    }

    private void scheduleVerification(long verifiedBytes) {
        environment.schedule(
                StorageScrubber.PASS_DELAY.plus(StorageScrubber.computeDelay(verifiedBytes)),
                () -> verifications.submit(index::verify, this::scheduleVerification));
    }
}

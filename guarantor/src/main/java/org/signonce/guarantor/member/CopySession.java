package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SlicedPageReader;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/**
 * Copies one key range from one member of a parent configuration, in passes: the first reads every lock, and each later
 * one reads the changes since the previous pass began, which may be that of an earlier session. The session lives in memory, so a restart voids it.
 */
final class CopySession {
    private static final long MAX_STEP_MILLIS = 500;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(3);
    private static final long MAX_PENDING_LOG_BYTES = 4 << 20;
    private static final int MAX_VERIFICATION_FAILURES = 3;

    private final Environment environment;
    private final LockStore store;
    private final Counter copiedBytesCounter;
    /** Receives the position after each pass, and null when the copy starts again. */
    private final Consumer<@Nullable CopyPosition> onPositionChanged;

    private CopyRequest request;
    private @Nullable Consumer<CallResult<CopyResponse>> callback;
    private long stepStartMillis;
    private long stepLockCount;
    private boolean reading;
    private boolean closed;

    /** Null until the source's process is known. */
    private @Nullable CopyPosition position;

    private @Nullable CopyPosition offeredPosition;
    private ScanCursor cursor = ScanCursor.START;
    private long passStartSequence;
    private MemberState passStartState = MemberState.NOT_INSTALLED;
    private long passBytes;
    private int verificationFailureCount;
    private @Nullable MemberState completeState;

    CopySession(
            Environment environment,
            LockStore store,
            CopyRequest request,
            Consumer<@Nullable CopyPosition> onPositionChanged) {
        this.onPositionChanged = onPositionChanged;
        this.environment = environment;
        this.store = store;
        this.request = request;
        this.copiedBytesCounter = environment
                .getMetrics()
                .getCounter("signonce_guarantor_copied_bytes_total", "Bytes of records copied from other nodes.");
    }

    CopyRequest getRequest() {
        return request;
    }

    long getStepStartMillis() {
        return stepStartMillis;
    }

    /** Continues at {@code knownPosition} before the next page, unless this session has finished a pass by then. */
    void adoptPosition(@Nullable CopyPosition knownPosition) {
        offeredPosition = knownPosition;
    }

    /** Returns the source's state during a complete, verified read, or null if there has been none. */
    @Nullable
    MemberState getCompleteState() {
        return completeState;
    }

    /** Copies until the current pass ends or the step's time is up. Takes over from an unanswered earlier request. */
    void runStep(CopyRequest newRequest, Consumer<CallResult<CopyResponse>> newCallback) {
        failStep(ErrorCode.UNAVAILABLE, "a later request took over the copy");
        request = newRequest;
        callback = newCallback;
        stepStartMillis = environment.getMonotonicMillis();
        stepLockCount = 0;
        if (!reading) {
            readPage();
        }
    }

    void close() {
        closed = true;
        failStep(ErrorCode.FAILED_PRECONDITION, "the copy of range " + request.range() + " is void");
    }

    private void readPage() {
        reading = !closed;
        if (closed) {
            return;
        }
        if (offeredPosition != null
                && offeredPosition.afterSequence() > 0
                && (position == null
                        || (position.afterSequence() == 0 && position.source().equals(offeredPosition.source())))) {
            position = offeredPosition;
            cursor = ScanCursor.START;
        }
        offeredPosition = null;
        long afterSequence = position == null
                ? 0
                : RecordTable.isAtClosedLocks(cursor) ? position.closedAfterSequence() : position.afterSequence();
        long startNanos = environment.getMonotonicNanos();
        // This node expires no lock of a range that it does not serve. Totals above a floor would need a scan of every
        // slot.
        LockPageRequest pageRequest =
                new LockPageRequest(request.parent(), request.range(), afterSequence, cursor, /* floorMillis= */ 0);
        environment
                .getNetwork()
                .call(request.source().endpoint(), MemberMethods.READ_PAGE, pageRequest, PAGE_TIMEOUT, result -> {
                    reading = false;
                    switch (result) {
                        case CallResult.Success<LockPageResponse> success -> handlePage(success.value(), startNanos);

                        case CallResult.Failure<LockPageResponse> failure -> failRead(failure);
                    }
                });
    }

    private void handlePage(LockPageResponse response, long startNanos) {
        if (closed) {
            return;
        }
        if (!response.source().nodeId().equals(request.source().nodeId())
                || response.state() == MemberState.NOT_INSTALLED) {
            failStep(
                    ErrorCode.FAILED_PRECONDITION,
                    "%s is not an installed member %s of shard %s"
                            .formatted(
                                    response.source(),
                                    request.source().nodeId(),
                                    request.parent().getId()));
            return;
        }
        if (position != null && !position.source().equals(response.source())) {
            restartCopy();
            readPage();
            return;
        }
        if (position == null) {
            position = CopyPosition.createInitial(response.source());
        }
        if (cursor.equals(ScanCursor.START)) {
            passStartSequence = response.sequence();
            passStartState = response.state();
            passBytes = 0;
        }
        // Logged even if it changes nothing: the table may cover more than a replay of the log would.
        LogEntry.Page locks = response.page().locks();
        if (response.state() == MemberState.SERVING) {
            int sliceBytes = Math.clamp(locks.content().length / 4, 1, SlicedPageReader.SLICE_BYTES);
            addSlices(store.getTable().splitPage(locks, sliceBytes).iterator(), () -> finishPage(response, startNanos));
        } else {
            store.write(locks);
            requirePage(locks);
            finishPage(response, startNanos);
        }
    }

    private void addSlices(Iterator<LogEntry.Page> slices, Runnable onAdded) {
        reading = true;
        environment.executeInBackground(() -> {
            if (closed) {
                return;
            }
            LogEntry.Page slice = slices.next();
            store.writeInBackground(slice);
            requirePage(slice);
            if (slices.hasNext()) {
                addSlices(slices, onAdded);
            } else {
                reading = false;
                onAdded.run();
            }
        });
    }

    private void requirePage(LogEntry.Page locks) {
        if (!store.getTable().containsPage(locks)) {
            // The table may have lost records of the shards that this node serves, so the process must end.
            throw new IllegalStateException("the table lacks records of range %s that it has just copied from %s"
                    .formatted(request.range(), request.source().nodeId()));
        }
    }

    private void finishPage(LockPageResponse response, long startNanos) {
        LogEntry.Page locks = response.page().locks();
        stepLockCount += locks.lockCount();
        passBytes += locks.content().length;
        copiedBytesCounter.add(locks.content().length);
        ScanCursor next = response.page().next();
        if (next == null) {
            finishPass(response.summary());
        } else {
            cursor = next;
            awaitNextPage(locks.content().length, startNanos);
        }
    }

    private void awaitNextPage(int pageBytes, long pageStartNanos) {
        reading = true;
        Runnable proceed = () -> {
            reading = false;
            if (environment.getMonotonicMillis() - stepStartMillis < MAX_STEP_MILLIS) {
                readPage();
            } else {
                finishStep(CopyResponse.PASS_CONTINUES, false);
            }
        };
        if (request.bytesPerSecond() > 0) {
            Duration delay = Duration.ofSeconds(pageBytes)
                    .dividedBy(request.bytesPerSecond())
                    .minusNanos(environment.getMonotonicNanos() - pageStartNanos);
            environment.schedule(
                    delay.isNegative() ? Duration.ZERO : delay, () -> store.awaitBackgroundCapacity(proceed));
        } else if (store.getPendingBytes() > MAX_PENDING_LOG_BYTES) {
            store.awaitDurable(proceed);
        } else {
            proceed.run();
        }
    }

    private void finishPass(@Nullable RangeSummary sourceSummary) {
        CopyPosition reached = Objects.requireNonNull(position).advanceTo(passStartSequence);
        position = reached;
        onPositionChanged.accept(reached);
        cursor = ScanCursor.START;
        if (passStartState == MemberState.SERVING || sourceSummary == null) {
            finishStep(passBytes, false);
            return;
        }
        RangeSummary summary = store.getTable().summarize(request.range(), sourceSummary.floorMillis());
        if (reached.isInherited() && !summary.covers(sourceSummary)) {
            verifyChanges(reached);
        } else {
            compareSummaries(summary, sourceSummary);
        }
    }

    /**
     * Two members differ in records without a vote and in what they have coalesced, so an inherited copy may have smaller totals than
     * its source. It must then cover the totals of all that has changed since.
     */
    private void verifyChanges(CopyPosition inherited) {
        reading = true;
        var summaryRequest =
                new ChangeSummaryRequest(inherited.source(), request.range(), inherited.sourceBaseSequence());
        environment
                .getNetwork()
                .call(
                        request.source().endpoint(),
                        MemberMethods.SUMMARIZE_CHANGES,
                        summaryRequest,
                        PAGE_TIMEOUT,
                        result -> {
                            reading = false;
                            if (closed) {
                                return;
                            }
                            switch (result) {
                                case CallResult.Success<RangeSummary> success ->
                                    compareSummaries(
                                            store.getTable()
                                                    .summarizeChanges(request.range(), inherited.localBaseSequence()),
                                            success.value());
                                case CallResult.Failure<RangeSummary> failure -> failRead(failure);
                            }
                        });
    }

    private void failRead(CallResult.Failure<?> failure) {
        failStep(
                failure.code(),
                "cannot read from %s: %s".formatted(request.source().nodeId(), failure.message()));
    }

    private void compareSummaries(RangeSummary summary, RangeSummary sourceSummary) {
        if (summary.covers(sourceSummary)) {
            verificationFailureCount = 0;
            completeState = passStartState;
            finishStep(passBytes, true);
        } else if (++verificationFailureCount < MAX_VERIFICATION_FAILURES) {
            // The source may have gained records from a copy of its own during the pass.
            finishStep(passBytes, false);
        } else {
            restartCopy();
            failStep(
                    ErrorCode.INTERNAL,
                    "the copy of range %s has %s, but its source %s has %s"
                            .formatted(
                                    request.range(), summary, request.source().nodeId(), sourceSummary));
        }
    }

    private void restartCopy() {
        position = null;
        offeredPosition = null;
        onPositionChanged.accept(null);
        cursor = ScanCursor.START;
        verificationFailureCount = 0;
    }

    private void finishStep(long finishedPassBytes, boolean complete) {
        reportStep(new CallResult.Success<>(new CopyResponse(stepLockCount, finishedPassBytes, complete)));
    }

    private void failStep(ErrorCode code, String message) {
        reportStep(new CallResult.Failure<>(code, message));
    }

    private void reportStep(CallResult<CopyResponse> result) {
        if (callback != null) {
            callback.accept(result);
            callback = null;
        }
    }
}

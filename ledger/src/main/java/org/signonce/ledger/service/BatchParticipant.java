package org.signonce.ledger.service;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.state.batch.ClosedBatch;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;

/** One partition's part in ending a batch: it closes the batch, pulls its credits from the others, and seals it. */
public final class BatchParticipant {
    /** Pulling credits pauses while this much of the log waits for the disks. */
    private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

    private final Environment environment;
    private final Partition partition;
    private final SubmissionService submissions;
    private final DiskSpace diskSpace;
    private final HistoryLoader creditLoader;
    private final HoldExpiry holdExpiry;
    private final long claimWindowMillis;
    private final Command.SetWindows windows;

    /** The newest request of each kind that waits for work in progress; the coordinator has given up on earlier ones. */
    private @Nullable Responder<List<Integer>> closeResponder;

    private @Nullable Responder<PartitionSummary> finishResponder;
    private int unfinishedSourceCount;

    /** The payees of the due holds for which the last step of the close lacked partition 0's answer. */
    private List<PublicKey> unknownPayees = List.of();

    public BatchParticipant(
            Environment environment,
            Partition partition,
            SubmissionService submissions,
            DiskSpace diskSpace,
            long claimWindowMillis,
            Command.SetWindows windows) {
        this.windows = windows;
        this.environment = environment;
        this.partition = partition;
        this.submissions = submissions;
        this.diskSpace = diskSpace;
        this.claimWindowMillis = claimWindowMillis;
        creditLoader = partition.createLoader();
        holdExpiry = new HoldExpiry(environment, partition);
    }

    public void register() {
        serve(BatchMethods.CLOSE, this::handleClose);
        serve(BatchMethods.GET_CREDITS, this::handleGetCredits);
        serve(BatchMethods.GET_EXTENDED_PAYEES, holdExpiry::handleQuery);
        serve(BatchMethods.FINISH, this::handleFinish);
        serve(BatchMethods.SEAL, this::handleSeal);
        serve(BatchMethods.SCHEDULE_RULES_2, (height, responder) -> handleScheduleRules(2, height, responder));
        serve(BatchMethods.SCHEDULE_RULES_3, (height, responder) -> handleScheduleRules(3, height, responder));
        serve(BatchMethods.SCHEDULE_RULES_5, (height, responder) -> handleScheduleRules(5, height, responder));
        serve(BatchMethods.SCHEDULE_RULES_6, (height, responder) -> handleScheduleRules(6, height, responder));
    }

    private <Q, R> void serve(Method<Q, R> method, BiConsumer<Q, Responder<R>> handler) {
        environment.getNetwork().register(method, (_, request, responder) -> {
            if (partition.admit(responder)) {
                handler.accept(request, responder);
            }
        });
    }

    private void handleScheduleRules(int version, long height, Responder<Empty> responder) {
        long scheduledHeight = partition.getState().getRules().getFirstHeight(version);
        long openHeight = partition.getState().getClosedHeight() + 1;
        if (height != 0 && height != scheduledHeight) {
            // Batch 1 holds no payment, so its rules can still change while it is open.
            if (scheduledHeight != 0 || (height <= openHeight && openHeight > 1)) {
                responder.fail(
                        ErrorCode.FAILED_PRECONDITION,
                        "cannot start rules version %d at height=%d: scheduledHeight=%d, openHeight=%d"
                                .formatted(version, height, scheduledHeight, openHeight));
                return;
            }
            partition.execute(new Command.ScheduleRules(version, height));
        }
        partition.maybeStartVersion4();
        partition.respondWhenCommitted(responder, Empty.INSTANCE);
    }

    private void handleClose(long height, Responder<List<Integer>> responder) {
        if (isClosedHeight(height)) {
            partition.respondWhenCommitted(responder, getClosedBatch().getSentPageCounts());
        } else if (height != getSealedHeight() + 1) {
            refuse(responder, height);
        } else if (closeResponder != null) {
            closeResponder.fail(ErrorCode.UNAVAILABLE, "superseded by a later request");
            closeResponder = responder;
        } else if (diskSpace.admitChange(DiskSpace.Level.EXHAUSTED, responder)) {
            closeResponder = responder;
            submissions.beginClose();
            submissions.runAfterArrivals(() -> runReclaimsAndClose(height));
        }
    }

    private void runReclaimsAndClose(long height) {
        // A certificate that arrived a whole batch ago precedes the reclaims, whoever has submitted it.
        if (partition.getState().hasDueReclaims()
                && submissions.tryRunAfterOverdue(() -> runReclaimsAndClose(height))) {
            return;
        }
        // The first batch of rules version 2 reads the history as it closes, and a reclaim can become due while it
        // waits.
        partition.computeUntilSuccess(partition.createReadSet(), () -> runReclaimsOrClose(height), isClosed -> {
            if (isClosed) {
                partition.respondWhenCommitted(
                        Objects.requireNonNull(closeResponder), getClosedBatch().getSentPageCounts());
                closeResponder = null;
                holdExpiry.finishBatch();
            } else if (!unknownPayees.isEmpty()) {
                holdExpiry.fetchExtensions(height, unknownPayees, () -> runReclaimsAndClose(height));
            } else if (hasDueSteps()) {
                environment.execute(() -> runReclaimsAndClose(height));
            } else {
                // Submissions were applied between two steps, and the batch lacks their events.
                submissions.runAfterArrivals(() -> runReclaimsAndClose(height));
            }
        });
    }

    /** Returns whether it has closed the batch. */
    private boolean runReclaimsOrClose(long height) {
        unknownPayees = List.of();
        if (partition.getState().hasDueReclaims()) {
            partition.execute(new Command.RunReclaims());
        } else if (partition.getState().hasDueHolds()) {
            unknownPayees = holdExpiry.tryExpireHolds(height);
        }
        if (hasDueSteps() || submissions.hasUnrecordedReturns()) {
            return false;
        }
        Rules rules = partition.getState().getRules();
        if (rules.getFirstHeight(2) != 0 && !windows.equals(rules.findWindows())) {
            partition.execute(windows);
        }
        partition.execute(new Command.CloseBatch(height, claimWindowMillis));
        return true;
    }

    private boolean hasDueSteps() {
        return partition.getState().hasDueReclaims() || partition.getState().hasDueHolds();
    }

    private void handleGetCredits(BatchMethods.CreditPageRequest request, Responder<byte[]> responder) {
        List<Integer> pageCounts =
                isClosedHeight(request.height()) ? getClosedBatch().getSentPageCounts() : List.of();
        if (request.target() >= pageCounts.size() || request.pageIndex() >= pageCounts.get(request.target())) {
            refuse(responder, request.height());
            return;
        }
        // Only a coordinator that saw this batch's close committed asks anyone to pull, so the reply need not wait.
        ClosedBatch batch = getClosedBatch();
        creditLoader.query(
                () -> new CallResult.Success<>(batch.readSentPage(request.target(), request.pageIndex())),
                result -> result.sendTo(responder));
    }

    private void handleFinish(BatchMethods.Finish request, Responder<PartitionSummary> responder) {
        int partitionCount = partition.getSetup().routing().getPartitionCount();
        if (!isClosedHeight(request.height()) || request.pageCounts().size() != partitionCount) {
            refuse(responder, request.height());
            return;
        }
        PartitionSummary summary = getClosedBatch().getSummary();
        if (summary != null) {
            partition.respondWhenCommitted(responder, summary);
        } else if (finishResponder != null) {
            finishResponder.fail(ErrorCode.UNAVAILABLE, "superseded by a later request");
            finishResponder = responder;
        } else {
            finishResponder = responder;
            unfinishedSourceCount = partitionCount;
            for (int source = 0; source < partitionCount; source++) {
                pullCredits(request, source);
            }
        }
    }

    private void pullCredits(BatchMethods.Finish request, int source) {
        int pageIndex = getClosedBatch().getReceivedPageCount(source);
        if (pageIndex >= request.pageCounts().get(source)) {
            if (--unfinishedSourceCount == 0) {
                finishBatch();
            }
            return;
        }
        BatchMethods.callUntilSuccess(
                environment,
                partition.getSetup().routing().getPrimary(source),
                BatchMethods.GET_CREDITS,
                new BatchMethods.CreditPageRequest(
                        request.height(), partition.getSetup().partition(), pageIndex),
                entries -> partition.executeWhenLoaded(
                        new Command.ApplyCredits(source, entries), partition.createReadSet(), _ -> {
                            if (partition.getLog().getUncommittedBytes() < MAX_UNCOMMITTED_BYTES) {
                                pullCredits(request, source);
                            } else {
                                partition.getLog().awaitCommitted(() -> pullCredits(request, source));
                            }
                        }));
    }

    private void finishBatch() {
        partition.execute(new Command.FinishBatch());
        partition.respondWhenCommitted(
                Objects.requireNonNull(finishResponder),
                Objects.requireNonNull(getClosedBatch().getSummary()));
        finishResponder = null;
    }

    private void handleSeal(BatchMethods.Seal request, Responder<Empty> responder) {
        if (request.height() > getSealedHeight()) {
            if (!isClosedHeight(request.height()) || getClosedBatch().getSummary() == null) {
                refuse(responder, request.height());
                return;
            }
            partition.execute(new Command.SealBatch(request.summaries()));
        }
        partition.respondWhenCommitted(responder, Empty.INSTANCE);
    }

    private void refuse(Responder<?> responder, long height) {
        responder.fail(
                ErrorCode.FAILED_PRECONDITION,
                "the request for height=%d does not fit closedHeight=%d and sealedHeight=%d"
                        .formatted(height, partition.getState().getClosedHeight(), getSealedHeight()));
    }

    private boolean isClosedHeight(long height) {
        return height > 0 && height == partition.getState().getClosedHeight();
    }

    private ClosedBatch getClosedBatch() {
        return partition.getState().getClosedBatch();
    }

    private long getSealedHeight() {
        return partition.getView().getArchive().getSealedHeight();
    }
}

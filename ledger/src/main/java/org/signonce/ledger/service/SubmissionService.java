package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.store.ReadSet;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves the methods that change state, and signs a receipt for each submission once it is committed.
 *
 * <p>No payment waits for a receipt, so certificate bundles are gathered into groups. A group shares one signature
 * batch, one fsync on each node and one call to the mirror.
 */
public final class SubmissionService {
    /** A group closes this long after the previous one, so the first bundle after a pause does not wait. */
    private static final Duration GROUP_INTERVAL = Duration.ofMillis(50);

    /** A group closes early at this size, about 2,000 certificates, which bounds the time that one worker needs. */
    private static final int GROUP_BYTES = 400_000;

    /**
     * Two workers verify as many certificates as the event loop applies. After an outage, more would only take the cores from the
     * other processes of the machine.
     */
    private static final int MAX_VERIFYING_GROUPS = 2;

    /**
     * @param isFromAcquirer whether the caller authenticated as an organization that runs gateways
     * @param isVouched whether a bundle counts as one that a gateway of its merchants has submitted
     * @param orderedBytes what the submission has reserved in the {@link VerificationLane}
     * @param freeBacklog frees the submission's share of the backlog
     */
    private record Submission(
            boolean isFromAcquirer,
            Predicate<Command.SettleCertificates> isVouched,
            byte[] bytes,
            int orderedBytes,
            Responder<Receipt> responder,
            Runnable freeBacklog,
            long arrivalNanos) {}

    /** What the event loop has to do for a verified submission. The {@code runner} calls back once it has applied it. */
    private record Action(@Nullable Command command, BiConsumer<ReadSet, Runnable> runner) {}

    private final Environment environment;
    private final Partition partition;
    private final SubmissionQueue queue;
    private final SettlementFeedService settlementFeed;
    private final AcquirerSubmitters submitters;
    private final DiskSpace diskSpace;
    private final OperationAdmission admission;
    private final SubmissionVerifier verifier;
    private final VerificationLane lane = new VerificationLane();
    private final CertificateForwarder forwarder;
    private final LateRefunds lateRefunds;
    private final OperationService operationService;
    private final ReturnRecorder returnRecorder;
    private final ReversalKeyAnnouncer keyAnnouncer;
    private final RevocationAnnouncer revocationAnnouncer;
    private final Set<String> acquirers = new HashSet<>();
    private final NetworkId networkId;
    private final Map<Outcome, Counter> decisionCounters = new EnumMap<>(Outcome.class);
    private final Counter overloadCounter;
    private final Histogram receiptLatency;
    private final ArrayDeque<Runnable> waitingGroups = new ArrayDeque<>();
    private int verifyingGroupCount;
    private List<Submission> openGroup = new ArrayList<>();
    private Cancellable groupTimer = () -> {};
    private int openGroupBytes;
    private long lastGroupNanos;

    public SubmissionService(
            Environment environment,
            Partition partition,
            SubmissionQueue queue,
            SettlementFeedService settlementFeed,
            RecallService recalls,
            AcquirerSubmitters submitters,
            DiskSpace diskSpace,
            long maxMerchantAccounts) {
        admission =
                new OperationAdmission(environment, partition, recalls.getActivation(), diskSpace, maxMerchantAccounts);
        this.submitters = submitters;
        this.diskSpace = diskSpace;
        this.environment = environment;
        this.partition = partition;
        this.queue = queue;
        this.settlementFeed = settlementFeed;
        lastGroupNanos = environment.getMonotonicNanos();
        verifier = new SubmissionVerifier(
                partition.getSetup().routing(), partition.getSetup().partition());
        forwarder = new CertificateForwarder(
                environment, partition.getSetup().routing().directory());
        lateRefunds = new LateRefunds(environment, partition);
        operationService = new OperationService(partition);
        returnRecorder = new ReturnRecorder(partition);
        revocationAnnouncer = new RevocationAnnouncer(environment, partition);
        keyAnnouncer = new ReversalKeyAnnouncer(environment, partition);
        partition
                .getSetup()
                .routing()
                .directory()
                .gatewayGroups()
                .forEach(group -> group.members().forEach(gateway -> acquirers.add(gateway.organization())));
        networkId = partition.getParameters().networkId();
        overloadCounter = environment
                .getMetrics()
                .getCounter(
                        "signonce_ledger_overloaded_submissions_total",
                        "Submissions refused because the backlog was full");
        receiptLatency = environment
                .getMetrics()
                .getHistogram(
                        "signonce_ledger_receipt_seconds", "Time from the arrival of a submission to its receipt");
    }

    public void register() {
        lateRefunds.register();
        keyAnnouncer.register();
        admission.register();
        environment.getNetwork().register(EndorsementMethods.SUBMIT_CERTIFICATES, this::handleEndorsedBundle);
        serve(LedgerMethods.SUBMIT_CERTIFICATES, () -> {
            Map<Integer, Committee> committeesById =
                    partition.getView().getRegistry().getCommitteesById();
            return bytes -> verifier.verifyBundles(List.of(verifier.decodeBundle(bytes)), committeesById)
                    .getFirst();
        });
        serve(LedgerMethods.SUBMIT_OPERATIONS, () -> {
            boolean isVersion2Scheduled = isVersion2Scheduled();
            return bytes -> verifier.verifyOperations(bytes, isVersion2Scheduled);
        });
        serve(LedgerMethods.SUBMIT_CAPTURES, () -> new CaptureVerifier(partition.getSetup())::verifyCaptures);
        serve(LedgerMethods.SUBMIT_EVIDENCE, () -> verifier::verifyEvidence);
        serve(LedgerMethods.SUBMIT_RELEASES, () -> {
            Map<Integer, Committee> committeesById =
                    partition.getView().getRegistry().getCommitteesById();
            return bytes -> verifier.verifyReleases(bytes, committeesById);
        });
    }

    /** {@code verifications} captures the state that a worker thread needs. */
    private void serve(
            Method<byte[], Receipt> method, Supplier<Function<byte[], SubmissionVerifier.Verified>> verifications) {
        environment
                .getNetwork()
                .register(
                        method,
                        (caller, bytes, responder) ->
                                handleSubmission(method, verifications, caller, _ -> false, bytes, responder));
    }

    /** Until a worker has verified the endorsement, the submission has only the rights of its caller. */
    private void handleEndorsedBundle(Caller caller, Endorsement endorsement, Responder<Receipt> responder) {
        if (!partition.admit(responder)) {
            return;
        }
        boolean isRegistered = partition.getView().isRegisteredKey(endorsement.reversalKey());
        if (isRegistered
                && partition.getView().isRevokedKey(endorsement.reversalKey())
                && !acquirers.contains(caller.organization())) {
            // The gateway keeps the bundle, and endorses it again with the next key.
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION, "reversalKey=%s is revoked".formatted(endorsement.reversalKey()));
            return;
        }
        Map<Integer, Committee> committeesById =
                partition.getView().getRegistry().getCommitteesById();
        Function<byte[], SubmissionVerifier.Verified> verification = _ -> {
            SubmissionVerifier.Verified verified = verifier.verifyBundles(
                            List.of(verifier.decodeBundle(endorsement.subject())), committeesById)
                    .getFirst();
            return isRegistered
                            && verified.command() instanceof Command.SettleCertificates command
                            && endorsement.verify(networkId, Endorsement.BUNDLE_DOMAIN)
                    ? new SubmissionVerifier.Verified(
                            command.withAcquirerMark(true), verified.refusals(), verified.certificates())
                    : verified;
        };
        handleSubmission(
                EndorsementMethods.SUBMIT_CERTIFICATES,
                () -> verification,
                caller,
                bundle -> bundle.isFromAcquirer() && !submitters.isForeignToKey(bundle, endorsement.reversalKey()),
                endorsement.encode(),
                responder);
    }

    private void handleSubmission(
            Method<?, Receipt> method,
            Supplier<Function<byte[], SubmissionVerifier.Verified>> verifications,
            Caller caller,
            Predicate<Command.SettleCertificates> isEndorsed,
            byte[] bytes,
            Responder<Receipt> responder) {
        if (!partition.admit(responder)) {
            return;
        }
        boolean isFromAcquirer = acquirers.contains(caller.organization());
        // Batches, and so reclaims, continue while the space is low, so no certificate may be refused then.
        if (!diskSpace.admitChange(DiskSpace.Level.EXHAUSTED, responder)) {
            return;
        }
        boolean isOrdered = isFromAcquirer || lane.tryReserveOrdered(bytes.length);
        int orderedBytes = isOrdered && !isFromAcquirer ? bytes.length : 0;
        boolean isBundle = method.equals(LedgerMethods.SUBMIT_CERTIFICATES);
        SubmissionQueue.Kind orderedKind = isBundle ? SubmissionQueue.Kind.CERTIFICATES : SubmissionQueue.Kind.OTHER;
        Runnable freeBacklog = queue.tryReserve(
                caller.connectionId(), bytes.length, isOrdered ? orderedKind : SubmissionQueue.Kind.UNORDERED);
        if (freeBacklog == null) {
            lane.freeOrdered(orderedBytes);
            overloadCounter.increment();
            responder.fail(ErrorCode.OVERLOADED, "backlog_bytes=" + queue.getBacklogBytes());
            return;
        }
        Runnable onAnswered =
                isBundle && isFromAcquirer ? partition.getSettlementLag().trackBundle() : () -> {};
        var submission = new Submission(
                isFromAcquirer,
                bundle -> isEndorsed.test(bundle)
                        || (isFromAcquirer
                                && isVersion2Scheduled()
                                && !submitters.isForeignToOrganization(bundle, caller.organization())),
                bytes,
                orderedBytes,
                responder,
                () -> {
                    freeBacklog.run();
                    onAnswered.run();
                },
                environment.getMonotonicNanos());
        Function<byte[], SubmissionVerifier.Verified> verification = verifications.get();
        if (!isOrdered) {
            lane.addVerification(
                    caller.connectionId(),
                    onVerified -> environment.offload(() -> verifyAlone(submission, verification), actions -> {
                        queueActions(actions, queue.reserveSlot());
                        onVerified.run();
                    }));
        } else if (isBundle) {
            addToGroup(submission);
        } else {
            verifyAndQueue(
                    List.of(submission), () -> verifyAlone(submission, verification), queue.reserveSlot(), () -> {});
        }
    }

    private List<Action> verifyAlone(
            Submission submission, Function<byte[], SubmissionVerifier.Verified> verification) {
        try {
            return List.of(createApplyAction(submission, verification.apply(submission.bytes())));
        } catch (DecodeException exception) {
            return List.of(createRejectAction(submission, exception));
        }
    }

    private void verifyAndQueue(
            List<Submission> submissions,
            Supplier<List<Action>> verification,
            Consumer<List<SubmissionQueue.Turn>> slot,
            Runnable onVerified) {
        environment.offload(verification, actions -> {
            onVerified.run();
            submissions.forEach(submission -> lane.freeOrdered(submission.orderedBytes()));
            queueActions(actions, slot);
        });
    }

    /** The history is loaded before the turn comes, so that the reads of many submissions overlap. */
    private void queueActions(List<Action> actions, Consumer<List<SubmissionQueue.Turn>> slot) {
        partition.prefetch(
                actions.stream().map(Action::command).filter(Objects::nonNull).toList(),
                readSet -> slot.accept(actions.stream()
                        .<SubmissionQueue.Turn>map(
                                action -> onApplied -> action.runner().accept(readSet, onApplied))
                        .toList()));
    }

    /** Runs {@code action} once every submission that has its position is applied, and has its {@code returned} events. */
    void runAfterArrivals(Runnable action) {
        if (!openGroup.isEmpty()) {
            closeGroup();
        }
        queue.reserveSlot()
                .accept(List.of(onApplied -> returnRecorder.finishBatch(() -> {
                    action.run();
                    onApplied.run();
                })));
    }

    /** Call this as the close of a batch begins. The anonymous submissions that preceded the previous call are then overdue. */
    void beginClose() {
        lane.advanceAge();
    }

    /**
     * Returns false if no anonymous submission is overdue. Otherwise verifies those first, and then does what {@link #runAfterArrivals}
     * does.
     */
    boolean tryRunAfterOverdue(Runnable action) {
        return lane.tryRunAfterOverdue(() -> runAfterArrivals(action));
    }

    /** Returns whether an applied submission may still lack a {@code returned} event. */
    boolean hasUnrecordedReturns() {
        return !returnRecorder.isIdle();
    }

    private void addToGroup(Submission submission) {
        if (openGroup.isEmpty()) {
            long delayNanos = lastGroupNanos + GROUP_INTERVAL.toNanos() - environment.getMonotonicNanos();
            groupTimer = environment.schedule(Duration.ofNanos(Math.max(0, delayNanos)), this::closeGroup);
        }
        openGroup.add(submission);
        openGroupBytes += submission.bytes().length;
        if (openGroupBytes >= GROUP_BYTES) {
            closeGroup();
        }
    }

    /** A group takes its turn only now, so that operations and evidence do not wait for it to fill. */
    private void closeGroup() {
        List<Submission> group = openGroup;
        groupTimer.cancel();
        openGroup = new ArrayList<>();
        openGroupBytes = 0;
        lastGroupNanos = environment.getMonotonicNanos();
        Map<Integer, Committee> committeesById =
                partition.getView().getRegistry().getCommitteesById();
        Consumer<List<SubmissionQueue.Turn>> slot = queue.reserveSlot();
        waitingGroups.add(() -> verifyAndQueue(group, () -> verifyGroup(group, committeesById), slot, () -> {
            verifyingGroupCount--;
            verifyWaitingGroups();
        }));
        verifyWaitingGroups();
    }

    private void verifyWaitingGroups() {
        while (verifyingGroupCount < MAX_VERIFYING_GROUPS && !waitingGroups.isEmpty()) {
            verifyingGroupCount++;
            waitingGroups.remove().run();
        }
    }

    /** Runs on a worker thread. */
    private List<Action> verifyGroup(List<Submission> submissions, Map<Integer, Committee> committeesById) {
        List<Action> actions = new ArrayList<>();
        List<Submission> wellFormed = new ArrayList<>();
        List<SubmissionVerifier.Bundle> bundles = new ArrayList<>();
        for (Submission submission : submissions) {
            try {
                bundles.add(verifier.decodeBundle(submission.bytes()));
                wellFormed.add(submission);
            } catch (DecodeException exception) {
                actions.add(createRejectAction(submission, exception));
            }
        }
        Iterator<SubmissionVerifier.Verified> results =
                verifier.verifyBundles(bundles, committeesById).iterator();
        wellFormed.forEach(submission -> actions.add(createApplyAction(submission, results.next())));
        return actions;
    }

    private static Action createRejectAction(Submission submission, DecodeException exception) {
        return new Action(null, (_, onApplied) -> {
            submission.freeBacklog().run();
            submission.responder().fail(ErrorCode.MALFORMED, String.valueOf(exception.getMessage()));
            onApplied.run();
        });
    }

    private Action createApplyAction(Submission submission, SubmissionVerifier.Verified verified) {
        // Removing a certificate can add a hash to each tree.
        if (verified.command() instanceof Command.SettleCertificates settlement
                && settlement.encodedBundle().length > LedgerMethods.MAX_SUBMISSION_BYTES) {
            return createRejectAction(
                    submission, new DecodeException("the valid certificates exceed the size of a submission"));
        }
        Hash submissionHash = Receipt.hashSubmission(networkId, submission.bytes());
        Consumer<CallResult<List<Decision>>> callback = result -> {
            switch (result) {
                case CallResult.Success<List<Decision>>(List<Decision> applied) -> {
                    List<Decision> decisions = mergeDecisions(verified, applied.iterator());
                    if (!submission.isFromAcquirer() && verified.command() instanceof Command.ReleaseCoins release) {
                        forwarder.forwardStatements(release.releases());
                    } else if (!submission.isFromAcquirer()) {
                        forwarder.forward(verified.certificates(), applied);
                    }
                    sendReceipt(submission, submissionHash, decisions);
                    settlementFeed.addCertificates(verified.certificates(), applied);
                }
                case CallResult.Failure<List<Decision>> failure -> {
                    submission.freeBacklog().run();
                    submission.responder().fail(failure.code(), failure.message());
                }
            }
        };
        Consumer<CallResult<List<Decision>>> finish =
                verified.command() instanceof Command.RunOperations(List<SignedOperation> operations)
                        ? CallResult.forwardFailure(
                                callback,
                                decisions -> lateRefunds.completeRefunds(
                                        operations,
                                        decisions,
                                        completed -> keyAnnouncer.announceKeys(
                                                operations,
                                                () -> CallResult.<List<Decision>, List<Decision>>forwardFailure(
                                                                callback,
                                                                finals -> revocationAnnouncer.announceRevocations(
                                                                        operations, finals, callback))
                                                        .accept(completed))))
                        : callback;
        return new Action(
                verified.command(),
                (readSet, onApplied) -> execute(submission, verified.command(), readSet, result -> {
                    recordReturnsBefore(verified.command(), readSet, finish).accept(result);
                    onApplied.run();
                }));
    }

    private void execute(
            Submission submission,
            @Nullable Command command,
            ReadSet readSet,
            Consumer<CallResult<List<Decision>>> callback) {
        switch (command) {
            case null -> callback.accept(new CallResult.Success<>(List.of()));
            case Command submitted
            when partition.getState().awaitsRules(submitted) ->
                callback.accept(new CallResult.Failure<>(
                        ErrorCode.UNAVAILABLE,
                        "this needs newer ledger rules, which start a few batches after every primary is upgraded"));
            // If history is unavailable, a gateway's certificates hold up the batch, so that no reclaim overtakes them.
            case Command.SettleCertificates certificates
            when submission.isFromAcquirer() ->
                partition.executeWhenLoaded(
                        certificates.withAcquirerMark(submission.isVouched().test(certificates)),
                        readSet,
                        decisions -> callback.accept(new CallResult.Success<>(decisions)));
            case Command.SettleCertificates certificates ->
                partition.loadAndExecute(
                        certificates.withAcquirerMark(submission.isVouched().test(certificates)), readSet, callback);
            case Command.RunOperations run
            when !submission.isFromAcquirer() && admission.hasUnregisteredListing(run.operations()) ->
                callback.accept(
                        new CallResult.Failure<>(
                                ErrorCode.FORBIDDEN,
                                "only a gateway or a registered acquirer may reverse a signed spend; reverse it without the owner's signature"));
            case Command.RunOperations run -> {
                String refusal = admission.admitOperations(
                        run.operations(), submission.bytes().length, submission.isFromAcquirer());
                if (refusal == null) {
                    operationService.runOperations(run, submission.isFromAcquirer(), admission, readSet, callback);
                } else {
                    callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, refusal));
                }
            }

            default -> partition.loadAndExecute(command, readSet, callback);
        }
    }

    /** Delays {@code callback} until the events of the returns that {@code command} has completed are recorded. */
    private Consumer<CallResult<List<Decision>>> recordReturnsBefore(
            @Nullable Command command, ReadSet readSet, Consumer<CallResult<List<Decision>>> callback) {
        if (!(command instanceof Command.RunOperations || command instanceof Command.ReleaseCoins)) {
            return callback;
        }
        return CallResult.forwardFailure(
                callback,
                decisions -> returnRecorder.recordReturns(
                        readSet,
                        CallResult.forwardFailure(
                                callback, _ -> callback.accept(new CallResult.Success<>(decisions)))));
    }

    /** Until then, the log stays readable by the first release. */
    private boolean isVersion2Scheduled() {
        return partition.getState().getRules().getFirstHeight(2) != 0;
    }

    private void sendReceipt(Submission submission, Hash submissionHash, List<Decision> decisions) {
        partition.getLog().awaitCommitted(() -> {
            submission.freeBacklog().run();
            receiptLatency.recordNanos(environment.getMonotonicNanos() - submission.arrivalNanos());
            submission
                    .responder()
                    .respond(Receipt.sign(
                            networkId,
                            submissionHash,
                            decisions,
                            partition.getSetup().ledgerKey()));
        });
    }

    private List<Decision> mergeDecisions(SubmissionVerifier.Verified verified, Iterator<Decision> applied) {
        long openHeight = partition.getState().getClosedHeight() + 1;
        List<Decision> decisions = new ArrayList<>(verified.refusals().length);
        for (Outcome refusal : verified.refusals()) {
            decisions.add(refusal == null ? applied.next() : new Decision(refusal, openHeight));
            decisionCounters
                    .computeIfAbsent(decisions.getLast().outcome(), this::createDecisionCounter)
                    .increment();
        }
        return decisions;
    }

    private Counter createDecisionCounter(Outcome outcome) {
        return environment
                .getMetrics()
                .getCounter(
                        "signonce_ledger_decisions_total",
                        "Decisions returned, repetitions included",
                        "outcome",
                        outcome.getExternalName());
    }
}

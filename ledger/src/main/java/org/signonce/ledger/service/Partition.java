package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.replica.HistoryReplica;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.state.Prefetch;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.CommandProgress;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.ledger.store.ReadSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's state machine with its log and snapshots. A command takes effect in memory first and is committed later,
 * so whoever reveals state does it through {@link #respondWhenCommitted}.
 */
public final class Partition {
    private static final Logger LOGGER = LoggerFactory.getLogger(Partition.class);

    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final Duration ARCHIVE_REPORT_INTERVAL = Duration.ofSeconds(1);

    /** A step of a replay ends after the command with which it has loaded and appended this much history. */
    static final int MAX_REPLAY_STEP_BYTES = 4 << 20;

    private record LoggedCommand(RecordLog.Entry entry, CommandProgress run) {}

    private final Environment environment;
    private final PartitionSetup setup;
    private final StreamStore store;
    private final HistoryReplica replica;
    private final DiskSpace diskSpace;
    private final MirroredLog log;
    private final SnapshotStore snapshots;
    private final IoQueue historyWrites;
    private final HistoryLoader commandLoader;

    /** Separate, so that the command whose turn it is does not wait for the reads of the whole backlog. */
    private final HistoryLoader prefetchLoader;

    private final SettlementLag settlementLag;
    private final QueryBudget queryBudget;
    private HistoryFile history;
    private PartitionState state;
    private final List<Consumer<PartitionState.Result>> changeListeners = new ArrayList<>();
    private boolean isServing;

    /** Present during the recovery, in which the log's tail is ahead of the state. */
    private HistoryReplay.@Nullable Checkpoint recoveryCheckpoint;

    private @Nullable String lastLoadError;

    public Partition(
            Environment environment,
            PartitionSetup setup,
            StreamStore store,
            HistoryReplica replica,
            DiskSpace diskSpace,
            long snapshotIntervalBytes) {
        this.diskSpace = diskSpace;
        this.environment = environment;
        this.setup = setup;
        this.store = store;
        this.replica = replica;
        log = new MirroredLog(environment, store, () -> replica.getHead().getPosition());
        snapshots = new SnapshotStore(environment, setup, replica, snapshotIntervalBytes);
        historyWrites = environment.getStorage().createIoQueue();
        history = new HistoryFile(store, log, replica.getHead().extent(), historyWrites);
        state = new PartitionState(setup, history);
        commandLoader = createLoader();
        prefetchLoader = createLoader();
        settlementLag = new SettlementLag(environment);
        queryBudget = new QueryBudget(environment, settlementLag::isLate);
    }

    /** Loads a snapshot, replays the log, reconciles with the mirror and then starts to serve. */
    public void recover(Runnable onRecovered) {
        new SnapshotSelector(environment, store, snapshots, log, selection -> restore(selection, onRecovered)).start();
    }

    public void stop(Runnable onDrained) {
        isServing = false;
        log.awaitCommitted(onDrained);
    }

    /** Returns whether the state is current and new commands can be committed. */
    public boolean isAvailable() {
        return isServing && log.isMirrorReachable();
    }

    public PartitionView getView() {
        return state.getView();
    }

    public MirroredLog getLog() {
        return log;
    }

    public long getHistoryBytes() {
        return history.getSizeBytes();
    }

    public long getBlockingLookupCount() {
        return history.getBlockingLookupCount();
    }

    public long getRepetitionCount() {
        return history.getRepetitionCount();
    }

    public long getMaxReadSetBytes() {
        return history.getMaxReadSetBytes();
    }

    HistoryLoader createLoader() {
        return new HistoryLoader(store, () -> history, environment.getStorage().createIoQueue(), Runnable::run);
    }

    /** Returns a loader for the queries of {@code scheduler}, whose repetitions count toward the {@link QueryBudget} too. */
    HistoryLoader createLoader(QueryScheduler scheduler) {
        return new HistoryLoader(
                store, () -> history, environment.getStorage().createIoQueue(), scheduler::continueQuery);
    }

    QueryScheduler createQueryScheduler() {
        return new QueryScheduler(environment, queryBudget);
    }

    SettlementLag getSettlementLag() {
        return settlementLag;
    }

    StreamStore getStore() {
        return store;
    }

    HistoryReplay.Checkpoint getCheckpoint() {
        return recoveryCheckpoint != null
                ? recoveryCheckpoint
                : new HistoryReplay.Checkpoint(log.getTail().endPosition(), history.getExtent());
    }

    long getHistoryLineage() {
        return history.getExtent().lineage();
    }

    ReadSet createReadSet() {
        return history.createReadSet();
    }

    PartitionState getState() {
        return state;
    }

    PartitionSetup getSetup() {
        return setup;
    }

    NetworkParameters getParameters() {
        return setup.routing().directory().parameters();
    }

    void addChangeListener(Consumer<PartitionState.Result> listener) {
        changeListeners.add(listener);
    }

    /** Fails the request and returns false unless the state is current. */
    boolean admitUncommitted(Responder<?> responder) {
        if (!isServing) {
            responder.fail(
                    ErrorCode.UNAVAILABLE, "partition=%d is recovering or stopping".formatted(setup.partition()));
        }
        return isServing;
    }

    /** Like {@link #admitUncommitted}, but also refuses while the state waits for an unreachable mirror. */
    boolean admit(Responder<?> responder) {
        if (!log.isMirrorReachable() && log.getUncommittedBytes() > 0) {
            responder.fail(ErrorCode.UNAVAILABLE, "partition=%d cannot reach its mirror".formatted(setup.partition()));
            return false;
        }
        return admitUncommitted(responder);
    }

    /** Loads, as far as possible, what {@code commands} would read in the current state. */
    void prefetch(List<Command> commands, Consumer<ReadSet> callback) {
        ReadSet readSet = createReadSet();
        List<Prefetch> pending =
                new ArrayList<>(commands.stream().map(state::createPrefetch).toList());
        prefetchLoader.compute(
                readSet,
                () -> {
                    List<Prefetch> round = List.copyOf(pending);
                    pending.clear();
                    DataNotLoaded.forEach(round, next -> {
                        pending.add(next);
                        next.runLookups();
                        pending.removeLast();
                    });
                    return readSet;
                },
                result -> callback.accept(result instanceof CallResult.Success<ReadSet> ? readSet : createReadSet()));
    }

    /** Like {@link #execute}, once the history that {@code command} reads is loaded. A failure may leave it partly applied. */
    void loadAndExecute(Command command, ReadSet readSet, Consumer<CallResult<List<Decision>>> callback) {
        commandLoader.compute(readSet, prepareExecution(command), callback);
    }

    /** Runs {@code computation}, which may execute commands, and repeats it until the history that it reads is loaded. */
    <T> void compute(ReadSet readSet, Supplier<T> computation, Consumer<CallResult<T>> callback) {
        commandLoader.compute(readSet, computation, callback);
    }

    /** Like {@link #loadAndExecute}, but waits for as long as the history is unavailable. */
    void executeWhenLoaded(Command command, ReadSet readSet, Consumer<List<Decision>> callback) {
        computeUntilSuccess(readSet, prepareExecution(command), callback);
    }

    /**
     * Applies {@code command}, and logs it if it had an effect. One that reads history must run in a computation of a loader. If that
     * history is missing, the items before it are logged, and the repetition of the command returns their first decisions.
     */
    List<Decision> execute(Command command) {
        CommandProgress run = new CommandProgress(command, log.getTail().endPosition());
        try {
            history.runChange(() -> state.applyItems(run));
        } catch (DataNotLoaded miss) {
            finishRun(run);
            throw miss;
        }
        return finishRun(run);
    }

    private List<Decision> finishRun(CommandProgress run) {
        PartitionState.Result result = state.finishRun(run);
        if (result.hasChanged()) {
            log.append(run.getAppliedPart().encode());
            if (run.getCommand() instanceof Command.CloseBatch) {
                maybeSaveSnapshot(log.getTail(), log::awaitCommitted);
            }
            changeListeners.forEach(listener -> listener.accept(result));
        }
        return result.decisions();
    }

    /** Starts rules version 4 in the open batch, or with version 3 if that is still ahead. */
    void maybeStartVersion4() {
        if (state.getRules().getFirstHeight(3) != 0 && state.getRules().getFirstHeight(4) == 0) {
            execute(new Command.ScheduleRules(4, state.getClosedHeight() + 1));
        }
    }

    /** Sends {@code response}, which was computed from the current state, once that state is committed. */
    <R> void respondWhenCommitted(Responder<R> responder, R response) {
        log.awaitCommitted(() -> responder.respond(response));
    }

    private Command decodeCommand(byte[] command) {
        return Command.CODEC.decode(getParameters().networkId(), command);
    }

    List<Decision> prefetchAndExecute(Command command) {
        return prepareExecution(command).get();
    }

    /** Returns {@link #prefetchAndExecute} as a computation whose repetitions skip the lookups that have succeeded. */
    Supplier<List<Decision>> prepareExecution(Command command) {
        Prefetch prefetch = state.createPrefetch(command);
        return () -> {
            prefetch.runLookups();
            return execute(command);
        };
    }

    /** Repeats {@code computation} for as long as the history that it reads is unavailable. */
    <T> void computeUntilSuccess(ReadSet readSet, Supplier<T> computation, Consumer<T> callback) {
        commandLoader.compute(readSet, computation, result -> {
            switch (result) {
                case CallResult.Success<T>(T value) -> callback.accept(value);
                case CallResult.Failure<T> failure -> {
                    if (!failure.message().equals(lastLoadError)) {
                        LOGGER.warn("a command waits for history: {}", failure.message());
                    }
                    lastLoadError = failure.message();
                    environment.schedule(
                            RETRY_DELAY, () -> computeUntilSuccess(createReadSet(), computation, callback));
                }
            }
        });
    }

    private void maybeSaveSnapshot(LogTail tail, Consumer<Runnable> commitWaiter) {
        state.getHistoryIndex()
                .forgetIndexed(store.getIndex().getKeyBytes(history.getExtent().lineage()));
        if (snapshots.isDue(tail)) {
            SnapshotHead head = new SnapshotHead(tail, history.getExtent());
            state.getHistoryIndex().startGeneration();
            replica.findMirroredExtent(history::evict);
            snapshots.save(
                    state, head, write -> commitWaiter.accept(() -> history.sync(write)), () -> replica.setHead(head));
        }
    }

    private void restore(SnapshotSelector.Selection selection, Runnable onRecovered) {
        SnapshotHead head = selection.head();
        long committedPosition = selection.committedPosition();
        long uncommittedPosition = selection.uncommittedPosition();
        history = new HistoryFile(store, log, head.extent(), historyWrites);
        recoveryCheckpoint = new HistoryReplay.Checkpoint(head.getPosition(), head.extent());
        new GapRepairer(environment, this, snapshots, diskSpace).start();
        PartitionState restored = new PartitionState(setup, history);
        SnapshotStore.Content content = selection.content();
        if (content != null) {
            content.restore(restored);
        }
        boolean isMigrated = content != null && content.indexBuckets() != null;
        Runnable replay = () -> {
            state = restored;
            replica.start(head);
            log.recover(
                    head.tail(),
                    uncommittedPosition,
                    (entries, onApplied) -> replayRecords(entries, committedPosition, onApplied),
                    () -> {
                        LOGGER.info(
                                "recovered partition={} at height={} from snapshot_position={} and log_bytes={}",
                                setup.partition(),
                                getView().getArchive().getSealedHeight(),
                                head.getPosition(),
                                log.getTail().endPosition());
                        if (selection.hasMirrorOtherLineage()) {
                            // The mirror takes the new history only with a snapshot that is newer than its own.
                            snapshots.requestSave();
                        }
                        recoveryCheckpoint = null;
                        if (selection.wasBehindMirror()) {
                            execute(DivergentTail.TAKEOVER_MARKER);
                        }
                        maybeStartVersion4();
                        isServing = true;
                        reportCommittedPeriodically();
                        onRecovered.run();
                    });
        };
        computeUntilSuccess(
                createReadSet(),
                () -> {
                    if (isMigrated) {
                        Command.Genesis.of(setup.routing().directory(), setup.partition())
                                .requireSameLayout((Command.Genesis) decodeCommand(history.readCommand(0)));
                    }
                    restored.getView().getArchive().loadNewestBatch();
                    return isMigrated ? () -> snapshots.save(restored, head, Runnable::run, replay) : replay;
                },
                Runnable::run);
    }

    private void reportCommittedPeriodically() {
        Runnable report = prepareCommittedReport(log.getTail().endPosition());
        log.awaitCommitted(() -> historyWrites.run(() -> {}, () -> {
            report.run();
            environment.schedule(ARCHIVE_REPORT_INTERVAL, this::reportCommittedPeriodically);
        }));
    }

    /** Returns what to run once {@code logPosition}, at which the state is, is committed and the queued history is written. */
    private Runnable prepareCommittedReport(long logPosition) {
        HistoryExtent extent = snapshots.isSaving() ? replica.getHead().extent() : history.getFlushedExtent();
        return () -> replica.setCommitted(logPosition, extent);
    }

    private void replayRecords(List<RecordLog.Entry> entries, long committedPosition, Runnable onApplied) {
        Deque<LoggedCommand> remaining = new ArrayDeque<>();
        for (RecordLog.Entry entry : entries) {
            Command command = decodeCommand(LogTail.extractCommand(entry.payload()));
            remaining.add(new LoggedCommand(entry, new CommandProgress(command, entry.position())));
        }
        runReplayStep(remaining, committedPosition, onApplied);
    }

    /** The size of a record does not bound its history: {@code ExpireHolds} has one byte, and reads 1,024 spends. */
    private void runReplayStep(Deque<LoggedCommand> remaining, long committedPosition, Runnable onApplied) {
        if (remaining.isEmpty()) {
            onApplied.run();
            return;
        }
        Runnable nextStep = () -> runReplayStep(remaining, committedPosition, onApplied);
        prefetch(remaining.stream().map(logged -> logged.run().getCommand()).toList(), readSet -> {
            long maxBytes = readSet.getSizeBytes() + history.getAppendedBytes() + MAX_REPLAY_STEP_BYTES;
            Supplier<Long> applyCommands = () -> {
                long position;
                do {
                    replayCommand(remaining.element(), committedPosition);
                    position = remaining.remove().entry().getNextPosition();
                } while (!remaining.isEmpty() && history.getLoadedBytes() + history.getAppendedBytes() < maxBytes);
                return position;
            };
            computeUntilSuccess(
                    readSet, applyCommands, position -> finishReplayStep(position, committedPosition, nextStep));
        });
    }

    private void replayCommand(LoggedCommand logged, long committedPosition) {
        CommandProgress run = logged.run();
        long nextPosition = logged.entry().getNextPosition();
        state.prefetch(run.getCommand());
        state.finishRun(history.runChange(() -> state.applyItems(run)));
        recoveryCheckpoint = new HistoryReplay.Checkpoint(nextPosition, history.getExtent());
        if (run.getCommand() instanceof Command.CloseBatch && nextPosition <= committedPosition) {
            maybeSaveSnapshot(LogTail.of(logged.entry()), Runnable::run);
        }
    }

    /** Waiting for the writes bounds the history that is only in memory, and waiting for the archive that in the data directory. */
    private void finishReplayStep(long position, long committedPosition, Runnable onFinished) {
        // A mirror that has lost its disk reports less than the committed log that this node has archived.
        Runnable report = position <= Math.max(committedPosition, store.getLog().getStartPosition())
                ? prepareCommittedReport(position)
                : () -> {};
        historyWrites.run(() -> {}, () -> {
            report.run();
            awaitDiskSpace(onFinished);
        });
    }

    /** A replay also derives the history that was archived, which may not fit the data directory while the archive fails. */
    private void awaitDiskSpace(Runnable onAvailable) {
        if (diskSpace.getLevel() == DiskSpace.Level.SUFFICIENT) {
            onAvailable.run();
            return;
        }
        replica.awaitArchived(() -> {
            if (diskSpace.getLevel() == DiskSpace.Level.EXHAUSTED && replica.isArchiveFailing()) {
                environment.schedule(ARCHIVE_REPORT_INTERVAL, () -> awaitDiskSpace(onAvailable));
            } else {
                onAvailable.run();
            }
        });
    }
}

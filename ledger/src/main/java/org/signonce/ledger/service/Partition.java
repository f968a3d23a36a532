package org.signonce.ledger.service;

import java.util.List;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.state.Command;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.state.PartitionView;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's state machine with its log and snapshots. A command takes effect in memory first and is committed later,
 * so whoever reveals state does it through {@link #respondWhenCommitted}.
 */
public final class Partition {
    private static final Logger LOGGER = LoggerFactory.getLogger(Partition.class);

    private final PartitionState.Setup setup;
    private final MirroredLog log;
    private final HistoryFile history;
    private final SnapshotStore snapshots;
    private PartitionState state;
    private Runnable changeListener = () -> {};
    private boolean isServing;

    public Partition(Environment environment, PartitionState.Setup setup, long snapshotIntervalBytes) {
        this.setup = setup;
        log = new MirroredLog(
                environment,
                setup.partition(),
                setup.routing()
                        .directory()
                        .ledgerPartitions()
                        .get(setup.partition())
                        .mirror());
        Storage storage = environment.getStorage();
        history = new HistoryFile(storage.getDisk(), storage.createIoQueue());
        snapshots = new SnapshotStore(environment, getParameters().networkId(), log, history, snapshotIntervalBytes);
        state = createEmptyState();
    }

    /** Loads the snapshot, replays the log, reconciles with the mirror and then starts to serve. */
    public void recover(Runnable onRecovered) {
        Command.Genesis expectedGenesis = Command.Genesis.of(setup.routing().directory(), setup.partition());
        LogTail applied = snapshots.restore(state);
        if (applied == null) {
            applied = LogTail.EMPTY;
            history.truncate(0);
            state = createEmptyState();
        } else {
            expectedGenesis.requireSameLayout((Command.Genesis) decodeCommand(log.readBlocking(0)));
        }
        long snapshotPosition = applied.endPosition();
        log.recover(applied, (command, position) -> state.apply(decodeCommand(command), position), () -> {
            LOGGER.info(
                    "recovered partition={} at height={} from snapshot_position={} and log_bytes={}",
                    setup.partition(),
                    getView().getArchive().getSealedHeight(),
                    snapshotPosition,
                    log.getTail().endPosition());
            isServing = true;
            onRecovered.run();
        });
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

    PartitionState getState() {
        return state;
    }

    PartitionState.Setup getSetup() {
        return setup;
    }

    NetworkParameters getParameters() {
        return setup.routing().directory().parameters();
    }

    void setChangeListener(Runnable listener) {
        changeListener = listener;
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

    /** Applies {@code command}, and logs it if it had an effect. */
    List<Decision> execute(Command command) {
        PartitionState.Result result = state.apply(command, log.getTail().endPosition());
        if (result.hasChanged()) {
            log.append(command.encode());
            if (command instanceof Command.CloseBatch) {
                snapshots.maybeSave(state);
            }
            changeListener.run();
        }
        return result.decisions();
    }

    /** Sends {@code response}, which was computed from the current state, once that state is committed. */
    <R> void respondWhenCommitted(Responder<R> responder, R response) {
        log.awaitCommitted(() -> responder.respond(response));
    }

    private Command decodeCommand(byte[] command) {
        return Command.CODEC.decode(getParameters().networkId(), command);
    }

    private PartitionState createEmptyState() {
        return new PartitionState(setup, history, log::readBlocking);
    }
}

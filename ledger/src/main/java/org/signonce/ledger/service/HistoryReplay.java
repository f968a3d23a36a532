package org.signonce.ledger.service;

import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockFile;
import org.signonce.ledger.history.HistoryExtent;
import org.signonce.ledger.history.StagedBlocks;
import org.signonce.ledger.history.StreamAppender;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.replica.SnapshotHead;
import org.signonce.ledger.state.PartitionState;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.CommandProgress;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.runtime.storage.RecordLog;

/**
 * A second state machine, which applies a part of the log off the event loop and passes what it derives to {@link StagedBlocks}.
 * Every method blocks. One thread uses it at a time.
 */
final class HistoryReplay {
    private static final int STEP_BYTES = 1 << 20;

    /** While the node's index lacks keys, this much of the key stream stays in memory. Beyond that, lookups ask the peer. */
    private static final int MAX_UNINDEXED_KEY_BYTES = 16 << 20;

    /** A log position, and the derived streams after the commands before it. */
    record Checkpoint(long logPosition, HistoryExtent extent) {}

    private final StreamStore store;
    private final StagedBlocks staged;
    private final Checkpoint end;
    private final HistoryFile history;
    private final PartitionState state;
    private final ArrayDeque<CommandProgress> runs = new ArrayDeque<>();

    /** The position after {@link #runs}. */
    private long logPosition;

    private boolean isCommandInterrupted;

    /** @param base null for a replay from genesis */
    HistoryReplay(Partition partition, SnapshotStore.@Nullable Content base, Checkpoint end, StagedBlocks staged) {
        this.end = end;
        this.staged = staged;
        store = partition.getStore();
        SnapshotHead head = base == null ? SnapshotHead.createEmpty(end.extent().lineage()) : base.head();
        logPosition = head.getPosition();
        history = new HistoryFile(store, null, head.extent(), null);
        state = new PartitionState(partition.getSetup(), history);
        if (base != null) {
            base.restore(state);
        }
    }

    /**
     * Compares one piece or applies some commands, and returns false once everything up to the end is compared.
     *
     * @param hasGap whether the previous call failed because no node had the data
     */
    boolean runStep(StreamReader reader, boolean hasGap) throws IOException {
        boolean isApplied = runs.isEmpty() && logPosition >= end.logPosition();
        for (StreamAppender derived : history.getAppenders()) {
            long expectedBytes = end.extent().getSizeBytes(derived.getStream());
            if (isApplied ? derived.getSizeBytes() != expectedBytes : derived.getSizeBytes() > expectedBytes) {
                throw new StagedBlocks.MismatchException(
                        "the replay has derived %s, expected %s".formatted(history.getExtent(), end.extent()));
            }
            long endOffset = isApplied ? expectedBytes : BlockFile.toBlockStart(derived.getSizeBytes());
            if (!isCommandInterrupted && derived.getRecentStart() < endOffset) {
                staged.comparePiece(reader, derived, endOffset, hasGap);
                return true;
            }
        }
        if (!isApplied) {
            applyCommands(reader.includeStagedFiles());
        }
        return !isApplied;
    }

    private void applyCommands(StreamReader reader) {
        if (runs.isEmpty()) {
            HistoryExtent extent = history.getExtent();
            state.getHistoryIndex()
                    .rotateGenerations(Math.max(
                            store.getIndex().getKeyBytes(extent.lineage()),
                            extent.keyBytes() - MAX_UNINDEXED_KEY_BYTES));
            for (RecordLog.Entry entry :
                    reader.readRecords(logPosition, Math.min(end.logPosition(), logPosition + STEP_BYTES))) {
                Command command =
                        Command.CODEC.decode(store.getSetup().networkId(), LogTail.extractCommand(entry.payload()));
                runs.add(new CommandProgress(command, entry.position()));
                logPosition = entry.getNextPosition();
            }
        }
        // A command of a few bytes can append much history, which stays in memory until it is compared.
        long maxHistoryBytes = history.getSizeBytes() + Partition.MAX_REPLAY_STEP_BYTES;
        while (!runs.isEmpty() && history.getSizeBytes() < maxHistoryBytes) {
            isCommandInterrupted = true;
            history.runBlocking(reader, () -> state.finishRun(state.applyItems(runs.element())));
            isCommandInterrupted = false;
            runs.remove();
        }
    }
}

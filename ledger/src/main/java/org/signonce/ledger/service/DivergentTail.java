package org.signonce.ledger.service;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.HistoryMethods;
import org.signonce.ledger.history.StreamId;
import org.signonce.ledger.history.StreamReader;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.LogTail;
import org.signonce.ledger.replica.SnapshotMethods;
import org.signonce.ledger.state.command.Command;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.RecordLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a starting primary's log with the mirror's, and discards a tail that was uncommitted when another disk took this one's
 * place. Any other difference needs two faults, and both logs may then hold commands with receipts.
 */
final class DivergentTail {
    /** The first command of a primary that had to catch up with its mirror. It has no effect, and is logged for no other reason. */
    static final Command TAKEOVER_MARKER = new Command.UnlistSpends(List.of());

    private static final Logger LOGGER = LoggerFactory.getLogger(DivergentTail.class);

    /** Each record starts with the checksum of the one before it, so the ends of two logs stand for the whole logs. */
    private static final int COMPARED_BYTES = 1 << 20;

    private static final long NO_DIFFERENCE = Long.MAX_VALUE;

    private final Environment environment;
    private final StreamStore store;
    private final IoQueue queue;
    private final Endpoint mirror;

    /** The log before this position was committed. */
    private final long minPosition;

    DivergentTail(Environment environment, StreamStore store, IoQueue queue, Endpoint mirror, long snapshotPosition) {
        this.environment = environment;
        this.store = store;
        this.queue = queue;
        this.mirror = mirror;
        minPosition = Math.max(snapshotPosition, store.getLog().getStartPosition());
    }

    /** Passes true to {@code callback} if no difference remains, and a failure if a call to the mirror has failed. */
    void tryDiscard(long mirrorEndPosition, Consumer<CallResult<Boolean>> callback) {
        compareBefore(Math.min(store.getLog().getEndPosition(), mirrorEndPosition), NO_DIFFERENCE, callback);
    }

    /** Compares pieces backward from {@code end} until one is equal. {@code difference} is the lowest differing offset so far. */
    private void compareBefore(long end, long difference, Consumer<CallResult<Boolean>> callback) {
        long start = Math.max(0, end - COMPARED_BYTES);
        readMirror(
                start,
                (int) (end - start),
                callback,
                remote -> queue.submit(
                        () -> store.callBlocking(reader -> reader.readAvailable(StreamId.LOG, start, remote.length)),
                        local -> {
                            int index = Arrays.mismatch(local, 0, local.length, remote, 0, local.length);
                            if (index >= 0 && start + index >= minPosition) {
                                compareBefore(start, start + index, callback);
                            } else if (index >= 0 || difference == NO_DIFFERENCE) {
                                callback.accept(new CallResult.Success<>(index < 0));
                            } else {
                                tryDiscardAt(difference, callback);
                            }
                        }));
    }

    private void tryDiscardAt(long difference, Consumer<CallResult<Boolean>> callback) {
        long endPosition = store.getLog().getEndPosition();
        queue.submit(
                () -> store.callBlocking(reader -> findUncommittedStart(reader, difference, endPosition)), first -> {
                    if (first.isEmpty()) {
                        callback.accept(new CallResult.Success<>(false));
                        return;
                    }
                    long position = first.get().position();
                    byte[] marker = LogTail.replaceCommand(first.get().payload(), TAKEOVER_MARKER.encode());
                    readMirror(position + RecordLog.RECORD_OVERHEAD_BYTES, marker.length, callback, remote -> {
                        boolean isDiscarded =
                                Arrays.equals(remote, marker) && store.getLog().tryDiscardFrom(position);
                        if (isDiscarded) {
                            LOGGER.warn(
                                    "this disk is from before a replacement; dropped its uncommitted records from position={} to position={}",
                                    position,
                                    endPosition);
                        }
                        callback.accept(new CallResult.Success<>(isDiscarded));
                    });
                });
    }

    /** Returns the record that holds {@code offset}, unless the log from there on is unreadable or shows that it was committed. */
    private Optional<RecordLog.Entry> findUncommittedStart(StreamReader reader, long offset, long endPosition) {
        try {
            RecordLog.Entry first =
                    readEntry(reader, Math.max(minPosition, store.getLog().getSegmentStart(offset)));
            while (first.getNextPosition() <= offset) {
                first = readEntry(reader, first.getNextPosition());
            }
            return hasCommittedStep(reader, first.position(), endPosition) ? Optional.empty() : Optional.of(first);
        } catch (DataNotLoaded _) {
            return Optional.empty();
        }
    }

    /** The coordinator orders a batch's finish only after its close is committed, and its seal only after its finish. */
    private boolean hasCommittedStep(StreamReader reader, long startPosition, long endPosition) {
        boolean hasEarlierStep = false;
        for (long position = startPosition; position < endPosition; ) {
            RecordLog.Entry entry = readEntry(reader, position);
            Command command =
                    Command.CODEC.decode(store.getSetup().networkId(), LogTail.extractCommand(entry.payload()));
            if (hasEarlierStep && (command instanceof Command.FinishBatch || command instanceof Command.SealBatch)) {
                return true;
            }
            hasEarlierStep |= command instanceof Command.CloseBatch || command instanceof Command.FinishBatch;
            position = entry.getNextPosition();
        }
        return false;
    }

    private static RecordLog.Entry readEntry(StreamReader reader, long position) {
        return new RecordLog.Entry(position, reader.readRecord(position));
    }

    private void readMirror(long offset, int length, Consumer<CallResult<Boolean>> onFailure, Consumer<byte[]> onRead) {
        var range = new HistoryMethods.Range(StreamId.LOG, offset, length);
        environment
                .getNetwork()
                .call(mirror, HistoryMethods.READ_STREAM, range, SnapshotMethods.CALL_TIMEOUT, result -> {
                    switch (result) {
                        case CallResult.Success<byte[]>(byte[] remote) -> onRead.accept(remote);
                        case CallResult.Failure<byte[]> failure -> onFailure.accept(failure.cast());
                    }
                });
    }
}

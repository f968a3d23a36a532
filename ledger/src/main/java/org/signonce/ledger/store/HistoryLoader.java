package org.signonce.ledger.store;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads history on one thread of its own, so that one kind of request cannot delay another. */
public final class HistoryLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryLoader.class);

    private final StreamStore store;
    private final Supplier<HistoryFile> history;
    private final IoQueue reads;
    private final Executor continuations;

    /** A blocking computation. Each source retains what it has read, so a long task takes a new one for each part. */
    @FunctionalInterface
    public interface HistoryTask<T> {
        T run(Supplier<HistorySource> sources) throws IOException;
    }

    /** @param continuations runs, on the event loop, whatever follows a read */
    public HistoryLoader(StreamStore store, Supplier<HistoryFile> history, IoQueue reads, Executor continuations) {
        this.continuations = continuations;
        this.store = store;
        this.history = history;
        this.reads = reads;
    }

    /**
     * Repeats {@code computation} on the event loop until its lookups succeed, and passes the result to {@code callback},
     * possibly inside this call. The only failure is {@code UNAVAILABLE}. A loop over items must use {@link
     * DataNotLoaded#forEach}, or the computation runs once for each item.
     */
    public <T> void compute(ReadSet readSet, Supplier<T> computation, Consumer<CallResult<T>> callback) {
        T value;
        try {
            value = history.get().run(readSet, /* canRepeat= */ true, computation);
        } catch (DataNotLoaded _) {
            history.get().countRepetition();
            submit(readSet::loadMissedLookups, result -> {
                switch (result) {
                    case CallResult.Success<ReadSet> _ -> compute(readSet, computation, callback);
                    case CallResult.Failure<ReadSet> failure -> callback.accept(failure.cast());
                }
            });
            return;
        }
        callback.accept(new CallResult.Success<>(value));
    }

    /** Like {@link #compute}, for a {@code query} that changes nothing, so that its failure need not halt the node. */
    public <T> void query(Supplier<CallResult<T>> query, Consumer<CallResult<T>> callback) {
        compute(
                history.get().createReadSet(),
                () -> runQuery(query),
                result -> callback.accept(
                        switch (result) {
                            case CallResult.Success<CallResult<T>>(CallResult<T> answer) -> answer;
                            case CallResult.Failure<CallResult<T>> failure -> failure.cast();
                        }));
    }

    /** Runs {@code task} off the event loop, with a function that returns the durable command at a log position. */
    public <T> void readLog(Function<LongFunction<byte[]>, T> task, Consumer<CallResult<T>> callback) {
        submit(reader -> task.apply(position -> MirroredLog.readCommand(reader, position)), callback);
    }

    /** Runs {@code task} off the event loop, where it can read blobs and committed commands. */
    public <T> void readHistory(HistoryTask<T> task, Consumer<CallResult<T>> callback) {
        HistoryFile file = history.get();
        submit(reader -> task.run(() -> file.createReadSet().attachReader(reader)), callback);
    }

    private <T> void submit(StreamStore.Task<T> task, Consumer<CallResult<T>> callback) {
        // To a client, NOT_FOUND would mean that the subject of its request does not exist.
        store.submit(
                reads,
                task,
                result -> continuations.execute(() -> callback.accept(
                        result instanceof CallResult.Failure<T> failure
                                ? new CallResult.Failure<>(ErrorCode.UNAVAILABLE, failure.message())
                                : result)));
    }

    private static <T> CallResult<T> runQuery(Supplier<CallResult<T>> query) {
        try {
            return query.get();
        } catch (DataNotLoaded miss) {
            throw miss;
        } catch (RuntimeException exception) {
            LOGGER.error("a query failed", exception);
            return new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the query failed: " + exception);
        }
    }
}

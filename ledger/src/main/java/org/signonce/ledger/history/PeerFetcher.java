package org.signonce.ledger.history;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;

/** Runs a task off the event loop, and repeats it with the peer's copy of whatever it missed. */
final class PeerFetcher {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_RANGES_PER_ROUND = 32;

    /** Bounds the fetched bytes that all unfinished tasks hold. A task can always have its first ranges. */
    private static final long MAX_HELD_BYTES = 128 << 20;

    private final Environment environment;
    private final @Nullable Endpoint peer;
    private final Counter fetchCounter;
    private Consumer<HistoryMethods.Range> missListener = _ -> {};
    private Consumer<HistoryMethods.Range> gapListener = _ -> {};
    private long totalHeldBytes;

    PeerFetcher(Environment environment, @Nullable Endpoint peer) {
        this.environment = environment;
        this.peer = peer;
        fetchCounter = environment
                .getMetrics()
                .getCounter("signonce_ledger_peer_reads_total", "Calls for history that this node lacked");
    }

    void setMissListener(Consumer<HistoryMethods.Range> listener) {
        missListener = listener;
    }

    void setGapListener(Consumer<HistoryMethods.Range> listener) {
        gapListener = listener;
    }

    void reportGap(HistoryMethods.Range range) {
        gapListener.accept(range);
    }

    <T> void submit(IoQueue queue, StreamReader reader, StreamStore.Task<T> task, Consumer<CallResult<T>> callback) {
        new Run<>(queue, reader, task, callback).startRound();
    }

    private final class Run<T> {
        private final IoQueue queue;
        private final StreamReader reader;
        private final StreamStore.Task<T> task;
        private final Consumer<CallResult<T>> callback;
        private CallResult.@Nullable Failure<T> failure;
        private int pendingCallCount;
        private long heldBytes;

        Run(IoQueue queue, StreamReader reader, StreamStore.Task<T> task, Consumer<CallResult<T>> callback) {
            this.queue = queue;
            this.reader = reader;
            this.task = task;
            this.callback = callback;
        }

        void startRound() {
            reader.missingRanges.clear();
            reader.missingPointers.clear();
            queue.submit(this::runTask, result -> {
                if (reader.missingRanges.isEmpty() && reader.missingPointers.isEmpty()) {
                    finish(result);
                } else {
                    fetchMissing();
                }
            });
        }

        private CallResult<T> runTask() {
            try (Closeable _ = reader::closeFiles) {
                return new CallResult.Success<>(task.run(reader));
            } catch (IOException | RuntimeException exception) {
                return new CallResult.Failure<>(ErrorCode.UNAVAILABLE, exception.toString());
            }
        }

        private void fetchMissing() {
            List<HistoryMethods.Range> ranges =
                    reader.missingRanges.stream().limit(MAX_RANGES_PER_ROUND).toList();
            List<PointerQuery> queries = reader.missingPointers.stream()
                    .limit(HistoryMethods.MAX_QUERY_COUNT)
                    .toList();
            ranges.forEach(missListener);
            if (peer == null) {
                ranges.forEach(gapListener);
                finish(createNotFound(ranges.isEmpty() ? queries.getFirst() : ranges.getFirst()));
                return;
            }
            if (heldBytes > 0 && totalHeldBytes > MAX_HELD_BYTES) {
                finish(new CallResult.Failure<>(
                        ErrorCode.UNAVAILABLE, "too much history is being fetched from the peer"));
                return;
            }
            for (HistoryMethods.Range range : ranges) {
                callPeer(peer, HistoryMethods.READ_STREAM, range, bytes -> {
                    if (bytes.length == 0) {
                        reportGap(range);
                        failure = createNotFound(range);
                    }
                    heldBytes += bytes.length;
                    totalHeldBytes += bytes.length;
                    reader.addFetchedRange(range.stream(), range.offset(), bytes);
                });
            }
            if (!queries.isEmpty()) {
                callPeer(peer, HistoryMethods.FIND_POINTERS, queries, pointers -> {
                    for (int index = 0; index < queries.size(); index++) {
                        reader.fetchedPointers.put(queries.get(index), pointers.get(index));
                    }
                });
            }
        }

        private <Q, R> void callPeer(Endpoint target, Method<Q, R> method, Q request, Consumer<R> onSuccess) {
            pendingCallCount++;
            fetchCounter.increment();
            environment.getNetwork().call(target, method, request, CALL_TIMEOUT, result -> {
                switch (result) {
                    case CallResult.Success<R>(R value) -> onSuccess.accept(value);
                    case CallResult.Failure<R> cause ->
                        failure = new CallResult.Failure<>(
                                ErrorCode.UNAVAILABLE,
                                "a part of the history is missing here, and the peer failed: " + cause.message());
                }
                if (--pendingCallCount > 0) {
                    return;
                }
                if (failure == null) {
                    startRound();
                } else {
                    finish(failure);
                }
            });
        }

        private CallResult.Failure<T> createNotFound(Object part) {
            return new CallResult.Failure<>(ErrorCode.NOT_FOUND, "no node can read this part of the history: " + part);
        }

        private void finish(CallResult<T> result) {
            totalHeldBytes -= heldBytes;
            callback.accept(result);
        }
    }
}

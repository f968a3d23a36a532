package org.signonce.guarantor.feed;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.CallResult;

/** Requests one page before it is needed, so that the ledger serves it while the shard writes the previous one. */
final class ReadAhead<Q, R> {
    private final class PendingRead {
        final Q query;

        @Nullable
        CallResult<R> result;

        @Nullable
        Consumer<CallResult<R>> callback;

        PendingRead(Q query) {
            this.query = query;
        }

        void completeIfReady() {
            if (result != null && callback != null) {
                callback.accept(result);
            }
        }
    }

    private final BiConsumer<Q, Consumer<CallResult<R>>> reader;
    private @Nullable PendingRead pending;

    ReadAhead(BiConsumer<Q, Consumer<CallResult<R>>> reader) {
        this.reader = reader;
    }

    /** Replaces the page that was requested before. */
    void prefetchPage(Q query) {
        pending = startRead(query);
    }

    void discardPage() {
        pending = null;
    }

    /** Uses the prefetched page if it has this {@code query}. {@code callback} may then run within this call. */
    void readPage(Q query, Consumer<CallResult<R>> callback) {
        PendingRead read = pending != null && pending.query.equals(query) ? pending : startRead(query);
        pending = null;
        read.callback = callback;
        read.completeIfReady();
    }

    private PendingRead startRead(Q query) {
        var read = new PendingRead(query);
        reader.accept(query, result -> {
            read.result = result;
            read.completeIfReady();
        });
        return read;
    }
}

package org.signonce.runtime;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A server role. All methods are called on the event loop of the node's {@link Environment}. */
public interface Node {
    /** Recovers state from storage, registers RPC methods and starts timers. Never initializes a data directory. */
    void start();

    /** Returns whether the node has caught up and serves requests. */
    default boolean isReady() {
        return findUnreadyReason() == null;
    }

    /** Returns what the node waits for, in an operator's terms, or null if it is ready. */
    @Nullable
    String findUnreadyReason();

    /** Returns a description for operators, with snake_case keys and values that Jackson can serialize. */
    Map<String, Object> getStatus();

    /** Finishes or hands over work in progress, then calls {@code onStopped}. Safety never depends on this call. */
    void stop(Runnable onStopped);
}

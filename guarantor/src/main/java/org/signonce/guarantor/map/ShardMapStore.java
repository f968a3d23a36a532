package org.signonce.guarantor.map;

import java.util.function.Consumer;
import org.signonce.runtime.rpc.CallResult;

/**
 * The linearizable register that holds an operator's {@link ShardMap}. It must never lose a committed update: two
 * successors of one configuration could then both sign. Each callback runs on the event loop within a bounded time.
 */
public interface ShardMapStore {
    /** Reads a map that is at least as new as every update that committed before this call. */
    void read(Consumer<CallResult<ShardMap>> callback);

    /**
     * Stores {@code next} if the stored version is {@code next.version() - 1}. The result is false if another version
     * is stored. After a failure the update may or may not commit, even later.
     */
    void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback);

    /** Passes committed maps to {@code listener} as this node learns them. They may be stale, repeated or skipped. */
    void subscribe(Consumer<ShardMap> listener);
}

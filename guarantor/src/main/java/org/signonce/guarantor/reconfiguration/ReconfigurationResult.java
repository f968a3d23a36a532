package org.signonce.guarantor.reconfiguration;

import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;

/** The outcome of one attempt. After any outcome but {@link Activated} the parents may be sealed and need a failover. */
public sealed interface ReconfigurationResult {
    /** {@code pauseMillis} is the time from the seal until the new primaries knew of the activation. */
    record Activated(ShardMap map, long pauseMillis) implements ReconfigurationResult {}

    /** A parent is no longer in the map. */
    record Superseded(ShardMap map) implements ReconfigurationResult {}

    /** Too few members of {@code parent} are reachable and hold its records. It stays closed until more are, or is reopened. */
    record Unreadable(ShardId parent, String message) implements ReconfigurationResult {}

    /** A call to {@code nodeId} failed, or to the shard map store if that is null. A new attempt resumes the copies. */
    record Failed(@Nullable String nodeId, String message) implements ReconfigurationResult {}
}

package org.signonce.guarantor.control.admin;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An administrator's change to the node list. {@code address} is {@code host:port}, needed only for a new node. */
public record NodeRequest(
        Action action, String nodeId, @Nullable String address) {
    /** Every action is idempotent. */
    public enum Action {
        /** Adds a node, or ends the draining of an existing one. */
        ADD,
        DRAIN,
        /** Removes a node that holds no shard. */
        REMOVE
    }

    public NodeRequest {
        Objects.requireNonNull(action);
        Objects.requireNonNull(nodeId);
    }
}

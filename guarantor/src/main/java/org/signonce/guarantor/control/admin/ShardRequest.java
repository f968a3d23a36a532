package org.signonce.guarantor.control.admin;

import java.util.List;
import java.util.Objects;

/**
 * An administrator's request to reconfigure the shard that contains {@code key}.
 *
 * @param epoch the shard's current epoch, so that a repeated request cannot act on a successor
 * @param splitKey the first key of the upper half of a split, or 0 for the middle
 * @param nodeIds the target of a move, the primary first
 * @param minLockHeight the first ledger height whose locks a reopened shard serves
 */
public record ShardRequest(
        OperationKind kind, long key, long epoch, long splitKey, List<String> nodeIds, long minLockHeight) {
    public ShardRequest {
        Objects.requireNonNull(kind);
        nodeIds = List.copyOf(nodeIds);
    }
}

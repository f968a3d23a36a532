package org.signonce.guarantor.member;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardId;

/**
 * This process's part in one configuration. The transitions are: created by an install; given a {@link ShardPrimary} when
 * the configuration is activated with this process first; sealed, for good, by a driver or by a successor's activation.
 */
public final class Replica {
    private final ShardId shardId;
    private final List<ShardId> parentIds;
    private final long installSequence;
    private @Nullable ShardPrimary primary;
    private boolean sealed;
    private long committedFloorMillis;

    Replica(ShardId shardId, List<ShardId> parentIds, long installSequence) {
        this.shardId = shardId;
        this.parentIds = List.copyOf(parentIds);
        this.installSequence = installSequence;
    }

    boolean hasParent(ShardId parentId) {
        return parentIds.contains(parentId);
    }

    /** Returns the table's sequence number before any write of this configuration. */
    long getInstallSequence() {
        return installSequence;
    }

    ShardId getShardId() {
        return shardId;
    }

    public boolean isSealed() {
        return sealed;
    }

    void seal() {
        sealed = true;
        if (primary != null) {
            primary.abortWrites();
        }
    }

    @Nullable
    ShardPrimary getPrimary() {
        return primary;
    }

    void setPrimary(ShardPrimary shardPrimary) {
        primary = shardPrimary;
    }

    /** Returns a floor that is durable on all members, so that locks below it may be deleted. */
    long getCommittedFloorMillis() {
        return committedFloorMillis;
    }

    void raiseCommittedFloor(long floorMillis) {
        committedFloorMillis = Math.max(committedFloorMillis, floorMillis);
    }
}

package org.signonce.guarantor.map;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's belief about who leads the shard map. It may be stale, and safety never depends on it. */
public interface Leadership {
    boolean isLeader();

    /** Returns the ID of the leading node, or null if none is known. */
    @Nullable
    String findLeaderNodeId();

    /** Tries to make the first of {@code candidateIds} that can lead the leader instead of this node. Returns false if none can. */
    boolean tryTransferLeadership(List<String> candidateIds);
}

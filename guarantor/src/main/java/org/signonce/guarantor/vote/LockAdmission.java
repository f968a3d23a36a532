package org.signonce.guarantor.vote;

import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.store.LockStore;
import org.signonce.protocol.Committee;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** Decides whether a shard holds all records of a lock, which both a vote and a statement require. */
final class LockAdmission {
    private final NetworkParameters parameters;
    private final LockStore store;
    private final Set<Integer> foreignCommitteeIds;

    LockAdmission(NetworkDirectory directory, PublicKey operator, LockStore store) {
        this.parameters = directory.parameters();
        this.store = store;
        // A committee that is registered later is served: a vote for another committee's lock counts for nothing.
        this.foreignCommitteeIds = directory.committees().stream()
                .filter(committee -> !committee.operators().contains(operator))
                .map(Committee::id)
                .collect(Collectors.toSet());
    }

    /** Returns why {@code shard} does not serve locks with {@code lockNumbers}, or null. */
    @Nullable
    RefusalCode checkShard(ShardConfiguration shard, long partitionKey, long[] lockNumbers) {
        if (!shard.range().contains(partitionKey)) {
            return RefusalCode.WRONG_SHARD;
        }
        if (foreignCommitteeIds.contains(PartitionKey.getCommitteeId(partitionKey))) {
            return RefusalCode.UNKNOWN_COMMITTEE;
        }
        if (lockNumbers.length == 0) {
            return RefusalCode.PROOF_REQUIRED;
        }
        for (long lockNumber : lockNumbers) {
            if (LockNumber.getCreationHeight(lockNumber) < shard.minLockHeight()) {
                return RefusalCode.LOCK_EXPIRED;
            }
        }
        return null;
    }

    /** Holds only within the step that reads the records, which are deleted after the fallback time. */
    boolean isExpired(long fallbackTimeMillis) {
        return fallbackTimeMillis < store.getFloorMillis() + parameters.getSettlementMarginMillis();
    }

    /** Holds only within the step that reads the records, which are deleted when a lock closes. */
    boolean isAnyLockClosed(long[] lockNumbers) {
        for (long lockNumber : lockNumbers) {
            if (store.getTable().isClosed(lockNumber)) {
                return true;
            }
        }
        return false;
    }
}

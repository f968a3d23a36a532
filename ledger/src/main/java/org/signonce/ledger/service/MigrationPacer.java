package org.signonce.ledger.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.RegistryDetails.Migration;

/**
 * Spreads the wallets' moves out of a retired committee over time, in the order of their key hashes. The progress is only
 * advice, so it is not logged: after a restart it begins again, and wallets that have moved ignore it.
 */
final class MigrationPacer {
    /** A move takes two transfers. 40 million locks need 22 hours. */
    private static final double LOCKS_PER_SECOND = 500;

    private final Map<Integer, Double> progressByCommitteeId = new HashMap<>();
    private long lastUpdateMillis;

    /** Advances and returns the migrations. {@code liveLockCount} is that of the whole network. */
    List<Migration> advanceMigrations(List<Integer> retiredCommitteeIds, long liveLockCount, long nowMillis) {
        double progressPerSecond = LOCKS_PER_SECOND / Math.max(1, liveLockCount);
        double step = progressPerSecond * (nowMillis - lastUpdateMillis) / 1_000;
        lastUpdateMillis = nowMillis;
        progressByCommitteeId.keySet().retainAll(retiredCommitteeIds);
        return retiredCommitteeIds.stream()
                .map(id -> {
                    double progress = progressByCommitteeId.merge(id, progressPerSecond, (last, _) -> last + step);
                    return new Migration(id, (long) (Math.min(1, progress) * PartitionKey.HASH_COUNT));
                })
                .toList();
    }
}

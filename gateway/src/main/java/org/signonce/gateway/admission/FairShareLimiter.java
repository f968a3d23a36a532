package org.signonce.gateway.admission;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides a limit on concurrent work between clients, without a fixed share for each.
 *
 * <p>A client is admitted while it holds less than eight times the unused part of the limit. A lone client can use 89% of
 * the limit, and however many clients flood, one that holds little is admitted.
 */
public final class FairShareLimiter<K> {
    private static final int UNUSED_FACTOR = 8;

    private final Map<K, Integer> countsByClient = new HashMap<>();
    private int totalCount;

    public boolean tryAcquire(K client, int limit) {
        int clientCount = countsByClient.getOrDefault(client, 0);
        if (clientCount >= (long) UNUSED_FACTOR * (limit - totalCount)) {
            return false;
        }
        countsByClient.put(client, clientCount + 1);
        totalCount++;
        return true;
    }

    public void free(K client) {
        countsByClient.computeIfPresent(client, (_, count) -> count == 1 ? null : count - 1);
        totalCount--;
    }

    int getCount(K client) {
        return countsByClient.getOrDefault(client, 0);
    }

    public int getTotalCount() {
        return totalCount;
    }
}

package org.signonce.gateway.http;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.gateway.admission.FairShareLimiter;

/**
 * Divides a limit between addresses like a {@link FairShareLimiter}, and the share of an address between the clients that it forwards.
 * A lone client can use 80%. Thread-safe.
 */
final class WalletBudget {
    private static final int UNUSED_FACTOR = 8;

    private final long limit;
    private final Map<Long, Long> usageByAddress = new HashMap<>();
    private final Map<WalletClient, Long> usageByClient = new TreeMap<>(
            Comparator.comparingLong(WalletClient::addressPrefix).thenComparingLong(WalletClient::forwardedPrefix));
    private long totalUsage;

    WalletBudget(long limit) {
        this.limit = limit;
    }

    synchronized boolean tryAcquire(WalletClient client, long amount) {
        long unused = limit - totalUsage - amount;
        long unusedByAddress = UNUSED_FACTOR * unused - usageByAddress.getOrDefault(client.addressPrefix(), 0L);
        if (usageByClient.getOrDefault(client, 0L) >= unusedByAddress) {
            return false;
        }
        addUsage(client, amount);
        return true;
    }

    synchronized void free(WalletClient client, long amount) {
        addUsage(client, -amount);
    }

    synchronized long getTotalUsage() {
        return totalUsage;
    }

    private void addUsage(WalletClient client, long amount) {
        totalUsage += amount;
        usageByAddress.merge(client.addressPrefix(), amount, Long::sum);
        usageByAddress.remove(client.addressPrefix(), 0L);
        usageByClient.merge(client, amount, Long::sum);
        usageByClient.remove(client, 0L);
    }
}

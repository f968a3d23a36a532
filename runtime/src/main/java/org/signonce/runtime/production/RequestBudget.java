package org.signonce.runtime.production;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the memory that connections hold: unanswered requests, partial responses and unsent frames. Once the shared budget is
 * used up, a party may still use its equal share of it, and a connection its equal share of that, so one client cannot lock the
 * others out. At twice the budget, the party that holds the most loses its largest connection. Thread-safe.
 */
final class RequestBudget {
    static final long MAX_CONNECTION_BYTES = 32 << 20;
    /** Charged per frame in addition to its body, which also bounds the number of small frames. */
    static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    private static final long MIN_SHARED_BYTES = 16 << 20;
    private static final long MAX_SHARED_BYTES = 256 << 20;

    /** The connections of one organization, or of one address without a certificate. */
    private static final class Party {
        final Object key;
        final Set<Account> accounts = new LinkedHashSet<>();
        long heldBytes;

        Party(Object key) {
            this.key = key;
        }
    }

    private final long sharedBytes;
    private final Map<Object, Party> parties = new HashMap<>();
    private long usedBytes;

    RequestBudget(long sharedBytes) {
        this.sharedBytes = sharedBytes;
    }

    /** Returns the {@code sharedBytes} that fit the heap of this process. */
    static long computeSharedBytes() {
        return Math.clamp(Runtime.getRuntime().maxMemory() / 8, MIN_SHARED_BYTES, MAX_SHARED_BYTES);
    }

    /** Opens the account of a connection. A trusted connection is subject only to the per-connection limit. */
    synchronized Account openAccount(Object partyKey, boolean isTrusted, Runnable onEvicted) {
        var account = new Account(parties.computeIfAbsent(partyKey, Party::new), isTrusted, onEvicted);
        account.party.accounts.add(account);
        return account;
    }

    /** Closes accounts until the rest fit. The caller evicts them after it has released the lock. */
    private List<Account> closeLargestAccounts() {
        if (usedBytes <= 2 * sharedBytes) {
            return List.of();
        }
        List<Account> closedAccounts = new ArrayList<>();
        while (usedBytes > 2 * sharedBytes) {
            Party largest = Collections.max(parties.values(), Comparator.comparingLong(party -> party.heldBytes));
            closedAccounts.add(
                    Collections.max(largest.accounts, Comparator.comparingLong(account -> account.heldBytes)));
            closedAccounts.getLast().close();
        }
        return closedAccounts;
    }

    final class Account {
        private final Party party;
        private final boolean isTrusted;
        private final Runnable onEvicted;
        private long requestBytes;
        private long heldBytes;
        private volatile boolean isClosed;
        private volatile long lastInputNanos = System.nanoTime();

        private Account(Party party, boolean isTrusted, Runnable onEvicted) {
            this.party = party;
            this.onEvicted = onEvicted;
            this.isTrusted = isTrusted;
        }

        /** Makes this connection the last one of its address to be evicted. */
        void recordInput() {
            lastInputNanos = System.nanoTime();
        }

        long getLastInputNanos() {
            return lastInputNanos;
        }

        boolean isClosed() {
            return isClosed;
        }

        /** Reserves the memory of a request, until {@link #free}. */
        boolean tryReserve(long bodyBytes) {
            long cost = bodyBytes + REQUEST_OVERHEAD_BYTES;
            List<Account> evictedAccounts;
            synchronized (RequestBudget.this) {
                if (isClosed || requestBytes + cost > MAX_CONNECTION_BYTES || !isWithinShare(cost)) {
                    return false;
                }
                requestBytes += cost;
                addBytes(cost);
                evictedAccounts = closeLargestAccounts();
            }
            evictedAccounts.forEach(Account::evict);
            return !isClosed;
        }

        /** A party below its share may add a request of any size, so that a hostile party cannot shut large requests out. */
        private boolean isWithinShare(long cost) {
            if (isTrusted || usedBytes + cost <= sharedBytes) {
                return true;
            }
            long partyShareBytes = sharedBytes / parties.size();
            return party.heldBytes < partyShareBytes || heldBytes + cost <= partyShareBytes / party.accounts.size();
        }

        /** Ends the reservation of a request, and adds {@code chargeBytes} in the same step, which may be negative. */
        void free(long bodyBytes, long chargeBytes) {
            long cost = bodyBytes + REQUEST_OVERHEAD_BYTES;
            update(-cost, chargeBytes - cost);
        }

        /** Adds memory that cannot be refused, or returns it if {@code byteCount} is negative. It may evict this account. */
        void charge(long byteCount) {
            if (!isTrusted) {
                update(0, byteCount);
            }
        }

        private void update(long requestByteCount, long heldByteCount) {
            List<Account> evictedAccounts;
            synchronized (RequestBudget.this) {
                if (isClosed) {
                    return;
                }
                requestBytes += requestByteCount;
                addBytes(heldByteCount);
                evictedAccounts = closeLargestAccounts();
            }
            evictedAccounts.forEach(Account::evict);
        }

        void close() {
            synchronized (RequestBudget.this) {
                isClosed = true;
                addBytes(-heldBytes);
                if (party.accounts.remove(this) && party.accounts.isEmpty()) {
                    parties.remove(party.key);
                }
            }
        }

        /** Closes this account and its connection. */
        void evict() {
            close();
            onEvicted.run();
        }

        private void addBytes(long byteCount) {
            if (!isTrusted) {
                heldBytes += byteCount;
                party.heldBytes += byteCount;
                usedBytes += byteCount;
            }
        }
    }
}

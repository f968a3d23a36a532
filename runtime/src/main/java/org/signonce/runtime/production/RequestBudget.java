package org.signonce.runtime.production;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the memory that a server holds for unanswered requests. Once the shared budget is used up, a connection may
 * still use its equal share of it, so one client cannot lock the others out. Shares shrink as connections open, so at twice
 * the budget the connections that hold the most are evicted.
 * Thread-safe.
 */
final class RequestBudget {
    static final long MAX_CONNECTION_BYTES = 32 << 20;

    /** Charged per request in addition to its body, which also bounds the number of small requests. */
    static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    private final long sharedBytes;
    private final Set<Account> accounts = new LinkedHashSet<>();
    private long usedBytes;
    private long untrustedBytes;

    RequestBudget(long sharedBytes) {
        this.sharedBytes = sharedBytes;
    }

    /** Opens the account of a connection. A trusted connection is subject only to the per-connection limit. */
    synchronized Account openAccount(boolean isTrusted, Runnable onEvicted) {
        var account = new Account(isTrusted, onEvicted);
        accounts.add(account);
        return account;
    }

    final class Account {
        private final boolean isTrusted;
        private final Runnable onEvicted;
        private long reservedBytes;
        private boolean isClosed;
        private volatile long lastInputNanos = System.nanoTime();

        private Account(boolean isTrusted, Runnable onEvicted) {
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

        boolean tryReserve(long bodyBytes) {
            List<Account> evictedAccounts = new ArrayList<>();
            synchronized (RequestBudget.this) {
                long cost = bodyBytes + REQUEST_OVERHEAD_BYTES;
                if (isClosed || reservedBytes + cost > MAX_CONNECTION_BYTES) {
                    return false;
                }
                if (!isTrusted
                        && usedBytes + cost > sharedBytes
                        && reservedBytes + cost > sharedBytes / accounts.size()) {
                    return false;
                }
                addBytes(cost);
                while (untrustedBytes > 2 * sharedBytes) {
                    // The largest account holds over twice its share, so it is not this one.
                    evictedAccounts.add(Collections.max(
                            accounts,
                            Comparator.comparingLong(account -> account.isTrusted ? 0 : account.reservedBytes)));
                    evictedAccounts.getLast().close();
                }
            }
            evictedAccounts.forEach(Account::evict);
            return true;
        }

        void free(long bodyBytes) {
            synchronized (RequestBudget.this) {
                if (!isClosed) {
                    addBytes(-bodyBytes - REQUEST_OVERHEAD_BYTES);
                }
            }
        }

        void close() {
            synchronized (RequestBudget.this) {
                isClosed = true;
                addBytes(-reservedBytes);
                accounts.remove(this);
            }
        }

        /** Closes this account and its connection. */
        void evict() {
            close();
            onEvicted.run();
        }

        private void addBytes(long byteCount) {
            reservedBytes += byteCount;
            usedBytes += byteCount;
            untrustedBytes += isTrusted ? 0 : byteCount;
        }
    }
}

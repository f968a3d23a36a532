package org.signonce.runtime.production;

/**
 * Bounds the memory that a server holds for unanswered requests. Once the shared budget is used up, a connection may
 * still use its equal share of it, so one client cannot lock the others out, and the total stays below twice the budget.
 * Thread-safe.
 */
final class RequestBudget {
    static final long MAX_CONNECTION_BYTES = 32 << 20;

    /** Charged per request in addition to its body, which also bounds the number of small requests. */
    static final int REQUEST_OVERHEAD_BYTES = 1 << 10;

    private final long sharedBytes;
    private long usedBytes;
    private int accountCount;

    RequestBudget(long sharedBytes) {
        this.sharedBytes = sharedBytes;
    }

    /** Opens the account of a connection. A trusted connection is subject only to the per-connection limit. */
    synchronized Account openAccount(boolean isTrusted) {
        accountCount++;
        return new Account(isTrusted);
    }

    final class Account {
        private final boolean isTrusted;
        private long reservedBytes;
        private boolean isClosed;

        private Account(boolean isTrusted) {
            this.isTrusted = isTrusted;
        }

        boolean tryReserve(long bodyBytes) {
            synchronized (RequestBudget.this) {
                long cost = bodyBytes + REQUEST_OVERHEAD_BYTES;
                if (isClosed || reservedBytes + cost > MAX_CONNECTION_BYTES) {
                    return false;
                }
                if (!isTrusted && usedBytes + cost > sharedBytes && reservedBytes + cost > sharedBytes / accountCount) {
                    return false;
                }
                reservedBytes += cost;
                usedBytes += cost;
                return true;
            }
        }

        void release(long bodyBytes) {
            synchronized (RequestBudget.this) {
                if (!isClosed) {
                    reservedBytes -= bodyBytes + REQUEST_OVERHEAD_BYTES;
                    usedBytes -= bodyBytes + REQUEST_OVERHEAD_BYTES;
                }
            }
        }

        void close() {
            synchronized (RequestBudget.this) {
                if (!isClosed) {
                    isClosed = true;
                    usedBytes -= reservedBytes;
                    accountCount--;
                }
            }
        }
    }
}

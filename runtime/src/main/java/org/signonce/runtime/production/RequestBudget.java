package org.signonce.runtime.production;

/**
 * Bounds the memory that a server holds for unanswered requests. Once the shared budget is used up, a connection may
 * still use its equal share of it, up to twice the budget in all. Shares shrink as connections open but are not taken back,
 * so beyond that each connection has one small request. No client can lock the others out.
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
                long limitBytes = reservedBytes + cost <= sharedBytes / accountCount ? 2 * sharedBytes : sharedBytes;
                boolean isGuaranteed =
                        reservedBytes == 0 && bodyBytes <= sharedBytes / ClientQuotas.MAX_ANONYMOUS_CONNECTIONS;
                if (!isTrusted && !isGuaranteed && usedBytes + cost > limitBytes) {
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

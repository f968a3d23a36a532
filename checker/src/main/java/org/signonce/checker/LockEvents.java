package org.signonce.checker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.LockFields;

/** Everything that clients and the ledger recorded about one lock. A height of -1 means that there is no record. */
final class LockEvents {
    /** The coins {@code [start, end)} that a spend names in this lock. */
    record Use(long start, long end, SpendEvents spend) {}

    final List<Use> uses = new ArrayList<>(2);

    /** Null if the ledger never created the lock. */
    @Nullable
    LockFields lock;

    long creationHeight = -1;
    /** A settled spend names this lock as its payee. */
    boolean isExpected;

    /** The value of the coins that claimed spends received. */
    long partlyPaidAmount;

    long reclaimDueHeight = -1;
    long reclaimHeight = -1;
    long reclaimOrder;
    long reclaimedAmount;

    boolean isReclaimedBefore(SpendEvents settled) {
        return reclaimHeight >= 0
                && (settled.settlementHeight == reclaimHeight
                        ? settled.settlementOrder > reclaimOrder
                        : settled.settlementHeight > reclaimHeight);
    }
}

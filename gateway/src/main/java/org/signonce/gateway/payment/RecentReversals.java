package org.signonce.gateway.payment;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * The newest spends whose reversal this process has submitted. Guarantors still vote for such a spend, so without this
 * set a resubmission would be accepted although its amount returns to the owner.
 */
public final class RecentReversals {
    /** About 3 MB. */
    private static final int MAX_SPENDS = 1 << 15;

    private final SequencedSet<Hash> spendIds = new LinkedHashSet<>();

    public void add(Spend spend) {
        spendIds.add(spend.id());
        if (spendIds.size() > MAX_SPENDS) {
            spendIds.removeFirst();
        }
    }

    boolean contains(Spend spend) {
        return spendIds.contains(spend.id());
    }
}

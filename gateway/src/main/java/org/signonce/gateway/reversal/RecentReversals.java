package org.signonce.gateway.reversal;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * The newest reversals that this process has submitted. It lets the gateway refuse their payments without asking for votes. The finality
 * of a reversal rests on the guarantors' marks alone, so this is neither stored nor replicated.
 */
public final class RecentReversals {
    private static final int MAX_SPENDS = 1 << 17;

    private final SequencedMap<Hash, Boolean> hasReceiptBySpendId = new LinkedHashMap<>();

    /** Returns whether the reversal of {@code spend} has been submitted. The ledger may never get it. */
    public boolean isReversed(Spend spend) {
        return hasReceiptBySpendId.containsKey(spend.id());
    }

    /** Returns whether the ledger is known to hold the reversal of {@code spend}. */
    public boolean hasReceipt(Spend spend) {
        return hasReceiptBySpendId.getOrDefault(spend.id(), false);
    }

    public void addSubmitted(List<Spend> spends) {
        addSpends(spends, /* hasReceipt= */ false);
    }

    public void addReceipts(List<Spend> spends) {
        addSpends(spends, /* hasReceipt= */ true);
    }

    private void addSpends(List<Spend> spends, boolean hasReceipt) {
        spends.forEach(spend -> hasReceiptBySpendId.merge(spend.id(), hasReceipt, Boolean::logicalOr));
        while (hasReceiptBySpendId.size() > MAX_SPENDS) {
            hasReceiptBySpendId.pollFirstEntry();
        }
    }
}

package org.signonce.gateway.store;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;

/**
 * The newest reversals that this process or a peer has submitted. It lets the gateway refuse their payments without asking for votes. The finality
 * of a reversal rests on the guarantors' marks alone, so this is not stored.
 */
public final class RecentReversals {
    private static final int MAX_SPENDS = 1 << 17;

    private final SequencedMap<Hash, Boolean> hasReceiptBySpendId = new LinkedHashMap<>();
    private Consumer<List<Hash>> submissionListener = _ -> {};

    /** Returns whether the reversal of {@code spend} has been submitted. The ledger may never get it. */
    public boolean isReversed(Spend spend) {
        return hasReceiptBySpendId.containsKey(spend.id());
    }

    /** Returns whether the ledger is known to hold the reversal of {@code spend}. */
    public boolean hasReceipt(Spend spend) {
        return hasReceiptBySpendId.getOrDefault(spend.id(), false);
    }

    /** {@code listener} receives the IDs of the spends whose reversals this process submits. */
    public void setSubmissionListener(Consumer<List<Hash>> listener) {
        submissionListener = listener;
    }

    public void addSubmitted(List<Spend> spends) {
        if (!spends.isEmpty()) {
            List<Hash> spendIds = spends.stream().map(Spend::id).toList();
            addAnnounced(spendIds);
            submissionListener.accept(spendIds);
        }
    }

    /** Adds reversals that a peer has submitted. */
    public void addAnnounced(List<Hash> spendIds) {
        addSpends(spendIds, /* hasReceipt= */ false);
    }

    public void addReceipts(List<Spend> spends) {
        addSpends(spends.stream().map(Spend::id).toList(), /* hasReceipt= */ true);
    }

    private void addSpends(List<Hash> spendIds, boolean hasReceipt) {
        spendIds.forEach(spendId -> hasReceiptBySpendId.merge(spendId, hasReceipt, Boolean::logicalOr));
        while (hasReceiptBySpendId.size() > MAX_SPENDS) {
            hasReceiptBySpendId.pollFirstEntry();
        }
    }
}

package org.signonce.ledger.state.reversal;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;

/**
 * The releases and reversals of the open batch that may have completed one of the {@link ReleasedTaps}. The batch closes only after
 * they are checked, so a {@code returned} event is in the batch of its cause. A replay of the log restores them, and no decision
 * depends on them. Adding makes no lookup, so it may follow a change.
 */
public final class ReturnChecks {
    /** Bounds the work that follows one release. Further spends of its lock are checked once, at the end of the batch. */
    private static final int MAX_SPENDS_PER_RELEASE = 1024;

    /** @param spendIds the spends whose owners' signatures are proven */
    public record Work(Set<Hash> spendIds, List<Input> releasedRanges) {
        Work() {
            this(new LinkedHashSet<>(), new ArrayList<>());
        }

        public boolean isEmpty() {
            return spendIds.isEmpty() && releasedRanges.isEmpty();
        }
    }

    private final PartitionData data;
    private final Map<Hash, IntervalSet> deferredCoinsByLock = new LinkedHashMap<>();
    private Work work = new Work();

    public ReturnChecks(PartitionData data) {
        this.data = data;
    }

    public boolean isEmpty() {
        return work.isEmpty() && deferredCoinsByLock.isEmpty();
    }

    /** Requires proof that the owner has signed {@code spend}. */
    public void addReversal(Spend spend, Decision decision) {
        if (decision.outcome() != Outcome.REFUND_DUE
                && !data.spends().isOpen(spend.inputs().getFirst())) {
            work.spendIds.add(spend.id());
        }
    }

    /** Removes and returns the checks, except those that wait for the end of the batch. */
    public Work takeWork() {
        Work taken = work;
        work = new Work();
        return taken;
    }

    /** Like {@link #takeWork}, at the end of the batch. */
    public Work takeAllWork() {
        deferredCoinsByLock.forEach((lockId, coins) ->
                work.spendIds.addAll(data.voidedSpends().listOverlaps(lockId, coins, Integer.MAX_VALUE)));
        deferredCoinsByLock.clear();
        return takeWork();
    }

    public void addRelease(CoinRelease release) {
        Input range = release.getRange();
        work.releasedRanges.add(range);
        work.spendIds.addAll(Releases.listNamedIds(release));
        work.spendIds.addAll(data.voidedSpends()
                .listOverlaps(
                        range.lockId(), IntervalSet.ofBounds(range.offset(), range.end()), MAX_SPENDS_PER_RELEASE));
        if (data.voidedSpends().countSpends(range.lockId()) > MAX_SPENDS_PER_RELEASE) {
            deferredCoinsByLock.put(
                    range.lockId(),
                    deferredCoinsByLock
                            .getOrDefault(range.lockId(), IntervalSet.EMPTY)
                            .add(range.offset(), range.end()));
        }
    }

    public void clear() {
        work = new Work();
        deferredCoinsByLock.clear();
    }
}

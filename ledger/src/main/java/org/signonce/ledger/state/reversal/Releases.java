package org.signonce.ledger.state.reversal;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;

/** Returns coins to their owner once k operators have denied every unvoided spend of them. See journal/decisions/releases.md. */
public final class Releases {
    /** Bounds the work and the export entry of one release. A repetition returns the next ranges. */
    private static final int MAX_RANGES = 64;

    private final PartitionData data;
    private final SpendRecords spends;
    private final OpenBatch batch;

    public Releases(PartitionData data) {
        this.data = data;
        spends = data.spends();
        batch = data.batch();
    }

    /** Makes the lookups of {@link #applyRelease}, and changes nothing. */
    public void prefetchRelease(CoinRelease release) {
        LockEntry lock = data.locks().find(release.getRange().lockId());
        if (lock != null && lock.isLive()) {
            // An earlier release of the command may take the first ranges.
            spends.prefetchConsumption(
                    lock, findReleasableRanges(release, lock, MAX_RANGES * CoinRelease.MAX_LIST_SIZE));
        }
    }

    public Outcome applyRelease(CoinRelease release, long logPosition, int index) {
        LockEntry lock = data.locks().find(release.getRange().lockId());
        if (lock == null) {
            return Outcome.UNKNOWN_LOCK;
        }
        if (!lock.terms().owner().equals(release.owner()) || lock.terms().committeeId() != release.committeeId()) {
            return Outcome.LOCK_MISMATCH;
        }
        if (release.getRange().end() > lock.amount()) {
            return Outcome.RANGE_OUT_OF_BOUNDS;
        }
        if (!lock.isLive()) {
            return Outcome.APPLIED;
        }
        List<Input> ranges = findReleasableRanges(release, lock, MAX_RANGES);
        boolean isComplete = ranges.equals(spends.findUnspentRanges(lock, release.getRange()));
        if (!ranges.isEmpty()) {
            IntervalSet coins = SpendRecords.toIntervalSet(ranges);
            spends.prefetchConsumption(lock, ranges);
            spends.recordRelease(release.computePartitionKey(), lock, ranges, logPosition, index);
            batch.addEntry(Entries.encodeRelease(release, getCommittee(release), coins));
            data.returns()
                    .returnCoins(
                            release.owner(),
                            release.committeeId(),
                            AccountMovement.of(
                                    AccountMovement.Kind.RECLAIM,
                                    coins.getTotalLength(),
                                    release.getRange().lockId()));
        }
        return isComplete ? Outcome.APPLIED : Outcome.PARTLY_APPLIED;
    }

    /** Returns the maximal ranges that are both unspent and denied, in ascending order. */
    private List<Input> findReleasableRanges(CoinRelease release, LockEntry lock, int maxCount) {
        List<Input> unspentRanges = spends.findUnspentRanges(lock, release.getRange());
        if (unspentRanges.isEmpty()) {
            return unspentRanges;
        }
        IntervalSet denied = Denials.findDeniedCoins(
                release.getRange(),
                release.statements(),
                getCommittee(release).threshold(),
                findVoidedIds(release)::contains);
        List<Input> ranges = new ArrayList<>();
        int deniedIndex = 0;
        int unspentIndex = 0;
        while (deniedIndex < denied.getIntervalCount()
                && unspentIndex < unspentRanges.size()
                && ranges.size() < maxCount) {
            Input unspent = unspentRanges.get(unspentIndex);
            long start = Math.max(unspent.offset(), denied.getStart(deniedIndex));
            long end = Math.min(unspent.end(), denied.getEnd(deniedIndex));
            if (start < end) {
                ranges.add(new Input(unspent.lockId(), start, end - start));
            }
            deniedIndex += end == denied.getEnd(deniedIndex) ? 1 : 0;
            unspentIndex += end == unspent.end() ? 1 : 0;
        }
        return ranges;
    }

    static List<Hash> listNamedIds(CoinRelease release) {
        return release.statements().stream()
                .flatMap(statement -> statement.entries().stream())
                .map(Statement.Entry::spendId)
                .filter(spendId -> !spendId.equals(Statement.RELEASED))
                .distinct()
                .toList();
    }

    private Set<Hash> findVoidedIds(CoinRelease release) {
        Set<Hash> voidedIds = new HashSet<>();
        DataNotLoaded.forEach(listNamedIds(release), spendId -> {
            SpendAnnotation annotation = spends.findAnnotation(spendId);
            if (annotation != null && annotation.reversal != null) {
                voidedIds.add(spendId);
            }
        });
        return voidedIds;
    }

    private Committee getCommittee(CoinRelease release) {
        return Objects.requireNonNull(data.registry().getCommitteesById().get(release.committeeId()));
    }
}

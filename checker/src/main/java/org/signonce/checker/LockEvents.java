package org.signonce.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.LedgerEntry.Release;
import org.signonce.checker.wire.LockFields;
import org.signonce.checker.wire.SpendFields.Range;

/** Everything that clients and the ledger recorded about one lock. A height of -1 means that there is no record. */
final class LockEvents {
    /** The coins {@code [start, end)} that a spend names in this lock. */
    record Use(long start, long end, SpendEvents spend) {
        boolean overlaps(Range range) {
            return start < range.end() && range.start() < end;
        }
    }

    final List<Use> uses = new ArrayList<>(2);

    /** Null if the ledger never created the lock. */
    @Nullable
    LockFields lock;

    long creationHeight = -1;
    /** The ledger has let it pay before its confirmation. */
    boolean isCertified;

    NavigableMap<EntryPosition, Release> releases = Collections.emptyNavigableMap();

    /** A settled spend or a move of returns names this lock as its payee. */
    boolean isExpected;

    /** Whether the ledger has created smaller locks instead. */
    boolean isSplit;

    /** The value of the coins that claimed spends received. */
    long partlyPaidAmount;

    long reclaimDueHeight = -1;
    long reclaimHeight = -1;
    long reclaimOrder;
    long reclaimedAmount;

    void addRelease(EntryPosition position, Release release) {
        if (releases.isEmpty()) {
            releases = new TreeMap<>();
        }
        releases.put(position, release);
    }

    /** Returns how many coins neither a certificate nor a release has consumed. Requires that the ledger has created the lock. */
    long countUnspentCoins() {
        LockFields created = Objects.requireNonNull(lock);
        long amount =
                created.amount() - partlyPaidAmount - countReleasedCoins(new Range(created.id(), 0, created.amount()));
        for (Use use : uses) {
            amount -= use.spend().hasConsumedInputs() ? use.end() - use.start() : 0;
        }
        return amount;
    }

    /** Returns how many coins of {@code range} are released. */
    long countReleasedCoins(Range range) {
        return releases.values().stream()
                .flatMap(release -> release.coins().stream())
                .filter(range::overlaps)
                .mapToLong(coins -> Math.min(coins.end(), range.end()) - Math.max(coins.start(), range.start()))
                .sum();
    }

    /** Returns the last batch that released a coin of {@code range}, or -1. */
    long findLastReleaseHeight(Range range) {
        return releases.entrySet().stream()
                .filter(release -> release.getValue().coins().stream().anyMatch(range::overlaps))
                .mapToLong(release -> release.getKey().height())
                .max()
                .orElse(-1);
    }

    boolean isReclaimedBefore(SpendEvents settled) {
        return isReclaimedBefore(settled.getSettlementPosition());
    }

    boolean isReclaimedBefore(EntryPosition position) {
        return reclaimHeight >= 0 && new EntryPosition(reclaimHeight, reclaimOrder).isBefore(position);
    }
}

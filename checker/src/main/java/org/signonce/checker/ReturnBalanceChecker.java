package org.signonce.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.ReturnsCollection;

/** Replays the return balances of one bucket. Only what has returned to one can leave it, so account value cannot pay early. */
final class ReturnBalanceChecker {
    private final Map<ReturnsCollection, EntryPosition> openingPositions = new HashMap<>();
    private final Map<ReturnsCollection, NavigableMap<EntryPosition, Long>> changesByBalance = new HashMap<>();

    void addCollection(ReturnsCollection collection, EntryPosition position) {
        openingPositions.merge(collection, position, (first, second) -> first.isBefore(second) ? first : second);
    }

    /** A return that precedes the owner's collection goes to its account, and is ignored here. */
    void addChange(Bytes32 owner, int committeeId, EntryPosition position, long change) {
        changesByBalance
                .computeIfAbsent(new ReturnsCollection(owner, committeeId), _ -> new TreeMap<>())
                .merge(position, change, Long::sum);
    }

    void checkBalances(Findings findings) {
        changesByBalance.forEach((collection, changes) -> {
            EntryPosition opening = openingPositions.get(collection);
            long balance = 0;
            for (Map.Entry<EntryPosition, Long> change : changes.entrySet()) {
                if (change.getValue() < 0 || (opening != null && opening.isBefore(change.getKey()))) {
                    balance += change.getValue();
                }
                if (balance < 0) {
                    findings.addViolation(
                            Check.RETURNS_OVERDRAWN,
                            "the return balance of owner %s in committee %d is %d in batch %d",
                            collection.owner(),
                            collection.committeeId(),
                            balance,
                            change.getKey().height());
                    return;
                }
            }
        });
    }
}

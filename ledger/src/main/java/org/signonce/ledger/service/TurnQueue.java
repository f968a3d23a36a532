package org.signonce.ledger.service;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** A queue of voided spends in which merchants take turns, and so do the owners of each merchant. */
final class TurnQueue {
    /** Each level is in the order of its turns. An owner is identified by its partition key. */
    private final SequencedMap<PublicKey, SequencedMap<Long, SequencedSet<Hash>>> ownersByMerchant =
            new LinkedHashMap<>();

    private int size;

    int getSize() {
        return size;
    }

    /** @param isNext whether {@code entry} takes the next turn */
    void addEntry(VoidedSpends.Entry entry, boolean isNext) {
        var spendsByOwner = ownersByMerchant.computeIfAbsent(entry.merchant(), _ -> new LinkedHashMap<>());
        var spendIds = spendsByOwner.computeIfAbsent(entry.partitionKey(), _ -> LinkedHashSet.newLinkedHashSet(1));
        size += spendIds.add(entry.spendId()) ? 1 : 0;
        if (isNext) {
            spendIds.addFirst(entry.spendId());
            spendsByOwner.putFirst(entry.partitionKey(), spendIds);
            ownersByMerchant.putFirst(entry.merchant(), spendsByOwner);
        }
    }

    /** Has no effect unless the queue holds {@code entry}. */
    void removeEntry(VoidedSpends.Entry entry) {
        var spendsByOwner = ownersByMerchant.get(entry.merchant());
        var spendIds = spendsByOwner == null ? null : spendsByOwner.get(entry.partitionKey());
        if (spendsByOwner != null && spendIds != null && spendIds.remove(entry.spendId())) {
            size--;
            spendsByOwner.remove(entry.partitionKey(), Set.of());
            ownersByMerchant.remove(entry.merchant(), Map.of());
        }
    }

    /** Requires that the queue holds an entry. */
    Hash removeNext() {
        var merchantTurn = ownersByMerchant.pollFirstEntry();
        var ownerTurn = merchantTurn.getValue().pollFirstEntry();
        Hash spendId = ownerTurn.getValue().removeFirst();
        if (!ownerTurn.getValue().isEmpty()) {
            merchantTurn.getValue().put(ownerTurn.getKey(), ownerTurn.getValue());
        }
        if (!merchantTurn.getValue().isEmpty()) {
            ownersByMerchant.put(merchantTurn.getKey(), merchantTurn.getValue());
        }
        size--;
        return spendId;
    }
}

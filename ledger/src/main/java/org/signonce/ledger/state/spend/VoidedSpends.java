package org.signonce.ledger.state.spend;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.acquirer.Acquirer;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The spends that an acquirer has voided with their owners' signatures, and whose coins are not consumed yet. Memory holds an index,
 * and the history holds the signed spends. See journal/decisions/returns-through-any-gateway.md.
 */
public final class VoidedSpends {
    /** An entry takes 0.7 to 2.1 kB of heap with its schedule. */
    public static final int MAX_ENTRIES = ReturnMethods.MAX_LISTED_SPENDS;

    /** A merchant can list this many however full the list is. */
    static final int MIN_ENTRIES_PER_MERCHANT = 16;

    /**
     * @param acquirerId the first reversal key of the merchant's acquirer
     * @param reversalHeight the batch in which the spend was voided
     * @param pointer locates the signed spend in the history
     */
    public record Entry(
            Hash spendId,
            PublicKey acquirerId,
            PublicKey merchant,
            long partitionKey,
            List<Input> inputs,
            long reversalHeight,
            long pointer)
            implements Encodable {
        static Entry readFrom(ByteReader reader) {
            return new Entry(
                    Hash.readFrom(reader),
                    PublicKey.readFrom(reader),
                    PublicKey.readFrom(reader),
                    reader.readVarint(),
                    SnapshotParts.readAll(reader, Input::readFrom),
                    reader.readVarint(),
                    reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).write(acquirerId).write(merchant).writeVarint(partitionKey);
            writer.writeList(inputs).writeVarint(reversalHeight).writeVarint(pointer);
        }
    }

    /** Learns of each change. It must not affect the state. */
    public interface Listener {
        void onAdded(Entry entry);

        void onRemoved(Entry entry);
    }

    private final NetworkId networkId;
    private final HistoryFile history;
    private final Acquirers acquirers;
    private final int maxEntries;
    private final Map<Hash, Entry> entriesBySpendId = new LinkedHashMap<>();
    private final Map<Hash, Set<Hash>> spendIdsByLock = new HashMap<>();
    private final Map<PublicKey, Integer> countsByMerchant = new HashMap<>();
    private final Map<PublicKey, Integer> countsByAcquirer = new HashMap<>();
    private @Nullable Listener listener;

    public VoidedSpends(NetworkId networkId, HistoryFile history, Acquirers acquirers, int maxEntries) {
        this.networkId = networkId;
        this.history = history;
        this.acquirers = acquirers;
        this.maxEntries = maxEntries;
    }

    public void setListener(Listener changeListener) {
        listener = changeListener;
    }

    public Collection<Entry> listEntries() {
        return Collections.unmodifiableCollection(entriesBySpendId.values());
    }

    /** Returns the ID of the acquirer whose current or earlier key is {@code reversalKey}, or null. */
    public @Nullable PublicKey findAcquirerId(PublicKey reversalKey) {
        Acquirer acquirer = acquirers.findByReversalKey(reversalKey);
        return acquirer == null ? null : acquirer.getReversalKeys().getFirst();
    }

    public @Nullable Entry findEntry(Hash spendId) {
        return entriesBySpendId.get(spendId);
    }

    /** Returns null unless the spend is listed. It reads the history. */
    public @Nullable SignedSpend findSpend(Hash spendId) {
        Entry entry = entriesBySpendId.get(spendId);
        return entry == null ? null : SignedSpend.readFrom(new ByteReader(networkId, history.read(entry.pointer)));
    }

    /** Returns those of {@code spendIds} that are listed. One round of the loader reads them all. */
    public List<SignedSpend> findSpends(List<Hash> spendIds) {
        return DataNotLoaded.mapEach(
                spendIds.stream().filter(entriesBySpendId::containsKey).toList(),
                spendId -> Objects.requireNonNull(findSpend(spendId)));
    }

    /** Returns the listed spends that overlap {@code coins}, among the oldest {@code maxCount} of their lock. */
    public List<Hash> listOverlaps(Hash lockId, IntervalSet coins, int maxCount) {
        return spendIdsByLock.getOrDefault(lockId, Set.of()).stream()
                .limit(maxCount)
                .filter(spendId -> Objects.requireNonNull(entriesBySpendId.get(spendId)).inputs.stream()
                        .anyMatch(
                                input -> input.lockId().equals(lockId) && coins.overlaps(input.offset(), input.end())))
                .toList();
    }

    public int countSpends(Hash lockId) {
        return spendIdsByLock.getOrDefault(lockId, Set.of()).size();
    }

    /**
     * Lists {@code signed} for the acquirer of {@code reversalKey}, unless its merchant already has as many entries as remain free.
     * Returns whether the spend is listed. It makes no lookup, so it may follow a change.
     */
    public boolean tryAddSpend(SignedSpend signed, PublicKey reversalKey, long reversalHeight) {
        if (entriesBySpendId.containsKey(signed.id())) {
            return true;
        }
        Spend spend = signed.spend();
        PublicKey acquirerId = Objects.requireNonNull(findAcquirerId(reversalKey));
        // Anyone can create an acquirer that the issuer has not registered.
        int usedCount = acquirers.isRegistered(reversalKey)
                ? countsByAcquirer.getOrDefault(acquirerId, 0)
                : entriesBySpendId.size();
        if (countsByMerchant.getOrDefault(spend.payee().key(), 0)
                >= Math.max(MIN_ENTRIES_PER_MERCHANT, maxEntries - usedCount)) {
            return false;
        }
        addEntry(new Entry(
                spend.id(),
                acquirerId,
                spend.payee().key(),
                spend.partitionKey(),
                spend.inputs(),
                reversalHeight,
                history.append(signed.encode())));
        return true;
    }

    /** Returns the removed entry, or null. Only {@link SpendRecords#unlistSpend} keeps the spend's annotation visible. */
    @Nullable
    Entry removeSpend(Hash spendId) {
        Entry entry = entriesBySpendId.remove(spendId);
        if (entry == null) {
            return null;
        }
        for (Input input : entry.inputs) {
            spendIdsByLock.computeIfPresent(input.lockId(), (_, spendIds) -> {
                if (spendIds.size() == 1) {
                    return spendIds.contains(spendId) ? null : spendIds;
                }
                spendIds.remove(spendId);
                return spendIds;
            });
        }
        countsByMerchant.computeIfPresent(entry.merchant, (_, count) -> count > 1 ? count - 1 : null);
        countsByAcquirer.computeIfPresent(entry.acquirerId, (_, count) -> count > 1 ? count - 1 : null);
        if (listener != null) {
            listener.onRemoved(entry);
        }
        return entry;
    }

    public void save(ByteWriter writer) {
        writer.writeList(List.copyOf(entriesBySpendId.values()));
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> addEntry(Entry.readFrom(reader)));
    }

    private void addEntry(Entry entry) {
        entriesBySpendId.put(entry.spendId, entry);
        for (Input input : entry.inputs) {
            // Most locks have one spend, and its immutable set is one object instead of four.
            spendIdsByLock.merge(input.lockId(), Set.of(entry.spendId), (spendIds, added) -> {
                Set<Hash> merged = spendIds.size() == 1 ? new LinkedHashSet<>(spendIds) : spendIds;
                merged.addAll(added);
                return merged;
            });
        }
        countsByMerchant.merge(entry.merchant, 1, Integer::sum);
        countsByAcquirer.merge(entry.acquirerId, 1, Integer::sum);
        if (listener != null) {
            listener.onAdded(entry);
        }
    }
}

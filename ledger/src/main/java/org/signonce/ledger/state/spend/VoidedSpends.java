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
import java.util.function.BooleanSupplier;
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
    /** How many spends with one input the list of one acquirer holds. */
    public static final int MAX_ENTRIES = ReturnMethods.MAX_LISTED_SPENDS;

    /** A merchant can list this many however full its acquirer's list is, while the partition's budget lasts. */
    static final int MIN_ENTRIES_PER_MERCHANT = 16;

    /** The heap of an entry with its schedule, and that of each of its inputs. They are part of the rules. */
    private static final int ENTRY_BYTES = 512;

    private static final int INPUT_BYTES = 256;

    /** An acquirer may take this many times what remains free of the partition's budget, so no single one exhausts that. */
    private static final int ACQUIRER_SHARE_OF_FREE_BYTES = 5;

    private record Usage(int entryCount, long byteCount) {
        static final Usage NONE = new Usage(0, 0);

        static Usage of(Entry entry, int sign) {
            return new Usage(sign, sign * (ENTRY_BYTES + (long) INPUT_BYTES * entry.inputs.size()));
        }

        /** Returns null, which removes the key from its map, once no entry remains. */
        @Nullable
        Usage add(Usage other) {
            return entryCount + other.entryCount == 0
                    ? null
                    : new Usage(entryCount + other.entryCount, byteCount + other.byteCount);
        }
    }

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
    private final Map<PublicKey, Usage> usagesByMerchant = new HashMap<>();
    private final Map<PublicKey, Usage> usagesByAcquirer = new HashMap<>();
    private final BooleanSupplier isVersion6;
    private long totalBytes;
    private @Nullable Listener listener;

    public VoidedSpends(
            NetworkId networkId, HistoryFile history, Acquirers acquirers, int maxEntries, BooleanSupplier isVersion6) {
        this.isVersion6 = isVersion6;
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
     * Lists {@code signed} for the acquirer of {@code reversalKey}, unless its merchant already has as much of the list as remains free.
     * Returns whether the spend is listed. It makes no lookup, so it may follow a change.
     */
    public boolean tryAddSpend(SignedSpend signed, PublicKey reversalKey, long reversalHeight) {
        if (entriesBySpendId.containsKey(signed.id())) {
            return true;
        }
        Spend spend = signed.spend();
        PublicKey acquirerId = Objects.requireNonNull(findAcquirerId(reversalKey));
        // Anyone can create an acquirer that the issuer has not registered.
        boolean isRegistered = acquirers.isRegistered(reversalKey);
        Usage acquirer = isRegistered
                ? usagesByAcquirer.getOrDefault(acquirerId, Usage.NONE)
                : new Usage(entriesBySpendId.size(), totalBytes);
        if (!hasSpace(usagesByMerchant.getOrDefault(spend.payee().key(), Usage.NONE), acquirer, isRegistered)) {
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
        addUsage(entry, -1);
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

    private boolean hasSpace(Usage merchant, Usage acquirer, boolean isRegistered) {
        boolean isBelowMinimum = merchant.entryCount < MIN_ENTRIES_PER_MERCHANT;
        if (!isVersion6.getAsBoolean()) {
            return isBelowMinimum || merchant.entryCount < maxEntries - acquirer.entryCount;
        }
        long listBytes = (long) maxEntries * (ENTRY_BYTES + INPUT_BYTES);
        long freeBytes = listBytes * 3 / 2 - sumBytes(isRegistered);
        return (isRegistered ? acquirer.byteCount : 0) < ACQUIRER_SHARE_OF_FREE_BYTES * freeBytes
                && (isBelowMinimum || merchant.byteCount < Math.min(listBytes - acquirer.byteCount, freeBytes));
    }

    /** Registered acquirers share one budget, and the others a second. Only gateways list spends for those, so they are few. */
    private long sumBytes(boolean isRegistered) {
        return usagesByAcquirer.entrySet().stream()
                .filter(usage -> acquirers.isRegistered(usage.getKey()) == isRegistered)
                .mapToLong(usage -> usage.getValue().byteCount)
                .sum();
    }

    private void addUsage(Entry entry, int sign) {
        Usage change = Usage.of(entry, sign);
        usagesByMerchant.merge(entry.merchant, change, Usage::add);
        usagesByAcquirer.merge(entry.acquirerId, change, Usage::add);
        totalBytes += change.byteCount;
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
        addUsage(entry, 1);
        if (listener != null) {
            listener.onAdded(entry);
        }
    }
}

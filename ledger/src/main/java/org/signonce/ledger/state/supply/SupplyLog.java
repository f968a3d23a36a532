package org.signonce.ledger.state.supply;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.RedemptionQuery;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Every creation and destruction of money in this partition from rules version 5 on, in the history. Redemptions have a list of
 * their own, so that their reader does not scan the mints.
 */
public final class SupplyLog {
    private static final Domain POSITION_DOMAIN = new Domain("ledger/supply-position");
    private static final Domain MINT_DOMAIN = new Domain("ledger/mint");
    private static final Domain REDEMPTION_DOMAIN = new Domain("ledger/redemption");

    private final NetworkId networkId;
    private final HistoryIndex index;
    private final Rules rules;
    private final BatchArchive archive;
    private long issueCount;
    private long redemptionCount;

    SupplyLog(NetworkId networkId, PartitionData data) {
        this.networkId = networkId;
        index = data.historyIndex();
        rules = data.rules();
        archive = data.archive();
    }

    public @Nullable SupplyChange findMint(BankReference reference) {
        return findChange(computeMintKey(reference));
    }

    public @Nullable SupplyChange findRedemption(RedemptionQuery query) {
        return findChange(computeRedemptionKey(query));
    }

    public long getSize(boolean isRedemption) {
        return isRedemption ? redemptionCount : issueCount;
    }

    /** Requires that {@code query.minIndex()} does not exceed the size of its list. */
    public SupplyPage readPage(SupplyQuery query) {
        long startIndex = findStartIndex(query);
        long endIndex = Math.min(startIndex + query.limit(), getSize(query.readsRedemptions()));
        List<SupplyChange> changes = DataNotLoaded.mapEach(
                        LongStream.range(startIndex, endIndex).boxed().toList(),
                        position -> getChange(query.readsRedemptions(), position))
                .stream()
                .takeWhile(change -> change.height() <= archive.getConfirmedHeight())
                .toList();
        return new SupplyPage(changes, startIndex + changes.size(), rules.getFirstHeight(5));
    }

    /** Ignores a change under earlier rules, whose replay must produce the history that it did then. */
    void addChange(SupplyChange change) {
        if (!rules.isVersion5(change.height())) {
            return;
        }
        boolean isRedemption = change.kind() == SupplyChange.Kind.REDEMPTION;
        long position = isRedemption ? redemptionCount++ : issueCount++;
        index.put(HistoryIndex.Kind.SUPPLY_CHANGE, computePositionKey(isRedemption, position), change);
        BankReference reference = change.reference();
        if (reference != null) {
            Hash key = isRedemption
                    ? computeRedemptionKey(new RedemptionQuery(change.account(), reference))
                    : computeMintKey(reference);
            index.put(HistoryIndex.Kind.SUPPLY_CHANGE, key, change);
        }
    }

    void save(ByteWriter writer) {
        writer.writeVarint(issueCount).writeVarint(redemptionCount);
    }

    void restore(ByteReader reader) {
        issueCount = reader.readVarint();
        redemptionCount = reader.readVarint();
    }

    /** A binary search, because the heights of a list never decrease. */
    private long findStartIndex(SupplyQuery query) {
        long lowIndex = query.minIndex();
        long highIndex = query.minHeight() == 0 ? lowIndex : getSize(query.readsRedemptions());
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) >>> 1;
            if (getChange(query.readsRedemptions(), middleIndex).height() < query.minHeight()) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return lowIndex;
    }

    private SupplyChange getChange(boolean isRedemption, long position) {
        return Objects.requireNonNull(findChange(computePositionKey(isRedemption, position)));
    }

    private @Nullable SupplyChange findChange(Hash key) {
        return index.find(HistoryIndex.Kind.SUPPLY_CHANGE, key, SupplyChange::readFrom);
    }

    private Hash computePositionKey(boolean isRedemption, long position) {
        return networkId.hash(
                POSITION_DOMAIN, new ByteWriter().writeBoolean(isRedemption).writeVarint(position));
    }

    private Hash computeMintKey(BankReference reference) {
        return networkId.hash(MINT_DOMAIN, new ByteWriter().write(reference));
    }

    private Hash computeRedemptionKey(RedemptionQuery query) {
        return networkId.hash(REDEMPTION_DOMAIN, new ByteWriter().write(query));
    }
}

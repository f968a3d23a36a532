package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.lock.LockRestrictions;
import org.signonce.ledger.state.lock.RecalledLocks;
import org.signonce.protocol.Committee;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.RestrictionPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Serves the {@link LockRestrictions} to guarantors, in the order of their last change. A restriction is listed until this partition has
 * all its locks and they are closed. No query waits in the {@link QueryScheduler}, where other callers could delay it.
 */
final class RestrictionFeed {
    private static final int MAX_SCANNED_OWNERS = 4 * RestrictionPage.FULL_ENTRY_COUNT;
    private static final Duration PRUNE_INTERVAL = Duration.ofSeconds(1);

    /** {@code liveLockId} was recalled at the last visit, and saves a search of the owner's locks while it is live. */
    private record Listing(
            LockRestriction restriction,
            long keyHash,
            @Nullable Hash liveLockId) {}

    private final Environment environment;
    private final Partition partition;
    private final NavigableMap<Long, Listing> listingsByCursor = new TreeMap<>();

    /** It starts at a random value, so that a cursor of an earlier process selects all listings. */
    private long endCursor;

    private long pruneCursor;

    RestrictionFeed(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        endCursor = environment.getRandom().nextLong(1, Long.MAX_VALUE / 2);
    }

    void register() {
        environment.getNetwork().register(OwnerMethods.READ_RESTRICTIONS, (_, query, responder) -> {
            if (partition.admit(responder)) {
                partition.respondWhenCommitted(responder, readPage(query));
            }
        });
    }

    /** Requires that the partition has recovered. */
    void start() {
        LockRestrictions restrictions = partition.getState().getRecalledLocks().getLockRestrictions();
        restrictions.listRestrictions().stream()
                .map(restriction -> refreshListing(createListing(restriction)))
                .filter(Objects::nonNull)
                .forEach(listing -> listingsByCursor.put(endCursor++, listing));
        restrictions.setListener(restriction -> listingsByCursor.put(endCursor++, createListing(restriction)));
        pruneListings();
    }

    private Listing createListing(LockRestriction restriction) {
        return new Listing(
                restriction, PartitionKey.hashKey(partition.getParameters().networkId(), restriction.owner()), null);
    }

    private RestrictionPage readPage(SettlementFeedQuery query) {
        List<Integer> committeeIds = partition.getView().getRegistry().getCommitteesById().values().stream()
                .filter(committee -> committee.operators().contains(query.operator()))
                .map(Committee::id)
                .sorted()
                .toList();
        NetworkDirectory directory = partition.getSetup().routing().directory();
        List<RestrictionPage.Entry> entries = new ArrayList<>();
        int scannedCount = 0;
        for (Map.Entry<Long, Listing> indexed : listingsByCursor
                .tailMap(query.cursor() > endCursor ? 0 : query.cursor())
                .entrySet()) {
            if (entries.size() >= RestrictionPage.FULL_ENTRY_COUNT || scannedCount++ == MAX_SCANNED_OWNERS) {
                return new RestrictionPage(entries, indexed.getKey(), /* hasMore= */ true);
            }
            for (int committeeId : committeeIds) {
                long key = PartitionKey.of(committeeId, indexed.getValue().keyHash);
                if (query.keys().contains(key)
                        && directory.getLedgerPartitionIndex(key)
                                == partition.getSetup().partition()) {
                    entries.add(new RestrictionPage.Entry(committeeId, indexed.getValue().restriction));
                }
            }
        }
        return new RestrictionPage(entries, endCursor, /* hasMore= */ false);
    }

    /** Visits the next listings in a cycle. */
    private void pruneListings() {
        List<Long> cursors = listingsByCursor.tailMap(pruneCursor).keySet().stream()
                .limit(MAX_SCANNED_OWNERS)
                .toList();
        for (long cursor : cursors) {
            listingsByCursor.computeIfPresent(cursor, (_, listing) -> refreshListing(listing));
        }
        pruneCursor = cursors.size() < MAX_SCANNED_OWNERS ? 0 : cursors.getLast() + 1;
        environment.schedule(PRUNE_INTERVAL, this::pruneListings);
    }

    /** Returns null if no guarantor needs {@code listing} any more. */
    private @Nullable Listing refreshListing(Listing listing) {
        RecalledLocks locks = partition.getState().getRecalledLocks();
        LockRestriction restriction = listing.restriction;
        if (!restriction.equals(locks.getLockRestrictions().findRestriction(restriction.owner()))) {
            return null;
        }
        if (restriction.maxHeight() > partition.getView().getArchive().getSealedHeight()
                || (listing.liveLockId != null && locks.isRecalled(listing.liveLockId))) {
            return listing;
        }
        Hash lockId = locks.findRecalledLock(restriction.owner());
        return lockId == null ? null : new Listing(restriction, listing.keyHash, lockId);
    }
}

package org.signonce.ledger.state.query;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.CertifiedLocks;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.LockTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.OwnerLocksPage;
import org.signonce.protocol.api.ledger.OwnerLocksRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Describes locks with their proofs. Like every read of the state, an answer must wait until that state is committed. */
public final class LockQueries {
    /** Bounds the locks that one query skips because they are of another committee or have no proof yet. */
    private static final int MAX_SKIPPED_LOCKS = 1024;

    private final PartitionSetup setup;
    private final PartitionData data;
    private final LockTable locks;
    private final BatchArchive archive;

    LockQueries(PartitionSetup setup, PartitionData data) {
        this.setup = setup;
        this.data = data;
        locks = data.locks();
        archive = data.archive();
    }

    /** Returns null unless the lock is certified or its batch is sealed. */
    public @Nullable LockStatus findLock(Hash lockId) {
        LockEntry entry = locks.find(lockId);
        return entry != null && isListed(entry) ? describeLock(lockId, entry) : null;
    }

    public OwnerLocksPage getOwnerLocks(OwnerLocksRequest request) {
        int row = request.firstLockId() == null ? RowIndex.NO_ROW : locks.findRow(request.firstLockId());
        if (row == RowIndex.NO_ROW || !locks.getEntry(row).terms().owner().equals(request.owner())) {
            row = locks.findFirstRow(request.owner());
        }
        List<LockEntry> entries = new ArrayList<>();
        int visitedCount = 0;
        while (row != RowIndex.NO_ROW
                && entries.size() < OwnerLocksPage.MAX_LOCKS
                && visitedCount++ < MAX_SKIPPED_LOCKS) {
            LockEntry entry = locks.getEntry(row);
            if (entry.terms().committeeId() == request.committeeId() && isListed(entry)) {
                entries.add(entry);
            }
            row = locks.getNextRow(row);
        }
        return new OwnerLocksPage(
                DataNotLoaded.mapEach(entries, entry -> describeLock(locks.getId(entry.row()), entry)),
                row == RowIndex.NO_ROW ? null : locks.getId(row));
    }

    public Funds getFunds(FundsQuery query) {
        Set<Long> knownLocks = new HashSet<>(query.knownLocks());
        List<LockEntry> entries = streamRows(query)
                .filter(row -> !knownLocks.contains(locks.getId(row).word0()))
                .mapToObj(locks::getEntry)
                .filter(entry -> entry.terms().committeeId() == query.committeeId() && isProvable(entry))
                .limit(Funds.MAX_NEW_LOCKS)
                .toList();
        List<Optional<ProvenLock>> provenLocks = prepareProofs(
                        entries.stream().map(entry -> locks.getId(entry.row())).toList())
                .get();
        List<LockStatus> statuses = new ArrayList<>();
        for (LockEntry entry : entries) {
            ProvenLock proven = provenLocks.get(statuses.size()).orElseThrow();
            statuses.add(entry.toStatus(proven.lock().fundingId(), proven.proof()));
        }
        return data.returns().describeFunds(query.owner(), query.committeeId(), statuses);
    }

    /** Returns the first batch whose confirmation changes the answer to {@code query}, or {@link Long#MAX_VALUE}. */
    public long findUnconfirmedHeight(FundsQuery query) {
        return streamRows(query)
                .mapToObj(locks::getEntry)
                .filter(entry -> entry.terms().committeeId() == query.committeeId() && !isProvable(entry))
                .mapToLong(LockEntry::createdHeight)
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Looks up {@code lockIds}, and returns the task that signs their proofs. Any thread may run it. */
    public Supplier<List<Optional<ProvenLock>>> prepareProofs(List<Hash> lockIds) {
        NetworkId networkId = setup.routing().directory().parameters().networkId();
        locks.prefetchLocks(lockIds.stream());
        List<Optional<ProvableLock>> provableLocks = DataNotLoaded.mapEach(lockIds, this::findProvableLock);
        return () -> provableLocks.stream()
                .map(found -> found.map(provable -> new ProvenLock(
                        provable.lock(),
                        LockProof.LedgerSignature.sign(
                                networkId, provable.id(), provable.number(), setup.ledgerKey()))))
                .toList();
    }

    /**
     * Looks up the recalled locks among {@code lockIds}, and returns the task that signs their recalls. Any thread may run it. A lock that an
     * account funds is left out until the seal of its batch, which gives it a number.
     */
    public Supplier<List<LockRecall>> prepareRecalls(List<Hash> lockIds) {
        NetworkId networkId = setup.routing().directory().parameters().networkId();
        List<Supplier<LockRecall>> signers = DataNotLoaded.mapEach(
                lockIds.stream()
                        .filter(lockId -> data.recalledLocks().isRecalled(lockId)
                                && isListed(locks.getEntry(locks.findRow(lockId))))
                        .toList(),
                lockId -> {
                    ProvableLock numbered = numberLock(lockId, locks.getEntry(locks.findRow(lockId)));
                    long offset = locks.getSpentPrefixEnd(lockId);
                    return () ->
                            LockRecall.sign(networkId, numbered.lock(), numbered.number(), offset, setup.ledgerKey());
                });
        return () -> signers.stream().map(Supplier::get).toList();
    }

    /** Looks up the restrictions of {@code owners}, and returns the task that signs them. Any thread may run it. */
    public Supplier<List<LockRestriction.Signed>> prepareRestrictions(List<PublicKey> owners) {
        NetworkId networkId = setup.routing().directory().parameters().networkId();
        List<LockRestriction> restrictions = owners.stream()
                .map(data.recalledLocks().getLockRestrictions()::findRestriction)
                .filter(Objects::nonNull)
                .toList();
        return () -> restrictions.stream()
                .map(restriction -> restriction.sign(networkId, setup.ledgerKey()))
                .toList();
    }

    /** Lists nothing before the seal, because the number of the Merkle proof is not known until then. */
    public List<Long> getClosedLockNumbers(LockReference lock) {
        LockEntry entry = locks.findClosed(lock);
        if (entry == null || entry.createdHeight() > archive.getSealedHeight()) {
            return List.of();
        }
        int leafIndex = entry.isCertified()
                ? data.certifiedLocks()
                        .readBooking(lock.idWord0(), lock.idWord1())
                        .leafIndex()
                : entry.indexInBatch();
        long leafNumber = archive.getLockNumber(entry.createdHeight(), leafIndex);
        List<Long> numbers = entry.isCertified() ? List.of(leafNumber, getCertifiedNumber(entry)) : List.of(leafNumber);
        return numbers.contains(LockNumber.NONE) ? List.of() : numbers;
    }

    private record ProvableLock(Hash id, Lock lock, long number) {}

    private Optional<ProvableLock> findProvableLock(Hash lockId) {
        LockEntry entry = locks.find(lockId);
        return entry == null || !isProvable(entry) ? Optional.empty() : Optional.of(numberLock(lockId, entry));
    }

    private ProvableLock numberLock(Hash lockId, LockEntry entry) {
        Lock lock = new Lock(
                entry.terms(), entry.amount(), getBooking(lockId, entry).fundingId());
        return new ProvableLock(
                lockId,
                lock,
                entry.isCertified()
                        ? getCertifiedNumber(entry)
                        : archive.getLockNumber(entry.createdHeight(), entry.indexInBatch()));
    }

    private LockStatus describeLock(Hash lockId, LockEntry entry) {
        CertifiedLocks.Booking booking = getBooking(lockId, entry);
        return entry.toStatus(
                booking.fundingId(), archive.findInclusionProof(entry.createdHeight(), booking.leafIndex()));
    }

    private CertifiedLocks.Booking getBooking(Hash lockId, LockEntry entry) {
        return entry.isCertified()
                ? data.certifiedLocks().getBooking(lockId, entry.createdHeight())
                : new CertifiedLocks.Booking(
                        archive.getFundingId(entry.createdHeight(), entry.indexInBatch()), entry.indexInBatch());
    }

    private long getCertifiedNumber(LockEntry entry) {
        long sequence = (long) entry.indexInBatch() - LockEntry.FIRST_CERTIFIED_INDEX;
        return LockNumber.ofCertified(
                entry.createdHeight(), sequence * setup.routing().getPartitionCount() + setup.partition());
    }

    private IntStream streamRows(FundsQuery query) {
        return locks.streamRows(query.owner()).limit(FundsQuery.MAX_KNOWN_LOCKS + MAX_SKIPPED_LOCKS);
    }

    private boolean isListed(LockEntry entry) {
        return entry.isCertified() || entry.createdHeight() <= archive.getSealedHeight();
    }

    private boolean isProvable(LockEntry entry) {
        return (entry.isCertified()
                        && data.registry().isCommitteeAnnounced(entry.terms().committeeId()))
                || entry.createdHeight() <= archive.getConfirmedHeight();
    }
}

package org.signonce.ledger.state;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Loads the history that a command is likely to read, in few rounds and without changing the state. Earlier items of a command
 * affect what later ones read, so it can load too much or too little. A lookup that it misses only costs time.
 */
final class Prefetcher {
    /** With more overlaps than this for one input of a shared lock, a lookup may block. */
    private static final int MAX_POSSIBLE_CONFLICTS = 16;

    private final NetworkId networkId;
    private final HistoryFile history;
    private final PartitionData data;
    private final SpendRecords spends;
    private final HistoryIndex index;
    private final Reversals reversals;
    private final Releases releases;

    Prefetcher(NetworkId networkId, HistoryFile history, PartitionData data, Reversals reversals, Releases releases) {
        this.networkId = networkId;
        this.history = history;
        this.data = data;
        this.reversals = reversals;
        this.releases = releases;
        spends = data.spends();
        index = data.historyIndex();
    }

    void prefetch(Command command) {
        switch (command) {
            case Command.SettleCertificates certificates -> new Bundle(certificates).prefetchCertificates();
            case Command.RunOperations(List<SignedOperation> operations) ->
                DataNotLoaded.forEach(operations, this::prefetchOperation);
            case Command.ReleaseCoins release -> DataNotLoaded.forEach(release.releases(), releases::prefetchRelease);
            case Command.VoidOversizedSpend(Spend spend) -> spends.findAnnotation(spend.id());
            case Command.RunHeldRefund held -> prefetchOperation(held.refund());
            case Command.RecordEvidence(Evidence evidence) ->
                data.evidenceFeed().prefetchDecision(evidence);
            case Command.ApplyCredits page -> DataNotLoaded.forEach(listNoticedSpends(page), spends::findAnnotation);
            case Command.HoldFunds _, Command.Control _ -> {}
        }
    }

    private void prefetchOperation(SignedOperation signed) {
        if (!(signed.operation() instanceof Operation.Reversal)) {
            index.prefetch(HistoryIndex.Kind.OPERATION, signed.id());
        }
        switch (signed.operation()) {
            case Operation.Reclaim reclaim -> data.locks().find(reclaim.lockId());
            case Operation.CollectReturns collection -> data.locks().find(collection.lockId());
            case Operation.Reversal reverse -> prefetchDecisions(reverse.spend());
            case Operation.AddNote note -> new Notes(networkId, data).prefetchNote(note);
            case Operation.RegisterTransfer registration ->
                new RegisteredTransfers(networkId, index).findFirstTransfer(registration.spend());
            default -> {}
        }
        if (signed.operation() instanceof Operation.Refund refund) {
            prefetchDecisions(refund.spend());
            DataNotLoaded.forEach(
                    reversals.listRefusalKeys(refund, signed.nonce()),
                    key -> index.prefetch(HistoryIndex.Kind.OPERATION, key));
            DataNotLoaded.forEach(
                    reversals.listRefundNonces(signed.nonce()),
                    nonce -> index.prefetch(
                            HistoryIndex.Kind.REFUND, reversals.computeRefundKey(refund.spend(), nonce)));
        }
    }

    private void prefetchDecisions(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        spends.findAnnotation(spend.id());
        if (spends.resolveInputs(spend, inputLocks) == null) {
            spends.findCertificateDecision(spend, inputLocks.getFirst(), new SpendAnnotation());
        }
    }

    private void prefetchEvidence(PublicKey operator, Hash firstSpendId, Hash secondSpendId) {
        index.prefetch(
                HistoryIndex.Kind.EVIDENCE, data.evidenceFeed().computeKey(operator, firstSpendId, secondSpendId));
    }

    private List<Hash> listNoticedSpends(Command.ApplyCredits page) {
        List<Hash> spendIds = new ArrayList<>();
        for (ByteReader reader = new ByteReader(networkId, page.entries()); reader.getRemaining() > 0; ) {
            int endPosition = SnapshotParts.readInt(reader) + reader.getPosition();
            int tag = reader.readByte();
            if (tag == Credit.DebtNotice.TAG || tag == Credit.ClaimPaymentNotice.TAG) {
                spendIds.add(Hash.readFrom(reader));
            }
            reader.skip(endPosition - reader.getPosition());
        }
        return spendIds;
    }

    /** The certificates of one command. */
    private final class Bundle {
        private final Command.SettleCertificates command;

        /** By the first word of the ID. */
        private final LongOpenHashSet sharedLocks = new LongOpenHashSet();

        private final Map<Hash, List<Arrival>> arrivalsBySharedLock = new HashMap<>();
        private @Nullable List<Certificate> certificates;

        Bundle(Command.SettleCertificates command) {
            this.command = command;
        }

        void prefetchCertificates() {
            data.locks().prefetchLocks(command.spends());
            List<Arrival> arrivals = new ArrayList<>(command.spends().size());
            LongOpenHashSet seenLocks = new LongOpenHashSet(command.spends().size());
            for (int position = 0; position < command.spends().size(); position++) {
                Arrival arrival = new Arrival(command, 0, position);
                if (!arrival.getVoters().isEmpty()) {
                    arrivals.add(arrival);
                    for (Input input : arrival.getSpend().inputs()) {
                        if (!seenLocks.add(input.lockId().word0())) {
                            sharedLocks.add(input.lockId().word0());
                        }
                    }
                }
            }
            DataNotLoaded.forEach(arrivals, this::prefetchCertificate);
        }

        private void prefetchCertificate(Arrival arrival) {
            Spend spend = arrival.getSpend();
            List<Hash> conflictIds = new ArrayList<>();
            boolean isFirst = sharedLocks.isEmpty() || addToSharedLocks(arrival, conflictIds);
            List<LockEntry> inputLocks = new ArrayList<>(spend.inputs().size());
            if (spends.resolveInputs(spend, inputLocks) != null) {
                return;
            }
            if (!isFirst) {
                spends.findAnnotation(spend.id());
            }
            LockEntry firstLock = inputLocks.getFirst();
            if (spends.findCertificateDecision(spend, firstLock, spends.getAnnotation(spend, firstLock)) != null
                    && isFirst) {
                return;
            }
            List<SpendHistory.SpentRange> conflicts = spends.findConflicts(spend, inputLocks);
            if (!conflicts.isEmpty()) {
                prefetchCommands(
                        spends.completeConflicts(spend, arrival.getVoters(), inputLocks, conflicts),
                        spend,
                        conflictIds);
            }
            for (int position = 0; position < inputLocks.size(); position++) {
                LockEntry lock = inputLocks.get(position);
                Input input = spend.inputs().get(position);
                if (!isFirst) {
                    prefetchCommands(spends.findOverlaps(lock, input, MAX_POSSIBLE_CONFLICTS), spend, conflictIds);
                }
                if (lock.isLive() && conflicts.isEmpty()) {
                    spends.prefetchConsumption(lock, input, isFirst);
                } else if (lock.isLive()) {
                    spends.prefetchConsumption(lock, spends.findUnspentRanges(lock, input));
                }
            }
            if (!conflictIds.isEmpty()) {
                DataNotLoaded.forEach(
                        getVotes(arrival),
                        vote -> DataNotLoaded.forEach(
                                conflictIds, conflictId -> prefetchEvidence(vote.operator(), conflictId, spend.id())));
            }
        }

        /** Returns whether no earlier certificate uses a lock of {@code arrival}, and lists those that overlap it. */
        private boolean addToSharedLocks(Arrival arrival, List<Hash> conflictIds) {
            boolean isFirst = true;
            for (Input input : arrival.getSpend().inputs()) {
                if (sharedLocks.contains(input.lockId().word0())) {
                    List<Arrival> earlier =
                            arrivalsBySharedLock.computeIfAbsent(input.lockId(), _ -> new ArrayList<>());
                    isFirst &= earlier.isEmpty();
                    for (Arrival other : earlier) {
                        if (conflictIds.size() < MAX_POSSIBLE_CONFLICTS
                                && overlaps(other.getSpend(), input)
                                && !other.getSpend()
                                        .id()
                                        .equals(arrival.getSpend().id())) {
                            conflictIds.add(other.getSpend().id());
                        }
                    }
                    earlier.add(arrival);
                }
            }
            return isFirst;
        }

        private static boolean overlaps(Spend spend, Input input) {
            for (Input other : spend.inputs()) {
                if (other.offset() < input.end()
                        && input.offset() < other.end()
                        && other.lockId().equals(input.lockId())) {
                    return true;
                }
            }
            return false;
        }

        private void prefetchCommands(List<SpendHistory.SpentRange> ranges, Spend spend, List<Hash> conflictIds) {
            DataNotLoaded.forEach(ranges, range -> {
                if (!range.spendId().equals(spend.id())) {
                    conflictIds.add(range.spendId());
                    history.readCommand(range.logPosition());
                }
            });
        }

        private List<Vote> getVotes(Arrival arrival) {
            if (certificates == null) {
                certificates = CertificateBundle.CODEC
                        .decode(networkId, command.encodedBundle())
                        .certificates();
            }
            return certificates.get(arrival.index()).votes();
        }
    }
}

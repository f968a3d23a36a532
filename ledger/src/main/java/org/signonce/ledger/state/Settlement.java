package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongFunction;
import org.signonce.ledger.store.LruCache;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Applies verified certificates on arrival, so a receipt carries the final outcome and precedes every later reclaim. */
final class Settlement {
    private static final int CACHED_BUNDLE_COUNT = 16;

    private final NetworkId networkId;
    private final SpendBook spends;
    private final RegistryReplica registry;
    private final EvidenceFeed evidenceFeed;
    private final OpenBatch batch;
    private final LongFunction<byte[]> commandReader;
    private final LruCache<List<Certificate>> bundlesByPosition = new LruCache<>(CACHED_BUNDLE_COUNT);
    private long certificateCount;

    /** One certificate of the command that is being applied at {@code logPosition}. */
    private record Arrival(Command.SettleCertificates command, long logPosition, int index) {
        Spend getSpend() {
            return command.spends().get(index).spend();
        }
    }

    Settlement(
            NetworkId networkId,
            SpendBook spends,
            RegistryReplica registry,
            EvidenceFeed evidenceFeed,
            OpenBatch batch,
            LongFunction<byte[]> commandReader) {
        this.networkId = networkId;
        this.spends = spends;
        this.registry = registry;
        this.evidenceFeed = evidenceFeed;
        this.batch = batch;
        this.commandReader = commandReader;
    }

    long getCertificateCount() {
        return certificateCount;
    }

    /** Returns one decision for each certificate that passed verification. */
    List<Decision> settle(Command.SettleCertificates command, long logPosition) {
        List<Decision> decisions = new ArrayList<>(command.spends().size());
        byte[] outcomeIds = new byte[command.spends().size()];
        long initialCount = certificateCount;
        for (int index = 0; index < outcomeIds.length; index++) {
            if (command.voterMasks()[index] != 0) {
                decisions.add(settleCertificate(new Arrival(command, logPosition, index), outcomeIds));
            }
        }
        if (certificateCount > initialCount) {
            batch.flushEntries(logPosition, outcomeIds);
        }
        return decisions;
    }

    void save(ByteWriter writer) {
        writer.writeVarint(certificateCount);
    }

    void restore(ByteReader reader) {
        certificateCount = reader.readVarint();
    }

    private Decision settleCertificate(Arrival arrival, byte[] outcomeIds) {
        Spend spend = arrival.getSpend();
        List<LockEntry> inputLocks = new ArrayList<>(spend.inputs().size());
        Outcome refusal = spends.resolveInputs(spend, inputLocks);
        if (refusal != null) {
            return batch.decide(refusal);
        }
        SpendNote note = spends.getNote(spend, inputLocks.getFirst());
        Decision decision = spends.findCertificateDecision(spend, inputLocks.getFirst(), note);
        if (decision != null) {
            return decision;
        }
        List<SpendHistory.SpentRange> conflicts = spends.findConflicts(spend, inputLocks);
        if (!conflicts.isEmpty()) {
            decision = batch.decide(recordEquivocation(arrival, conflicts, note));
            spends.putNote(spend, inputLocks.getFirst(), new SpendNote(decision, note.reversal(), 0));
        } else if (areAllLive(inputLocks)) {
            decision = batch.decide(creditPayee(arrival, note));
            spends.recordSettlement(spend, inputLocks, decision, arrival.logPosition(), arrival.index());
        } else {
            return batch.decide(Outcome.LOCK_RECLAIMED);
        }
        certificateCount++;
        outcomeIds[arrival.index()] = (byte) decision.outcome().getId();
        batch.addEntry(Entries.encodeSpend(decision.outcome(), arrival.command().voterMasks()[arrival.index()], spend));
        return decision;
    }

    private static boolean areAllLive(List<LockEntry> locks) {
        for (LockEntry lock : locks) {
            if (!lock.isLive()) {
                return false;
            }
        }
        return true;
    }

    private Outcome creditPayee(Arrival arrival, SpendNote note) {
        Spend spend = arrival.getSpend();
        if (note.reversal() != null) {
            batch.creditAccount(
                    spend.owner(), AccountMovement.of(AccountMovement.Kind.RETURNED_SPEND, spend.amount(), spend.id()));
            return Outcome.RETURNED;
        }
        Lock payeeLock = spend.getPayeeLock();
        if (payeeLock == null) {
            batch.creditAccount(
                    spend.payee().key(),
                    new StoredMovement.Payment(spend.amount(), arrival.logPosition(), arrival.index()));
            return Outcome.SETTLED;
        }
        if (registry.permitsTerms(payeeLock.terms(), batch.getTimeMillis())) {
            batch.createLock(payeeLock);
            return Outcome.SETTLED;
        }
        batch.creditAccount(
                spend.payee().key(),
                AccountMovement.of(AccountMovement.Kind.SPEND_TO_INVALID_LOCK, spend.amount(), spend.id()));
        return Outcome.SETTLED_TO_ACCOUNT;
    }

    /** Publishes evidence against each operator that voted for the arrival and for a conflicting settled spend. */
    private Outcome recordEquivocation(Arrival arrival, List<SpendHistory.SpentRange> conflicts, SpendNote note) {
        Certificate second = loadBundle(arrival, arrival.logPosition()).get(arrival.index());
        Set<PublicKey> equivocators = new LinkedHashSet<>();
        for (SpendHistory.SpentRange conflict : conflicts) {
            Certificate first = loadBundle(arrival, conflict.logPosition()).get(conflict.bundleIndex());
            for (Evidence evidence : Evidence.extract(first, second)) {
                if (!evidenceFeed.publish(evidence).outcome().isRefusal()) {
                    equivocators.add(evidence.operator());
                }
            }
        }
        if (note.reversal() != null) {
            return Outcome.CLAIM_VOIDED;
        }
        Spend spend = second.spend();
        batch.sendToBonds(new Credit.Claim(spend.id(), spend.payee().key(), spend.amount(), List.copyOf(equivocators)));
        return Outcome.CLAIMED;
    }

    /** The arrival's own command is not in the log yet. It will be, because a conflict changes the state. */
    private List<Certificate> loadBundle(Arrival arrival, long logPosition) {
        return bundlesByPosition.getOrLoad(
                logPosition,
                _ -> Command.SettleCertificates.readCertificates(
                        networkId,
                        logPosition == arrival.logPosition()
                                ? arrival.command().encode()
                                : commandReader.apply(logPosition)));
    }
}

package org.signonce.ledger.state.operation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongFunction;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.account.ReturnBalances;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.ExportBlock;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.batch.StoredMovement;
import org.signonce.ledger.state.bond.Claims;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.CommandProgress;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.state.lock.CertifiedLocks;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.state.registry.EvidenceFeed;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.store.LruCache;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Lock;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Applies verified certificates on arrival, so a receipt carries the final outcome and precedes every later reclaim. */
public final class Settlement {
    private static final int CACHED_BUNDLE_COUNT = 16;

    private final NetworkId networkId;
    private final SpendRecords spends;
    private final Claims claims;
    private final CertifiedLocks certifiedLocks;
    private final ReturnBalances returns;
    private final Holds holds;
    private final Restrictions restrictions;

    private final RegistryReplica registry;
    private final EvidenceFeed evidenceFeed;
    private final OpenBatch batch;
    private final LongFunction<byte[]> commandReader;
    private final LruCache<List<Certificate>> bundlesByPosition = new LruCache<>(CACHED_BUNDLE_COUNT);
    private long certificateCount;

    public Settlement(NetworkId networkId, PartitionData data, Holds holds, LongFunction<byte[]> commandReader) {
        this.holds = holds;
        this.networkId = networkId;
        this.spends = data.spends();
        this.claims = data.claims();
        this.certifiedLocks = data.certifiedLocks();
        this.returns = data.returns();
        this.restrictions = data.restrictions();

        this.registry = data.registry();
        this.evidenceFeed = data.evidenceFeed();
        this.batch = data.batch();
        this.commandReader = commandReader;
    }

    public long getCertificateCount() {
        return certificateCount;
    }

    public void save(ByteWriter writer) {
        writer.writeVarint(certificateCount);
    }

    public void restore(ByteReader reader) {
        certificateCount = reader.readVarint();
    }

    public Decision settleCertificate(Arrival arrival, CommandProgress run) {
        byte[] outcomeIds = run.outcomeIds;
        Spend spend = arrival.getSpend();
        List<LockEntry> inputLocks = new ArrayList<>(spend.inputs().size());
        Outcome refusal = spends.resolveInputs(spend, inputLocks);
        if (refusal != null) {
            return batch.decide(refusal);
        }
        SpendAnnotation annotation = spends.getAnnotation(spend, inputLocks.getFirst());
        Decision decision = spends.findCertificateDecision(spend, inputLocks.getFirst(), annotation);
        if (decision != null) {
            maybeExtendClaim(arrival, run, inputLocks, annotation);
            claims.maybePromoteClaim(arrival, annotation);
            return decision;
        }
        List<SpendHistory.SpentRange> conflicts = spends.findConflicts(spend, inputLocks);
        if (!conflicts.isEmpty()) {
            for (int index = 0; index < inputLocks.size(); index++) {
                LockEntry lock = inputLocks.get(index);
                if (lock.isLive()) {
                    spends.prefetchConsumption(
                            lock, spends.findUnspentRanges(lock, spend.inputs().get(index)));
                }
            }
            List<PublicKey> equivocators = publishEvidence(
                    arrival, run, spends.completeConflicts(spend, arrival.getVoters(), inputLocks, conflicts));
            decision = batch.decide(annotation.reversal == null ? Outcome.CLAIMED : Outcome.CLAIM_VOIDED);
            annotation.claim = decision;
            addSpendEntry(arrival, decision, outcomeIds);
            List<Encodable> partialPayments = claims.recordClaim(arrival, inputLocks, annotation, equivocators);
            if (!partialPayments.isEmpty()) {
                addInlineEntries(arrival, partialPayments, outcomeIds);
            }
            return decision;
        }
        if (!areAllLive(inputLocks)) {
            return batch.decide(Outcome.LOCK_RECLAIMED);
        }
        for (int index = 0; index < inputLocks.size(); index++) {
            spends.prefetchConsumption(inputLocks.get(index), spend.inputs().get(index), /* isFirst= */ true);
        }
        decision = batch.decide(creditPayee(arrival, annotation));
        spends.recordSettlement(arrival, inputLocks, decision);
        addSpendEntry(arrival, decision, outcomeIds);
        LockLimit limit = registry.getLockLimit();
        if (spend.amount() > limit.maxAmount()
                && decision.outcome() == Outcome.SETTLED
                && spend.payee() instanceof Payee.NewLock) {
            addInlineEntries(arrival, List.of(Entries.encodeLockSplit(spend, limit)), outcomeIds);
        }
        return decision;
    }

    /** The log does not hold {@code entries}, so they need a block of their own. */
    private void addInlineEntries(Arrival arrival, List<Encodable> entries, byte[] outcomeIds) {
        batch.flushSpendEntries(arrival.logPosition(), outcomeIds);
        Arrays.fill(outcomeIds, (byte) 0);
        entries.forEach(batch::addEntry);
        batch.flushEntries();
    }

    /** Makes the operators liable that only this further certificate of a claim convicts. */
    private void maybeExtendClaim(
            Arrival arrival, CommandProgress run, List<LockEntry> inputLocks, SpendAnnotation annotation) {
        Spend spend = arrival.getSpend();
        MemberSet newVoters = annotation.selectNewVoters(spend, arrival.getVoters());
        if (newVoters.isEmpty()) {
            return;
        }
        List<PublicKey> members = Objects.requireNonNull(
                        registry.getCommitteesById().get(spend.committeeId()))
                .operators();
        List<SpendHistory.SpentRange> conflicts =
                spends.completeConflicts(spend, newVoters, inputLocks, spends.findConflicts(spend, inputLocks));
        claims.extendClaim(
                arrival,
                annotation,
                publishEvidence(arrival, run, conflicts).stream()
                        .filter(operator -> members.contains(operator) && newVoters.contains(members.indexOf(operator)))
                        .toList());
    }

    private void addSpendEntry(Arrival arrival, Decision decision, byte[] outcomeIds) {
        certificateCount++;
        if (decision.outcome() == Outcome.RETURNED || decision.outcome() == Outcome.CLAIM_VOIDED) {
            spends.unlistSpend(arrival.getSpend().id());
        }
        outcomeIds[arrival.index()] = holds.isHeld(arrival.getSpend(), decision)
                ? ExportBlock.HELD_OUTCOME_ID
                : (byte) decision.outcome().getId();
        batch.addEntry(Entries.encodeSpend(decision.outcome(), arrival.getVoters(), arrival.getSpend()));
    }

    private static boolean areAllLive(List<LockEntry> locks) {
        for (LockEntry lock : locks) {
            if (!lock.isLive()) {
                return false;
            }
        }
        return true;
    }

    private Outcome creditPayee(Arrival arrival, SpendAnnotation annotation) {
        Spend spend = arrival.getSpend();
        if (annotation.reversal != null) {
            returns.returnCoins(
                    spend.owner(),
                    spend.committeeId(),
                    AccountMovement.of(AccountMovement.Kind.RETURNED_SPEND, spend.amount(), spend.id()));
            return Outcome.RETURNED;
        }
        if (spend.isHold() && batch.isVersion5()) {
            holds.openHold(spend);
            return Outcome.SETTLED;
        }
        return switch (spend.payee()) {
            case Payee.Account(PublicKey account) -> {
                var payment = new StoredMovement.Payment(
                        spend.amount(), arrival.logPosition(), arrival.index(), /* isClaimed= */ false);
                batch.creditAccount(account, payment, spend.isMerchantPayment() ? batch.getWindowEndHeight() : 0);
                yield Outcome.SETTLED;
            }
            case Payee.NewLock _ -> createPayeeLock(spend);
        };
    }

    private Outcome createPayeeLock(Spend spend) {
        Lock payeeLock = Objects.requireNonNull(spend.getPayeeLock());
        // The owner's wallet expects exactly the lock that it has signed, and would merge split locks again.
        int maxLockCount = payeeLock.owner().equals(spend.owner()) ? 1 : Spend.MAX_INPUTS;
        LockLimit limit = registry.getLockLimit();
        if (registry.permitsTerms(payeeLock.terms())
                && !restrictions.isRestricted(payeeLock.owner())
                && spend.amount() <= limit.getCapacity(maxLockCount)) {
            if (batch.isVersion3()) {
                limit.splitLock(networkId, payeeLock).forEach(certifiedLocks::sendLock);
            } else {
                batch.createLock(payeeLock);
            }
            return Outcome.SETTLED;
        }
        batch.creditAccount(
                spend.payee().key(),
                AccountMovement.of(AccountMovement.Kind.SPEND_TO_INVALID_LOCK, spend.amount(), spend.id()));
        return Outcome.SETTLED_TO_ACCOUNT;
    }

    /** Publishes evidence against, and returns, the operators that voted for the arrival and for a conflicting spend. */
    private List<PublicKey> publishEvidence(
            Arrival arrival, CommandProgress run, List<SpendHistory.SpentRange> conflicts) {
        Certificate second = run.getCertificates(networkId).get(arrival.index());
        List<Evidence> found = new ArrayList<>();
        DataNotLoaded.forEach(conflicts, conflict -> found.addAll(extractEvidence(run, second, conflict)));
        DataNotLoaded.forEach(found, evidenceFeed::prefetchDecision);
        Set<PublicKey> equivocators = new LinkedHashSet<>();
        for (Evidence evidence : found) {
            if (!evidenceFeed.publish(evidence).outcome().isRefusal()) {
                equivocators.add(evidence.operator());
            }
        }
        return List.copyOf(equivocators);
    }

    private List<Evidence> extractEvidence(
            CommandProgress run, Certificate certificate, SpendHistory.SpentRange conflict) {
        if (conflict.isReleased()) {
            var command =
                    (Command.ReleaseCoins) Command.CODEC.decode(networkId, commandReader.apply(conflict.logPosition()));
            return Evidence.extract(
                    certificate, command.releases().get(conflict.bundleIndex()).statements());
        }
        return Evidence.extract(loadBundle(run, conflict.logPosition()).get(conflict.bundleIndex()), certificate);
    }

    /** The command of {@code run} is not cached, because another takes its position if it is interrupted. */
    private List<Certificate> loadBundle(CommandProgress run, long logPosition) {
        return logPosition == run.logPosition
                ? run.getCertificates(networkId)
                : bundlesByPosition.getOrLoad(
                        logPosition,
                        _ -> Command.SettleCertificates.readCertificates(networkId, commandReader.apply(logPosition)));
    }
}

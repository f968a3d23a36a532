package org.signonce.ledger.state.bond;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.batch.StoredMovement;
import org.signonce.ledger.state.command.Arrival;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** The claims of this partition's spends: what their locks still pay, their rank, and their sums per payee. */
public final class Claims {
    /** Bounds the size of one export entry. */
    private static final int MAX_RANGES_PER_ENTRY = 1024;

    private final SpendRecords spends;
    private final OpenBatch batch;
    private final Rules rules;
    private final ClaimedInputs claimedInputs;
    private final Map<PublicKey, ClaimTotals> totalsByPayee = new LinkedHashMap<>();
    private ClaimTotals totals = ClaimTotals.ZERO;

    public Claims(SpendRecords spends, OpenBatch batch, Rules rules, ClaimedInputs claimedInputs) {
        this.spends = spends;
        this.batch = batch;
        this.rules = rules;
        this.claimedInputs = claimedInputs;
    }

    public ClaimTotals getTotals() {
        return totals;
    }

    public ClaimTotals getTotals(PublicKey payee) {
        return totalsByPayee.getOrDefault(payee, ClaimTotals.ZERO);
    }

    public void addToTotals(PublicKey payee, ClaimTotals change) {
        totalsByPayee.put(payee, getTotals(payee).add(change));
        totals = totals.add(change);
    }

    /**
     * Records a certificate that overlaps a settled spend; {@code annotation.claim} holds the decision on it. Returns the
     * entries of its partial payments, which the caller adds to the batch.
     */
    public List<Encodable> recordClaim(
            Arrival arrival, List<LockEntry> inputLocks, SpendAnnotation annotation, List<PublicKey> equivocators) {
        Spend spend = arrival.getSpend();
        PublicKey payee = spend.payee().key();
        List<Encodable> entries = new ArrayList<>();
        if (!batch.isVersion2()) {
            if (annotation.isClaimed()) {
                batch.sendToBonds(new Credit.Claim(spend.id(), payee, spend.amount(), equivocators));
            }
        } else if (annotation.isClaimed()) {
            annotation.lockPaidAmount =
                    consumeUnspentCoins(arrival, inputLocks, Objects.requireNonNull(annotation.claim), payee, entries);
            annotation.isPriorityClaim = arrival.hasPriority();
            long releaseHeight = spend.isMerchantPayment() ? batch.getWindowEndHeight() : 0;
            creditPayee(arrival, annotation.lockPaidAmount, releaseHeight);
            long amount = annotation.getOutstandingAmount(spend);
            batch.sendToBonds(new Credit.RankedClaim(
                    new Credit.Claim(spend.id(), payee, amount, equivocators),
                    annotation.isPriorityClaim,
                    releaseHeight));
            addToTotals(payee, new ClaimTotals(1, amount, 0, amount));
        } else {
            annotation.lockPaidAmount = consumeUnspentCoins(
                    arrival, inputLocks, Objects.requireNonNull(annotation.claim), spend.owner(), entries);
            creditIfPositive(spend.owner(), AccountMovement.Kind.RETURNED_SPEND, annotation.lockPaidAmount, spend);
        }
        if (batch.isVersion5()) {
            recordVoters(arrival, annotation);
        }
        spends.putAnnotation(spend, annotation);
        return entries;
    }

    /** Records a further certificate of a claim, whose new voters include the {@code equivocators}. */
    public void extendClaim(Arrival arrival, SpendAnnotation annotation, List<PublicKey> equivocators) {
        Spend spend = arrival.getSpend();
        recordVoters(arrival, annotation);
        spends.putAnnotation(spend, annotation);
        if (!equivocators.isEmpty()) {
            long claimHeight = Objects.requireNonNull(annotation.claim).height();
            batch.sendToBonds(new Credit.ClaimExtension(new Credit.RankedClaim(
                    new Credit.Claim(
                            spend.id(), spend.payee().key(), annotation.getOutstandingAmount(spend), equivocators),
                    annotation.isPriorityClaim,
                    spend.isMerchantPayment() ? rules.getWindowEndHeight(claimHeight) : 0)));
        }
    }

    private void recordVoters(Arrival arrival, SpendAnnotation annotation) {
        annotation.comparedVoters = annotation.comparedVoters.union(arrival.getVoters());
        claimedInputs.addCertificate(arrival, Objects.requireNonNull(annotation.claim));
    }

    /** Handles a repeated certificate, so that a cheater cannot lower a victim's rank by submitting it first. */
    public void maybePromoteClaim(Arrival arrival, SpendAnnotation annotation) {
        if (annotation.isClaimed() && !annotation.isPriorityClaim && batch.isVersion2() && arrival.hasPriority()) {
            annotation.isPriorityClaim = true;
            spends.putAnnotation(arrival.getSpend(), annotation);
            batch.sendToBonds(new Credit.ClaimPromotion(arrival.getSpend().id()));
        }
    }

    public void save(ByteWriter writer) {
        writer.write(totals).writeVarint(totalsByPayee.size());
        totalsByPayee.forEach((payee, payeeTotals) -> writer.write(payee).write(payeeTotals));
    }

    public void restore(ByteReader reader) {
        totals = ClaimTotals.readFrom(reader);
        SnapshotParts.readEach(
                reader, () -> totalsByPayee.put(PublicKey.readFrom(reader), ClaimTotals.readFrom(reader)));
    }

    /** Consumes the spend's coins that are unspent in live locks, and returns their number. */
    private long consumeUnspentCoins(
            Arrival arrival,
            List<LockEntry> inputLocks,
            Decision decision,
            PublicKey recipient,
            List<Encodable> entries) {
        Spend spend = arrival.getSpend();
        long amount = 0;
        for (int index = 0; index < inputLocks.size(); index++) {
            LockEntry lock = inputLocks.get(index);
            Input input = spend.inputs().get(index);
            List<Input> ranges = lock.isLive() ? spends.findUnspentRanges(lock, input) : List.of();
            spends.recordPartialSettlement(arrival, lock, ranges, decision);
            for (int first = 0; first < ranges.size(); first += MAX_RANGES_PER_ENTRY) {
                IntervalSet coins = SpendRecords.toIntervalSet(
                        ranges.subList(first, Math.min(ranges.size(), first + MAX_RANGES_PER_ENTRY)));
                entries.add(Entries.encodePartialPayment(spend.id(), recipient, input.lockId(), coins));
                amount += coins.getTotalLength();
            }
        }
        return amount;
    }

    /** A partly paid spend never creates a lock, because the ID of that lock covers the whole amount. */
    private void creditPayee(Arrival arrival, long amount, long releaseHeight) {
        Spend spend = arrival.getSpend();
        switch (spend.payee()) {
            case Payee.Account(PublicKey account) -> {
                StoredMovement movement = new StoredMovement.Payment(
                        amount, arrival.logPosition(), arrival.index(), /* isClaimed= */ true);
                if (amount > 0) {
                    batch.creditAccount(account, movement, releaseHeight);
                } else {
                    batch.recordMovement(account, movement);
                }
            }
            case Payee.NewLock(LockTerms terms) ->
                creditIfPositive(terms.owner(), AccountMovement.Kind.SPEND_TO_INVALID_LOCK, amount, spend);
        }
    }

    private void creditIfPositive(PublicKey account, AccountMovement.Kind kind, long amount, Spend spend) {
        if (amount > 0) {
            batch.creditAccount(account, AccountMovement.of(kind, amount, spend.id()));
        }
    }
}

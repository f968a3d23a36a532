package org.signonce.ledger.state.spend;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.CertificateEffect;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What is known about a spend apart from its record in a lock's history. Most spends have none. This is a mutable copy,
 * which {@link SpendRecords} reads and writes.
 */
public final class SpendAnnotation implements Encodable {
    /** A refund that is in the owner's account once batch {@code arrivalHeight} is sealed. */
    private record RefundInTransit(long amount, long arrivalHeight) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(amount).writeVarint(arrivalHeight);
        }
    }

    /** The decision on a certificate that overlaps a settled spend. */
    public @Nullable Decision claim;

    public @Nullable Decision reversal;

    /** What refunds and the reversal have ordered the payee to pay back. */
    public long orderedRefundAmount;

    /** The part of {@link #orderedRefundAmount} that is a debt. */
    public long owedRefundAmount;

    /** The coins of a {@link #claim} that its locks paid: to the payee, or to the owner if it was voided. */
    public long lockPaidAmount;

    public long bondPaidAmount;
    public boolean isPriorityClaim;

    /** The owner of a reversed claim, who receives what bonds pay before the cancellation arrives. */
    public @Nullable PublicKey refundRecipient;

    /** The members whose votes for a {@link #claim} have been compared with its conflicts, or none before rules version 5. */
    public MemberSet comparedVoters = MemberSet.EMPTY;

    private List<RefundInTransit> refundsInTransit = List.of();

    static SpendAnnotation readFrom(ByteReader reader) {
        SpendAnnotation annotation = new SpendAnnotation();
        annotation.claim = reader.readOptional(Decision::readFrom);
        annotation.reversal = reader.readOptional(Decision::readFrom);
        annotation.orderedRefundAmount = reader.readVarint();
        // An annotation that the first release wrote ends here.
        if (reader.getRemaining() > 0) {
            annotation.owedRefundAmount = reader.readVarint();
            annotation.lockPaidAmount = reader.readVarint();
            annotation.bondPaidAmount = reader.readVarint();
            annotation.isPriorityClaim = reader.readBoolean();
            annotation.refundRecipient = reader.readOptional(PublicKey::readFrom);
            annotation.refundsInTransit =
                    SnapshotParts.readAll(reader, input -> new RefundInTransit(input.readVarint(), input.readVarint()));
        }
        if (reader.getRemaining() > 0) {
            annotation.comparedVoters = MemberSet.readFrom(reader);
        }
        return annotation;
    }

    public boolean isClaimed() {
        return claim != null && claim.outcome() == Outcome.CLAIMED;
    }

    /** Returns what the payee has received, given the decision on the spend's {@code certificate}. */
    public long getPaidAmount(Spend spend, @Nullable Decision certificate) {
        return switch (CertificateEffect.of(certificate)) {
            case PAID -> spend.amount();
            case PARTLY_PAID -> lockPaidAmount + bondPaidAmount;
            case RETURNED, PARTLY_RETURNED, NONE -> 0;
        };
    }

    /** Returns those of {@code voters} that may still become liable for the claim. */
    public MemberSet selectNewVoters(Spend spend, MemberSet voters) {
        return comparedVoters.isEmpty() || getOutstandingAmount(spend) == 0
                ? MemberSet.EMPTY
                : voters.subtract(comparedVoters);
    }

    /** Returns the part of a claim that is neither paid nor cancelled. */
    public long getOutstandingAmount(Spend spend) {
        return isClaimed() && reversal == null ? spend.amount() - lockPaidAmount - bondPaidAmount : 0;
    }

    public long getRefundInTransitAmount(long sealedHeight) {
        return refundsInTransit.stream()
                .filter(refund -> refund.arrivalHeight() > sealedHeight)
                .mapToLong(RefundInTransit::amount)
                .sum();
    }

    /** Keeps one sum for each of the few batches that are not sealed. */
    public void addRefundInTransit(long amount, long arrivalHeight, long sealedHeight) {
        Map<Long, Long> amountsByHeight = new TreeMap<>(Map.of(arrivalHeight, amount));
        refundsInTransit.forEach(refund -> amountsByHeight.merge(refund.arrivalHeight(), refund.amount(), Long::sum));
        refundsInTransit = amountsByHeight.entrySet().stream()
                .filter(entry -> entry.getKey() > sealedHeight)
                .map(entry -> new RefundInTransit(entry.getValue(), entry.getKey()))
                .toList();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(claim).writeOptional(reversal).writeVarint(orderedRefundAmount);
        writer.writeVarint(owedRefundAmount).writeVarint(lockPaidAmount).writeVarint(bondPaidAmount);
        writer.writeBoolean(isPriorityClaim).writeOptional(refundRecipient).writeList(refundsInTransit);
        // The replay of an earlier batch must write the same history as the release that signed it.
        if (!comparedVoters.isEmpty()) {
            writer.write(comparedVoters);
        }
    }
}

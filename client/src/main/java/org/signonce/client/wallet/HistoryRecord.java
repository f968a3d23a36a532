package org.signonce.client.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** A stored {@link HistoryEntry}, with the spend if the wallet has signed one. */
record HistoryRecord(HistoryEntry entry, @Nullable Spend spend) implements Encodable {
    private static final List<HistoryEntry.Kind> KINDS = List.of(HistoryEntry.Kind.values());
    private static final List<HistoryEntry.State> STATES = List.of(HistoryEntry.State.values());

    static HistoryRecord ofLock(HistoryEntry.Kind kind, Lock lock, long timeMillis) {
        return new HistoryRecord(
                new HistoryEntry(
                        kind, lock.fundingId(), timeMillis, lock.amount(), null, HistoryEntry.State.COMPLETED, 0),
                null);
    }

    static HistoryRecord ofSpend(OpenSpend open, HistoryEntry.State state, long nowMillis) {
        Spend spend = open.spend;
        var kind = open.kind == OpenSpend.Kind.PAYMENT ? HistoryEntry.Kind.PAYMENT : HistoryEntry.Kind.TRANSFER_SENT;
        long timeMillis = Math.min(nowMillis, open.signingTime.ledgerTimeMillis());
        return new HistoryRecord(
                new HistoryEntry(
                        kind,
                        spend.id(),
                        timeMillis,
                        spend.amount(),
                        spend.payee().key(),
                        state,
                        0),
                spend);
    }

    /** A paid spend that another store of the key has signed. The missing counterparty marks it; see {@link #toListedEntry}. */
    static HistoryRecord ofForeignSpend(Spend spend, long timeMillis) {
        return new HistoryRecord(
                new HistoryEntry(
                        spend.isMerchantPayment() ? HistoryEntry.Kind.PAYMENT : HistoryEntry.Kind.TRANSFER_SENT,
                        spend.id(),
                        timeMillis,
                        spend.amount(),
                        null,
                        spend.isHold() ? HistoryEntry.State.HELD : HistoryEntry.State.COMPLETED,
                        0),
                spend);
    }

    static HistoryRecord readFrom(ByteReader reader) {
        var entry = new HistoryEntry(
                KINDS.get(reader.readBoundedInt("history kind", KINDS.size() - 1)),
                Hash.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readOptional(PublicKey::readFrom),
                STATES.get(reader.readBoundedInt("history state", STATES.size() - 1)),
                reader.readVarint());
        return new HistoryRecord(entry, reader.readOptional(Spend::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(KINDS.indexOf(entry.kind())).write(entry.id()).writeVarint(entry.timeMillis());
        writer.writeVarint(entry.amount()).writeOptional(entry.counterparty());
        writer.writeVarint(STATES.indexOf(entry.state())).writeVarint(entry.refundedAmount());
        writer.writeOptional(spend);
    }

    /** Returns this record with the ledger's decisions on its spend, if there are any. */
    HistoryRecord applyStatus(SpendStatus status) {
        if (status.certificate() == null && status.reversal() == null) {
            return this;
        }
        boolean isPaid = isPaid(status);
        return new HistoryRecord(
                new HistoryEntry(
                        entry.kind(),
                        entry.id(),
                        entry.timeMillis(),
                        entry.amount(),
                        entry.counterparty(),
                        isPaid ? HistoryEntry.State.COMPLETED : HistoryEntry.State.FAILED,
                        isPaid ? status.refundedAmount() : 0),
                spend);
    }

    /** Like {@link #applyStatus}, with the state of a hold. */
    HistoryRecord applyDetails(SpendDetails details) {
        HistoryRecord record = applyStatus(details.status());
        return switch (spend != null && isPaid(details.status()) ? HoldState.findState(spend, details) : null) {
            case null -> record;
            case OPEN -> record.withState(HistoryEntry.State.HELD);
            case CAPTURED -> record;
            case CANCELED -> record.withState(HistoryEntry.State.CANCELED);
            case EXPIRED -> record.withState(HistoryEntry.State.EXPIRED);
        };
    }

    private HistoryRecord withState(HistoryEntry.State state) {
        return new HistoryRecord(
                new HistoryEntry(
                        entry.kind(),
                        entry.id(),
                        entry.timeMillis(),
                        entry.amount(),
                        entry.counterparty(),
                        state,
                        entry.refundedAmount()),
                spend);
    }

    boolean isHeld() {
        return entry.state() == HistoryEntry.State.HELD;
    }

    static boolean isPaid(SpendStatus status) {
        Decision decision = status.certificate();
        return decision != null && !decision.outcome().isRefusal() && status.reversal() == null;
    }

    HistoryEntry toListedEntry() {
        return spend == null
                ? entry
                : new HistoryEntry(
                        spend.isHold() ? HistoryEntry.Kind.HOLD : entry.kind(),
                        entry.id(),
                        entry.timeMillis(),
                        entry.amount(),
                        spend.payee().key(),
                        entry.state(),
                        entry.refundedAmount());
    }

    /** Returns false for a merge, a renewal, and a foreign transfer that version 0.4.0 stored without a time. */
    boolean isListed() {
        return spend == null
                || entry.kind() == HistoryEntry.Kind.PAYMENT
                || ((entry.counterparty() != null || entry.timeMillis() > 0)
                        && !spend.owner().equals(spend.payee().key()));
    }
}

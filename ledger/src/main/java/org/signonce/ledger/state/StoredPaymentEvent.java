package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockLocation;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.ExportBlock;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.store.HistorySource;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * A {@link PaymentEvent} as its batch holds it: a refund has the ID of its operation, but not yet its nonce.
 *
 * @param operationId null unless the event is a refund
 * @param isFromGateway whether the event is a certificate that a gateway submitted
 */
public record StoredPaymentEvent(
        PaymentEvent event, @Nullable Hash operationId, boolean isFromGateway) {
    /** One hash in 32,768 is within this bound. */
    private static final long MAX_UNAMBIGUOUS_NONCE = 1L << 48;

    /** Returns the events of one block. It touches no partition state, so any thread may call it. */
    public static List<StoredPaymentEvent> readBlock(
            NetworkId networkId, HistorySource source, BlockLocation location, boolean includesCertificates) {
        ExportBlock block = ExportBlock.readFrom(new ByteReader(networkId, source.readBlob(location.pointer())));
        List<StoredPaymentEvent> events = new ArrayList<>();
        if (block.logPosition() == ExportBlock.INLINE) {
            block.visitInlineEntries(networkId, entry -> addRepayment(entry, location, events));
        } else if (block.logPosition() == ExportBlock.RETURNED_TAPS) {
            for (Spend tap : SnapshotParts.readAll(new ByteReader(networkId, block.data()), Spend::readFrom)) {
                var event = new PaymentEvent(
                        location.getPosition(events.size()),
                        PaymentEvent.Kind.RETURNED,
                        tap.amount(),
                        MemberSet.EMPTY,
                        null,
                        false,
                        tap);
                events.add(new StoredPaymentEvent(event, null, false));
            }
        } else if (includesCertificates && block.data().length > 0) {
            var command = (Command.SettleCertificates)
                    Command.CODEC.decode(networkId, source.readCommand(block.logPosition()));
            addCertificates(command, block.data(), location, events);
        }
        return events;
    }

    /** Before rules version 3 no note held a refund's text, so a nonce that may be its hash is not reported as an ID. */
    public PaymentEvent resolveNonce(PartitionState state) {
        Long nonce = operationId == null ? null : state.findOperationNonce(operationId);
        boolean isKnown = nonce != null
                && (state.getRules().isVersion3(event.position().height())
                        || (-MAX_UNAMBIGUOUS_NONCE <= nonce && nonce <= MAX_UNAMBIGUOUS_NONCE));
        return isKnown ? event.withRefundNonce(nonce) : event;
    }

    private static void addRepayment(ByteReader entry, BlockLocation location, List<StoredPaymentEvent> events) {
        int tag = entry.readByte();
        Hash operationId = null;
        if (tag == Entries.REFUND_TAG) {
            operationId = Hash.readFrom(entry);
        } else if (tag == Entries.HOLD_CLOSURE_TAG) {
            events.add(readHoldClosure(entry, location.getPosition(events.size())));
            return;
        } else if (tag == Entries.REVERSAL_TAG) {
            Outcome.readFrom(entry);
        } else {
            if (tag == Entries.REFUND_ADVANCE_TAG && !events.isEmpty()) {
                StoredPaymentEvent repayment = events.removeLast();
                events.add(new StoredPaymentEvent(repayment.event().markAdvanced(), repayment.operationId(), false));
            }
            return;
        }
        PaymentEvent.Kind kind = operationId == null ? PaymentEvent.Kind.REVERSED : PaymentEvent.Kind.REFUNDED;
        var event = new PaymentEvent(
                location.getPosition(events.size()),
                kind,
                entry.readVarint(),
                MemberSet.EMPTY,
                null,
                false,
                Spend.readFrom(entry));
        events.add(new StoredPaymentEvent(event, operationId, false));
    }

    private static StoredPaymentEvent readHoldClosure(ByteReader entry, PaymentEvent.Position position) {
        PaymentEvent.Kind kind = switch (HoldState.readFrom(entry)) {
            case OPEN ->
                throw new IllegalStateException("the closure at position=%s has the state OPEN".formatted(position));
            case CAPTURED -> PaymentEvent.Kind.CAPTURED;
            case CANCELED -> PaymentEvent.Kind.CANCELED;
            case EXPIRED -> PaymentEvent.Kind.EXPIRED;
        };
        long capturedAmount = entry.readVarint();
        Spend spend = Spend.readFrom(entry);
        long amount = capturedAmount > 0 ? capturedAmount : spend.amount();
        return new StoredPaymentEvent(
                new PaymentEvent(position, kind, amount, MemberSet.EMPTY, null, false, spend), null, false);
    }

    private static void addCertificates(
            Command.SettleCertificates command,
            byte[] outcomeIds,
            BlockLocation location,
            List<StoredPaymentEvent> events) {
        for (int index = 0; index < outcomeIds.length; index++) {
            if (outcomeIds[index] != 0) {
                Spend spend = command.spends().get(index).spend();
                PaymentEvent.Kind kind = outcomeIds[index] == ExportBlock.HELD_OUTCOME_ID
                        ? PaymentEvent.Kind.HELD
                        : getKind(Outcome.fromId(outcomeIds[index]));
                var event = new PaymentEvent(
                        location.getPosition(index), kind, spend.amount(), command.voters()[index], null, false, spend);
                events.add(new StoredPaymentEvent(event, null, command.isFromAcquirer()));
            }
        }
    }

    private static PaymentEvent.Kind getKind(Outcome outcome) {
        return switch (outcome.getCertificateEffect()) {
            case PAID -> PaymentEvent.Kind.RECEIVED;
            case PARTLY_PAID -> PaymentEvent.Kind.CLAIMED;
            case RETURNED, PARTLY_RETURNED -> PaymentEvent.Kind.RETURNED;
            case NONE -> throw new IllegalStateException("a spend entry cannot have outcome=" + outcome);
        };
    }
}

package org.signonce.ledger.state.data;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The first transfer that each owner has registered for a payment ID. They are in the history only, and affect no batch. */
public record RegisteredTransfers(NetworkId networkId, HistoryIndex index) {
    private static final Domain KEY_DOMAIN = new Domain("ledger/registered-transfer");

    /** Every payment ID of {@code registration} then names a spend, so that the store which comes second finds the first under its own. */
    public Outcome registerTransfer(Operation.RegisterTransfer registration) {
        Spend first = Objects.requireNonNullElse(findFirstTransfer(registration), registration.spend());
        for (RegisteredTransferQuery query : listQueries(registration)) {
            if (findTransfer(query) == null) {
                index.put(HistoryIndex.Kind.REGISTERED_TRANSFER, computeKey(query), first);
            }
        }
        return first.equals(registration.spend()) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
    }

    /** Returns the transfer that is registered under the spend's payment ID, or else under the shared one, or null. It reads both. */
    public @Nullable Spend findFirstTransfer(Operation.RegisterTransfer registration) {
        Spend first = null;
        for (RegisteredTransferQuery query : listQueries(registration)) {
            Spend registered = findTransfer(query);
            first = first == null ? registered : first;
        }
        return first;
    }

    public @Nullable Spend findTransfer(RegisteredTransferQuery query) {
        return index.find(HistoryIndex.Kind.REGISTERED_TRANSFER, computeKey(query), Spend::readFrom);
    }

    private static List<RegisteredTransferQuery> listQueries(Operation.RegisterTransfer registration) {
        Spend spend = registration.spend();
        return Stream.concat(Stream.of(spend.paymentId()), Stream.ofNullable(registration.sharedId()))
                .distinct()
                .map(paymentId -> new RegisteredTransferQuery(spend.owner(), paymentId))
                .toList();
    }

    private Hash computeKey(RegisteredTransferQuery query) {
        return networkId.hash(KEY_DOMAIN, new ByteWriter().write(query));
    }
}

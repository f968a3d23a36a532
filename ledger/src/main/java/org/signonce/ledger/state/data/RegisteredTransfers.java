package org.signonce.ledger.state.data;

import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The first transfer that each owner has registered for a payment ID. They are in the history only, and affect no batch. */
public record RegisteredTransfers(NetworkId networkId, HistoryIndex index) {
    private static final Domain KEY_DOMAIN = new Domain("ledger/registered-transfer");

    public Outcome registerTransfer(Spend spend) {
        Spend first = findFirstTransfer(spend);
        if (first == null) {
            index.put(HistoryIndex.Kind.REGISTERED_TRANSFER, computeKey(createQuery(spend)), spend);
        }
        return first == null || first.equals(spend) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
    }

    /** Returns the registered transfer with the owner and payment ID of {@code spend}, or null. */
    public @Nullable Spend findFirstTransfer(Spend spend) {
        return findTransfer(createQuery(spend));
    }

    public @Nullable Spend findTransfer(RegisteredTransferQuery query) {
        return index.find(HistoryIndex.Kind.REGISTERED_TRANSFER, computeKey(query), Spend::readFrom);
    }

    private static RegisteredTransferQuery createQuery(Spend spend) {
        return new RegisteredTransferQuery(spend.owner(), spend.paymentId());
    }

    private Hash computeKey(RegisteredTransferQuery query) {
        return networkId.hash(KEY_DOMAIN, new ByteWriter().write(query));
    }
}

package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One payment, transfer or top-up of a wallet.
 *
 * @param id the spend ID, which sender and recipient of a transfer share, or the funding ID of a top-up
 * @param timeMillis the ledger time at which the wallet signed it or learned of it
 * @param counterparty the merchant or recipient; a lock does not name its sender
 * @param refundedAmount what the merchant has paid back of a completed payment; for a hold, that and the part that was not captured
 */
public record HistoryEntry(
        Kind kind,
        Hash id,
        long timeMillis,
        long amount,
        @Nullable PublicKey counterparty,
        State state,
        long refundedAmount) {
    /** The names are stable, and the order is the disk format. */
    public enum Kind {
        PAYMENT,
        TRANSFER_SENT,
        /** A lock that this wallet directory did not create. After a restore, that is every lock. */
        TRANSFER_RECEIVED,
        TOP_UP,
        /** A payment of which the merchant receives only what it captures. */
        HOLD,
        /** Money that has left the network for a bank account. Its ID is that of the ledger operation. */
        REDEMPTION
    }

    /** The names are stable, and the order is the disk format. */
    public enum State {
        PENDING,
        COMPLETED,
        /** It was reversed or released, and costs nothing. */
        FAILED,
        /** An open hold. It becomes {@link #COMPLETED} with its capture. */
        HELD,
        /** A hold that the merchant has returned whole. */
        CANCELED,
        /** A hold that nobody has captured in time, and that has returned whole. */
        EXPIRED,
        /** An offline terminal may still collect it, and the wallet keeps its coins until the end of the consent. It is never stored. */
        DEFERRED
    }
}

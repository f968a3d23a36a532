package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.PublicKey;

/** One transfer of a bulk payment. {@code amount} is in minor units. */
public record Payout(PublicKey recipient, long amount) {
    /** Exactly one of {@code transfer}, which may be pending, and {@code refusal} is present. */
    public record Result(
            Payout payout,
            @Nullable Transfer transfer,
            @Nullable WalletException refusal) {
        public boolean isAccepted() {
            return transfer != null && transfer.isAccepted();
        }
    }

    public Payout {
        Arguments.requirePositive("amount", amount);
        recipient.requireValidPoint();
    }

    boolean matchesSpend(Spend spend) {
        return spend.amount() == amount && spend.payee().key().equals(recipient);
    }
}

package org.signonce.client.bank;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.Outcome;

/**
 * The ledger's answer to a mint or a redemption.
 *
 * @param height a batch by whose end the operation has taken effect, unless it is refused
 * @param refusalMessage the cause of a refusal and what to do about it; null after a success
 */
public record BankResult(
        Outcome outcome, long height, @Nullable String refusalMessage) {
    /** Returns whether the ledger holds exactly this operation, from this call or an earlier one. Otherwise nothing has changed. */
    public boolean isApplied() {
        return !outcome.isRefusal();
    }

    public boolean isRepeated() {
        return outcome == Outcome.ALREADY_APPLIED;
    }
}

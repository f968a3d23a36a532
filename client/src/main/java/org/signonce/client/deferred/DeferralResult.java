package org.signonce.client.deferred;

import org.jspecify.annotations.Nullable;

/**
 * An offline terminal's final decision on one tap. A deferred tap is not accepted: the merchant bears its risk until it is collected.
 *
 * @param refusal null exactly when the tap is deferred; otherwise the shopper's net debit is zero
 */
public record DeferralResult(@Nullable OfflineRefusal refusal) {
    public static final DeferralResult DEFERRED = new DeferralResult(null);

    public boolean isDeferred() {
        return refusal == null;
    }
}

package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * A payment to another wallet.
 *
 * @param isAccepted false while the transfer is pending. It may still settle or fail; repeat the call for the outcome.
 * @param certificate the proof for the recipient. It is null while the transfer is pending, and if a repeated call finds
 *     the transfer on the ledger.
 */
public record Transfer(
        Spend spend, boolean isAccepted, @Nullable Certificate certificate) {
    static Transfer of(Spend spend, PaymentOutcome outcome) {
        return new Transfer(spend, outcome.isAccepted(), outcome.certificate());
    }
}

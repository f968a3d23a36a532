package org.signonce.client.wallet;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/**
 * A payment to another wallet.
 *
 * @param certificate the proof for the recipient, or null while the transfer is pending. It may still settle, and the wallet tracks a
 *     pending transfer until it is confirmed or its range is reclaimed; do not send it again.
 */
public record Transfer(Spend spend, @Nullable Certificate certificate) {
    static Transfer of(Spend spend, PaymentOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        if (refusal != null) {
            throw new WalletException(
                    WalletException.Code.REFUSED,
                    "spend %s was refused: %s".formatted(spend.id(), refusal.getDescription()));
        }
        return new Transfer(spend, outcome.certificate());
    }

    public boolean isAccepted() {
        return certificate != null;
    }
}

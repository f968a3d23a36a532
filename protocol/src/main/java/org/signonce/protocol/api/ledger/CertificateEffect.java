package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;

/** Where an {@link Outcome} has moved the coins of a certificate. */
public enum CertificateEffect {
    /** All to the payee. */
    PAID,
    /** Those that no other certificate had spent, possibly none, to the payee. The rest is a claim. */
    PARTLY_PAID,
    /** All to the owner. */
    RETURNED,
    /** Those that no other certificate had spent, possibly none, to the owner. */
    PARTLY_RETURNED,
    /** Nowhere: the certificate is missing or was refused, or the outcome is not that of a certificate. */
    NONE;

    public static CertificateEffect of(@Nullable Decision certificate) {
        return certificate == null ? NONE : certificate.outcome().getCertificateEffect();
    }
}

package org.signonce.client.receiver;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;

/** How the collection of votes for one request ended. */
public sealed interface CollectionResult<T extends CertificateRequest> {
    T request();

    default Payment getPayment() {
        return request().getPayment();
    }

    /** Returns the certificate, or null if the request is refused. */
    default @Nullable Certificate getCertificate() {
        return this instanceof Certified<T> certified ? certified.certificate() : null;
    }

    /** Returns the code of the refusal, or null if the request is certified. */
    default @Nullable RefusalCode getRefusal() {
        return this instanceof Refused<T> refused ? refused.code() : null;
    }

    record Certified<T extends CertificateRequest>(T request, Certificate certificate) implements CollectionResult<T> {}

    /**
     * @param code retryable unless the payment is invalid or the answers leave no quorum
     * @param finalRefusalCount how many operators gave a refusal that is not retryable
     * @param isProven whether k operators, neither convicted nor revoked, each named another spend of its coins or a reversal mark. More than n - k of
     *     them are honest, so the spend is reversed or never has a certificate. Without this, it may have one from an earlier attempt.
     * @param contradictorCount how many operators named another spend of its coins, their release or a reversal mark
     * @param namesOtherSpend whether an operator named another spend of its coins. Any other conflict may be with their release.
     * @param answeredMembers the committee indexes of the operators that voted or gave a refusal that is not retryable
     */
    record Refused<T extends CertificateRequest>(
            T request,
            RefusalCode code,
            int finalRefusalCount,
            boolean isProven,
            int contradictorCount,
            boolean namesOtherSpend,
            MemberSet answeredMembers)
            implements CollectionResult<T> {
        /** Creates a refusal for which no operator was asked. */
        public Refused(T request, RefusalCode code) {
            this(request, code, 0, false, 0, false, MemberSet.EMPTY);
        }
    }
}

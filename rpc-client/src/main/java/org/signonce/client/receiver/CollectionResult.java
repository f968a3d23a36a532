package org.signonce.client.receiver;

import org.signonce.protocol.Certificate;
import org.signonce.protocol.RefusalCode;

/** How the collection of votes for one request ended. */
public sealed interface CollectionResult<T extends CertificateRequest> {
    T request();

    record Certified<T extends CertificateRequest>(T request, Certificate certificate) implements CollectionResult<T> {}

    /**
     * @param code retryable unless the payment is invalid or a quorum can never form
     * @param finalRefusalCount how many operators gave a refusal that is not retryable
     */
    record Refused<T extends CertificateRequest>(T request, RefusalCode code, int finalRefusalCount)
            implements CollectionResult<T> {}
}

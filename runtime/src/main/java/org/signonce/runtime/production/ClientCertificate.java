package org.signonce.runtime.production;

import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.tls.TlsIdentity;

/** The certificate that the client of one connection presented. Used on that connection's thread. */
final class ClientCertificate {
    private final TlsContexts contexts;
    private final X509Certificate certificate;
    private final String organization;
    private final boolean isTrusted;
    private final boolean wasInValidityPeriod;
    private final InstantSource clock;
    private @Nullable CertificateVerifier lastVerifier;

    ClientCertificate(TlsContexts contexts, X509Certificate certificate, InstantSource clock) {
        this.contexts = contexts;
        this.clock = clock;
        this.certificate = certificate;
        organization = TlsIdentity.getSubjectAttribute(certificate, "O");
        lastVerifier = contexts.findVerifier(organization);
        wasInValidityPeriod = isInValidityPeriod();
        isTrusted = isValid(lastVerifier, certificate);
    }

    /** Returns an anonymous caller unless the certificate was valid at the handshake. */
    Caller createCaller(long connectionId, long addressPrefix) {
        return isTrusted
                ? new Caller(
                        organization, TlsIdentity.getSubjectAttribute(certificate, "CN"), connectionId, addressPrefix)
                : new Caller(null, null, connectionId, addressPrefix);
    }

    /** Returns whether a change of the organization's trust has made the certificate valid or invalid since the handshake, or a corrected clock may have made it valid. */
    @SuppressWarnings("ReferenceEquality") // This runs for each request, and a verifier is replaced at each change.
    boolean hasTrustChanged() {
        CertificateVerifier verifier = contexts.findVerifier(organization);
        if (verifier != lastVerifier) {
            if (isValid(verifier, certificate) != isTrusted) {
                return true;
            }
            lastVerifier = verifier;
        }
        return !wasInValidityPeriod && isInValidityPeriod();
    }

    private boolean isInValidityPeriod() {
        Instant now = clock.instant();
        return !now.isBefore(certificate.getNotBefore().toInstant())
                && !now.isAfter(certificate.getNotAfter().toInstant());
    }

    private static boolean isValid(@Nullable CertificateVerifier verifier, X509Certificate certificate) {
        return verifier != null && verifier.findDefect(certificate) == null;
    }
}

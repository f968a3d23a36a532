package org.signonce.runtime.production;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** Checks certificates against one version of an organization's trust. Immutable. */
record CertificateVerifier(OrganizationTrust trust, List<X509Certificate> authorities) {
    CertificateVerifier(OrganizationTrust trust) {
        this(trust, Pem.parseCertificates(trust.caCertificates()));
    }

    /** Completes the sentence "The certificate ...", or returns null if it is valid. */
    @Nullable
    String findDefect(X509Certificate certificate) {
        if (isRevoked(certificate)) {
            return "is revoked";
        }
        if (findIssuer(certificate).isEmpty()) {
            return "was not issued by the current CA of " + trust.organization();
        }
        try {
            certificate.checkValidity();
            return null;
        } catch (CertificateException _) {
            return "has expired or is not valid yet: it is valid from %s to %s, and the clock shows %s"
                    .formatted(
                            certificate.getNotBefore().toInstant(),
                            certificate.getNotAfter().toInstant(),
                            LocalDate.now(ZoneOffset.UTC));
        }
    }

    boolean isRevoked(X509Certificate certificate) {
        return trust.revokedNames().contains(TlsIdentity.getSubjectAttribute(certificate, "CN"));
    }

    Optional<X509Certificate> findIssuer(X509Certificate certificate) {
        return authorities.stream()
                .filter(authority -> CertificateAuthority.isIssuedBy(certificate, authority))
                .findFirst();
    }
}

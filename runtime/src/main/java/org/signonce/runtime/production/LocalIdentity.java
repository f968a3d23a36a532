package org.signonce.runtime.production;

import java.security.cert.X509Certificate;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.tls.TlsIdentity;

/** The certificate and key that an environment presents. Only {@link #replaceIdentity} needs the event loop. */
public final class LocalIdentity {
    private final TlsContexts contexts;
    private final Runnable replaceConnections;

    LocalIdentity(TlsContexts contexts, Runnable replaceConnections) {
        this.contexts = contexts;
        this.replaceConnections = replaceConnections;
    }

    public TlsIdentity getIdentity() {
        return contexts.getIdentity();
    }

    /** Presents {@code identity} in later calls and to later clients. No call fails, and incoming connections stay open. */
    public void replaceIdentity(TlsIdentity identity) {
        contexts.setIdentity(identity);
        replaceConnections.run();
    }

    /** Completes the sentence "The certificate ...", or returns null if it is valid in this environment's organization. */
    public @Nullable String findDefect(X509Certificate certificate) {
        CertificateVerifier verifier = findVerifier();
        return verifier == null
                ? "belongs to an organization that the network file lacks"
                : verifier.findDefect(certificate);
    }

    /** Returns the trusted CA certificate that issued the current certificate. */
    public Optional<X509Certificate> findIssuer() {
        return Optional.ofNullable(findVerifier())
                .flatMap(verifier -> verifier.findIssuer(getIdentity().certificate()));
    }

    private @Nullable CertificateVerifier findVerifier() {
        return contexts.findVerifier(getIdentity().getOrganization());
    }
}

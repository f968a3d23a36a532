package org.signonce.runtime.production;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.tls.TlsIdentity;

/** The identity, the trusted CAs and the TLS 1.3 contexts of one environment. Thread-safe. */
final class TlsContexts {
    private final Map<String, CertificateVerifier> verifiers = new ConcurrentHashMap<>();
    private final Map<String, SslContext> clientContexts = new HashMap<>();
    private volatile @Nullable TlsIdentity identity;

    TlsContexts(@Nullable TlsIdentity identity) {
        this.identity = identity;
    }

    /** Returns whether {@code trust} took effect. With the current serial, it can only add revocations. */
    synchronized boolean trustOrganization(OrganizationTrust trust) {
        CertificateVerifier current = verifiers.get(trust.organization());
        OrganizationTrust merged = current == null ? trust : current.trust().mergeTrust(trust);
        if (current != null && current.trust().equals(merged)) {
            return false;
        }
        verifiers.put(trust.organization(), new CertificateVerifier(merged));
        clientContexts.remove(trust.organization());
        return true;
    }

    /** Returns the same object until the organization's trust changes. */
    @Nullable
    CertificateVerifier findVerifier(String organization) {
        return verifiers.get(organization);
    }

    TlsIdentity getIdentity() {
        TlsIdentity current = identity;
        if (current == null) {
            throw new IllegalStateException("a server needs a TLS identity");
        }
        return current;
    }

    synchronized void setIdentity(TlsIdentity next) {
        identity = next;
        clientContexts.clear();
    }

    /** Returns a context that accepts only servers with a certificate from a CA of {@code organization}. */
    synchronized SslContext getClientContext(String organization) throws SSLException {
        SslContext context = clientContexts.get(organization);
        if (context == null) {
            CertificateVerifier verifier = verifiers.get(organization);
            if (verifier == null) {
                throw new SSLException("the network directory has no CA certificate for organization " + organization);
            }
            // The CA identifies the server, so the host name is not checked and a node may change its address.
            SslContextBuilder builder = SslContextBuilder.forClient()
                    .trustManager(new ServerTrustManager(verifier.authorities()))
                    .endpointIdentificationAlgorithm(null);
            TlsIdentity current = identity;
            if (current != null) {
                builder.keyManager(current.privateKey(), current.certificate());
            }
            context = TlsDefaults.apply(builder).protocols("TLSv1.3").build();
            clientContexts.put(organization, context);
        }
        return context;
    }

    ServerTlsContext createServerContext() throws SSLException {
        return new ServerTlsContext(
                this::getIdentity,
                builder -> builder.protocols("TLSv1.3")
                        .clientAuth(ClientAuth.OPTIONAL)
                        .trustManager(new DeferredClientTrustManager()));
    }

    /** Returns whether the peer of a completed handshake presented a certificate that {@code organization} has revoked. */
    boolean isRevoked(String organization, SSLSession session) {
        CertificateVerifier verifier = verifiers.get(organization);
        X509Certificate certificate = findPeerCertificate(session);
        return verifier != null && certificate != null && verifier.isRevoked(certificate);
    }

    static @Nullable X509Certificate findPeerCertificate(SSLSession session) {
        try {
            return (X509Certificate) session.getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException _) {
            return null;
        }
    }

    /**
     * Lets every client finish the handshake, which proves possession of the certificate's key. {@link ClientCertificate}
     * then checks the issuer, so a client of an unknown organization can still call public methods.
     */
    private static final class DeferredClientTrustManager implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String authType) {}

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
            throw new CertificateException("a server context does not verify servers");
        }

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}

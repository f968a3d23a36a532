package org.signonce.runtime.production;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.GeneralSecurityException;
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
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** The trusted CAs and the TLS 1.3 contexts of one environment. Only the methods for a server's connections are thread-safe. */
final class TlsContexts {
    private final @Nullable TlsIdentity identity;
    private final Map<String, X509Certificate> authorities = new ConcurrentHashMap<>();
    private final Map<String, SslContext> clientContexts = new HashMap<>();

    TlsContexts(@Nullable TlsIdentity identity) {
        this.identity = identity;
    }

    void trustOrganization(String organization, String caCertificatePem) {
        authorities.computeIfAbsent(organization, _ -> Pem.parseCertificate(caCertificatePem));
    }

    boolean isTrusted(String organization) {
        return authorities.containsKey(organization);
    }

    /** Returns the organization that the client's certificate names, if its CA is not trusted. */
    @Nullable
    String findUntrustedOrganization(SSLSession session) {
        try {
            String organization =
                    TlsIdentity.getSubjectAttribute((X509Certificate) session.getPeerCertificates()[0], "O");
            return isTrusted(organization) ? null : organization;
        } catch (SSLPeerUnverifiedException _) {
            return null;
        }
    }

    /** Returns a context that accepts only servers with a certificate from the CA of {@code organization}. */
    SslContext getClientContext(String organization) throws SSLException {
        SslContext context = clientContexts.get(organization);
        if (context == null) {
            X509Certificate authority = authorities.get(organization);
            if (authority == null) {
                throw new SSLException("the network directory has no CA certificate for organization " + organization);
            }
            // The CA identifies the server, so the host name is not checked and a node may change its address.
            SslContextBuilder builder =
                    SslContextBuilder.forClient().trustManager(authority).endpointIdentificationAlgorithm(null);
            if (identity != null) {
                builder.keyManager(identity.privateKey(), identity.certificate());
            }
            context = buildContext(builder);
            clientContexts.put(organization, context);
        }
        return context;
    }

    SslContext createServerContext() throws SSLException {
        if (identity == null) {
            throw new IllegalStateException("a server needs a TLS identity");
        }
        return buildContext(SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                .clientAuth(ClientAuth.OPTIONAL)
                .trustManager(new DeferredClientTrustManager()));
    }

    /** Returns the caller of a completed handshake: anonymous unless its organization's CA signed its certificate. */
    Caller identifyCaller(SSLSession session, long connectionId, long addressPrefix) {
        Caller anonymous = new Caller(null, null, connectionId, addressPrefix);
        try {
            X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
            String organization = TlsIdentity.getSubjectAttribute(certificate, "O");
            X509Certificate authority = authorities.get(organization);
            if (authority == null) {
                return anonymous;
            }
            certificate.verify(authority.getPublicKey());
            certificate.checkValidity();
            return new Caller(
                    organization, TlsIdentity.getSubjectAttribute(certificate, "CN"), connectionId, addressPrefix);
        } catch (SSLPeerUnverifiedException | GeneralSecurityException _) {
            return anonymous;
        }
    }

    private static SslContext buildContext(SslContextBuilder builder) throws SSLException {
        return TlsDefaults.apply(builder).protocols("TLSv1.3").build();
    }

    /**
     * Lets every client finish the handshake, which proves possession of the certificate's key. {@link #identifyCaller}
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

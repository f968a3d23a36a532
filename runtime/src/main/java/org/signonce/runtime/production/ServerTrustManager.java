package org.signonce.runtime.production;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Validates a server's chain as the JDK does, but at no time before the chain's start: an earlier clock is slow. */
record ServerTrustManager(List<X509Certificate> authorities) implements X509TrustManager {
    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        Instant time = Stream.concat(
                        Stream.of(Instant.now()),
                        Arrays.stream(chain)
                                .map(certificate -> certificate.getNotBefore().toInstant()))
                .max(Comparator.naturalOrder())
                .orElseThrow();
        createDelegate(time).checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("a client context does not verify clients");
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }

    private X509TrustManager createDelegate(Instant time) throws CertificateException {
        try {
            var parameters = new PKIXBuilderParameters(
                    authorities.stream()
                            .map(authority -> new TrustAnchor(authority, null))
                            .collect(Collectors.toSet()),
                    null);
            parameters.setRevocationEnabled(false);
            parameters.setDate(Date.from(time));
            TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
            factory.init(new CertPathTrustManagerParameters(parameters));
            return (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException exception) {
            throw new CertificateException("cannot use the organization's CA certificates", exception);
        }
    }
}

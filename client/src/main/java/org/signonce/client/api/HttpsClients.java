package org.signonce.client.api;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ProxySelector;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.TlsConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.SystemDefaultRoutePlanner;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.client5.http.ssl.NoopHostnameVerifier;
import org.apache.hc.core5.http.io.SocketConfig;
import org.apache.hc.core5.util.Timeout;
import org.signonce.runtime.config.ConfigException;

/** Creates the HTTP client of {@link ApiClient}. Unlike the JDK's, it tries every address of a name, and times out within a body. */
final class HttpsClients {
    private static final Timeout CONNECT_TIMEOUT_PER_ADDRESS = Timeout.ofSeconds(3);
    private static final Timeout HANDSHAKE_TIMEOUT = Timeout.ofSeconds(5);

    /** Keeps the connection's entry in a NAT while a slow consumer of the output holds up a download. */
    private static final int KEEPALIVE_IDLE_SECONDS = 15;

    private HttpsClients() {}

    /** Trusts the CAs of {@code caCertificatePems}, and also the JVM's trust store if {@code usesTrustStore}. */
    static CloseableHttpClient createClient(
            Collection<String> caCertificatePems, boolean usesTrustStore, DnsResolver resolver) throws IOException {
        // With this policy the JDK checks the host name during the handshake.
        var tlsStrategy = new DefaultClientTlsStrategy(
                createTlsContext(caCertificatePems, usesTrustStore),
                HostnameVerificationPolicy.BUILTIN,
                NoopHostnameVerifier.INSTANCE);
        return HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setDnsResolver(new TimedDnsResolver(resolver))
                        .setTlsSocketStrategy(tlsStrategy)
                        .setDefaultTlsConfig(TlsConfig.custom()
                                .setHandshakeTimeout(HANDSHAKE_TIMEOUT)
                                .build())
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setConnectTimeout(CONNECT_TIMEOUT_PER_ADDRESS)
                                .build())
                        .setDefaultSocketConfig(SocketConfig.custom()
                                .setSoKeepAlive(true)
                                .setTcpKeepIdle(KEEPALIVE_IDLE_SECONDS)
                                .build())
                        .build())
                .setRoutePlanner(new SystemDefaultRoutePlanner(ProxySelector.getDefault()))
                .disableAutomaticRetries()
                .disableRedirectHandling()
                .disableContentCompression()
                .disableCookieManagement()
                .build();
    }

    private static SSLContext createTlsContext(Collection<String> caCertificatePems, boolean usesTrustStore)
            throws IOException {
        try {
            List<Certificate> certificates = new ArrayList<>();
            for (String pem : caCertificatePems) {
                certificates.addAll(CertificateFactory.getInstance("X.509")
                        .generateCertificates(new ByteArrayInputStream(pem.getBytes(StandardCharsets.UTF_8))));
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            if (usesTrustStore) {
                trust.init((KeyStore) null);
                Collections.addAll(certificates, ((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers());
            }
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate certificate : certificates) {
                authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
            }
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new ConfigException(
                    "cannot use the acquirer's CA certificate or the JVM's trust store: " + exception.getMessage(),
                    exception);
        }
    }
}

package org.signonce.testkit.adversary;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.tls.Pem;

/** Posts to the HTTP API of a deployment's gateways. Thread-safe. */
final class GatewayHttpClient implements AutoCloseable {
    /** The result of {@link #postJson} if the gateway did not answer. */
    static final int NO_RESPONSE = 0;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final List<NodeSpec> gateways;
    private final HttpClient client;

    GatewayHttpClient(Deployment deployment, NetworkDirectory directory) {
        this.gateways = deployment.listNodes(Role.GATEWAY);
        this.client =
                HttpClient.newBuilder().sslContext(createTlsContext(directory)).build();
    }

    /** Makes one attempt, and returns the response's status. */
    int postJson(int gatewayIndex, GatewayCredential credential, String path, Object body) throws InterruptedException {
        NodeSpec gateway = gateways.get(gatewayIndex);
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("https://" + gateway.host() + ":" + gateway.servicePort() + path))
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + credential.toApiKey())
                .POST(HttpRequest.BodyPublishers.ofString(Json.format(body)))
                .build();
        try {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        } catch (IOException noResponse) {
            return NO_RESPONSE;
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private static SSLContext createTlsContext(NetworkDirectory directory) {
        String pem = Objects.requireNonNull(directory.getCaCertificates().get(Deployment.ACQUIRER_ORGANIZATION));
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            authorities.setCertificateEntry("acquirer", Pem.parseCertificate(pem));
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("cannot trust the acquirer's CA certificate", e);
        }
    }
}

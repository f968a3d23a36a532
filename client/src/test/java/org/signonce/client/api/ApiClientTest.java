package org.signonce.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.core5.ssl.SSLContexts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** The client against a mock proxy that serves a gateway under {@code /gateway-1}. */
@Timeout(25)
class ApiClientTest {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate("acquirer");
    private static final char[] PASSWORD = "password".toCharArray();

    private final CompletableFuture<InetAddress[]> silentLookup = new CompletableFuture<>();
    private final List<String> requestedPaths = new CopyOnWriteArrayList<>();
    private HttpsServer server;

    @BeforeEach
    void startServer() throws Exception {
        TlsIdentity identity = AUTHORITY.issue("proxy", "proxy.test");
        KeyStore keys = createKeyStore();
        keys.setKeyEntry("key", identity.privateKey(), PASSWORD, new Certificate[] {identity.certificate()});
        server = HttpsServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(
                SSLContexts.custom().loadKeyMaterial(keys, PASSWORD).build()));
        server.createContext("/", this::handleRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        silentLookup.complete(new InetAddress[0]);
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/gateway-1", "/gateway-1/"})
    void keepsThePathPrefixAndTriesEveryAddress(String prefix) throws Exception {
        assertFetches(openClient(true, false, "proxy.test" + prefix));

        assertThat(requestedPaths).containsExactly("/gateway-1/v1/committees?limit=1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"silent.test/gateway-1", "proxy.test/silent-head", "proxy.test/silent-body"})
    void passesOverASilentNameServerOrGateway(String silentUrl) throws Exception {
        assertFetches(openClient(true, false, silentUrl, "proxy.test/gateway-1"));
    }

    @Test
    void usesTheTrustStoreOnlyIfAsked(@TempDir Path directory) throws Exception {
        KeyStore trustStore = createKeyStore();
        trustStore.setCertificateEntry("authority", Pem.parseCertificate(AUTHORITY.getCertificatePem()));
        Path file = directory.resolve("trust.p12");
        try (var output = Files.newOutputStream(file)) {
            trustStore.store(output, PASSWORD);
        }
        System.setProperty("javax.net.ssl.trustStore", file.toString());
        System.setProperty("javax.net.ssl.trustStorePassword", new String(PASSWORD));
        try {
            assertRefused(
                    openClient(false, false, "proxy.test/gateway-1"), "certificate is not accepted", "trustStore");
            assertFetches(openClient(false, true, "proxy.test/gateway-1"));
        } finally {
            System.clearProperty("javax.net.ssl.trustStore");
            System.clearProperty("javax.net.ssl.trustStorePassword");
        }
    }

    @Test
    void sendsNothingToAServerWithAnotherName() throws Exception {
        assertRefused(openClient(true, true, "other.test/gateway-1"), "certificate is not accepted", "other.test");

        assertThat(requestedPaths).isEmpty();
    }

    @Test
    void namesTheStatusOfAProxysErrorPage() throws Exception {
        assertRefused(openClient(true, false, "proxy.test/gateway-2"), "HTTP status 404", "/gateway-2/v1/committees");
    }

    private static void assertFetches(ApiClient client) throws InterruptedException {
        try (client) {
            assertThat(client.fetchJson("/v1/committees?limit=1", null)
                            .path("count")
                            .asInt())
                    .isEqualTo(1);
        }
    }

    private static void assertRefused(ApiClient client, String... expectedTexts) {
        try (client) {
            assertThatThrownBy(() -> client.fetchJson("/v1/committees", null))
                    .hasMessageContainingAll(expectedTexts)
                    .isInstanceOfSatisfying(
                            ApiCallException.class,
                            failure -> assertThat(failure.getKind()).isEqualTo(ApiCallException.Kind.INVALID));
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().toString();
        requestedPaths.add(path);
        if (path.startsWith("/silent-body")) {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        } else if (!path.startsWith("/silent-head")) {
            boolean isFound = path.startsWith("/gateway-1/v1/");
            byte[] body = (isFound ? "{\"count\": 1}" : "<html>Not Found</html>").getBytes(UTF_8);
            exchange.sendResponseHeaders(isFound ? 200 : 404, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }
    }

    /** Each name has an address without a server before that of the proxy. */
    private ApiClient openClient(boolean trustsAuthority, boolean usesTrustStore, String... hostsAndPaths)
            throws IOException {
        var resolver = new SystemDefaultDnsResolver() {
            @Override
            public InetAddress[] resolve(String host) {
                return host.startsWith("silent")
                        ? silentLookup.join()
                        : new InetAddress[] {InetAddress.ofLiteral("::1"), InetAddress.ofLiteral("127.0.0.1")};
            }
        };
        String portAndSlash = ":" + server.getAddress().getPort() + "/";
        var authority = trustsAuthority ? AUTHORITY : CertificateAuthority.generate("acquirer");
        return new ApiClient(
                Stream.of(hostsAndPaths)
                        .map(text -> URI.create("https://" + text.replaceFirst("/", portAndSlash)))
                        .toList(),
                HttpsClients.createClient(List.of(authority.getCertificatePem()), usesTrustStore, resolver),
                new GatewayCredential(
                                SigningKey.generate(new SplittableRandom(1)).getPublicKey(), 1, Hash.ZERO)
                        .toApiKey(),
                _ -> {},
                Duration.ofSeconds(3));
    }

    private static KeyStore createKeyStore() throws Exception {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        return store;
    }
}

package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.webhook.DestinationPolicy;

/** Every name resolves through a fake resolver to this test's own listener, which counts what reaches it. */
@Timeout(30)
class WebhookClientTest {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
    private static final List<String> LISTENER_NETWORK = List.of("127.0.0.1/32");

    private final List<String> requestedPaths = new CopyOnWriteArrayList<>();
    private final CountDownLatch stopped = new CountDownLatch(1);
    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(LOOPBACK, 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handleRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        stopped.countDown();
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"http://receiver.test", "https://receiver.test", "http://127.0.0.1", "https://127.0.0.1"})
    void connectsToNoLoopbackAddressByDefault(String origin) {
        assertThat(postMessage(List.of(), origin, "/ok").orElseThrow()).contains("webhook_allowed_networks");
        assertThat(requestedPaths).isEmpty();
    }

    @Test
    void deliversToAnAllowedNetwork() {
        assertThat(postMessage(LISTENER_NETWORK, "http://receiver.test", "/ok")).isEmpty();
        assertThat(requestedPaths).containsExactly("/ok");
    }

    @ParameterizedTest
    @ValueSource(ints = {301, 302, 303, 307, 308})
    void followsNoRedirect(int status) {
        assertThat(postMessage(LISTENER_NETWORK, "http://receiver.test", "/redirect/" + status))
                .contains("HTTP status " + status);
        assertThat(requestedPaths).hasSize(1);
    }

    @Test
    void silentEndpointTimesOutAndAnEndlessBodyIsNotRead() {
        assertThat(postMessage(LISTENER_NETWORK, "http://receiver.test", "/silent"))
                .contains("no response within 2 s");
        assertThat(postMessage(LISTENER_NETWORK, "http://receiver.test", "/endless"))
                .isEmpty();
    }

    @Test
    void successStatusWithALargeHeaderAcknowledgesTheMessage() {
        Optional<String> failure = postMessage(LISTENER_NETWORK, "http://receiver.test", "/large-header");

        assertThat(requestedPaths).containsExactly("/large-header");
        assertThat(failure).isEmpty();
    }

    @Test
    void busyConnectionIsReplacedAfterItsLifetime() throws InterruptedException {
        var lookupCount = new AtomicInteger();
        var resolver = new SystemDefaultDnsResolver() {
            @Override
            public InetAddress[] resolve(String host) {
                lookupCount.incrementAndGet();
                return new InetAddress[] {LOOPBACK};
            }
        };
        Duration lifetime = Duration.ofMillis(200);
        try (var client = new WebhookClient(
                DestinationPolicy.parse(LISTENER_NETWORK), resolver, Duration.ofSeconds(10), lifetime)) {
            assertThat(client.postMessage(createUrl("http://receiver.test", "/ok"), Map.of(), new byte[2]))
                    .isEmpty();
            Thread.sleep(lifetime.multipliedBy(2));
            assertThat(client.postMessage(createUrl("http://receiver.test", "/ok"), Map.of(), new byte[2]))
                    .isEmpty();
        }

        assertThat(lookupCount).hasValue(2);
    }

    /** The first addresses belong to a listener that never answers. */
    @ParameterizedTest
    @CsvSource({"3, 1", "1, 2"})
    void attemptAfterATimeoutStartsAtAnotherAddress(int silentCount, int healthyCount) throws IOException {
        InetAddress silentAddress = InetAddress.ofLiteral("127.0.0.2");
        var resolver = new SystemDefaultDnsResolver() {
            @Override
            public InetAddress[] resolve(String host) {
                return IntStream.range(0, silentCount + healthyCount)
                        .mapToObj(index -> index < silentCount ? silentAddress : LOOPBACK)
                        .toArray(InetAddress[]::new);
            }
        };
        URI url = createUrl("http://receiver.test", "/ok");
        try (var _ = new ServerSocket(url.getPort(), 1, silentAddress);
                var client = new WebhookClient(
                        DestinationPolicy.parse(List.of("127.0.0.0/30")), resolver, Duration.ofSeconds(3))) {
            assertThat(client.postMessage(url, Map.of(), new byte[2])).contains("no response within 3 s");
            assertThat(client.postMessage(url, Map.of(), new byte[2])).isEmpty();
        }
    }

    private URI createUrl(String origin, String path) {
        return URI.create(origin + ":" + server.getAddress().getPort() + path);
    }

    private Optional<String> postMessage(List<String> allowedNetworks, String origin, String path) {
        var resolver = new SystemDefaultDnsResolver() {
            @Override
            public InetAddress[] resolve(String host) {
                return new InetAddress[] {LOOPBACK};
            }
        };
        try (var client =
                new WebhookClient(DestinationPolicy.parse(allowedNetworks), resolver, Duration.ofSeconds(2))) {
            return client.postMessage(createUrl(origin, path), Map.of(), new byte[2]);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        requestedPaths.add(path);
        try (exchange) {
            if (path.startsWith("/redirect/")) {
                exchange.getResponseHeaders().add("Location", "/ok");
                exchange.sendResponseHeaders(Integer.parseInt(path.substring("/redirect/".length())), -1);
            } else if (path.equals("/large-header")) {
                exchange.getResponseHeaders().add("Content-Security-Policy", "a".repeat(9_000));
                exchange.sendResponseHeaders(200, -1);
            } else if (path.equals("/silent")) {
                stopped.await();
            } else {
                exchange.sendResponseHeaders(200, 0);
                while (path.equals("/endless") && stopped.getCount() > 0) {
                    exchange.getResponseBody().write(new byte[4096]);
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}

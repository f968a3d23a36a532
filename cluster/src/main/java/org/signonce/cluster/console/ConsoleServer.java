package org.signonce.cluster.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the read-only web console. The page and its scripts are public; all data needs the bearer token. Beyond loopback, it serves TLS with a
 * certificate that it generates at each start. The server
 * also watches the cluster while no page is open, to record its incidents.
 */
public final class ConsoleServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ConsoleServer.class);
    private static final long WATCH_INTERVAL_MILLIS = 2_000;
    private static final int MAX_LOOKUPS = 16;
    private static final int TOKEN_BYTES = 16;
    private static final String PAYMENTS_PATH = "/api/payments/";
    /** Must match the version in pom.xml. */
    private static final String UPLOT_DIRECTORY = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private static final Map<String, String> RESOURCES = Map.of(
            "/", "index.html",
            "/console.css", "console.css",
            "/main.js", "main.js",
            "/dom.js", "dom.js",
            "/plots.js", "plots.js",
            "/health.js", "health.js",
            "/verdict.js", "verdict.js",
            "/payments.js", "payments.js",
            "/uplot.js", UPLOT_DIRECTORY + "uPlot.iife.min.js",
            "/uplot.css", UPLOT_DIRECTORY + "uPlot.min.css");
    private static final Map<String, String> CONTENT_TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");
    /** Trusted Types make the browser reject every assignment of a string as HTML. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";

    private record Response(int statusCode, String contentType, byte[] body) {}

    private final String token;
    private final HttpServer server;
    private final @Nullable TlsIdentity identity;
    private final ExecutorService requestThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final ScheduledExecutorService watchTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("console-watch").daemon().factory());
    private final Semaphore lookupPermits = new Semaphore(MAX_LOOKUPS);
    private final ClusterMonitor monitor;
    private final NetworkId networkId;

    /** Listens on a free loopback port. */
    public ConsoleServer(Deployment deployment) throws IOException {
        this(deployment, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The timer ends with its executor.
    public ConsoleServer(Deployment deployment, InetSocketAddress address) throws IOException {
        byte[] secret = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(secret);
        token = HexFormat.of().formatHex(secret);
        networkId = deployment.readNetworkDirectory().parameters().networkId();
        identity = address.getAddress().isLoopbackAddress()
                ? null
                : CertificateAuthority.generate("console").issue("console", getUrlHost(address.getAddress()));
        server = identity == null ? HttpServer.create(address, 0) : createTlsServer(address, identity);
        monitor = new ClusterMonitor(deployment);
        server.setExecutor(requestThreads);
        server.createContext("/", this::handleRequest);
        server.start();
        watchTimer.scheduleWithFixedDelay(this::watchCluster, 0, WATCH_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Returns the page's address. The token is in the fragment, which a browser never sends. */
    public String getUrl() {
        InetSocketAddress address = server.getAddress();
        String host = getUrlHost(address.getAddress());
        return "%s://%s:%d/#token=%s"
                .formatted(
                        identity == null ? "http" : "https",
                        host.contains(":") ? "[" + host + "]" : host,
                        address.getPort(),
                        token);
    }

    /** Returns empty on loopback. */
    public Optional<X509Certificate> findCertificate() {
        return Optional.ofNullable(identity).map(TlsIdentity::certificate);
    }

    private static String getUrlHost(InetAddress address) {
        return address.isAnyLocalAddress() ? NodeLayout.LOOPBACK_HOST : address.getHostAddress();
    }

    private static HttpsServer createTlsServer(InetSocketAddress address, TlsIdentity identity) throws IOException {
        var context = (JdkSslContext) SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                .sslProvider(SslProvider.JDK)
                .build();
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context.context()));
        return server;
    }

    @Override
    public void close() {
        server.stop(0);
        watchTimer.close();
        requestThreads.close();
        monitor.close();
    }

    private void watchCluster() {
        try {
            monitor.takeSnapshot(/* isForPage= */ false);
        } catch (IOException | RuntimeException exception) {
            LOG.warn("cannot watch the cluster: {}", exception.toString());
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Response response = createResponse(exchange);
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", response.contentType() + "; charset=utf-8");
            headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Cache-Control", "no-store");
            exchange.sendResponseHeaders(response.statusCode(), response.body().length);
            exchange.getResponseBody().write(response.body());
        }
    }

    private Response createResponse(HttpExchange exchange) throws IOException {
        if (!exchange.getRequestMethod().equals("GET")) {
            exchange.getResponseHeaders().set("Allow", "GET");
            return createError(405, "method_not_allowed", "the console is read-only; only GET is supported");
        }
        String path = exchange.getRequestURI().getPath();
        String resource = RESOURCES.get(path);
        if (resource != null) {
            return readResource(resource);
        }
        String authorization =
                Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
        if (!MessageDigest.isEqual(("Bearer " + token).getBytes(UTF_8), authorization.getBytes(UTF_8))) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            return createError(
                    401, "unauthenticated", "the token is missing or invalid; open the URL that signonce printed");
        }
        if (path.equals("/api/snapshot")) {
            return takeSnapshot();
        }
        return path.startsWith(PAYMENTS_PATH)
                ? findPayment(path.substring(PAYMENTS_PATH.length()))
                : createError(404, "not_found", "the paths are /api/snapshot and /api/payments/ID");
    }

    private Response takeSnapshot() {
        try {
            return createJson(200, monitor.takeSnapshot(/* isForPage= */ true));
        } catch (IOException | ConfigException exception) {
            return createError(
                    503, "unavailable", "the console cannot read its cluster directory: " + exception.getMessage());
        }
    }

    private Response findPayment(String id) {
        PaymentQuery query;
        try {
            query = PaymentQuery.parseId(
                    null,
                    id.startsWith(SpendText.PREFIX)
                            ? SpendText.parseSpend(networkId, id).id().toString()
                            : id);
        } catch (IllegalArgumentException exception) {
            return createError(400, "invalid_argument", String.valueOf(exception.getMessage()));
        }
        if (!lookupPermits.tryAcquire()) {
            return createError(429, "overloaded", "too many lookups are running");
        }
        try {
            return monitor.findPayment(query)
                    .map(payment -> createJson(200, payment))
                    .orElseGet(
                            () -> createError(
                                    404,
                                    "not_found",
                                    "the ledger has no payment with this ID; a refused tap appears once its terminal has reversed it"));
        } catch (CallFailedException exception) {
            return exception.getCode() == ErrorCode.UNAUTHENTICATED
                    ? createError(
                            403, "forbidden", "a lookup needs the ledger organization's files in the cluster directory")
                    : createError(503, "unavailable", "the ledger does not answer, or is still building its index");
        } finally {
            lookupPermits.release();
        }
    }

    private static Response readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(ConsoleServer.class.getResourceAsStream(name), name)) {
            String extension = name.substring(name.lastIndexOf('.') + 1);
            return new Response(200, Objects.requireNonNull(CONTENT_TYPES.get(extension)), input.readAllBytes());
        }
    }

    private static Response createError(int statusCode, String code, String message) {
        return createJson(statusCode, Map.of("error", Map.of("code", code, "message", message)));
    }

    private static Response createJson(int statusCode, Object value) {
        return new Response(
                statusCode,
                "application/json",
                Json.getMapper().valueToTree(value).toString().getBytes(UTF_8));
    }
}

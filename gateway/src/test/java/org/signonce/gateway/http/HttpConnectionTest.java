package org.signonce.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Writer;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.ProductionEnvironment;

/** One connection on a real socket without TLS, whose monotonic clock the test can advance. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpConnectionTest {
    /** Exceeds the kernel's buffers of both ends. */
    private static final int REPORT_BYTES = 64 << 20;

    private final MerchantLimiter limiter = new MerchantLimiter(1, 1);
    private final TestNetwork keys = new TestNetwork(1);
    private final TokenAuthority tokens = new TokenAuthority(TokenAuthority.generateSecret(keys.random));
    private final String apiKey =
            tokens.issueTerminalCredential(keys.createKey().getPublicKey(), 1).toApiKey();
    private final ProductionEnvironment environment = ProductionEnvironment.builder("test", keys.networkId)
            .setIoThreadCount(1)
            .build();
    private final CompletableFuture<HttpConnection> connection = new CompletableFuture<>();
    private final AtomicLong clockOffsetMillis = new AtomicLong();
    private final List<Long> readyTimesNanos = new CopyOnWriteArrayList<>();
    private final List<Long> responseTimesNanos = new CopyOnWriteArrayList<>();
    private volatile EventLoop ioThread;
    private Socket socket;
    private BufferedReader reader;

    @BeforeEach
    void openConnection() throws IOException {
        Router router = new Router().addRoute(HttpMethod.GET, "/{id}", request -> exchange -> {
            exchange.setAdmitPercent(request.head().headers().getInt("Test-Percent"));
            exchange.sendBytes(Integer.parseInt(request.pathId()), "text/plain", new byte[0]);
        });
        router.addRoute(HttpMethod.GET, "/a/times", _ -> exchange -> {
            readyTimesNanos.add(exchange.getReadyNanos());
            responseTimesNanos.add(environment.getMonotonicNanos());
            exchange.sendBytes(200, "text/plain", new byte[0]);
        });
        router.addRoute(HttpMethod.GET, "/a/stream", _ -> exchange -> {
            exchange.startStream("text/plain");
            exchange.sendChunk(Exchange.encodeJson(List.of((1L << 53) - 1, (1L << 53) + 1)), exchange::endStream);
        });
        router.addRoute(
                HttpMethod.GET,
                "/a/report",
                request -> limiter.limitAction(request.credential().merchant(), exchange -> {
                    exchange.startStream("text/plain");
                    exchange.sendChunk("x".repeat(REPORT_BYTES).getBytes(US_ASCII), exchange::endStream);
                }));
        router.addRoute(HttpMethod.POST, "/{id}", _ -> exchange -> exchange.sendJson(List.of()))
                .exemptFromLease("/reversals");
        router.addRoute(HttpMethod.GET, "/revoking/{id}", request -> exchange -> {
            revokeKey();
            if (request.pathId().equals("stream")) {
                exchange.startStream("text/plain");
                exchange.sendChunk(Exchange.encodeJson("secret"), exchange::endStream);
            } else {
                exchange.sendJson("secret");
            }
        });
        var server = new HttpServer(environment, tokens, router);
        var shiftedEnvironment = (Environment) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Environment.class},
                (_, method, arguments) -> method.getName().equals("getMonotonicMillis")
                        ? environment.getMonotonicMillis() + clockOffsetMillis.get()
                        : method.invoke(environment, arguments));
        Channel listener = environment
                .getInboundConnections()
                .bindServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), channel -> {
                    var accepted = new HttpConnection(shiftedEnvironment, server, channel, -1);
                    ioThread = channel.eventLoop();
                    connection.complete(accepted);
                    channel.pipeline().addLast(new HttpServerCodec(), accepted);
                })
                .syncUninterruptibly()
                .channel();
        socket = new Socket();
        socket.connect(listener.localAddress());
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    }

    @AfterEach
    void closeConnection() throws IOException {
        socket.close();
        environment.close();
    }

    @Test
    void connectionWithoutARequestExpires() {
        connection.join();
        clockOffsetMillis.set(Duration.ofMinutes(1).toMillis());

        assertThat(isExpired()).isTrue();
    }

    @Test
    void idleConnectionOfATerminalDoesNotExpire() throws Exception {
        sendRequest(200, 100);
        readHead();
        // The exchange ends in tasks that follow the write, first on the I/O thread and then on the event loop.
        ioThread.submit(() -> {}).sync();
        environment.runOnLoop(() -> clockOffsetMillis.set(Duration.ofDays(30).toMillis()));

        assertThat(isExpired()).isFalse();
        sendRequest(200, 100);
        assertThat(readHead()).contains("200 ok");
    }

    @Test
    void errorResponseHasARequestId() throws Exception {
        sendRequest(404, 100);

        assertThat(readHead()).containsPattern("request-id: [0-9a-f]{16}");
    }

    @Test
    void streamWaitsForASlowReader() throws Exception {
        beginReport();
        clockOffsetMillis.set(Duration.ofHours(1).toMillis());

        assertThat(isExpired()).isFalse();
        assertThat(readReportBytes()).isEqualTo(REPORT_BYTES);
    }

    @Test
    void stalledStreamEndsOnlyWhenAnotherRequestNeedsItsSlot() throws Exception {
        beginReport();
        assertThat(requestSecondReport()).contains("503");

        clockOffsetMillis.set(Duration.ofMinutes(3).toMillis());

        assertThat(requestSecondReport()).contains("200");
        assertThat(readReportBytes()).isLessThan(REPORT_BYTES);
    }

    @Test
    void sendsAdviceOnlyInAnOverloadAndRetryAfterOnlyWithAnError() throws IOException {
        sendRequest(200, 100);
        sendRequest(200, 40);
        sendRequest(503, 40);

        assertThat(readHead()).doesNotContain("signonce-admit-percent", "retry-after");
        assertThat(readHead()).contains("signonce-admit-percent: 40").doesNotContain("retry-after");
        assertThat(readHead()).contains("signonce-admit-percent: 40", "retry-after: 1");
    }

    @Test
    void waitBehindAnEarlierRequestOfTheConnectionIsNoWaitForTheProcess() throws IOException {
        String request = "GET /a/times HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer " + apiKey + "\r\n\r\n";

        socket.getOutputStream().write(request.repeat(2).getBytes(US_ASCII));
        readHead();
        readHead();

        assertThat(readyTimesNanos.getLast()).isGreaterThan(responseTimesNanos.getFirst());
    }

    @Test
    void delaysTheRequestAfterEachRefusalAndLosesNoPipelinedRequest() throws IOException {
        long startNanos = System.nanoTime();
        for (int index = 0; index < 50; index++) {
            sendRequest(index < 10 ? 503 : 200, 100);
        }

        for (int index = 0; index < 50; index++) {
            assertThat(readHead()).startsWith(index < 10 ? "http/1.1 503" : "http/1.1 200");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(1));
    }

    @Test
    void answersHeadWithoutABodyAndKeepsTheConnection() throws IOException {
        sendHead("HEAD /a/stream HTTP/1.1\r\nHost: a");
        sendHead("GET https://gateway.example:443/200 HTTP/1.1\r\nHost: a\r\nTest-Percent: 100");

        assertThat(readHead()).startsWith("http/1.1 200").containsPattern("date: .* gmt");
        assertThat(readHead()).startsWith("http/1.1 200");
    }

    @Test
    void namesTheAllowedMethods() throws IOException {
        sendHead("DELETE /200 HTTP/1.1\r\nHost: a");

        assertThat(readHead()).startsWith("http/1.1 405").contains("allow: get, head");
    }

    @Test
    void requiresAHost() throws IOException {
        sendHead("GET /a/stream HTTP/1.1");

        assertThat(readHead()).startsWith("http/1.1 400");
    }

    @Test
    void streamsToHttp10WithoutChunksAndQuotesIntegersThatParsersRound() throws IOException {
        sendHead("GET /a/stream HTTP/1.0");

        assertThat(readHead())
                .startsWith("http/1.1 200")
                .contains("connection: close")
                .doesNotContain("chunked");
        assertThat(reader.lines()).containsExactly("[9007199254740991,\"9007199254740993\"]");
    }

    @Test
    void keyThatIsRevokedBetweenHeadAndBodyIsRefused() throws IOException {
        sendHead("POST /change HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1");
        assertThat(readHead()).startsWith("http/1.1 100");
        environment.runOnLoop(this::revokeKey);

        socket.getOutputStream().write('x');

        assertThat(readHead()).startsWith("http/1.1 401");
    }

    @ParameterizedTest
    @ValueSource(strings = {"page", "stream"})
    void keyThatIsRevokedDuringAReadGetsNoData(String kind) throws IOException {
        sendHead("GET /revoking/" + kind + " HTTP/1.0");

        assertThat(reader.lines()).isNotEmpty().noneMatch(line -> line.contains("secret"));
    }

    @ParameterizedTest
    @CsvSource({
        "GET /reversals, false, 503",
        "POST /change, false, 503",
        "POST /reversals, false, 200",
        "POST /reversals, true, 503"
    })
    void gatewayWithoutALeaseOnlyTakesReversals(String request, boolean isKeyInvalid, int status) throws IOException {
        environment.runOnLoop(() -> tokens.setLease(() -> false));
        if (isKeyInvalid) {
            environment.runOnLoop(this::revokeKey);
        }

        sendHead(request + " HTTP/1.0");

        assertThat(readHead()).startsWith("http/1.1 " + status);
    }

    private void revokeKey() {
        tokens.setRevocations(List.of(
                new CredentialScope(GatewayCredential.parseApiKey(apiKey).merchant(), 1L)));
    }

    private void beginReport() throws Exception {
        sendHead("GET /a/report HTTP/1.0");
        assertThat(readHead()).contains("200");
        // The write of the head ends in tasks on the I/O thread and then on the event loop.
        ioThread.submit(() -> {}).sync();
        environment.runOnLoop(() -> {});
    }

    private long readReportBytes() throws IOException {
        return reader.transferTo(Writer.nullWriter());
    }

    private String requestSecondReport() throws IOException {
        try (var second = new Socket(socket.getInetAddress(), socket.getPort())) {
            second.getOutputStream()
                    .write("GET /a/report HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                            .formatted(apiKey)
                            .getBytes(US_ASCII));
            return new BufferedReader(new InputStreamReader(second.getInputStream(), US_ASCII)).readLine();
        }
    }

    private void sendHead(String start) throws IOException {
        socket.getOutputStream().write((start + "\r\nAuthorization: Bearer " + apiKey + "\r\n\r\n").getBytes(US_ASCII));
    }

    private boolean isExpired() {
        return environment.callOnLoop(connection.join()::isExpired);
    }

    private void sendRequest(int status, int admitPercent) throws IOException {
        socket.getOutputStream()
                .write("GET /%d HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nTest-Percent: %d\r\n\r\n"
                        .formatted(status, apiKey, admitPercent)
                        .getBytes(US_ASCII));
    }

    private String readHead() {
        return reader.lines()
                .takeWhile(line -> !line.isEmpty())
                .collect(Collectors.joining("\n"))
                .toLowerCase(Locale.ROOT);
    }
}

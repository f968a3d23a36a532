package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.runtime.production.TransportFixture.ECHO;
import static org.signonce.runtime.production.TransportFixture.TIMEOUT;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** Clients and servers that make the other side hold memory. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(ints = {0, 2})
class HostilePeerTest {
    private static final int BUDGET_BYTES = 4 << 20;
    /** More than the burst, so that one step exhausts the share however slow the machine is. */
    private static final long STEP_NANOS = TimeShare.BURST_NANOS * 3 / 2;

    private static final Method<byte[], byte[]> HOLD_EXPANDED = new Method<>(
            6,
            "hold_expanded",
            Access.PUBLIC,
            new Codec<>(ByteWriter::writeRaw, reader -> {
                reader.skip(reader.getRemaining());
                return new byte[BUDGET_BYTES * 3 / 4];
            }),
            ECHO.responseCodec());

    private final TransportFixture fixture;
    private final ProductionEnvironment client;
    private final List<AutoCloseable> sockets = new ArrayList<>();

    HostilePeerTest(int ioThreadCount) {
        fixture = new TransportFixture(ioThreadCount, BUDGET_BYTES);
        client = fixture.createEnvironment(null);
    }

    @AfterEach
    void closeFixture() throws Exception {
        fixture.close();
        for (AutoCloseable socket : sockets) {
            socket.close();
        }
    }

    @Test
    void shouldCloseAConnectionWhoseUnreadRepliesExceedTheBudget() throws Exception {
        Socket socket =
                createTlsContext(/* isAnonymous= */ true).getSocketFactory().createSocket();
        sockets.add(socket);
        socket.setReceiveBufferSize(16 << 10);
        socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), fixture.endpoint.port()));

        socket.getOutputStream().write(parseHex("01 01 0004 00000001 00000000".repeat(400)));
        answerHeldRequests(400, new byte[64 << 10]);

        assertThatThrownBy(() -> {
                    while (true) {
                        socket.getOutputStream().write(parseHex("01 04 0000 00000000 00000000"));
                        Thread.sleep(20);
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(fixture.call(client, ECHO, new byte[64 << 10]).getOrThrow()).hasSize(64 << 10);
    }

    @Test
    void shouldFreeTheRepliesThatAClientReads() {
        for (int count = 0; count < 20; count++) {
            assertThat(fixture.call(client, ECHO, new byte[1 << 20]).getOrThrow())
                    .hasSize(1 << 20);
        }
    }

    @Test
    void shouldChargeARequestAtItsDecodedSize() throws InterruptedException {
        fixture.server.runOnLoop(() -> fixture.server
                .getNetwork()
                .register(HOLD_EXPANDED, (_, _, responder) -> fixture.heldResponders.add(responder)));
        var _ = submit(fixture.endpoint, HOLD_EXPANDED);
        fixture.call(client, ECHO, new byte[0]).getOrThrow();
        CompletableFuture<CallResult<byte[]>> second = submit(fixture.endpoint, HOLD_EXPANDED);

        assertFailure(fixture.call(client, ECHO, new byte[0]), ErrorCode.OVERLOADED, "too many unanswered requests");

        answerHeldRequests(2, new byte[0]);
        second.join().getOrThrow();
        assertThat(fixture.call(client, ECHO, new byte[1]).getOrThrow()).hasSize(1);
    }

    @Test
    void shouldRefuseAnotherOperatorOnceItHasUsedItsShareOfTime() {
        PublicKey key = SigningKey.generate(new Random(1)).getPublicKey();
        var directory = new NetworkDirectory(
                new NetworkParameters(
                        TransportFixture.NETWORK_ID,
                        key,
                        key,
                        0,
                        1_000,
                        1,
                        NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                        NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS),
                List.of(),
                List.of(),
                List.of(new Committee(0, List.of(key), 1)),
                List.of(new NetworkDirectory.LedgerPartition(fixture.endpoint, null)),
                List.of(),
                List.of());
        fixture.server.runOnLoop(() -> {
            var policy = new AccessPolicy(1, false, List.of(), List.of());
            fixture.server.installGuard(
                    new AccessGuard(fixture.server, directory, "alpha", () -> policy, LedgerFacts.NONE));
            fixture.server.getNetwork().register(AccessMethods.GET_ANNOUNCEMENTS, (_, _, responder) -> {
                ThreadMXBean threads = ManagementFactory.getThreadMXBean();
                long endNanos = threads.getCurrentThreadCpuTime() + STEP_NANOS;
                while (threads.getCurrentThreadCpuTime() < endNanos) {
                    Thread.onSpinWait();
                }
                responder.respond(List.of());
            });
        });

        assertThat(findFirstFailure(TransportFixture.BETA.issue("operator")))
                .hasValueSatisfying(failure -> assertThat(failure.toString()).contains("OVERLOADED"));
        assertThat(findFirstFailure(TransportFixture.ALPHA.issue("peer"))).isEmpty();
    }

    private Optional<? extends CallResult<?>> findFirstFailure(TlsIdentity identity) {
        ProductionEnvironment caller = fixture.createEnvironment(identity);
        return Stream.generate(() -> fixture.call(caller, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO))
                .limit(12)
                .filter(CallResult.Failure.class::isInstance)
                .findFirst();
    }

    @Test
    void shouldRefuseTheHeaderOfAnOversizedError() throws Exception {
        assertFailure(
                callServerThatSends("01 03 0000 00000000 00800000").join(),
                ErrorCode.UNAVAILABLE,
                "an error frame has 8388608 bytes");
    }

    @Test
    void shouldRefuseMoreFramesThanItAskedFor() throws Exception {
        assertFailure(
                callServerThatSends("01 05 0000 00000000 00000000".repeat(1_000))
                        .join(),
                ErrorCode.UNAVAILABLE,
                "a frame answers no request");
    }

    @Test
    void shouldBoundThePartialResponsesOfAnOrganization() throws Exception {
        List<CompletableFuture<CallResult<byte[]>>> results = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            results.add(callServerThatSends("01 02 0000 00000001 00300000"));
        }

        assertFailure(
                (CallResult<?>) CompletableFuture.anyOf(results.toArray(CompletableFuture<?>[]::new))
                        .join(),
                ErrorCode.UNAVAILABLE,
                "take too much memory");
        assertThat(fixture.call(client, ECHO, new byte[3 << 20]).getOrThrow()).hasSize(3 << 20);
    }

    private void answerHeldRequests(int count, byte[] response) throws InterruptedException {
        while (fixture.server.callOnLoop(fixture.heldResponders::size) < count) {
            Thread.sleep(10);
        }
        fixture.server.runOnLoop(() -> fixture.heldResponders.forEach(responder -> responder.respond(response)));
    }

    /** Starts a server of organization "beta", which answers the first request with {@code hexFrames} and then stays silent. */
    private CompletableFuture<CallResult<byte[]>> callServerThatSends(String hexFrames)
            throws GeneralSecurityException, IOException {
        ServerSocket server = createTlsContext(/* isAnonymous= */ false)
                .getServerSocketFactory()
                .createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        sockets.add(server);
        CompletableFuture<CallResult<byte[]>> result =
                submit(new Endpoint("beta", "127.0.0.1", server.getLocalPort()), ECHO);
        Socket socket = server.accept();
        sockets.add(socket);
        assertThat(socket.getInputStream().readNBytes(FrameHeader.BYTES)).hasSize(FrameHeader.BYTES);
        socket.getOutputStream().write(parseHex(hexFrames));
        return result;
    }

    private CompletableFuture<CallResult<byte[]>> submit(Endpoint endpoint, Method<byte[], byte[]> method) {
        return client.submit(callback -> client.getNetwork().call(endpoint, method, new byte[100], TIMEOUT, callback));
    }

    private static SSLContext createTlsContext(boolean isAnonymous) throws GeneralSecurityException, IOException {
        TlsIdentity identity = TransportFixture.BETA.issue("hostile");
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setCertificateEntry("ca", Pem.parseCertificate(TransportFixture.ALPHA.getCertificatePem()));
        store.setKeyEntry("key", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(isAnonymous ? null : keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    private static void assertFailure(CallResult<?> result, ErrorCode expectedCode, String expectedText) {
        assertThat(result).isInstanceOfSatisfying(CallResult.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(expectedCode);
            assertThat(failure.message()).contains(expectedText);
        });
    }

    private static byte[] parseHex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }
}

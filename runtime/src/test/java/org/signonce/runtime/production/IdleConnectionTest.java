package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.runtime.production.TransportFixture.ECHO;
import static org.signonce.runtime.production.TransportFixture.HOLD;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Connections through a NAT that forgets or resets them. */
@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class IdleConnectionTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final int KEEPALIVE_TIMER = 2;
    private static final int TICKS_PER_SECOND = 100;

    private final TransportFixture fixture = new TransportFixture();
    private final ProductionEnvironment client = fixture.createEnvironment(null);
    private final NatProxy nat = new NatProxy(fixture.endpoint.port());
    private final Endpoint endpoint = new Endpoint("alpha", "127.0.0.1", nat.getPort());

    @BeforeEach
    void openConnection() {
        submit(ECHO, new byte[0]).join().getOrThrow();
        fixture.handledCount.set(0);
    }

    @AfterEach
    void closeFixture() {
        nat.close();
        fixture.close();
    }

    @Test
    void shouldProbeAnIdleConnectionFromBothEndsWithinThirtySeconds() throws IOException {
        int localColumn = 1;
        int remoteColumn = 2;

        assertThat(readKeepAliveSeconds(remoteColumn, nat.getPort())).isLessThan(30);
        assertThat(readKeepAliveSeconds(localColumn, fixture.endpoint.port())).isLessThan(30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shouldRepeatOnlyRepeatableCallsOnANewConnection(boolean sendsReset) {
        for (int round = 1; round <= 3; round++) {
            loseConnections(sendsReset);
            List<CompletableFuture<CallResult<byte[]>>> results = new ArrayList<>();
            client.runOnLoop(() -> {
                for (Method<byte[], byte[]> method : List.of(ECHO.asRepeatable(), ECHO, ECHO.asRepeatable())) {
                    var result = new CompletableFuture<CallResult<byte[]>>();
                    client.getNetwork().call(endpoint, method, new byte[results.size()], TIMEOUT, result::complete);
                    results.add(result);
                }
            });

            assertThat(results.get(0).join().getOrThrow()).isEmpty();
            assertUnavailable(results.get(1).join());
            assertThat(results.get(2).join().getOrThrow()).hasSize(2);
            assertThat(fixture.handledCount).hasValue(2 * round);
            assertThat(nat.getAcceptedCount()).isEqualTo(1 + round);
        }
    }

    @Test
    void shouldRepeatACallOnlyOnce() {
        CompletableFuture<CallResult<byte[]>> held = submit(HOLD.asRepeatable(), new byte[0]);
        for (int round = 0; round < 2; round++) {
            submit(ECHO, new byte[0]).join().getOrThrow();
            nat.resetConnectionsOnInput();
            submit(ECHO.asRepeatable(), new byte[0]).join().getOrThrow();
        }

        assertUnavailable(held.join());
        assertThat(fixture.server.callOnLoop(fixture.heldResponders::size)).isEqualTo(2);
    }

    @Test
    void shouldReplaceASilentSocketOnlyTwoSecondsAfterItsLastInput() {
        long startNanos = System.nanoTime();
        submit(ECHO, new byte[0]).join().getOrThrow();
        nat.forgetConnections();

        submit(ECHO.asRepeatable(), new byte[0]).join().getOrThrow();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    /** A terminal uses each of its many connections only now and then, and a saturated link makes one seem silent. */
    @Test
    void shouldNotReplaceAnIdleSocketAtOnceWhileAnotherHasInput() {
        LockSupport.parkNanos(Duration.ofSeconds(2).toNanos());
        long startNanos = System.nanoTime();
        client.<CallResult<byte[]>>await(
                        callback -> client.getNetwork().call(fixture.endpoint, ECHO, new byte[0], TIMEOUT, callback))
                .getOrThrow();
        nat.forgetConnections();

        submit(ECHO.asRepeatable(), new byte[0]).join().getOrThrow();

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void shouldKeepTheConnectionToAPausedServer() {
        fixture.server.execute(
                () -> LockSupport.parkNanos(Duration.ofMillis(500).toNanos()));

        submit(ECHO.asRepeatable(), new byte[0]).join().getOrThrow();

        assertThat(nat.getAcceptedCount()).isEqualTo(1);
        assertThat(fixture.handledCount).hasValue(1);
    }

    private void loseConnections(boolean sendsReset) {
        if (sendsReset) {
            nat.resetConnectionsOnInput();
        } else {
            nat.forgetConnections();
        }
    }

    private CompletableFuture<CallResult<byte[]>> submit(Method<byte[], byte[]> method, byte[] request) {
        return client.submit(callback -> client.getNetwork().call(endpoint, method, request, TIMEOUT, callback));
    }

    private static void assertUnavailable(CallResult<?> result) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    }

    /** Returns the time until the kernel probes the socket that has {@code port} in that column of the kernel's table. */
    private static long readKeepAliveSeconds(int addressColumn, int port) throws IOException {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        // The table shows the retransmission timer instead until the last segment is acknowledged.
        while (System.nanoTime() < deadlineNanos) {
            for (String table : List.of("/proc/net/tcp", "/proc/net/tcp6")) {
                for (String line : Files.readAllLines(Path.of(table))) {
                    String[] columns = line.strip().split("[ ]+", -1);
                    if (columns[addressColumn].endsWith(":%04X".formatted(port))
                            && columns[5].startsWith("%02X:".formatted(KEEPALIVE_TIMER))) {
                        return Long.parseLong(columns[5].substring(3), 16) / TICKS_PER_SECOND;
                    }
                }
            }
        }
        throw new AssertionError("no socket with port " + port + " has a keepalive timer");
    }
}

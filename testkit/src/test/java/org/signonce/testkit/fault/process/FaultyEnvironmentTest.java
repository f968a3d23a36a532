package org.signonce.testkit.fault.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Committee;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.tls.CertificateAuthority;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FaultyEnvironmentTest {
    private static final CertificateAuthority AUTHORITY = CertificateAuthority.generate("test");
    private static final Method<Empty, Empty> PING = new Method<>(1, "ping", Access.PUBLIC, Empty.CODEC, Empty.CODEC);
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @TempDir
    Path directory;

    private ProductionEnvironment server;
    private ProductionEnvironment client;
    private Environment wrapped;
    private Endpoint endpoint;
    private volatile Duration siteDelay = Duration.ZERO;

    @BeforeEach
    void startServer() {
        client = createBuilder().build();
        server = createBuilder().openDataDirectory(directory).build();
        server.runOnLoop(() -> {
            wrapped = new FaultyEnvironment(server, LinkConditions.PERFECT, _ -> siteDelay);
            wrapped.getNetwork().register(PING, (_, request, responder) -> responder.respond(request));
        });
        endpoint = new Endpoint("test", "127.0.0.1", server.listen("127.0.0.1", 0));
    }

    @AfterEach
    void closeEnvironments() {
        client.close();
        server.close();
    }

    @Test
    void shouldSilenceBothDirectionsWhileIsolated() {
        call(FaultMethods.SET_ISOLATED, true, TIMEOUT).getOrThrow();
        Duration shortTimeout = Duration.ofMillis(100);
        assertThatThrownBy(call(PING, Empty.INSTANCE, shortTimeout)::getOrThrow).hasMessageStartingWith("TIMEOUT");
        CallResult<Empty> outgoing = server.await(callback ->
                wrapped.getNetwork().call(endpoint, FaultMethods.SET_ISOLATED, false, shortTimeout, callback));
        assertThatThrownBy(outgoing::getOrThrow).hasMessageStartingWith(ErrorCode.TIMEOUT.name());

        call(FaultMethods.SET_ISOLATED, false, TIMEOUT).getOrThrow();
        assertThat(call(PING, Empty.INSTANCE, TIMEOUT).getOrThrow()).isEqualTo(Empty.INSTANCE);
    }

    @Test
    void shouldAddTheDelayOfTheCallersSiteToEachDirection() {
        siteDelay = Duration.ofMillis(300);
        long startNanos = System.nanoTime();
        call(PING, Empty.INSTANCE, TIMEOUT).getOrThrow();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(600));
    }

    @Test
    void shouldDelayEachDirectionAndStepTheClock() {
        call(FaultMethods.SET_LINK, new LinkConditions(Duration.ofMillis(50), 0), TIMEOUT)
                .getOrThrow();
        call(FaultMethods.STEP_WALL_CLOCK, Duration.ofDays(1).toMillis(), TIMEOUT)
                .getOrThrow();
        long startNanos = System.nanoTime();
        call(PING, Empty.INSTANCE, TIMEOUT).getOrThrow();
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(100));
        assertThat(server.callOnLoop(wrapped::getWallMillis) - System.currentTimeMillis())
                .isGreaterThan(Duration.ofHours(23).toMillis());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void shouldLetTheAccessGuardFilterAResponse(int delayMillis) {
        siteDelay = Duration.ofMillis(delayMillis);
        SigningKey ownerKey = SigningKey.generate(new Random(1));
        var lock = new Lock(new LockTerms(ownerKey.getPublicKey(), 0, 1), 100, Hash.ZERO);
        var status = new LockStatus(lock, null, IntervalSet.EMPTY, LockStatus.State.OPEN, 0);
        server.runOnLoop(() -> {
            installPrivateGuard();
            wrapped.getNetwork().register(LedgerMethods.GET_LOCK, (_, _, responder) -> responder.respond(status));
        });

        assertThat(queryLock(ownerKey).getOrThrow()).isEqualTo(status.encode());
        assertThatThrownBy(queryLock(SigningKey.generate(new Random(2)))::getOrThrow)
                .hasMessageStartingWith(ErrorCode.NOT_FOUND.name());
    }

    @Test
    void shouldKeepSyncedBytesAndUndoTheRestAtAPowerLoss() throws IOException {
        Disk disk = wrapped.getStorage().getDisk();
        DiskFile file = disk.open("synced");
        file.write(0, createBytes(1, 100));
        file.sync();
        disk.syncDirectory();
        file.write(100, createBytes(2, 1));
        file.write(50, createBytes(3, 100));
        disk.open("unlisted").sync();

        assertThat(call(FaultMethods.LOSE_POWER, Empty.INSTANCE, TIMEOUT)).isInstanceOf(CallResult.Failure.class);

        assertThat(Files.readAllBytes(directory.resolve("synced")))
                .isEqualTo(createBytes(1, 100).array());
        assertThat(directory.resolve("unlisted")).doesNotExist();
    }

    @Test
    void shouldHaltWhenTheDiskIsFull() {
        call(FaultMethods.SET_DISK_FULL, true, TIMEOUT).getOrThrow();
        server.execute(() -> wrapped.getStorage().writeSnapshot("state", new byte[1], () -> {}));
        assertThatThrownBy(server.getTermination()::join).rootCause().hasMessageContaining("No space left");
    }

    private void installPrivateGuard() {
        PublicKey issuer = SigningKey.generate(new Random(3)).getPublicKey();
        var network = new NetworkDirectory(
                new NetworkParameters(
                        NETWORK_ID,
                        issuer,
                        issuer,
                        0,
                        1_000,
                        1,
                        NetworkParameters.DEFAULT_ACCEPT_MARGIN_MILLIS,
                        NetworkParameters.DEFAULT_LOCK_LIFETIME_MILLIS),
                List.of(),
                List.of(),
                List.of(new Committee(0, List.of(issuer), 1)),
                List.of(new NetworkDirectory.LedgerPartition(
                        new Endpoint("ledger", endpoint.host(), endpoint.port()), null)),
                List.of(),
                List.of());
        var policy = new AccessPolicy(1, /* isPrivate= */ true, List.of(), List.of());
        server.installGuard(new AccessGuard(server, network, "test", () -> policy, LedgerFacts.NONE));
    }

    private CallResult<byte[]> queryLock(SigningKey readerKey) {
        var signer = new QuerySigner(client, NETWORK_ID);
        signer.setReaderKey(() -> readerKey);
        return client.<CallResult<LockStatus>>await(callback -> signer.sendQuery(
                        endpoint, EncodedRequest.of(LedgerMethods.GET_LOCK, Hash.ZERO), List.of(), TIMEOUT, callback))
                .map(LockStatus::encode);
    }

    private static ByteBuffer createBytes(int value, int length) {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        return ByteBuffer.wrap(bytes);
    }

    private static EnvironmentBuilder createBuilder() {
        return ProductionEnvironment.builder("test", NETWORK_ID)
                .trustOrganization("test", AUTHORITY.getCertificatePem())
                .setIdentity(AUTHORITY.issue("node"));
    }

    private <Q> CallResult<Empty> call(Method<Q, Empty> method, Q request, Duration timeout) {
        return client.await(callback -> client.getNetwork().call(endpoint, method, request, timeout, callback));
    }
}

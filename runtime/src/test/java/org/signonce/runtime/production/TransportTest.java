package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.runtime.production.TransportFixture.ADMIN;
import static org.signonce.runtime.production.TransportFixture.ALPHA;
import static org.signonce.runtime.production.TransportFixture.BETA;
import static org.signonce.runtime.production.TransportFixture.ECHO;
import static org.signonce.runtime.production.TransportFixture.HOLD;
import static org.signonce.runtime.production.TransportFixture.IDENTIFY;
import static org.signonce.runtime.production.TransportFixture.TIMEOUT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.tls.CertificateAuthority;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@ParameterizedClass
@ValueSource(ints = {0, 2})
class TransportTest {
    private final TransportFixture fixture;
    private final ProductionEnvironment client;

    TransportTest(int ioThreadCount) {
        fixture = new TransportFixture(ioThreadCount);
        client = fixture.createEnvironment(null);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void shouldEchoConcurrentMessagesUpToTheSizeLimit() {
        Random random = new Random(1);
        List<byte[]> requests = new ArrayList<>();
        for (int index = 0; index < 300; index++) {
            requests.add(new byte[index == 7 ? Network.MAX_MESSAGE_BYTES : random.nextInt(1 << (index % 18))]);
            random.nextBytes(requests.getLast());
        }
        List<CompletableFuture<CallResult<byte[]>>> results =
                requests.stream().map(request -> submit(ECHO, request, TIMEOUT)).toList();
        for (int index = 0; index < requests.size(); index++) {
            assertThat(results.get(index).join().getOrThrow()).isEqualTo(requests.get(index));
        }
    }

    @Test
    void shouldIdentifyCallersOnlyByTheirOwnAuthority() {
        assertThat(identify(client)).isEqualTo("null/null");
        assertThat(identify(fixture.createEnvironment(ALPHA.issue("a, b=c")))).isEqualTo("alpha/a, b=c");
        assertThat(identify(fixture.createEnvironment(BETA.issue("b")))).isEqualTo("beta/b");
        assertThat(identify(createImpostor())).isEqualTo("null/null");
    }

    @Test
    void shouldRestrictInternalMethodsToTheSameOrganization() {
        assertFailure(fixture.call(client, ADMIN, "x"), ErrorCode.UNAUTHENTICATED);
        assertFailure(fixture.call(createImpostor(), ADMIN, "x"), ErrorCode.UNAUTHENTICATED);
        assertFailure(fixture.call(fixture.createEnvironment(BETA.issue("b")), ADMIN, "x"), ErrorCode.FORBIDDEN);
        assertThat(fixture.handledCount).hasValue(0);
        assertThat(fixture.call(fixture.createEnvironment(ALPHA.issue("a")), ADMIN, "x")
                        .getOrThrow())
                .isEqualTo("x");
    }

    @Test
    void shouldSendNothingToAServerOfAnotherAuthority() {
        fixture.startServer(CertificateAuthority.generate("alpha").issue("impostor"), 0);
        assertFailure(fixture.call(client, ECHO, new byte[1]), ErrorCode.UNAVAILABLE);
        fixture.startServer(BETA.issue("other"), 0);
        assertFailure(fixture.call(client, ECHO, new byte[1]), ErrorCode.UNAVAILABLE);
        assertThat(fixture.handledCount).hasValue(0);
    }

    @Test
    void shouldRefuseAnOversizedRequestLocally() {
        assertFailure(fixture.call(client, ECHO, new byte[Network.MAX_MESSAGE_BYTES + 1]), ErrorCode.TOO_LARGE);
    }

    @Test
    void shouldTimeOutAndIgnoreTheLateResponse() {
        fixture.call(client, ECHO, new byte[0]).getOrThrow();
        assertFailure(submit(HOLD, new byte[0], Duration.ofMillis(20)).join(), ErrorCode.TIMEOUT);
        fixture.call(client, ECHO, new byte[0]).getOrThrow();
        fixture.server.runOnLoop(() -> fixture.heldResponders.forEach(responder -> responder.respond(new byte[9])));
        assertThat(fixture.call(client, ECHO, new byte[2]).getOrThrow()).hasSize(2);
    }

    @Test
    void shouldFailPendingCallsWhenTheServerStopsAndThenReconnect() {
        CompletableFuture<CallResult<byte[]>> pending = submit(HOLD, new byte[0], TIMEOUT);
        fixture.call(client, ECHO, new byte[0]).getOrThrow();
        fixture.server.close();
        assertFailure(pending.join(), ErrorCode.UNAVAILABLE);
        fixture.startServer(ALPHA.issue("server"), fixture.endpoint.port());
        assertThat(fixture.call(client, ECHO, new byte[3]).getOrThrow()).hasSize(3);
    }

    @Test
    void shouldLimitUnansweredRequestsPerConnection() {
        byte[] request = new byte[7 << 20];
        for (int index = 0; index < 4; index++) {
            CompletableFuture<CallResult<byte[]>> held = submit(HOLD, request, TIMEOUT);
            fixture.call(client, ECHO, new byte[0]).getOrThrow();
            assertThat(held).isNotDone();
        }
        assertFailure(fixture.call(client, HOLD, request), ErrorCode.OVERLOADED);
        assertThat(fixture.call(fixture.createEnvironment(null), ECHO, request).getOrThrow())
                .hasSameSizeAs(request);
        fixture.server.runOnLoop(() -> fixture.heldResponders.getFirst().respond(new byte[0]));
        assertThat(fixture.call(client, ECHO, request).getOrThrow()).hasSameSizeAs(request);
    }

    @Test
    void shouldServeRequestsWhileATaskRequeuesItself() {
        fixture.server.execute(new Runnable() {
            @Override
            public void run() {
                if (fixture.handledCount.get() < 200) {
                    fixture.server.execute(this);
                }
            }
        });
        for (int index = 0; index < 200; index++) {
            assertThat(fixture.call(client, ECHO, new byte[index]).getOrThrow()).hasSize(index);
        }
    }

    @Test
    void shouldNameTheAddressThatIsInUse() {
        ProductionEnvironment second = fixture.createEnvironment(ALPHA.issue("second"));
        assertThatThrownBy(() -> second.listen("127.0.0.1", fixture.endpoint.port()))
                .isInstanceOf(ListenException.class)
                .hasMessageContaining(fixture.endpoint.toAddress());
    }

    private ProductionEnvironment createImpostor() {
        return fixture.createEnvironment(CertificateAuthority.generate("alpha").issue("impostor"));
    }

    private String identify(ProductionEnvironment caller) {
        return fixture.call(caller, IDENTIFY, "").getOrThrow();
    }

    private <Q, R> CompletableFuture<CallResult<R>> submit(Method<Q, R> method, Q request, Duration timeout) {
        return client.submit(
                callback -> client.getNetwork().call(fixture.endpoint, method, request, timeout, callback));
    }

    private static void assertFailure(CallResult<?> result, ErrorCode expectedCode) {
        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(expectedCode));
    }
}

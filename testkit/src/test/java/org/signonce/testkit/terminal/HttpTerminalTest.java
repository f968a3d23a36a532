package org.signonce.testkit.terminal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.testkit.terminal.TerminalFixture.LONG_TIMEOUT;
import static org.signonce.testkit.terminal.TerminalFixture.takeNext;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.RefusalCode;
import org.signonce.runtime.config.Json;

class HttpTerminalTest {
    private static final HttpLink.Response OK = new HttpLink.Response(200, "{}", Duration.ZERO);

    private record Request(ScriptedLink link, String path, JsonNode body, Consumer<HttpLink.Response> callback) {}

    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final List<HttpConnectionPool> pools = IntStream.range(0, 3)
            .mapToObj(index -> new HttpConnectionPool(() -> new ScriptedLink(index)))
            .toList();
    private TerminalFixture fixture;

    @BeforeEach
    void createFixture(@TempDir Path directory) {
        fixture = new TerminalFixture(directory);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void repeatsAPaymentAtAnotherGatewayAfterNoResponse() throws InterruptedException {
        submitTap(false, LONG_TIMEOUT);
        Request first = respondToNext(HttpLink.Response.NONE);
        Request second = respondToNext(OK);

        assertThat(takeNext(fixture.results).isAccepted()).isTrue();
        assertThat(second.link().gatewayIndex).isNotEqualTo(first.link().gatewayIndex);
        assertThat(second.body().get("payment")).isEqualTo(first.body().get("payment"));
    }

    @Test
    void repeatsAPaymentAtAnotherGatewayWhileTheFirstIsSilentOrUnavailable() throws InterruptedException {
        submitTap(false, Duration.ofMinutes(10));

        Request silent = takeNext(requests);
        Request unavailable = respondToNext(createError(503, "unavailable", true, Duration.ofMinutes(10)));
        respondToNext(OK);

        assertThat(takeNext(fixture.results).isAccepted()).isTrue();
        assertThat(unavailable.link().gatewayIndex).isNotEqualTo(silent.link().gatewayIndex);
    }

    @Test
    void sendsOverlappingTapsToTheNearestGateway() throws InterruptedException {
        fixture.thread.runOnLoop(() -> {
            var terminal = new HttpTerminal(fixture.context, fixture.credential, fixture.log, pools, false);
            for (int count = 0; count < 4; count++) {
                fixture.submitTap(terminal, LONG_TIMEOUT);
            }
        });

        for (int count = 0; count < 4; count++) {
            assertThat(takeNext(requests).link().gatewayIndex).isZero();
        }
    }

    @Test
    void countsConnectionsBeyondTheFirstToAGatewayAsExtra() {
        var terminal = fixture.thread.callOnLoop(
                () -> new HttpTerminal(fixture.context, fixture.credential, fixture.log, pools, false));
        for (int gatewayIndex : List.of(0, 0, 0, 1)) {
            ((ScriptedLink) Objects.requireNonNull(pools.get(gatewayIndex).findIdleLink())).isBusy = true;
        }

        assertThat(terminal.countConnections()).isEqualTo(4);
        assertThat(terminal.countExtraHttpConnections()).isEqualTo(2);
    }

    @Test
    void reversesARefusedTapByItsPaymentIdUntilTheReversalIsFinal() throws InterruptedException {
        submitTap(false, LONG_TIMEOUT);
        Request payment = respondToNext(createError(402, "conflict", false, Duration.ZERO));
        respondToNext(createError(503, "reversal_not_final", true, Duration.ZERO));
        respondToNext(createError(401, "unauthenticated", false, Duration.ZERO));
        Request reversal = respondToNext(OK);

        assertThat(takeNext(fixture.results))
                .isEqualTo(new TapResult(TapResult.Status.REFUSED, RefusalCode.CONFLICT, true));
        assertThat(reversal.path()).isEqualTo("/v1/reversals");
        assertThat(reversal.body().get("payment_id")).isEqualTo(payment.body().get("payment_id"));
        assertThat(takeNext(fixture.finishedReversals))
                .isEqualTo(takeNext(fixture.sentPayments).signedSpend());
    }

    @Test
    void discardsAnAcceptanceThatArrivesAfterTheAbort() throws InterruptedException {
        Runnable abort = submitTap(false, LONG_TIMEOUT);
        Request payment = takeNext(requests);
        fixture.thread.runOnLoop(() -> {
            abort.run();
            payment.callback().accept(OK);
        });

        assertThat(respondToNext(OK).path()).isEqualTo("/v1/reversals");
        takeNext(fixture.finishedReversals);
        fixture.thread.<Boolean>await(callback -> fixture.log.append(new byte[1], () -> callback.accept(true)));
        assertThat(fixture.results).containsExactly(new TapResult(TapResult.Status.ABORTED, null, true));
    }

    @ParameterizedTest
    @CsvSource({"false, /v1/reversals", "true, /v1/payments"})
    void waitsForRetryAfterUnlessItIgnoresAdvice(boolean ignoresAdvice, String expectedPath)
            throws InterruptedException {
        HttpLink.Response overloaded = createError(503, "overloaded", true, Duration.ofSeconds(60));
        submitTap(ignoresAdvice, Duration.ofSeconds(3));
        Request first = takeNext(requests);
        fixture.thread.runOnLoop(() -> {
            // If this response is late, the terminal has sent a hedge, which is no retry.
            List<Request> openRequests = new ArrayList<>(List.of(first));
            requests.drainTo(openRequests);
            for (Request request : openRequests) {
                request.link().isBusy = false;
                request.callback().accept(overloaded);
            }
        });

        assertThat(takeNext(requests).path()).isEqualTo(expectedPath);
    }

    private Runnable submitTap(boolean ignoresAdvice, Duration timeout) {
        return fixture.thread.callOnLoop(() -> fixture.submitTap(
                new HttpTerminal(fixture.context, fixture.credential, fixture.log, pools, ignoresAdvice), timeout));
    }

    private Request respondToNext(HttpLink.Response response) throws InterruptedException {
        Request request = takeNext(requests);
        fixture.thread.runOnLoop(() -> {
            request.link().isBusy = false;
            request.callback().accept(response);
        });
        return request;
    }

    private static HttpLink.Response createError(int status, String code, boolean isRetryable, Duration retryAfter) {
        return new HttpLink.Response(
                status, Json.format(Map.of("error", Map.of("code", code, "retryable", isRetryable))), retryAfter);
    }

    private final class ScriptedLink implements HttpLink {
        final int gatewayIndex;
        boolean isBusy;

        ScriptedLink(int gatewayIndex) {
            this.gatewayIndex = gatewayIndex;
        }

        @Override
        public boolean isBusy() {
            return isBusy;
        }

        @Override
        public boolean isConnected() {
            return true;
        }

        @Override
        public void post(String path, String json, Duration timeout, Consumer<Response> callback) {
            isBusy = true;
            requests.add(new Request(this, path, Json.parse("request", json, JsonNode.class), callback));
        }

        @Override
        public void close() {}
    }
}

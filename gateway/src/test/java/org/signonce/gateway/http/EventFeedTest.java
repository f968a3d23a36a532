package org.signonce.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayFixture;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;

/** A merchant reads its event feed from a simulated ledger. */
class EventFeedTest {
    private final GatewayFixture fixture = new GatewayFixture(1);
    private final TestNetwork keys = new TestNetwork(2);
    private final TokenAuthority tokens = new TokenAuthority(TokenAuthority.generateSecret(keys.random));
    private final PublicKey merchant = keys.createKey().getPublicKey();
    private final Environment environment = fixture.simulation
            .addMachine(new Endpoint("acquirer", "feed", 7000))
            .boot();
    private final LedgerClient ledger = new LedgerClient(environment, fixture.directory);
    private final EventFeed feed = new EventFeed(ledger, new LedgerEventSource(environment, ledger, () -> merchant));

    /** Only for the constructor of {@link HttpServer}, which binds no socket here. */
    private final ProductionEnvironment serverEnvironment = ProductionEnvironment.builder("test", keys.networkId)
            .setIoThreadCount(1)
            .build();

    private record Response(int status, JsonNode body) {}

    @AfterEach
    void closeEnvironment() {
        serverEnvironment.close();
    }

    @Test
    void acceptsItsOwnCursor() {
        assertThat(readSecondPageFromNow().status()).isEqualTo(200);
    }

    @Test
    void acceptsItsOwnCursorAfterALedgerOutage() {
        fixture.ledgerMachines.forEach(SimulatedMachine::pause);
        fixture.runBatches(60);
        fixture.ledgerMachines.forEach(SimulatedMachine::resume);
        fixture.runBatches(10);

        Response response = readSecondPageFromNow();

        assertThat(response.status()).isIn(200, PaymentListing.INVALID_CURSOR.status());
        expectFailure(
                "the event feed refuses its own next_cursor while ledger time is behind the clock",
                () -> assertThat(response.status()).isEqualTo(200));
    }

    private Response readSecondPageFromNow() {
        Response first = readPage("from=" + Instant.ofEpochMilli(fixture.simulation.getWallMillis()));
        assertThat(first.status()).isEqualTo(200);
        return readPage("cursor=" + first.body().required("next_cursor").asText());
    }

    private Response readPage(String query) {
        String uri = "/v1/events?" + query;
        var request = new ApiRequest(
                new ApiCaller.Merchant(tokens.issueMerchantCredential(merchant)),
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, uri),
                new QueryStringDecoder(uri),
                "",
                () -> new byte[0]);
        var channel = new EmbeddedChannel();
        var connection =
                new HttpConnection(environment, new HttpServer(serverEnvironment, tokens, new Router()), channel, 1);
        feed.prepareMerchantRead(request).accept(new Exchange(channel, connection, 0, /* keepsAlive= */ true));
        fixture.simulation.runFor(Duration.ofMillis(200));
        channel.runPendingTasks();
        FullHttpResponse response = channel.readOutbound();
        return new Response(
                response.status().code(),
                Json.parse("response", response.content().toString(UTF_8), JsonNode.class));
    }
}

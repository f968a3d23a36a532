package org.signonce.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.gateway.GatewayFixture;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;

/** Passes requests of the fixture's merchant to an HTTP handler on a simulated machine. */
final class SimulatedExchanges implements AutoCloseable {
    final Environment environment;
    private final GatewayFixture fixture;

    /** Only for the constructor of {@link HttpServer}, which binds no socket here. */
    private final ProductionEnvironment serverEnvironment;

    record Response(int status, JsonNode body) {}

    SimulatedExchanges(GatewayFixture fixture) {
        this.fixture = fixture;
        environment = fixture.simulation
                .addMachine(new Endpoint("acquirer", "http", 7000))
                .boot();
        serverEnvironment = ProductionEnvironment.builder("test", fixture.keys.networkId)
                .setIoThreadCount(1)
                .build();
    }

    Response sendRequest(Function<ApiRequest, Consumer<Exchange>> handler, HttpMethod method, String uri, byte[] body) {
        var request = new ApiRequest(
                new ApiCaller.Merchant(fixture.tokens.issueMerchantCredential(fixture.merchant.getPublicKey())),
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, uri),
                new QueryStringDecoder(uri),
                "",
                () -> body);
        var channel = new EmbeddedChannel();
        var server = new HttpServer(serverEnvironment, fixture.tokens, new Router());
        var connection = new HttpConnection(environment, server, channel, 1);
        handler.apply(request).accept(new Exchange(channel, connection, 0, /* keepsAlive= */ true));
        fixture.simulation.runFor(Duration.ofMillis(200));
        channel.runPendingTasks();
        FullHttpResponse response = channel.readOutbound();
        return new Response(
                response.status().code(),
                Json.parse("response", response.content().toString(UTF_8), JsonNode.class));
    }

    @Override
    public void close() {
        serverEnvironment.close();
    }
}

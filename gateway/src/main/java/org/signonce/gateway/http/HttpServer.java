package org.signonce.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.production.NettyChannels;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.production.ServerTlsContext;

/** Accepts HTTPS connections, authenticates requests, and bounds their buffers. Used on the event loop. */
final class HttpServer {

    private static final int MAX_BUFFERED_BYTES = 32 << 20;
    private static final int MAX_BUFFERED_BYTES_PER_MERCHANT = 8 << 20;
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);
    private static final String BEARER_PREFIX = "Bearer ";

    private final ProductionEnvironment environment;
    private final TokenAuthority tokens;
    private final Router router;
    private final Set<HttpConnection> connections = new HashSet<>();
    private final MerchantLimiter bodyByteLimiter =
            new MerchantLimiter(MAX_BUFFERED_BYTES, MAX_BUFFERED_BYTES_PER_MERCHANT);
    private final Map<Integer, Counter> responseCounters = new HashMap<>();

    /** Negative, and so distinct from the IDs of the binary protocol's connections. */
    private final AtomicLong lastConnectionId = new AtomicLong();

    HttpServer(ProductionEnvironment environment, TokenAuthority tokens, Router router) {
        this.environment = environment;
        this.tokens = tokens;
        this.router = router;
    }

    ChannelFuture bind(InetSocketAddress address, WalletRelay walletRelay) throws SSLException {
        var tlsContext = new ServerTlsContext(
                environment.getLocalIdentity()::getIdentity, builder -> builder.protocols("TLSv1.3", "TLSv1.2"));
        environment
                .getMetrics()
                .registerGauge("signonce_gateway_http_connections", "Open HTTP connections.", connections::size);
        closeExpiredConnections();
        return environment.getInboundConnections().bindServer(address, channel -> {
            if (NettyChannels.isClosedByPeer(channel)) {
                var _ = channel.close();
            } else {
                acceptConnection(channel, tlsContext.getContext(), walletRelay);
            }
        });
    }

    Router getRouter() {
        return router;
    }

    /** Returns the holder of the key in an Authorization header, or throws {@link ApiException}. */
    ApiCaller authenticate(Channel channel, @Nullable String authorization) {
        if (tokens.isAwaitingRevocations()) {
            throw new ApiException(ApiError.ofRefusal(RefusalCode.UNAVAILABLE));
        }
        ApiCaller caller = findCaller(authorization);
        if (caller == null) {
            throw new ApiException(ApiError.UNAUTHENTICATED);
        }
        environment.getInboundConnections().markIdentified(channel, /* isEvictable= */ true);
        return caller;
    }

    MerchantLimiter getBodyByteLimiter() {
        return bodyByteLimiter;
    }

    void countResponse(int status) {
        responseCounters
                .computeIfAbsent(
                        status,
                        _ -> environment
                                .getMetrics()
                                .getCounter(
                                        "signonce_gateway_http_responses_total",
                                        "HTTP responses.",
                                        "status",
                                        Integer.toString(status)))
                .increment();
    }

    /** Runs on the thread of {@code channel}. */
    private void acceptConnection(Channel channel, SslContext tlsContext, WalletRelay walletRelay) {
        var connection = new HttpConnection(environment, this, channel, lastConnectionId.decrementAndGet());
        environment.execute(() -> connections.add(connection));
        var _ = channel.closeFuture().addListener(_ -> environment.execute(() -> connections.remove(connection)));
        var walletApi = new WalletApiHandler(walletRelay, () -> environment.execute(connection::clearIdleTimeout));
        channel.pipeline()
                .addLast(tlsContext.newHandler(channel.alloc()), new HttpServerCodec(), walletApi, connection);
    }

    private void closeExpiredConnections() {
        connections.stream().filter(HttpConnection::isExpired).toList().forEach(HttpConnection::close);
        environment.schedule(SWEEP_INTERVAL, this::closeExpiredConnections);
    }

    private @Nullable ApiCaller findCaller(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        String apiKey = authorization.substring(BEARER_PREFIX.length());
        try {
            if (apiKey.startsWith(AcquirerKey.TEXT_PREFIX)) {
                AcquirerKey key = AcquirerKey.parseApiKey(apiKey);
                return tokens.verifyAcquirerKey(key) ? new ApiCaller.Acquirer(key) : null;
            }
            GatewayCredential credential = GatewayCredential.parseApiKey(apiKey);
            return tokens.verify(credential) ? new ApiCaller.Merchant(credential) : null;
        } catch (IllegalArgumentException | DecodeException _) {
            return null;
        }
    }
}

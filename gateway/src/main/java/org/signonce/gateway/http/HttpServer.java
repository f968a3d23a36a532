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
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.production.ServerTlsContext;

/** Accepts HTTPS connections, authenticates requests, and bounds their buffers. Used on the event loop. */
final class HttpServer {

    private static final int MAX_BUFFERED_BYTES = 32 << 20;
    private static final int MAX_BUFFERED_BYTES_PER_MERCHANT = 8 << 20;
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);
    private static final String BEARER_PREFIX = "Bearer ";
    private static final ApiError NO_LEASE = ApiError.ofUnavailable(
            "this gateway reaches no recovered peer of its group, and so may lack a revocation; try another gateway");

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
        return environment
                .getInboundConnections()
                .bindServer(address, channel -> acceptConnection(channel, tlsContext.getContext(), walletRelay));
    }

    Executor createRequestExecutor(Channel channel) {
        return environment.createRequestExecutor(channel);
    }

    Router getRouter() {
        return router;
    }

    /** Returns the holder of the key in an Authorization header, or throws {@link ApiException}. */
    ApiCaller authenticate(Channel channel, @Nullable String authorization) {
        if (tokens.isAwaitingRevocations()) {
            throw new ApiException(ApiError.ofRefusal(RefusalCode.UNAVAILABLE));
        }
        ApiCaller caller = parseCaller(authorization);
        if (caller == null) {
            throw new ApiException(ApiError.UNAUTHENTICATED);
        }
        requireAuthority(caller, /* needsLease= */ false);
        environment.getInboundConnections().markIdentified(channel, /* isEvictable= */ true);
        return caller;
    }

    /** Throws {@link ApiException} unless the key of {@code caller} is valid now. */
    void requireAuthority(ApiCaller caller, boolean needsLease) {
        boolean isValid = isValid(caller);
        // Without a lease, an invalid key may be the successor of one whose replacement has not arrived.
        if ((needsLease || !isValid) && !tokens.hasLease()) {
            throw new ApiException(NO_LEASE);
        }
        if (!isValid) {
            throw new ApiException(ApiError.UNAUTHENTICATED);
        }
    }

    boolean isValid(ApiCaller caller) {
        return switch (caller) {
            case ApiCaller.Merchant(GatewayCredential credential) -> tokens.verify(credential);
            case ApiCaller.Acquirer(AcquirerKey key) -> tokens.verifyAcquirerKey(key);
        };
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

    private static @Nullable ApiCaller parseCaller(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        String apiKey = authorization.substring(BEARER_PREFIX.length());
        try {
            return apiKey.startsWith(AcquirerKey.TEXT_PREFIX)
                    ? new ApiCaller.Acquirer(AcquirerKey.parseApiKey(apiKey))
                    : new ApiCaller.Merchant(GatewayCredential.parseApiKey(apiKey));
        } catch (IllegalArgumentException | DecodeException _) {
            return null;
        }
    }
}

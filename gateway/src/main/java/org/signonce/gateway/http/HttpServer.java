package org.signonce.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.production.NettyChannels;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.tls.TlsIdentity;

/** Accepts HTTPS connections on the node's event loop, authenticates requests, and bounds connections and buffers. */
final class HttpServer {
    private static final int MAX_CONNECTIONS = 16_384;
    private static final int MAX_CONNECTIONS_PER_MERCHANT = 4096;
    private static final int MAX_BUFFERED_BYTES = 32 << 20;
    private static final int MAX_BUFFERED_BYTES_PER_MERCHANT = 8 << 20;
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);
    private static final String BEARER_PREFIX = "Bearer ";

    private final ProductionEnvironment environment;
    private final TokenAuthority tokens;
    private final Router router;
    private final SequencedSet<HttpConnection> unauthenticated = new LinkedHashSet<>();

    /** A connection counts for the merchant of its first valid API key. */
    private final Map<HttpConnection, PublicKey> merchantsByConnection = new HashMap<>();

    private final MerchantLimiter connectionLimiter =
            new MerchantLimiter(MAX_CONNECTIONS, MAX_CONNECTIONS_PER_MERCHANT);
    private final MerchantLimiter bodyByteLimiter =
            new MerchantLimiter(MAX_BUFFERED_BYTES, MAX_BUFFERED_BYTES_PER_MERCHANT);
    private final Map<Integer, Counter> responseCounters = new HashMap<>();

    /** Negative, and so distinct from the IDs of the binary protocol's connections. */
    private long lastConnectionId;

    HttpServer(ProductionEnvironment environment, TokenAuthority tokens, Router router) {
        this.environment = environment;
        this.tokens = tokens;
        this.router = router;
    }

    ChannelFuture bind(InetSocketAddress address, TlsIdentity identity) throws SSLException {
        SslContext tlsContext = SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        environment
                .getMetrics()
                .registerGauge("signonce_gateway_http_connections", "Open HTTP connections.", this::getConnectionCount);
        closeExpiredConnections();
        return NettyChannels.bindServer(
                environment.getEventLoopGroup(), address, channel -> acceptConnection(channel, tlsContext));
    }

    Router getRouter() {
        return router;
    }

    /** Returns the credential in an Authorization header, or throws {@link ApiException}. */
    GatewayCredential authenticate(HttpConnection connection, @Nullable String authorization) {
        GatewayCredential credential = parseCredential(authorization);
        if (credential == null || !tokens.verify(credential)) {
            throw new ApiException(ApiError.UNAUTHENTICATED);
        }
        if (unauthenticated.contains(connection)) {
            if (!connectionLimiter.tryAcquire(credential.merchant(), 1)) {
                throw new ApiException(ApiError.OVERLOADED);
            }
            unauthenticated.remove(connection);
            merchantsByConnection.put(connection, credential.merchant());
        }
        return credential;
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

    private void acceptConnection(Channel channel, SslContext tlsContext) {
        if (getConnectionCount() >= MAX_CONNECTIONS) {
            // Dropping the oldest connection without an API key keeps idle sockets from locking merchants out.
            if (unauthenticated.isEmpty()) {
                var _ = channel.close();
                return;
            }
            unauthenticated.removeFirst().close();
        }
        var connection = new HttpConnection(environment, this, channel, --lastConnectionId);
        unauthenticated.add(connection);
        var _ = channel.closeFuture().addListener(_ -> removeConnection(connection));
        channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()), new HttpServerCodec(), connection);
    }

    private void removeConnection(HttpConnection connection) {
        unauthenticated.remove(connection);
        PublicKey merchant = merchantsByConnection.remove(connection);
        if (merchant != null) {
            connectionLimiter.release(merchant, 1);
        }
    }

    private int getConnectionCount() {
        return unauthenticated.size() + merchantsByConnection.size();
    }

    private void closeExpiredConnections() {
        Stream.concat(unauthenticated.stream(), merchantsByConnection.keySet().stream())
                .filter(HttpConnection::isExpired)
                .toList()
                .forEach(HttpConnection::close);
        environment.schedule(SWEEP_INTERVAL, this::closeExpiredConnections);
    }

    private static @Nullable GatewayCredential parseCredential(@Nullable String authorization) {
        if (authorization == null || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return null;
        }
        try {
            return GatewayCredential.parseApiKey(authorization.substring(BEARER_PREFIX.length()));
        } catch (IllegalArgumentException | DecodeException _) {
            return null;
        }
    }
}

package org.signonce.testkit.terminal;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.NettyChannels;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.Pem;

/** An {@link HttpLink} over TLS on the load thread's event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Every failure closes the channel, which fails its request.
final class NettyHttpLink implements HttpLink {
    private static final int MAX_RESPONSE_BYTES = 1 << 16;
    private static final String ADMIT_PERCENT_HEADER = "signonce-admit-percent";

    private record PendingRequest(String path, String json, Cancellable timer, Consumer<Response> callback) {}

    private final ProductionEnvironment environment;
    private final TerminalContext terminalContext;
    private final Endpoint gateway;
    private final SslContext tlsContext;
    private final InetSocketAddress address;
    private final String authorization;
    private @Nullable Channel channel;
    private @Nullable PendingRequest request;
    private boolean isConnected;
    private int followedPercent = AdvisedOutcomes.ADMIT_ALL;

    NettyHttpLink(TerminalContext context, SslContext tlsContext, NodeSpec gateway, String apiKey) {
        this.environment = context.environment();
        this.terminalContext = context;
        this.gateway = gateway.toEndpoint();
        this.tlsContext = tlsContext;
        this.address = new InetSocketAddress(gateway.host(), gateway.servicePort());
        this.authorization = "Bearer " + apiKey;
    }

    /** Trusts the acquirer's CA. Handlers get no peer address, so no terminal resumes another's TLS session. */
    static SslContext createTlsContext(NetworkDirectory directory) {
        String pem = Objects.requireNonNull(directory.getCaCertificates().get(Deployment.ACQUIRER_ORGANIZATION));
        try {
            return SslContextBuilder.forClient()
                    .trustManager(Pem.parseCertificate(pem))
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (SSLException e) {
            throw new IllegalStateException("cannot trust the acquirer's CA certificate", e);
        }
    }

    @Override
    public boolean isBusy() {
        return request != null;
    }

    @Override
    public boolean isConnected() {
        return isConnected;
    }

    @Override
    public void post(String path, String json, Duration timeout, Consumer<Response> callback) {
        request = new PendingRequest(path, json, environment.schedule(timeout, this::close), callback);
        if (channel == null) {
            openChannel();
        } else {
            writeRequest();
        }
    }

    @Override
    public void setFollowedPercent(int percent) {
        followedPercent = percent;
    }

    @Override
    public void close() {
        Channel closing = channel;
        channel = null;
        isConnected = false;
        finishRequest(Response.NONE);
        if (closing != null) {
            closing.close();
        }
    }

    private void openChannel() {
        Channel opened = NettyChannels.createClientChannel();
        channel = opened;
        SslHandler tlsHandler = tlsContext.newHandler(opened.alloc());
        opened.config().setOption(ChannelOption.TCP_NODELAY, true);
        opened.pipeline()
                .addLast(
                        tlsHandler,
                        new HttpClientCodec(),
                        new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                        new ResponseHandler());
        opened.closeFuture().addListener(_ -> {
            if (opened.equals(channel)) {
                close();
            }
        });
        tlsHandler.handshakeFuture().addListener(handshake -> {
            if (handshake.isSuccess() && opened.equals(channel)) {
                isConnected = true;
                writeRequest();
            }
        });
        environment
                .getEventLoopGroup()
                .register(opened)
                .addListener(_ -> opened.connect(address).addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
    }

    private void writeRequest() {
        PendingRequest pending = Objects.requireNonNull(request);
        byte[] body = pending.json().getBytes(StandardCharsets.US_ASCII);
        var message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, pending.path(), Unpooled.wrappedBuffer(body));
        message.headers()
                .set(HttpHeaderNames.HOST, address.getHostString() + ":" + address.getPort())
                .set(HttpHeaderNames.AUTHORIZATION, authorization)
                .set(HttpHeaderNames.CONTENT_TYPE, "application/json")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        if (followedPercent < AdvisedOutcomes.ADMIT_ALL) {
            message.headers().setInt(ADMIT_PERCENT_HEADER, followedPercent);
        }
        terminalContext.listener().onRequestsSent(1);
        Objects.requireNonNull(channel).writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    private void finishRequest(Response response) {
        PendingRequest finished = request;
        request = null;
        if (finished != null) {
            finished.timer().cancel();
            environment.execute(() -> finished.callback().accept(response));
        }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse message) {
            var response = new Response(
                    message.status().code(),
                    message.content().toString(StandardCharsets.UTF_8),
                    Duration.ofSeconds(message.headers().getInt(HttpHeaderNames.RETRY_AFTER, 0)),
                    message.headers().getInt(ADMIT_PERCENT_HEADER, AdvisedOutcomes.ADMIT_ALL));
            boolean keepsAlive = HttpUtil.isKeepAlive(message);
            terminalContext.delayReply(gateway, () -> {
                if (context.channel().equals(channel)) {
                    finishRequest(response);
                    if (!keepsAlive) {
                        close();
                    }
                }
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}

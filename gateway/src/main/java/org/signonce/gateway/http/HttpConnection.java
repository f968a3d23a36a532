package org.signonce.gateway.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.NettyChannels;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the requests of one connection and serves them one at a time. It authenticates a request before it buffers the
 * body and again afterward, and stops reading while pipelined requests wait. TLS and the HTTP codec run on the channel's thread, whose
 * callbacks pass each message to the event loop.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final int MAX_BODY_BYTES = 1 << 20;

    /** Holds a full batch of payments that have eight inputs with Merkle proofs. */
    private static final int MAX_BATCH_BODY_BYTES = 4 << 20;

    /** For the handshake and the first request's head, and for each body. */
    private static final long READ_TIMEOUT_MILLIS = 10_000;

    /**
     * Between the writes of a response. Between requests there is no timeout, so a quiet gate needs no new handshake. A
     * stream that waits longer for its client only counts as stalled: TCP shows a slow reader's progress in steps that can be
     * minutes apart.
     */
    private static final long WRITE_TIMEOUT_MILLIS = 120_000;

    private static final Duration DELAY_AFTER_REFUSAL = Duration.ofMillis(100);

    /** Reading stops while the event loop has not handled this many messages. */
    private static final int MAX_PENDING_MESSAGES = 4;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final ApiError BODY_TOO_LARGE =
            new ApiError(413, "body_too_large", "the body exceeds %d bytes".formatted(MAX_BODY_BYTES), null, false);

    /** A code of its own, because {@code body_too_large} tells a terminal that its reversal is done. */
    private static final ApiError BATCH_TOO_LARGE = new ApiError(
            413,
            "batch_too_large",
            "the body exceeds %d bytes and no item was processed; send smaller batches".formatted(MAX_BATCH_BODY_BYTES),
            null,
            false);

    private final Environment environment;
    private final HttpServer server;
    private final Channel channel;
    private final Executor requestExecutor;
    private final long id;
    private final ArrayDeque<Input> pipelined = new ArrayDeque<>();
    private final AtomicInteger pendingMessageCount = new AtomicInteger();
    private final ArrayDeque<Runnable> endListeners = new ArrayDeque<>();
    private State state = State.READING;
    private @Nullable PartialRequest partial;
    private int reservedBytes;
    private long deadlineMillis;
    private int pendingChunkCount;

    /** The end of the last delay after a refusal. That delay must not pass for a queue. */
    private long resumeNanos = Long.MIN_VALUE;

    /** The end of the last exchange, for which a pipelined request has waited. */
    private long readyNanos = Long.MIN_VALUE;

    private enum State {
        READING,
        RESPONDING,
        /** Input is discarded until the client closes, because closing with unread input could lose the response. */
        REJECTED
    }

    private record Input(HttpObject message, long arrivalNanos) {}

    private record PartialRequest(ApiRequest request, Router.Match route, ByteArrayOutputStream body) {}

    HttpConnection(Environment environment, HttpServer server, Channel channel, long id) {
        this.environment = environment;
        this.server = server;
        this.channel = channel;
        this.requestExecutor = server.createRequestExecutor(channel);
        this.id = id;
        setTimeout(READ_TIMEOUT_MILLIS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        var input = new Input(
                (HttpObject) message, message instanceof LastHttpContent ? NettyChannels.readArrivalNanos(channel) : 0);
        pendingMessageCount.incrementAndGet();
        updateAutoRead();
        requestExecutor.execute(() -> {
            pipelined.add(input);
            handlePipelined();
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        requestExecutor.execute(() -> {
            state = State.REJECTED;
            handlePipelined();
            freeRequest();
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOG.warn("closing the HTTP connection from {}", channel.remoteAddress(), cause);
        }
        close();
    }

    long getId() {
        return id;
    }

    long getReadyNanos() {
        return readyNanos;
    }

    long getWallMillis() {
        return environment.getWallMillis();
    }

    boolean isExpired() {
        return pendingChunkCount == 0 && environment.getMonotonicMillis() >= deadlineMillis;
    }

    boolean isStalled() {
        return pendingChunkCount > 0 && environment.getMonotonicMillis() >= deadlineMillis;
    }

    /** Counts the writes of a stream that the socket has yet to take. */
    void addPendingChunks(int delta) {
        pendingChunkCount += delta;
    }

    void clearIdleTimeout() {
        if (state == State.READING && partial == null) {
            deadlineMillis = Long.MAX_VALUE;
        }
    }

    void close() {
        var _ = channel.close();
    }

    void countResponse(int status) {
        server.countResponse(status);
    }

    void addEndListener(Runnable listener) {
        if (channel.isActive()) {
            endListeners.add(listener);
        } else {
            listener.run();
        }
    }

    /** Thread-safe. */
    void handleWrite(boolean isSuccess, Runnable onWritten) {
        environment.execute(() -> {
            if (!isSuccess) {
                close();
            } else if (state != State.REJECTED) {
                setTimeout(WRITE_TIMEOUT_MILLIS);
                onWritten.run();
            }
        });
    }

    /** Delays the next request, which bounds the rate of a terminal that retries without backoff. */
    void finishRefusedExchange() {
        environment.schedule(DELAY_AFTER_REFUSAL, () -> {
            resumeNanos = environment.getMonotonicNanos();
            finishExchange(/* keepsAlive= */ true);
        });
    }

    void finishExchange(boolean keepsAlive) {
        freeRequest();
        if (!keepsAlive || !channel.isActive()) {
            close();
            return;
        }
        state = State.READING;
        readyNanos = environment.getMonotonicNanos();
        deadlineMillis = Long.MAX_VALUE;
        handlePipelined();
    }

    private void handlePipelined() {
        while (state != State.RESPONDING && !pipelined.isEmpty()) {
            handleInput(pipelined.removeFirst());
            if (pendingMessageCount.getAndDecrement() == MAX_PENDING_MESSAGES) {
                channel.eventLoop().execute(this::updateAutoRead);
            }
        }
    }

    /** Runs on the channel's thread. */
    private void updateAutoRead() {
        channel.config().setAutoRead(pendingMessageCount.get() < MAX_PENDING_MESSAGES);
    }

    private void handleInput(Input input) {
        HttpObject message = input.message();
        try {
            if (state == State.REJECTED) {
                return;
            }
            if (message.decoderResult().isFailure()) {
                throw new ApiException(
                        ApiError.ofMalformedRequest("the request is not valid HTTP/1.1, or its head is too long"));
            }
            if (message instanceof HttpRequest head) {
                beginRequest(head);
            }
            if (message instanceof HttpContent content) {
                appendContent(Objects.requireNonNull(partial), content);
            }
            if (message instanceof LastHttpContent) {
                dispatchRequest(Objects.requireNonNull(partial), Math.max(resumeNanos, input.arrivalNanos()));
            }
        } catch (ApiException exception) {
            rejectConnection(exception.getError());
        } catch (IOException | RuntimeException exception) {
            LOG.error("cannot serve an HTTP request", exception);
            rejectConnection(ApiError.INTERNAL);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private void beginRequest(HttpRequest head) {
        if (head.protocolVersion().majorVersion() != 1) {
            throw new ApiException(ApiError.ofMalformedRequest("the protocol version must be HTTP/1.1 or HTTP/1.0"));
        }
        if (head.protocolVersion().minorVersion() > 0 && !head.headers().contains(HttpHeaderNames.HOST)) {
            throw new ApiException(ApiError.ofMalformedRequest("an HTTP/1.1 request needs a Host header"));
        }
        ApiCaller caller = server.authenticate(channel, head.headers().get(HttpHeaderNames.AUTHORIZATION));
        var uri = new QueryStringDecoder(head.uri());
        Router.Match match = server.getRouter().matchRoute(caller, head.method(), uri.rawPath());
        requireBodySize(uri, HttpUtil.getContentLength(head, 0L));
        if (HttpUtil.is100ContinueExpected(head)) {
            var _ = channel.writeAndFlush(
                    new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        var body = new ByteArrayOutputStream(0);
        partial = new PartialRequest(new ApiRequest(caller, head, uri, match.pathId(), body::toByteArray), match, body);
        setTimeout(READ_TIMEOUT_MILLIS);
    }

    private void appendContent(PartialRequest current, HttpContent content) throws IOException {
        int length = content.content().readableBytes();
        requireBodySize(current.request().uri(), (long) reservedBytes + length);
        if (!server.getBodyByteLimiter().tryAcquire(current.request().caller().getLimiterKey(), length)) {
            throw new ApiException(ApiError.OVERLOADED);
        }
        reservedBytes += length;
        content.content().readBytes(current.body(), length);
    }

    private static void requireBodySize(QueryStringDecoder uri, long byteCount) {
        boolean isBatch = uri.rawPath().endsWith("-batches");
        if (byteCount > (isBatch ? MAX_BATCH_BODY_BYTES : MAX_BODY_BYTES)) {
            throw new ApiException(isBatch ? BATCH_TOO_LARGE : BODY_TOO_LARGE);
        }
    }

    private void dispatchRequest(PartialRequest current, long arrivalNanos) {
        state = State.RESPONDING;
        setTimeout(WRITE_TIMEOUT_MILLIS);
        var exchange = new Exchange(
                channel,
                this,
                arrivalNanos,
                HttpUtil.isKeepAlive(current.request().head()));
        ApiCaller caller = current.request().caller();
        exchange.adaptToRequest(current.request().head(), () -> server.isValid(caller));
        try {
            server.requireAuthority(caller, current.route().needsLease());
            Consumer<Exchange> action = current.route().handler().prepareAction(current.request());
            environment.execute(() -> action.accept(exchange));
        } catch (ApiException exception) {
            exchange.sendError(exception.getError());
        }
    }

    private void rejectConnection(ApiError error) {
        state = State.REJECTED;
        freeRequest();
        setTimeout(READ_TIMEOUT_MILLIS);
        new Exchange(channel, this, environment.getMonotonicNanos(), /* keepsAlive= */ false).sendError(error);
    }

    private void freeRequest() {
        if (partial != null) {
            server.getBodyByteLimiter().free(partial.request().caller().getLimiterKey(), reservedBytes);
        }
        partial = null;
        reservedBytes = 0;
        while (!endListeners.isEmpty()) {
            endListeners.removeFirst().run();
        }
    }

    private void setTimeout(long timeoutMillis) {
        deadlineMillis = environment.getMonotonicMillis() + timeoutMillis;
    }
}

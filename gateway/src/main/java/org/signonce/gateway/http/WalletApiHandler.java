package org.signonce.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Serves the requests of one connection to the wallet API on the connection's I/O thread, and passes on all others. A
 * connection that pipelines a request with one of the wallet API is closed.
 */
final class WalletApiHandler extends ChannelDuplexHandler {
    private static final String PATH_PREFIX = "/v1/wallet/calls/";
    private static final Pattern POSITIVE_INTEGER = Pattern.compile("[1-9][0-9]{0,8}");
    private static final int MAX_BODY_BYTES = 256 << 10;
    private static final int MAX_TIMEOUT_MILLIS = 60_000;

    /** Reserved per call in addition to its body, which also bounds the number of calls. */
    private static final int CALL_OVERHEAD_BYTES = 2 << 10;

    private static final int BODY_TIMEOUT_MILLIS = 10_000;

    /** For the client to read a response and to begin its next request. */
    private static final int IDLE_TIMEOUT_MILLIS = 60_000;

    private static final CallResult<byte[]> OVERLOADED =
            new CallResult.Failure<>(ErrorCode.OVERLOADED, "the wallet API has too many pending calls");

    private final WalletRelay relay;
    private @Nullable Runnable onFirstCall;
    private @Nullable PartialCall partial;
    private @Nullable Future<?> closeTimer;
    private WalletClient client = new WalletClient(0, 0);
    private boolean isResponding;
    private int pendingOtherRequestCount;
    private int reservedBytes;

    private record PartialCall(HttpRequest head, ByteArrayOutputStream body) {}

    /** {@code onFirstCall} runs when this handler becomes responsible for the connection's timeouts. */
    WalletApiHandler(WalletRelay relay, Runnable onFirstCall) {
        this.relay = relay;
        this.onFirstCall = onFirstCall;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (message instanceof HttpRequest head) {
            beginRequest(context, head);
        }
        if (partial == null && !isResponding) {
            context.fireChannelRead(message);
        } else if (message instanceof HttpContent content) {
            try {
                if (partial != null) {
                    appendContent(context, partial, content);
                }
            } finally {
                content.release();
            }
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        boolean isInterim =
                message instanceof HttpResponse response && response.status().equals(HttpResponseStatus.CONTINUE);
        if (message instanceof LastHttpContent && !isInterim) {
            pendingOtherRequestCount--;
        }
        var _ = context.write(message, promise);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        cancelCloseTimer();
        // A forwarded call keeps its reservation until the node has answered.
        if (partial != null) {
            freeBytes();
        }
        context.fireChannelInactive();
    }

    private void beginRequest(ChannelHandlerContext context, HttpRequest head) {
        boolean isCall = head.uri().startsWith(PATH_PREFIX)
                && head.method().equals(HttpMethod.POST)
                && head.decoderResult().isSuccess();
        cancelCloseTimer();
        if (isResponding || (isCall && pendingOtherRequestCount > 0)) {
            isResponding = true;
            var _ = context.close();
        } else if (isCall) {
            client = WalletClient.fromRequest(
                    ((InetSocketAddress) context.channel().remoteAddress()).getAddress(), head.headers());
            partial = new PartialCall(head, new ByteArrayOutputStream());
            scheduleClose(context, BODY_TIMEOUT_MILLIS);
            if (onFirstCall != null) {
                onFirstCall.run();
                onFirstCall = null;
            }
            if (HttpUtil.is100ContinueExpected(head)) {
                var _ = context.writeAndFlush(
                        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
        } else {
            pendingOtherRequestCount++;
        }
    }

    private void appendContent(ChannelHandlerContext context, PartialCall call, HttpContent content) {
        int length = content.content().readableBytes();
        boolean isLast = content instanceof LastHttpContent;
        if (content.decoderResult().isFailure()) {
            var _ = context.close();
        } else if (call.body().size() + length > MAX_BODY_BYTES) {
            String message = "the body exceeds %d bytes".formatted(MAX_BODY_BYTES);
            sendResult(context, call.head(), new CallResult.Failure<>(ErrorCode.TOO_LARGE, message));
        } else if (!tryReserveBytes(isLast ? length + CALL_OVERHEAD_BYTES : length)) {
            sendResult(context, call.head(), OVERLOADED);
        } else {
            call.body().writeBytes(ByteBufUtil.getBytes(content.content()));
            if (isLast) {
                forwardCall(context, call.head(), call.body().toByteArray());
            }
        }
    }

    private void forwardCall(ChannelHandlerContext context, HttpRequest head, byte[] body) {
        partial = null;
        isResponding = true;
        cancelCloseTimer();
        try {
            var uri = new QueryStringDecoder(head.uri());
            int methodId = parseInteger("method_id", uri.rawPath().substring(PATH_PREFIX.length()), 0xffff);
            Endpoint node = Endpoint.parse(getParameter(uri, "node"));
            Duration timeout = Duration.ofMillis(
                    parseInteger("timeout_millis", getParameter(uri, "timeout_millis"), MAX_TIMEOUT_MILLIS));
            relay.forwardCall(client, node, methodId, body, timeout, result -> {
                if (!context.executor().isShuttingDown()) {
                    context.executor().execute(() -> sendResult(context, head, result));
                }
            });
        } catch (IllegalArgumentException exception) {
            String message = String.valueOf(exception.getMessage());
            sendResult(context, head, new CallResult.Failure<>(ErrorCode.INVALID_ARGUMENT, message));
        }
    }

    /** After an error in the middle of a body, the rest is discarded until the client closes the connection. */
    private void sendResult(ChannelHandlerContext context, HttpRequest head, CallResult<byte[]> result) {
        boolean isBodyComplete = partial == null;
        partial = null;
        isResponding = true;
        freeBytes();
        boolean fitsBudget =
                !(result instanceof CallResult.Success<byte[]>(byte[] body)) || tryReserveBytes(body.length);
        FullHttpResponse response = createResponse(fitsBudget ? result : OVERLOADED);
        boolean keepsAlive = isBodyComplete && HttpUtil.isKeepAlive(head);
        HttpUtil.setKeepAlive(response.headers(), head.protocolVersion(), keepsAlive);
        relay.countResponse(response.status().code());
        scheduleClose(context, IDLE_TIMEOUT_MILLIS);
        var _ = context.writeAndFlush(response).addListener(write -> {
            freeBytes();
            isResponding = !keepsAlive;
            if (!write.isSuccess() || (isBodyComplete && !keepsAlive)) {
                cancelCloseTimer();
                var _ = context.close();
            }
        });
    }

    private static String getParameter(QueryStringDecoder uri, String name) {
        List<String> values = uri.parameters().getOrDefault(name, List.of());
        if (values.size() != 1) {
            throw new IllegalArgumentException("the query parameter %s must occur once".formatted(name));
        }
        return values.getFirst();
    }

    private static int parseInteger(String name, String text, int maximum) {
        if (!POSITIVE_INTEGER.matcher(text).matches() || Integer.parseInt(text) > maximum) {
            throw new IllegalArgumentException("%s must be an integer from 1 to %d".formatted(name, maximum));
        }
        return Integer.parseInt(text);
    }

    private static FullHttpResponse createResponse(CallResult<byte[]> result) {
        return switch (result) {
            case CallResult.Success<byte[]>(byte[] body) -> createResponse(200, "application/octet-stream", body);
            case CallResult.Failure<byte[]>(ErrorCode code, String message) -> {
                var body = Json.getMapper().createObjectNode();
                body.putObject("error")
                        .put("code", code.name().toLowerCase(Locale.ROOT))
                        .put("message", message)
                        .putNull("param")
                        .put("retryable", code.isRetryable());
                yield createResponse(
                        getStatus(code), "application/json", body.toString().getBytes(UTF_8));
            }
        };
    }

    private static FullHttpResponse createResponse(int status, String contentType, byte[] body) {
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        // A call carries its own signatures and no cookie, so a page of any origin may make it.
        response.headers()
                .set(HttpHeaderNames.ACCESS_CONTROL_ALLOW_ORIGIN, "*")
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.DATE, Date.from(Instant.now()))
                .set("x-content-type-options", "nosniff")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    private static int getStatus(ErrorCode code) {
        return switch (code) {
            case MALFORMED, INVALID_ARGUMENT, UNSUPPORTED_VERSION -> 400;
            case UNAUTHENTICATED, FORBIDDEN -> 403;
            case NOT_FOUND -> 404;
            case FAILED_PRECONDITION -> 409;
            case TOO_LARGE -> 413;
            case UNKNOWN_METHOD -> 501;
            case INTERNAL -> 502;
            case OVERLOADED, UNAVAILABLE -> 503;
            case TIMEOUT -> 504;
        };
    }

    private boolean tryReserveBytes(int byteCount) {
        boolean isReserved = relay.getByteBudget().tryAcquire(client, byteCount);
        reservedBytes += isReserved ? byteCount : 0;
        return isReserved;
    }

    private void freeBytes() {
        relay.getByteBudget().free(client, reservedBytes);
        reservedBytes = 0;
    }

    private void scheduleClose(ChannelHandlerContext context, int delayMillis) {
        cancelCloseTimer();
        Runnable close = () -> {
            var _ = context.close();
        };
        closeTimer = context.executor().schedule(close, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void cancelCloseTimer() {
        if (closeTimer != null) {
            closeTimer.cancel(false);
            closeTimer = null;
        }
    }
}

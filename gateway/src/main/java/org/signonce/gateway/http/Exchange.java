package org.signonce.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.Date;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.NettyChannels;

/** Sends the response to one request: either whole, or as a stream. Writes to a closed connection are discarded. */
final class Exchange {
    static final String ADMIT_PERCENT_HEADER = "Signonce-Admit-Percent";

    static final String REQUEST_ID_HEADER = "Request-Id";
    static final String SERVER_TIMING_HEADER = "Server-Timing";

    /** Otherwise the kernel buffers megabytes, and completes no write until a slow client has read a third of them. */
    private static final int MAX_UNSENT_STREAM_BYTES = 128 << 10;

    private static final ObjectMapper MAPPER = Json.getMapper()
            .copy()
            .registerModule(new SimpleModule()
                    .addSerializer(Long.class, new ExactLongSerializer())
                    .addSerializer(long.class, new ExactLongSerializer()));

    private static volatile DateHeader dateHeader = new DateHeader(0, AsciiString.EMPTY_STRING);

    private record DateHeader(long epochSecond, AsciiString value) {}

    /** Writes an integer that a JSON parser could round as a decimal string. */
    private static final class ExactLongSerializer extends JsonSerializer<Long> {
        @Override
        public void serialize(Long value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            if (value > Parameters.MAX_EXACT_INTEGER) {
                generator.writeString(value.toString());
            } else {
                generator.writeNumber(value);
            }
        }
    }

    private final Channel channel;
    private final HttpConnection connection;
    private boolean keepsAlive;
    private final long arrivalNanos;
    private int admitPercent = AdvisedOutcomes.ADMIT_ALL;
    private boolean isStreaming;
    private boolean isHead;
    private boolean isRead;
    private BooleanSupplier isKeyValid = () -> true;
    private @Nullable String allowedMethods;
    private @Nullable String serverTiming;
    private HttpVersion requestVersion = HttpVersion.HTTP_1_1;

    Exchange(Channel channel, HttpConnection connection, long arrivalNanos, boolean keepsAlive) {
        this.arrivalNanos = arrivalNanos;
        this.channel = channel;
        this.connection = connection;
        this.keepsAlive = keepsAlive;
    }

    void adaptToRequest(HttpRequest request, BooleanSupplier isKeyValid) {
        isHead = request.method().equals(HttpMethod.HEAD);
        isRead = isHead || request.method().equals(HttpMethod.GET);
        requestVersion = request.protocolVersion();
        this.isKeyValid = isKeyValid;
    }

    /** Returns true, or sends an error if the request's API key has been revoked since its arrival. */
    boolean checkKey() {
        boolean isValid = isKeyValid.getAsBoolean();
        if (!isValid) {
            sendError(ApiError.UNAUTHENTICATED);
        }
        return isValid;
    }

    boolean isOpen() {
        return channel.isActive();
    }

    /** Returns whether this is a stream whose client has shown no progress for a long time. */
    boolean isStalled() {
        return connection.isStalled();
    }

    long getConnectionId() {
        return connection.getId();
    }

    /** Returns the time from which the request has waited only for this process, and not for an earlier one of its connection. */
    long getReadyNanos() {
        return Math.max(arrivalNanos, connection.getReadyNanos());
    }

    long getArrivalNanos() {
        return arrivalNanos;
    }

    /** Sets the share of its next taps that the response advises the terminal to take. */
    void setAdmitPercent(int admitPercent) {
        this.admitPercent = admitPercent;
    }

    /** Sets the stages that the response reports. For a batch, they are those of the last payment to end. */
    void setServerTiming(String serverTiming) {
        this.serverTiming = serverTiming;
    }

    void sendJson(Object body) {
        sendBytes(200, "application/json", encodeJson(body));
    }

    /** Once a stream has started, closes the connection instead, so that the client sees an incomplete transfer. */
    void sendError(ApiError error) {
        if (isStreaming) {
            connection.close();
        } else {
            allowedMethods = error.allowedMethods();
            sendBytes(error.status(), "application/json", encodeJson(error.toJson()));
        }
    }

    void sendBytes(int status, String contentType, byte[] body) {
        if (isRead && status == HttpResponseStatus.OK.code() && !checkKey()) {
            return;
        }
        var response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(response, body.length);
        setHeaders(response, contentType);
        writeMessage(
                response,
                status == HttpResponseStatus.SERVICE_UNAVAILABLE.code() && keepsAlive
                        ? connection::finishRefusedExchange
                        : this::finishResponse);
    }

    void startStream(String contentType) {
        isStreaming = true;
        NettyChannels.limitUnsentBytes(channel, MAX_UNSENT_STREAM_BYTES);
        var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        // HTTP/1.0 has no chunks, so the end of the connection ends the body.
        boolean isChunked = requestVersion.minorVersion() > 0;
        keepsAlive &= isChunked;
        HttpUtil.setTransferEncodingChunked(response, isChunked);
        setHeaders(response, contentType);
        writeMessage(response, isHead ? this::endStream : () -> {});
    }

    /** Runs {@code onWritten} in a later task, once the socket has taken the chunk. It never runs after a failure or a revocation, or for HEAD. */
    void sendChunk(byte[] chunk, Runnable onWritten) {
        if (!isHead && checkKey()) {
            writeMessage(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)), onWritten);
        }
    }

    void endStream() {
        writeMessage(LastHttpContent.EMPTY_LAST_CONTENT, this::finishResponse);
    }

    /** Runs {@code listener} once, when the response is complete or the connection has closed. */
    void addEndListener(Runnable listener) {
        connection.addEndListener(listener);
    }

    static byte[] encodeJson(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void setHeaders(HttpResponse response, String contentType) {
        response.headers()
                .set(HttpHeaderNames.DATE, formatDate(connection.getWallMillis() / 1000))
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(REQUEST_ID_HEADER, PaymentOrigin.formatRequestId(getConnectionId(), arrivalNanos));
        if (serverTiming != null) {
            response.headers().set(SERVER_TIMING_HEADER, serverTiming);
        }
        if (response.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        if (allowedMethods != null) {
            response.headers().set(HttpHeaderNames.ALLOW, allowedMethods);
        }
        if (admitPercent < AdvisedOutcomes.ADMIT_ALL) {
            response.headers().setInt(ADMIT_PERCENT_HEADER, admitPercent);
            if (response.status().code() >= 500) {
                response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
            }
        }
        HttpUtil.setKeepAlive(response.headers(), keepsAlive ? requestVersion : HttpVersion.HTTP_1_1, keepsAlive);
        connection.countResponse(response.status().code());
    }

    private static AsciiString formatDate(long epochSecond) {
        DateHeader header = dateHeader;
        if (header.epochSecond() != epochSecond) {
            header = new DateHeader(
                    epochSecond, AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(epochSecond)))));
            dateHeader = header;
        }
        return header.value();
    }

    private void finishResponse() {
        connection.finishExchange(keepsAlive);
    }

    private void writeMessage(HttpObject message, Runnable onWritten) {
        int chunkCount = isStreaming ? 1 : 0;
        connection.addPendingChunks(chunkCount);
        var _ = channel.writeAndFlush(message)
                .addListener(write -> connection.handleWrite(write.isSuccess(), () -> {
                    connection.addPendingChunks(-chunkCount);
                    onWritten.run();
                }));
    }
}

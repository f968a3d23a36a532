package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.transport.RpcNetwork;

/**
 * The client side of a connection. Requests wait in a bounded queue until the socket is writable, so one that times out
 * behind a slow server is never sent.
 */
final class ClientConnection extends FramedConnection {
    private static final long MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_PENDING_CALLS = 65_536;
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

    /** After a call times out, the server must send something within this time or the connection is replaced. */
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(4);

    private final Endpoint endpoint;
    private final NetworkId networkId;
    private final TlsContexts tlsContexts;
    private final Consumer<ClientConnection> onClosed;
    private final IntObjectMap<Consumer<CallResult<byte[]>>> callbacks = new IntObjectHashMap<>();
    private final SequencedMap<Integer, EncodedRequest<?>> queuedRequests = new LinkedHashMap<>();
    private long queuedBytes;
    private int lastCallId;
    private long inputCount;
    private boolean isEstablished;
    private boolean isPinging;
    private @Nullable CallResult<byte[]> closeFailure;

    ClientConnection(
            EventLoop eventLoop,
            Channel channel,
            Endpoint endpoint,
            NetworkId networkId,
            TlsContexts tlsContexts,
            Consumer<ClientConnection> onClosed) {
        super(eventLoop, channel);
        this.endpoint = endpoint;
        this.networkId = networkId;
        this.tlsContexts = tlsContexts;
        this.onClosed = onClosed;
    }

    Cancellable send(EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply) {
        CallResult<byte[]> failure = closeFailure;
        if (queuedBytes + request.body().length > MAX_QUEUED_BYTES || callbacks.size() >= MAX_PENDING_CALLS) {
            failure = new CallResult.Failure<>(ErrorCode.OVERLOADED, endpoint + ": the send queue is full");
        }
        if (failure != null) {
            deliverLater(onReply, failure);
            return Cancellable.NONE;
        }
        lastCallId = lastCallId == Integer.MAX_VALUE ? 1 : lastCallId + 1;
        int callId = lastCallId;
        callbacks.put(callId, onReply);
        queuedRequests.put(callId, request);
        queuedBytes += request.body().length;
        writeQueuedRequests();
        return () -> abandonCall(callId);
    }

    boolean isIdle() {
        return callbacks.isEmpty();
    }

    /** Lets the pending calls finish or time out first. The caller must send no more. */
    void closeWhenIdle() {
        if (isIdle()) {
            closeConnection("closed by the client");
        } else {
            eventLoop.schedule(IDLE_POLL_INTERVAL, this::closeWhenIdle);
        }
    }

    boolean isEstablished() {
        return isEstablished;
    }

    private void writeQueuedRequests() {
        while (isEstablished && channel.isWritable() && !queuedRequests.isEmpty()) {
            Map.Entry<Integer, EncodedRequest<?>> entry = queuedRequests.pollFirstEntry();
            EncodedRequest<?> request = entry.getValue();
            queuedBytes -= request.body().length;
            writeFrame(FrameHeader.REQUEST, request.method().id(), entry.getKey(), request.body());
        }
    }

    private void abandonCall(int callId) {
        callbacks.remove(callId);
        EncodedRequest<?> request = queuedRequests.remove(callId);
        if (request != null) {
            queuedBytes -= request.body().length;
        }
        if (isEstablished && !isPinging) {
            pingServer();
        }
    }

    /** A server that lost power sends no reset, and TCP's own retransmission backoff would take minutes to notice. */
    private void pingServer() {
        isPinging = true;
        long inputCountAtPing = inputCount;
        writeFrame(FrameHeader.PING, 0, FrameHeader.CONNECTION_CALL_ID, EMPTY_BODY);
        eventLoop.schedule(PING_TIMEOUT, () -> {
            isPinging = false;
            if (inputCount == inputCountAtPing) {
                closeConnection("no answer to a ping within " + PING_TIMEOUT.toMillis() + " ms");
            }
        });
    }

    @Override
    void handleHandshake(SSLSession session) {
        if (tlsContexts.isRevoked(endpoint.organization(), session)) {
            closeConnection("the server's certificate is revoked");
            return;
        }
        isEstablished = true;
        writeQueuedRequests();
    }

    @Override
    void handleWritabilityChange() {
        writeQueuedRequests();
    }

    @Override
    void handleInput() {
        inputCount++;
    }

    @Override
    void handleClose(String reason) {
        if (closeFailure != null) {
            return;
        }
        CallResult.Failure<byte[]> failure = new CallResult.Failure<>(ErrorCode.UNAVAILABLE, endpoint + ": " + reason);
        closeFailure = failure;
        List<Consumer<CallResult<byte[]>>> pendingCallbacks = new ArrayList<>(callbacks.values());
        callbacks.clear();
        queuedRequests.clear();
        queuedBytes = 0;
        onClosed.accept(this);
        pendingCallbacks.forEach(callback -> deliverLater(callback, failure));
    }

    @Override
    public boolean acceptFrame(FrameHeader header) {
        if (header.kind() == FrameHeader.ERROR && header.callId() == FrameHeader.CONNECTION_CALL_ID) {
            return true;
        }
        return (header.kind() == FrameHeader.RESPONSE || header.kind() == FrameHeader.ERROR)
                && callbacks.containsKey(header.callId());
    }

    @Override
    public void handleOversizedFrame(FrameHeader header) {
        closeConnection(RpcNetwork.describeOversized("the server's frame", header.bodyBytes()));
    }

    @Override
    public void handleFrame(FrameHeader header, byte[] body) {
        CallResult<byte[]> reply =
                header.kind() == FrameHeader.RESPONSE ? new CallResult.Success<>(body) : decodeError(body);
        Consumer<CallResult<byte[]>> callback = callbacks.remove(header.callId());
        if (callback != null) {
            eventLoop.runTask(() -> callback.accept(reply));
        } else if (header.callId() == FrameHeader.CONNECTION_CALL_ID && reply instanceof CallResult.Failure<?> error) {
            closeConnection("the server closed the connection with " + error.code() + ": " + error.message());
        }
    }

    @Override
    public void handleStreamError(ErrorCode code, String message) {
        closeConnection("invalid input from the server: " + message);
    }

    private CallResult<byte[]> decodeError(byte[] body) {
        try {
            return FrameHeader.ERROR_CODEC.decode(networkId, body);
        } catch (DecodeException exception) {
            return new CallResult.Failure<>(ErrorCode.MALFORMED, "invalid error frame: " + exception.getMessage());
        }
    }

    private void deliverLater(Consumer<CallResult<byte[]>> callback, CallResult<byte[]> failure) {
        eventLoop.execute(() -> callback.accept(failure));
    }
}

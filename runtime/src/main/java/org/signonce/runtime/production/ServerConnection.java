package org.signonce.runtime.production;

import io.netty.channel.Channel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.transport.RpcNetwork;
import org.signonce.runtime.transport.Transport.ReplyChannel;

/**
 * The server side of a connection. It decrypts and decodes requests on the channel's thread, and runs their handlers on
 * the event loop. It stops reading requests while the client does not read replies.
 */
final class ServerConnection extends FramedConnection {
    private static final Duration FRAME_TIMEOUT = Duration.ofSeconds(30);
    private static final long MAX_UNSENT_BYTES = 64 << 20;

    /** Closing a socket with unread input resets it, which could discard the error before the client reads it. */
    private static final Duration ERROR_LINGER = Duration.ofMillis(500);

    private record Session(Caller caller, RequestBudget.Account account) {}

    private final RpcServer server;
    private @Nullable Session session;
    private boolean isFrameTimerRunning;
    private @Nullable ClientCertificate certificate;

    ServerConnection(EventLoop eventLoop, Channel channel, RpcServer server) {
        super(eventLoop, channel);
        this.server = server;
    }

    @Override
    void handleHandshake(SSLSession tlsSession) {
        X509Certificate presented = TlsContexts.findPeerCertificate(tlsSession);
        certificate = presented == null
                ? null
                : new ClientCertificate(server.getTlsContexts(), presented, InstantSource.system());
        Caller caller = server.identifyCaller(channel, certificate);
        RequestBudget.Account account =
                server.getQuotas().openAccount(caller, () -> runOnChannelThread(this::handleEviction));
        session = new Session(caller, account);
        channel.closeFuture().addListener(_ -> server.getQuotas().closeAccount(caller, account));
        if (!caller.isAnonymous()) {
            server.movePeerConnection(this, caller);
        }
    }

    private void handleEviction() {
        decoder.discardInput();
        handleStreamError(
                ErrorCode.OVERLOADED,
                "the server has too many connections or unanswered requests, and this one was idle longest or held the most");
    }

    @Override
    void handleClose(String reason) {}

    @Override
    void handleWritabilityChange() {
        channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    void handleInput() {
        if (session != null) {
            session.account().recordInput();
        }
        if (!isFrameTimerRunning) {
            watchPartialFrame();
        }
    }

    /** Closes a connection that holds a request's buffer without ever completing the frame. */
    private void watchPartialFrame() {
        long frameIndex = decoder.getPartialFrameIndex();
        isFrameTimerRunning = frameIndex >= 0 && channel.isActive();
        if (isFrameTimerRunning) {
            scheduleOnChannelThread(FRAME_TIMEOUT, () -> {
                if (decoder.getPartialFrameIndex() == frameIndex) {
                    handleStreamError(ErrorCode.TIMEOUT, "a frame was incomplete after " + FRAME_TIMEOUT);
                } else {
                    watchPartialFrame();
                }
            });
        }
    }

    @Override
    public boolean acceptFrame(FrameHeader header) {
        if (certificate != null && certificate.hasTrustChanged()) {
            closeConnection("the client's certificate has become valid or invalid, which takes a new handshake");
        } else if (header.kind() == FrameHeader.PING) {
            writeFrame(FrameHeader.PONG, 0, header.callId(), EMPTY_BODY);
        } else if (header.kind() != FrameHeader.REQUEST || header.callId() == FrameHeader.CONNECTION_CALL_ID) {
            rejectFrame(header.callId(), ErrorCode.MALFORMED, "expected a ping, or a request with a nonzero call ID");
        } else if (session != null && session.account().tryReserve(header.bodyBytes())) {
            return true;
        } else {
            rejectFrame(header.callId(), ErrorCode.OVERLOADED, "this connection has too many unanswered requests");
        }
        return false;
    }

    @Override
    public void handleOversizedFrame(FrameHeader header) {
        rejectFrame(
                header.callId(), ErrorCode.TOO_LARGE, RpcNetwork.describeOversized("frame body", header.bodyBytes()));
    }

    @Override
    public void handleFrame(FrameHeader header, byte[] body) {
        Session current = session;
        if (current == null) {
            throw new IllegalStateException("a frame was accepted before the handshake");
        }
        long arrivalNanos = NettyChannels.readArrivalNanos(channel);
        ReplyChannel replyChannel = new ReplyChannel() {
            @Override
            public void send(CallResult<byte[]> reply) {
                runOnChannelThread(() -> {
                    current.account().free(header.bodyBytes());
                    writeReply(header.callId(), reply);
                });
            }

            @Override
            public long getArrivalNanos() {
                return arrivalNanos;
            }

            @Override
            public boolean isOpen() {
                return channel.isActive();
            }
        };
        eventLoop.runTask(() -> {
            Runnable handler =
                    server.getNetwork().decodeRequest(current.caller(), header.methodId(), body, replyChannel);
            if (eventLoop.isCurrentThread()) {
                handler.run();
            } else if (current.caller().isAnonymous()) {
                eventLoop.executeRequest(handler);
            } else {
                eventLoop.execute(handler);
            }
        });
    }

    @Override
    public void handleStreamError(ErrorCode code, String message) {
        rejectFrame(FrameHeader.CONNECTION_CALL_ID, code, message);
        scheduleOnChannelThread(ERROR_LINGER, () -> closeConnection(message));
    }

    private void rejectFrame(int callId, ErrorCode code, String message) {
        server.getNetwork().countError(code);
        writeReply(callId, new CallResult.Failure<>(code, message));
    }

    private void writeReply(int callId, CallResult<byte[]> reply) {
        if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            closeConnection("the client does not read its replies");
            return;
        }
        switch (reply) {
            case CallResult.Success<byte[]> success -> writeFrame(FrameHeader.RESPONSE, 0, callId, success.value());
            case CallResult.Failure<byte[]> failure ->
                writeFrame(FrameHeader.ERROR, 0, callId, FrameHeader.ERROR_CODEC.encode(failure));
        }
    }

    private void runOnChannelThread(Runnable task) {
        if (channel.eventLoop().inEventLoop()) {
            task.run();
        } else {
            // The channel may move to another thread meanwhile.
            channel.eventLoop().execute(() -> runOnChannelThread(task));
        }
    }

    private void scheduleOnChannelThread(Duration delay, Runnable task) {
        var _ = channel.eventLoop().schedule(() -> eventLoop.runTask(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }
}

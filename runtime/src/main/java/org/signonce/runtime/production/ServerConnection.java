package org.signonce.runtime.production;

import com.sun.management.ThreadMXBean;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Objects;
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

    /** Leaves the replies that a client does not read in this process, where they count against its share. */
    private static final long MAX_KERNEL_UNSENT_BYTES = 256 << 10;
    /** The decoded form of a smaller request fits {@link RequestBudget#REQUEST_OVERHEAD_BYTES}, or nearly. */
    private static final int MIN_MEASURED_BODY_BYTES = 64;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private static final String TIME_SHARE_MESSAGE =
            "this organization's requests have used their share of the server's time";

    private record Session(
            Caller caller,
            RequestBudget.Account account,
            @Nullable TimeShare timeShare) {
        boolean isTimeExhausted() {
            return timeShare != null && timeShare.isExhausted(System.nanoTime());
        }

        boolean isTimeOverdrawn() {
            return timeShare != null && timeShare.isOverdrawn(System.nanoTime());
        }

        void runStep(Runnable step) {
            if (timeShare == null) {
                step.run();
            } else {
                long startNanos = THREADS.getCurrentThreadCpuTime();
                step.run();
                timeShare.recordStep(THREADS.getCurrentThreadCpuTime() - startNanos, System.nanoTime());
            }
        }
    }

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
        session = new Session(caller, account, server.findTimeShare(caller));
        // The requests that still wait for the event loop stay on the account.
        channel.closeFuture()
                .addListener(_ -> dispatchTask(() -> server.getQuotas().closeAccount(caller, account)));
        if (caller.isAnonymous() || getSession().timeShare() != null) {
            NettyChannels.limitUnsentBytes(channel, MAX_KERNEL_UNSENT_BYTES);
        }
        if (!caller.isAnonymous()) {
            server.movePeerConnection(this, caller);
        }
    }

    private void handleEviction() {
        if (!freeBuffers()) {
            handleStreamError(
                    ErrorCode.OVERLOADED,
                    "the server has too many connections or requests, and this one was idle longest or took the most");
        }
    }

    @Override
    void handleClose(String reason) {}

    @Override
    void handleWritabilityChange() {
        channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    void handleInput(ByteBuf input) {
        Session current = getSession();
        current.account().recordInput();
        if (current.isTimeOverdrawn() && !current.account().isClosed()) {
            current.account().evict();
        }
        current.runStep(() -> decoder.decode(input));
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
            getSession().account().charge(getFrameCost(EMPTY_BODY));
            writeFrame(getSession().account(), FrameHeader.PONG, 0, header.callId(), EMPTY_BODY);
        } else if (header.kind() != FrameHeader.REQUEST || header.callId() == FrameHeader.CONNECTION_CALL_ID) {
            rejectFrame(header.callId(), ErrorCode.MALFORMED, "expected a ping, or a request with a nonzero call ID");
        } else if (getSession().isTimeExhausted()) {
            rejectFrame(header.callId(), ErrorCode.OVERLOADED, TIME_SHARE_MESSAGE);
        } else if (getSession().account().tryReserve(header.bodyBytes())) {
            return true;
        } else {
            rejectFrame(
                    header.callId(),
                    ErrorCode.OVERLOADED,
                    "this connection has too many unanswered requests or unread replies");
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
        Session current = getSession();
        var request = new PendingRequest(current.account(), header, NettyChannels.readArrivalNanos(channel));
        eventLoop.runTask(() -> {
            boolean isMeasured = body.length >= MIN_MEASURED_BODY_BYTES;
            long startBytes = isMeasured ? THREADS.getCurrentThreadAllocatedBytes() : 0;
            Runnable handler = server.getNetwork().decodeRequest(current.caller(), header.methodId(), body, request);
            if (isMeasured) {
                request.chargeDecodedBytes(THREADS.getCurrentThreadAllocatedBytes() - startBytes);
            }
            dispatchTask(() -> {
                if (current.account().isClosed()) {
                    return;
                }
                if (current.isTimeExhausted()) {
                    server.getNetwork().countError(ErrorCode.OVERLOADED);
                    request.send(new CallResult.Failure<>(ErrorCode.OVERLOADED, TIME_SHARE_MESSAGE));
                } else {
                    current.runStep(handler);
                }
            });
        });
    }

    /** Runs the tasks of this connection on the event loop, in order. Those of an untrusted caller wait for its turn. */
    private void dispatchTask(Runnable task) {
        Session current = getSession();
        if (current.caller().isAnonymous() || current.timeShare() != null) {
            eventLoop.executeRequest(current.caller(), task);
        } else if (eventLoop.isCurrentThread()) {
            task.run();
        } else {
            eventLoop.execute(task);
        }
    }

    /** A request that counts against its connection's account until it is answered, as its reply then does until it is sent. */
    private final class PendingRequest implements ReplyChannel {
        private final RequestBudget.Account account;
        private final FrameHeader header;
        private final long arrivalNanos;
        private long expansionBytes;

        PendingRequest(RequestBudget.Account account, FrameHeader header, long arrivalNanos) {
            this.account = account;
            this.header = header;
            this.arrivalNanos = arrivalNanos;
        }

        /** What the decoder has allocated bounds what the decoded request retains, whatever its method. */
        void chargeDecodedBytes(long allocatedBytes) {
            expansionBytes = Math.max(0, allocatedBytes - header.bodyBytes() - RequestBudget.REQUEST_OVERHEAD_BYTES);
            if (expansionBytes > 0) {
                account.charge(expansionBytes);
            }
        }

        @Override
        public void send(CallResult<byte[]> reply) {
            byte[] body = encodeReply(reply);
            account.free(header.bodyBytes(), getFrameCost(body) - expansionBytes);
            if (!account.isClosed()) {
                runOnChannelThread(() -> writeReply(header.callId(), reply, body));
            }
        }

        @Override
        public long getArrivalNanos() {
            return arrivalNanos;
        }

        @Override
        public boolean isOpen() {
            return channel.isActive();
        }
    }

    @Override
    public void handleStreamError(ErrorCode code, String message) {
        rejectFrame(FrameHeader.CONNECTION_CALL_ID, code, message);
        scheduleOnChannelThread(ERROR_LINGER, () -> closeConnection(message));
    }

    private void rejectFrame(int callId, ErrorCode code, String message) {
        server.getNetwork().countError(code);
        CallResult<byte[]> reply = new CallResult.Failure<>(code, message);
        byte[] body = encodeReply(reply);
        getSession().account().charge(getFrameCost(body));
        writeReply(callId, reply, body);
    }

    private static byte[] encodeReply(CallResult<byte[]> reply) {
        return switch (reply) {
            case CallResult.Success<byte[]> success -> success.value();
            case CallResult.Failure<byte[]> failure -> FrameHeader.ERROR_CODEC.encode(failure);
        };
    }

    private void writeReply(int callId, CallResult<byte[]> reply, byte[] body) {
        RequestBudget.Account account = getSession().account();
        if (channel.isActive() && channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            var _ = freeBuffers();
        } else if (!account.isClosed() || callId == FrameHeader.CONNECTION_CALL_ID) {
            int kind = reply instanceof CallResult.Success<?> ? FrameHeader.RESPONSE : FrameHeader.ERROR;
            writeFrame(account, kind, 0, callId, body);
        }
    }

    private Session getSession() {
        return Objects.requireNonNull(session, "input arrived before the handshake");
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

package org.signonce.runtime.production;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.Objects;
import javax.net.ssl.SSLSession;

/** One TLS connection that carries frames. Writes made in one event loop iteration share one flush. */
abstract class FramedConnection extends ChannelInboundHandlerAdapter implements FrameDecoder.Listener {
    static final byte[] EMPTY_BODY = new byte[0];

    private static final long HANDSHAKE_TIMEOUT_MILLIS = 20_000;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final int MAX_READ_BYTES = 128 << 10;

    /** Bounds the input that one connection supplies before the event loop serves the others. */
    private static final int MAX_READS_PER_ITERATION = 4;

    final EventLoop eventLoop;
    final Channel channel;
    final FrameDecoder decoder = new FrameDecoder(this);
    private boolean isFlushQueued;
    private int unsentFrameCount;

    FramedConnection(EventLoop eventLoop, Channel channel) {
        this.eventLoop = eventLoop;
        this.channel = channel;
    }

    /** Called once, before any frame, if the handshake succeeds. */
    abstract void handleHandshake(SSLSession session);

    /** Called when the connection ends, possibly more than once. */
    abstract void handleClose(String reason);

    abstract void handleWritabilityChange();

    /** Called for each buffer of input, which it must pass to {@link #decoder}. */
    abstract void handleInput(ByteBuf input);

    final void initializeChannel(SslContext tlsContext) {
        channel.config().setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setWriteBufferWaterMark(WATER_MARK);
        channel.config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 16 << 10, MAX_READ_BYTES)
                        .maxMessagesPerRead(MAX_READS_PER_ITERATION));
        SslHandler tlsHandler = tlsContext.newHandler(channel.alloc());
        tlsHandler.setHandshakeTimeoutMillis(HANDSHAKE_TIMEOUT_MILLIS);
        channel.pipeline().addLast(tlsHandler, this);
    }

    static long getFrameCost(byte[] body) {
        return (long) body.length + RequestBudget.REQUEST_OVERHEAD_BYTES;
    }

    /** The caller has charged {@link #getFrameCost} to {@code account}, which gets it back when the kernel has the frame. */
    final void writeFrame(RequestBudget.Account account, int kind, int methodId, int callId, byte[] body) {
        long cost = getFrameCost(body);
        if (eventLoop.isStopped() || !channel.isActive()) {
            account.charge(-cost);
            return;
        }
        FrameHeader header = new FrameHeader(FrameHeader.VERSION, kind, methodId, callId, body.length);
        ByteBuf frame = header.writeTo(channel.alloc().directBuffer(FrameHeader.BYTES + body.length));
        unsentFrameCount++;
        channel.write(frame.writeBytes(body)).addListener(result -> {
            unsentFrameCount--;
            account.charge(-cost);
            if (!result.isSuccess()) {
                closeConnection(result.cause().toString());
            }
        });
        if (!isFlushQueued) {
            isFlushQueued = true;
            channel.eventLoop().execute(() -> {
                isFlushQueued = false;
                channel.flush();
            });
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when or whether the socket closes cleanly.
    final void closeConnection(String reason) {
        handleClose(reason);
        channel.close();
    }

    /** Frees the input, and closes the socket if that is the only way to free the output. Returns whether it has done so. */
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on when or whether the socket closes cleanly.
    final boolean freeBuffers() {
        decoder.discardInput();
        if (unsentFrameCount == 0 || !channel.isActive()) {
            return false;
        }
        // This skips the TLS closure alert, which would wait behind the frames.
        channel.pipeline().context(SslHandler.class).close();
        return true;
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            handleInput(input);
        } finally {
            input.release();
        }
    }

    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (handshake.isSuccess()) {
                handleHandshake(
                        context.pipeline().get(SslHandler.class).engine().getSession());
            } else {
                // OpenSSL's own message is the same for every rejected certificate.
                Throwable cause = Objects.requireNonNullElse(handshake.cause().getCause(), handshake.cause());
                closeConnection("TLS handshake failed: " + cause);
            }
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        handleWritabilityChange();
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) {
        handleClose("connection closed");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeConnection(cause.toString());
    }
}

package org.signonce.runtime.production;

import io.netty.buffer.ByteBuf;
import java.net.InetAddress;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.transport.RpcNetwork;

/** One outgoing socket. It reports to its {@link Connector} until a {@link ClientConnection} adopts it. */
final class ClientSocket extends FramedConnection {
    /** A smaller response takes less than the buffers of its socket. */
    private static final int MIN_CHARGED_BODY_BYTES = 4 << 10;

    final InetAddress address;
    private final BiConsumer<ClientSocket, SSLSession> onHandshake;
    private final BiConsumer<ClientSocket, String> onConnectFailure;
    private final long createdNanos = System.nanoTime();
    private @Nullable ClientConnection connection;
    private RequestBudget.@Nullable Account account;
    /** The requests and pings that the server has yet to answer. */
    private long unansweredFrameCount;

    private boolean isClosed;

    ClientSocket(
            EventLoop eventLoop,
            InetAddress address,
            BiConsumer<ClientSocket, SSLSession> onHandshake,
            BiConsumer<ClientSocket, String> onConnectFailure) {
        super(eventLoop, NettyChannels.createClientChannel());
        this.address = address;
        this.onHandshake = onHandshake;
        this.onConnectFailure = onConnectFailure;
    }

    void setConnection(ClientConnection owner, Function<Runnable, RequestBudget.Account> accountFactory) {
        connection = owner;
        RequestBudget.Account opened = accountFactory.apply(() -> {
            if (eventLoop.isCurrentThread()) {
                handleEviction();
            } else {
                eventLoop.execute(this::handleEviction);
            }
        });
        account = opened;
        channel.closeFuture().addListener(_ -> opened.close());
    }

    private void handleEviction() {
        if (connection != null) {
            connection.closeConnection(
                    "this organization's partial responses and unread requests take too much memory");
        }
        var _ = freeBuffers();
    }

    void writeRequest(int methodId, int callId, byte[] body) {
        writeChargedFrame(FrameHeader.REQUEST, methodId, callId, body);
    }

    private void writeChargedFrame(int kind, int methodId, int callId, byte[] body) {
        unansweredFrameCount++;
        getAccount().charge(getFrameCost(body));
        writeFrame(getAccount(), kind, methodId, callId, body);
    }

    private RequestBudget.Account getAccount() {
        return Objects.requireNonNull(account, "no connection has adopted the socket");
    }

    long getAgeNanos() {
        return System.nanoTime() - createdNanos;
    }

    void writePing() {
        writeChargedFrame(FrameHeader.PING, 0, FrameHeader.CONNECTION_CALL_ID, EMPTY_BODY);
    }

    /** Closes the socket without reporting that or any later event. */
    void discard() {
        isClosed = true;
        connection = null;
        decoder.discardInput();
        closeConnection("discarded");
    }

    @Override
    void handleHandshake(SSLSession session) {
        if (!isClosed) {
            onHandshake.accept(this, session);
        }
    }

    @Override
    void handleClose(String reason) {
        if (isClosed) {
            return;
        }
        isClosed = true;
        ClientConnection owner = connection;
        connection = null;
        if (owner == null) {
            onConnectFailure.accept(this, reason);
        } else {
            owner.handleSocketLoss(this, reason);
        }
    }

    @Override
    void handleWritabilityChange() {
        if (connection != null) {
            connection.writeQueuedRequests();
        }
    }

    @Override
    void handleInput(ByteBuf input) {
        decoder.decode(input);
        if (connection != null) {
            connection.handleInput();
        }
    }

    @Override
    public boolean acceptFrame(FrameHeader header) {
        if (connection == null) {
            return false;
        }
        boolean isError = header.kind() == FrameHeader.ERROR;
        if (isError && header.bodyBytes() > FrameHeader.MAX_ERROR_BODY_BYTES) {
            handleStreamError(ErrorCode.TOO_LARGE, "an error frame has %d bytes".formatted(header.bodyBytes()));
            return false;
        }
        // One further frame may say why the server closes the connection.
        if (--unansweredFrameCount < (isError ? -1 : 0)) {
            handleStreamError(ErrorCode.MALFORMED, "a frame answers no request");
            return false;
        }
        if (!connection.acceptFrame(header)) {
            return false;
        }
        if (header.bodyBytes() >= MIN_CHARGED_BODY_BYTES) {
            getAccount().charge(header.bodyBytes());
        }
        return !getAccount().isClosed();
    }

    @Override
    public void handleFrame(FrameHeader header, byte[] body) {
        if (body.length >= MIN_CHARGED_BODY_BYTES) {
            getAccount().charge(-body.length);
        }
        if (connection != null) {
            connection.handleFrame(header, body);
        }
    }

    @Override
    public void handleOversizedFrame(FrameHeader header) {
        if (connection != null) {
            connection.closeConnection(RpcNetwork.describeOversized("the server's frame", header.bodyBytes()));
        }
    }

    @Override
    public void handleStreamError(ErrorCode code, String message) {
        if (connection != null) {
            connection.closeConnection("invalid input from the server: " + message);
        }
    }
}

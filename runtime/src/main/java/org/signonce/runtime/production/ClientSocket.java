package org.signonce.runtime.production;

import java.net.InetAddress;
import java.util.function.BiConsumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.transport.RpcNetwork;

/** One outgoing socket. It reports to its {@link Connector} until a {@link ClientConnection} adopts it. */
final class ClientSocket extends FramedConnection {
    final InetAddress address;
    private final BiConsumer<ClientSocket, SSLSession> onHandshake;
    private final BiConsumer<ClientSocket, String> onConnectFailure;
    private final long createdNanos = System.nanoTime();
    private @Nullable ClientConnection connection;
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

    void setConnection(ClientConnection owner) {
        connection = owner;
    }

    long getAgeNanos() {
        return System.nanoTime() - createdNanos;
    }

    void writePing() {
        writeFrame(FrameHeader.PING, 0, FrameHeader.CONNECTION_CALL_ID, EMPTY_BODY);
    }

    /** Closes the socket without reporting that or any later event. */
    void discard() {
        isClosed = true;
        connection = null;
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
    void handleInput() {
        if (connection != null) {
            connection.handleInput();
        }
    }

    @Override
    public boolean acceptFrame(FrameHeader header) {
        return connection != null && connection.acceptFrame(header);
    }

    @Override
    public void handleFrame(FrameHeader header, byte[] body) {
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

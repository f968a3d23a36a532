package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.transport.RpcNetwork;

/** Accepts connections and holds the state that they share. */
final class RpcServer {
    private static final int MAX_PENDING_HANDSHAKES = 4096;
    private static final long MAX_BUDGET_BYTES = 256 << 20;

    private final EventLoop eventLoop;
    private final TlsContexts tlsContexts;
    private final RpcNetwork network;
    private final ClientQuotas quotas;
    private final SequencedSet<ServerConnection> pendingHandshakes = new LinkedHashSet<>();
    private int connectionCount;
    private long nextConnectionId;

    RpcServer(EventLoop eventLoop, TlsContexts tlsContexts, RpcNetwork network, @Nullable String organization) {
        this.eventLoop = eventLoop;
        this.tlsContexts = tlsContexts;
        this.network = network;
        this.quotas = new ClientQuotas(
                organization, Math.min(MAX_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    ChannelFuture bind(InetSocketAddress address) throws SSLException {
        SslContext tlsContext = tlsContexts.createServerContext();
        return NettyChannels.bindServer(
                eventLoop.getGroup(), address, channel -> acceptConnection(channel, tlsContext));
    }

    private void acceptConnection(Channel channel, SslContext tlsContext) {
        ServerConnection connection = new ServerConnection(eventLoop, channel, this);
        // Dropping the oldest, not the newest, keeps idle sockets from locking out clients that finish their handshake.
        if (pendingHandshakes.size() >= MAX_PENDING_HANDSHAKES) {
            pendingHandshakes.removeFirst().closeConnection("too many unfinished handshakes");
        }
        pendingHandshakes.add(connection);
        connectionCount++;
        channel.closeFuture().addListener(_ -> connectionCount--);
        connection.initializeChannel(tlsContext);
    }

    Caller identifyCaller(SSLSession session) {
        return tlsContexts.identifyCaller(session, nextConnectionId++);
    }

    /** Notes that the handshake of {@code connection} has succeeded or failed. */
    void finishHandshake(ServerConnection connection) {
        pendingHandshakes.remove(connection);
    }

    ClientQuotas getQuotas() {
        return quotas;
    }

    RpcNetwork getNetwork() {
        return network;
    }

    int getConnectionCount() {
        return connectionCount;
    }
}

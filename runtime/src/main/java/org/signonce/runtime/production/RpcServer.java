package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.transport.RpcNetwork;

/** Accepts connections and holds the state that they share. Thread-safe. */
final class RpcServer {

    private final EventLoop eventLoop;
    private final InboundConnections connections;
    private final @Nullable PeerThreads peerThreads;
    private final TlsContexts tlsContexts;
    private final RpcNetwork network;
    private final ClientQuotas quotas;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong nextConnectionId = new AtomicLong();

    RpcServer(
            EventLoop eventLoop,
            InboundConnections connections,
            @Nullable PeerThreads peerThreads,
            TlsContexts tlsContexts,
            RpcNetwork network,
            ClientQuotas quotas) {
        this.eventLoop = eventLoop;
        this.connections = connections;
        this.peerThreads = peerThreads;
        this.tlsContexts = tlsContexts;
        this.network = network;
        this.quotas = quotas;
    }

    ChannelFuture bind(InetSocketAddress address) throws SSLException {
        ServerTlsContext tlsContext = tlsContexts.createServerContext();
        return connections.bindServer(address, channel -> {
            connectionCount.incrementAndGet();
            channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
            new ServerConnection(eventLoop, channel, this).initializeChannel(tlsContext.getContext());
        });
    }

    /** Returns the caller of a completed handshake. Anonymous connections cannot displace one with a certificate. */
    Caller identifyCaller(Channel channel, @Nullable ClientCertificate certificate) {
        long connectionId = nextConnectionId.getAndIncrement();
        Caller caller = certificate == null
                ? new Caller(null, null, connectionId, NettyChannels.getAddressPrefix(channel))
                : certificate.createCaller(connectionId, NettyChannels.getAddressPrefix(channel));
        connections.markIdentified(channel, /* isEvictable= */ caller.isAnonymous());
        return caller;
    }

    /** Returns null for an anonymous caller, and for one whose honest load can fill this node. */
    @Nullable
    TimeShare findTimeShare(Caller caller) {
        AccessGuard guard = network.findGuard();
        return guard != null && guard.hasTimeShare(caller) ? quotas.getTimeShare(caller) : null;
    }

    /** Takes the connection of another node off the paced threads, where its requests would wait behind those of terminals. */
    void movePeerConnection(ServerConnection connection, Caller caller) {
        if (peerThreads != null || !eventLoop.isCurrentThread()) {
            ChannelMigration.migrateChannel(
                    connection.channel,
                    connection,
                    peerThreads == null ? eventLoop.getGroup() : peerThreads.selectInboundThread(caller));
        }
    }

    TlsContexts getTlsContexts() {
        return tlsContexts;
    }

    ClientQuotas getQuotas() {
        return quotas;
    }

    RpcNetwork getNetwork() {
        return network;
    }

    int getConnectionCount() {
        return connectionCount.get();
    }
}

package org.signonce.runtime.production;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicInteger;
/** Accepts connections and holds the state that they share. Thread-safe. */
final class RpcServer {
    private static final long MAX_BUDGET_BYTES = 256 << 20;

    private final EventLoop eventLoop;
    private final InboundConnections connections;
    private final TlsContexts tlsContexts;
    private final RpcNetwork network;
    private final ClientQuotas quotas;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private final AtomicLong nextConnectionId = new AtomicLong();

    RpcServer(EventLoop eventLoop, InboundConnections connections, TlsContexts tlsContexts, RpcNetwork network, @Nullable String organization) {
        this.eventLoop = eventLoop;
        this.connections = connections;
        this.tlsContexts = tlsContexts;
        this.network = network;
        this.quotas = new ClientQuotas(
                organization, Math.min(MAX_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    ChannelFuture bind(InetSocketAddress address) throws SSLException {
        SslContext tlsContext = tlsContexts.createServerContext();
        return connections.bindServer(address, channel -> {
            connectionCount.incrementAndGet();
            channel.closeFuture().addListener(_ -> connectionCount.decrementAndGet());
            new ServerConnection(eventLoop, channel, this).initializeChannel(tlsContext);
        });
    }

    /** Returns the caller of a completed handshake. Anonymous connections cannot displace one with a certificate. */
    Caller identifyCaller(Channel channel, SSLSession session) {
        Caller caller = tlsContexts.identifyCaller(session, nextConnectionId.getAndIncrement());
        if (!caller.isAnonymous()) {
            connections.protectChannel(channel);
        }
        return caller;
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

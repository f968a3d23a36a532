package org.signonce.runtime.production;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.RpcNetwork;

/** Accepts connections and holds the state that they share. */
final class RpcServer {
    private static final int MAX_CONNECTION_COUNT = 20_000;
    private static final long MAX_BUDGET_BYTES = 256 << 20;

    private final EventLoop eventLoop;
    private final TlsContexts tlsContexts;
    private final RpcNetwork network;
    private final @Nullable String organization;
    private final RequestBudget budget =
            new RequestBudget(Math.min(MAX_BUDGET_BYTES, Runtime.getRuntime().maxMemory() / 8));
    private int connectionCount;
    private long nextConnectionId;

    RpcServer(EventLoop eventLoop, TlsContexts tlsContexts, RpcNetwork network, @Nullable String organization) {
        this.eventLoop = eventLoop;
        this.tlsContexts = tlsContexts;
        this.network = network;
        this.organization = organization;
    }

    ChannelFuture bind(InetSocketAddress address) throws SSLException {
        SslContext tlsContext = tlsContexts.createServerContext();
        return new ServerBootstrap()
                .group(eventLoop.getGroup())
                .channelFactory(NettyChannels::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptConnection(channel, tlsContext);
                    }
                })
                .bind(address);
    }

    private void acceptConnection(Channel channel, SslContext tlsContext) {
        ServerConnection connection = new ServerConnection(eventLoop, channel, this);
        if (connectionCount >= MAX_CONNECTION_COUNT) {
            connection.closeConnection("too many connections");
            return;
        }
        connectionCount++;
        channel.closeFuture().addListener(_ -> connectionCount--);
        connection.initializeChannel(tlsContext);
    }

    Caller identifyCaller(SSLSession session) {
        return tlsContexts.identifyCaller(session, nextConnectionId++);
    }

    RequestBudget.Account openAccount(Caller caller) {
        return budget.openAccount(organization != null && organization.equals(caller.organization()));
    }

    RpcNetwork getNetwork() {
        return network;
    }

    int getConnectionCount() {
        return connectionCount;
    }
}

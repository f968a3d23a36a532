package org.signonce.runtime.production;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A TCP proxy on loopback that can treat its open connections as a NAT does that has lost their entries. */
final class NatProxy implements AutoCloseable {
    /** The kernel drops a packet with a lower time to live, without acknowledging it. */
    private static final IntegerUnixChannelOption IP_MINTTL = new IntegerUnixChannelOption("IP_MINTTL", 0, 21);

    private final EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NettyChannels.createIoHandlerFactory());
    private final List<Channel> clientChannels = new CopyOnWriteArrayList<>();
    private final Channel listener;
    private volatile int resetConnectionCount;

    NatProxy(int serverPort) {
        listener = new ServerBootstrap()
                .group(thread)
                .channelFactory(NettyChannels::createServerChannel)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel client) {
                        connectToServer(client, serverPort);
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
    }

    int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    int getAcceptedCount() {
        return clientChannels.size();
    }

    /** Drops all further packets from the clients of the open connections. */
    void forgetConnections() {
        clientChannels.stream()
                .filter(Channel::isOpen)
                .forEach(channel -> channel.config().setOption(IP_MINTTL, 255));
    }

    /** Answers the next packet of each open connection with a reset. */
    void resetConnectionsOnInput() {
        resetConnectionCount = clientChannels.size();
    }

    private void connectToServer(Channel client, int serverPort) {
        int connectionIndex = clientChannels.size();
        clientChannels.add(client);
        var connecting = new Bootstrap()
                .group(thread)
                .channelFactory(NettyChannels::createClientChannel)
                .handler(new Forwarder(client))
                .connect("127.0.0.1", serverPort);
        client.pipeline().addLast(new Forwarder(connecting.channel()) {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (connectionIndex < resetConnectionCount) {
                    ReferenceCountUtil.release(message);
                    client.config().setOption(ChannelOption.SO_LINGER, 0);
                    var _ = client.close();
                } else {
                    super.channelRead(context, message);
                }
            }
        });
        var _ = connecting.addListener(_ -> client.config().setAutoRead(true));
    }

    @Override
    public void close() {
        thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }

    private static class Forwarder extends ChannelInboundHandlerAdapter {
        private final Channel destination;

        Forwarder(Channel destination) {
            this.destination = destination;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            var _ = destination.writeAndFlush(message);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            var _ = context.close();
        }
    }
}

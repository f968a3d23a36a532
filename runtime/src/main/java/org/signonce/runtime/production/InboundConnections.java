package org.signonce.runtime.production;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Accepts the connections of all servers of one process, and keeps their number below the file descriptor limit, so that
 * disk operations and outgoing calls always get a descriptor. At the limit, a new connection replaces the oldest
 * unidentified one if those hold a quarter of the limit, and else the evictable one whose last input is oldest. Thread-safe.
 */
public final class InboundConnections {
    /** The descriptors left for files and outgoing connections: this many, or half of the limit if that is less. */
    private static final int RESERVED_DESCRIPTORS = 2048;

    /** Bounds the memory of TLS sessions where the descriptor limit does not. */
    private static final int MAX_CONNECTIONS = 65_536;

    /** An evicted connection keeps its descriptor until its thread closes it. */
    private static final int MAX_CLOSING_CONNECTIONS = 32;

    private final EventLoopGroup acceptThread;
    private final EventLoopGroup ioThreads;
    private final int maxCount;
    private final SequencedMap<Channel, Boolean> evictableChannels =
            new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final SequencedSet<Channel> unidentifiedChannels = new LinkedHashSet<>();
    private final InputRecorder inputRecorder = new InputRecorder();
    private int openCount;

    /**
     * Netty's epoll transport accepts one connection per poll. With many clients, {@code acceptThread} must therefore have no
     * other work, or they time out in the accept queue and refill it for ever.
     */
    InboundConnections(EventLoopGroup acceptThread, EventLoopGroup ioThreads, int maxCount) {
        this.acceptThread = acceptThread;
        this.ioThreads = ioThreads;
        this.maxCount = maxCount;
    }

    /** Returns the number of connections that the file descriptor limit of this process permits. */
    static int computeMaxCount() {
        long limit = ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
        return (int) Math.min(MAX_CONNECTIONS, limit - Math.min(RESERVED_DESCRIPTORS, limit / 2));
    }

    /** Listens on {@code address} and passes each accepted connection to {@code acceptor}, on that connection's thread. */
    public ChannelFuture bindServer(InetSocketAddress address, Consumer<Channel> acceptor) {
        return new ServerBootstrap()
                .group(acceptThread, ioThreads)
                .channelFactory(NettyChannels::createServerChannel)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        if (tryReserveDescriptor()) {
                            context.fireChannelRead(accepted);
                        } else {
                            // A channel that has no event loop yet cannot be closed in any other way.
                            ((Channel) accepted).unsafe().closeForcibly();
                        }
                    }
                })
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        trackChannel(channel);
                        acceptor.accept(channel);
                    }
                })
                .bind(address);
    }

    /** Notes that the client of {@code channel} is known. The caller bounds the channels that are not evictable. */
    public synchronized void markIdentified(Channel channel, boolean isEvictable) {
        if (unidentifiedChannels.remove(channel) && isEvictable) {
            evictableChannels.put(channel, true);
        }
    }

    private synchronized boolean tryReserveDescriptor() {
        if (openCount >= maxCount) {
            if ((evictableChannels.isEmpty() && unidentifiedChannels.isEmpty())
                    || openCount >= maxCount + MAX_CLOSING_CONNECTIONS) {
                return false;
            }
            Channel oldest = evictableChannels.isEmpty() || unidentifiedChannels.size() > maxCount / 4
                    ? unidentifiedChannels.removeFirst()
                    : evictableChannels.pollFirstEntry().getKey();
            // This skips the TLS closure alert, which a client that does not read could delay.
            oldest.eventLoop().execute(() -> oldest.unsafe().close(oldest.voidPromise()));
        }
        openCount++;
        return true;
    }

    private synchronized void trackChannel(Channel channel) {
        unidentifiedChannels.add(channel);
        channel.pipeline().addFirst(inputRecorder);
        channel.closeFuture().addListener(_ -> removeChannel(channel));
    }

    private synchronized void recordInput(Channel channel) {
        var _ = evictableChannels.get(channel);
    }

    private synchronized void removeChannel(Channel channel) {
        unidentifiedChannels.remove(channel);
        evictableChannels.remove(channel);
        openCount--;
    }

    @ChannelHandler.Sharable
    private final class InputRecorder extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            recordInput(context.channel());
            context.fireChannelRead(message);
        }
    }
}

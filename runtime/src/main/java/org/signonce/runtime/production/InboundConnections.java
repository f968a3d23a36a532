package org.signonce.runtime.production;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Accepts the connections of all servers of one process, and keeps their number below the file descriptor limit, so that
 * disk operations and outgoing calls always get a descriptor. At the limit, a new connection replaces the oldest
 * unidentified one if those hold a quarter of the limit, and else the one that {@link EvictionOrder} chooses. Thread-safe.
 *
 * <p>A handshake costs as much as dozens of requests, and a client whose request times out opens another connection. So each server starts
 * only {@link #MAX_STARTING_CONNECTIONS} at a time, and the others wait in the kernel, behind the requests of the established ones.
 */
public final class InboundConnections {
    /** The descriptors left for files and outgoing connections: this many, or half of the limit if that is less. */
    private static final int RESERVED_DESCRIPTORS = 2048;

    /** Bounds the memory of TLS sessions where the descriptor limit does not. The launcher lowers it to fit a memory limit. */
    private static final long MAX_CONNECTIONS =
            Math.min(65_536, Long.getLong("signonce.maxConnections", Long.MAX_VALUE));

    /** An evicted connection keeps its descriptor until its thread closes it. */
    private static final int MAX_CLOSING_CONNECTIONS = 32;

    private static final int MAX_STARTING_CONNECTIONS = 8;

    /** A connection counts as starting for this long on its thread's timer, which is late while the thread is behind. */
    private static final long START_MILLIS = 1;

    /** While the process is saturated, that time grows until a server's handshakes take this share of one thread. */
    private static final double SATURATED_TIME_SHARE = 0.25;

    /** However slow its handshakes are, a server makes 100 a second. */
    private static final long MAX_START_MILLIS = 80;

    private static final double HANDSHAKE_GAIN = 0.1;

    private static final long SATURATION_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final EventLoopGroup acceptThread;
    private final EventLoopGroup ioThreads;
    private final int maxCount;
    private final Map<Channel, Integer> startingCountsByServer = new LinkedHashMap<>();
    private final EvictionOrder<Channel> evictableChannels = new EvictionOrder<>();
    private final SequencedMap<Channel, InputRecorder> unidentifiedChannels = new LinkedHashMap<>();
    private int openCount;
    private double meanHandshakeMillis;
    private volatile long saturatedUntilNanos = System.nanoTime();

    /** The accepted connections that have not reached their thread yet. */
    private int untrackedCount;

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
                .handler(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void handlerAdded(ChannelHandlerContext context) {
                        addStartingCount(context.channel(), 0);
                    }

                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                        if (tryReserveDescriptor()) {
                            addStartingCount(context.channel(), 1);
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
                        startChannel(channel, acceptor);
                    }
                })
                .bind(address);
    }

    /** Notes that the client of {@code channel} is known. The caller bounds the channels that are not evictable. */
    public synchronized void markIdentified(Channel channel, boolean isEvictable) {
        InputRecorder recorder = unidentifiedChannels.remove(channel);
        if (recorder != null && isEvictable) {
            evictableChannels.addConnection(
                    channel, NettyChannels.getAddressPrefix(channel), () -> recorder.lastInputNanos);
        }
    }

    /** Notes that requests wait for this process, so that new connections yield to them for a short time. */
    public void recordSaturation() {
        saturatedUntilNanos = System.nanoTime() + SATURATION_MEMORY_NANOS;
    }

    /** A client that has timed out in the kernel's queue gets no handshake. */
    private void startChannel(Channel channel, Consumer<Channel> acceptor) {
        Runnable finishStart = () -> addStartingCount(channel.parent(), -1);
        if (NettyChannels.isClosedByPeer(channel)) {
            finishStart.run();
            var _ = channel.close();
            return;
        }
        var _ = channel.eventLoop().schedule(finishStart, computeStartMillis(), TimeUnit.MILLISECONDS);
        NettyChannels.enableKeepAlive(channel);
        acceptor.accept(channel);
    }

    private synchronized long computeStartMillis() {
        long pacedMillis = Math.round(MAX_STARTING_CONNECTIONS * meanHandshakeMillis / SATURATED_TIME_SHARE);
        return saturatedUntilNanos - System.nanoTime() > 0
                ? Math.clamp(pacedMillis, START_MILLIS, MAX_START_MILLIS)
                : START_MILLIS;
    }

    private synchronized void recordHandshake(long durationNanos) {
        meanHandshakeMillis += HANDSHAKE_GAIN * (durationNanos / 1e6 - meanHandshakeMillis);
    }

    private synchronized void addStartingCount(Channel server, int delta) {
        startingCountsByServer.merge(server, delta, Integer::sum);
        updateAccepting();
    }

    /** Leaves new connections in the kernel's queue while the I/O threads have yet to make room for them. */
    private void updateAccepting() {
        boolean isWaiting = openCount >= maxCount + MAX_CLOSING_CONNECTIONS
                || (openCount >= maxCount && untrackedCount > 0 && !canEvict());
        startingCountsByServer.forEach((server, startingCount) -> {
            if (server.isOpen()) {
                server.config().setAutoRead(!isWaiting && startingCount < MAX_STARTING_CONNECTIONS);
            }
        });
    }

    private boolean canEvict() {
        return evictableChannels.getSize() > 0 || !unidentifiedChannels.isEmpty();
    }

    private synchronized boolean tryReserveDescriptor() {
        if (openCount >= maxCount) {
            if (!canEvict()) {
                return false;
            }
            Channel oldest = evictableChannels.getSize() == 0 || unidentifiedChannels.size() > maxCount / 4
                    ? unidentifiedChannels.pollFirstEntry().getKey()
                    : evictableChannels.evictConnection();
            // This skips the TLS closure alert, which a client that does not read could delay.
            oldest.eventLoop().execute(() -> oldest.unsafe().close(oldest.voidPromise()));
        }
        openCount++;
        untrackedCount++;
        updateAccepting();
        return true;
    }

    private synchronized void trackChannel(Channel channel) {
        var inputRecorder = new InputRecorder();
        unidentifiedChannels.put(channel, inputRecorder);
        untrackedCount--;
        updateAccepting();
        channel.pipeline().addFirst(inputRecorder);
        channel.closeFuture().addListener(_ -> removeChannel(channel));
    }

    private synchronized void removeChannel(Channel channel) {
        unidentifiedChannels.remove(channel);
        evictableChannels.removeConnection(channel);
        openCount--;
        updateAccepting();
    }

    /** A connection's first input is the client's hello, whose answer takes most of a handshake's time. */
    private final class InputRecorder extends ChannelInboundHandlerAdapter {
        volatile long lastInputNanos = System.nanoTime();
        private boolean hasInput;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            lastInputNanos = System.nanoTime();
            context.fireChannelRead(message);
            if (!hasInput) {
                hasInput = true;
                recordHandshake(System.nanoTime() - lastInputNanos);
            }
        }
    }
}

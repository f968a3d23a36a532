package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import jdk.net.ExtendedSocketOptions;

/** Selects Netty's native epoll transport where it is available, and NIO elsewhere. */
public final class NettyChannels {
    private static final int TCP_ESTABLISHED = 1;

    /** Below the 30 s after which the strictest NATs forget an idle connection. */
    private static final int KEEPALIVE_IDLE_SECONDS = 15;

    private static final int KEEPALIVE_INTERVAL_SECONDS = 5;
    private static final int KEEPALIVE_PROBE_COUNT = 4;

    /** The resolution of the times that the kernel reports for a socket, at worst. */
    private static final long KERNEL_TICK_MILLIS = 10;

    /** How much of a socket's recent output the peer's kernel is known to have received. */
    enum Acknowledgment {
        NONE,
        PARTIAL,
        COMPLETE
    }

    private NettyChannels() {}

    /**
     * Makes the kernel probe {@code channel} while it is idle. That keeps its entry in NATs and firewalls, and closes it if
     * the entry or the peer is gone. Neither process wakes up for a probe.
     */
    static void enableKeepAlive(Channel channel) {
        ChannelConfig config = channel.config();
        config.setOption(ChannelOption.SO_KEEPALIVE, true);
        if (channel instanceof EpollSocketChannel) {
            config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
            config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
            config.setOption(EpollChannelOption.TCP_KEEPCNT, KEEPALIVE_PROBE_COUNT);
        } else {
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE), KEEPALIVE_IDLE_SECONDS);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL), KEEPALIVE_INTERVAL_SECONDS);
            config.setOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT), KEEPALIVE_PROBE_COUNT);
        }
    }

    /** Makes the kernel accept no more output while it holds {@code maxBytes} that it has not sent. Needs epoll. */
    public static void limitUnsentBytes(Channel channel, long maxBytes) {
        channel.eventLoop().execute(() -> {
            if (channel instanceof EpollSocketChannel socket && socket.isOpen()) {
                socket.config().setTcpNotSentLowAt(maxBytes);
            }
        });
    }

    /** Covers the output since the {@link System#nanoTime} {@code sinceNanos}. Without epoll it returns {@code NONE}. */
    static Acknowledgment readAcknowledgment(Channel channel, long sinceNanos) {
        if (!(channel instanceof EpollSocketChannel socket) || !socket.isOpen()) {
            return Acknowledgment.NONE;
        }
        EpollTcpInfo info = socket.tcpInfo();
        if (info.unacked() == 0) {
            return Acknowledgment.COMPLETE;
        }
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sinceNanos);
        return info.lastAckRecv() <= elapsedMillis + KERNEL_TICK_MILLIS ? Acknowledgment.PARTIAL : Acknowledgment.NONE;
    }

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /**
     * Returns the {@link System#nanoTime} at which the kernel last received data on {@code channel}, to within a timer tick.
     * A process that is paused or behind cannot tell otherwise how long its input has waited. Without epoll it returns the
     * current time. Call it on the channel's thread.
     */
    public static long readArrivalNanos(Channel channel) {
        long nowNanos = System.nanoTime();
        // A wait within the kernel's resolution is not worth a system call for each request.
        if (PacedIoHandler.hasPolledSince(nowNanos - TimeUnit.MILLISECONDS.toNanos(KERNEL_TICK_MILLIS))
                || !(channel instanceof EpollSocketChannel socket)
                || !socket.isOpen()) {
            return nowNanos;
        }
        return nowNanos - TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv());
    }

    /** Returns whether the kernel knows that the peer has closed {@code channel}, as after a timeout in the accept queue. */
    public static boolean isClosedByPeer(Channel channel) {
        return channel instanceof EpollSocketChannel socket && socket.tcpInfo().state() != TCP_ESTABLISHED;
    }

    /** Returns the peer's IPv4 address, or the first 64 bits of its IPv6 address. */
    static long getAddressPrefix(Channel channel) {
        if (!(channel.remoteAddress() instanceof InetSocketAddress remote)) {
            return 0;
        }
        ByteBuffer address = ByteBuffer.wrap(remote.getAddress().getAddress());
        return address.remaining() < Long.BYTES ? address.getInt() : address.getLong();
    }

    static ServerChannel createServerChannel() {
        return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    }

    public static Channel createClientChannel() {
        return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
    }
}

package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Selects Netty's native epoll transport where it is available, and NIO elsewhere. */
public final class NettyChannels {
    private static final int TCP_ESTABLISHED = 1;

    private NettyChannels() {}

    public static IoHandlerFactory createIoHandlerFactory() {
        return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /**
     * Returns the {@link System#nanoTime} at which the kernel last received data on {@code channel}, to within a timer tick.
     * A process that is paused or behind cannot tell otherwise how long its input has waited. Without epoll it returns the
     * current time. Call it on the channel's thread.
     */
    public static long readArrivalNanos(Channel channel) {
        long waitMillis = channel instanceof EpollSocketChannel socket && socket.isOpen()
                ? socket.tcpInfo().lastDataRecv()
                : 0;
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(waitMillis);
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

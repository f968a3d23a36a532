package org.signonce.runtime.production;

import io.netty.channel.ChannelFuture;
import java.net.InetSocketAddress;

/** A server cannot bind its address. That may be temporary: the port is in use, or the interface is not up yet. */
public final class ListenException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public ListenException(InetSocketAddress address, Throwable cause) {
        super(
                "cannot listen on %s:%d: %s. Start again once the port is free, or correct the address in node.json"
                        .formatted(address.getHostString(), address.getPort(), cause),
                cause);
    }

    /** Blocks until {@code binding} has completed, and returns the bound port. */
    public static int awaitBinding(ChannelFuture binding, InetSocketAddress address) {
        if (!binding.awaitUninterruptibly().isSuccess()) {
            throw new ListenException(address, binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }
}

package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/** Moves a connection to another thread. It holds back the input meanwhile, so that only the new thread ever decodes it. */
final class ChannelMigration extends ChannelInboundHandlerAdapter {
    private final Queue<Object> input = new ArrayDeque<>();

    private ChannelMigration() {}

    /** Call this on the channel's thread, before {@code decoder} has received input. */
    static void migrateChannel(Channel channel, ChannelHandler decoder, EventLoopGroup target) {
        channel.pipeline().addBefore(channel.pipeline().context(decoder).name(), null, new ChannelMigration());
        var _ = channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                var _ = target.register(channel);
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        input.add(message);
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
        while (!input.isEmpty()) {
            context.fireChannelRead(input.remove());
        }
        context.pipeline().remove(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        input.forEach(ReferenceCountUtil::release);
        input.clear();
    }
}

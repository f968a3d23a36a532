package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A server at its connection limit, which greets each connection that it admits with one byte. */
class InboundConnectionsTest {
    private static final int MAX_COUNT = 16;
    private static final int GREETING = 7;

    private final EventLoopGroup acceptThread =
            new MultiThreadIoEventLoopGroup(1, NettyChannels.createIoHandlerFactory());
    private final EventLoopGroup ioThread = new MultiThreadIoEventLoopGroup(1, NettyChannels.createIoHandlerFactory());
    private final InboundConnections connections = new InboundConnections(acceptThread, ioThread, MAX_COUNT);
    private final List<Socket> sockets = new ArrayList<>();
    private final CompletableFuture<Channel> firstChannel = new CompletableFuture<>();
    private final Channel server = connections
            .bindServer(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), channel -> {
                firstChannel.complete(channel);
                connections.markIdentified(channel, /* isEvictable= */ true);
                var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {GREETING}));
            })
            .syncUninterruptibly()
            .channel();

    @AfterEach
    void closeAll() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        for (EventLoopGroup group : List.of(acceptThread, ioThread)) {
            var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    @Test
    void admitsTheNewestConnectionWhileTheIoThreadIsBehind() throws Exception {
        for (int count = 0; count < MAX_COUNT; count++) {
            assertThat(connect("127.0.0.1").getInputStream().read()).isEqualTo(GREETING);
        }
        var resumption = new CompletableFuture<Void>();
        ioThread.execute(resumption::join);

        for (int count = 0; count < 60; count++) {
            connect("127.0.0.1");
            // A timer makes the accept thread poll its socket.
            acceptThread.schedule(() -> {}, 2, TimeUnit.MILLISECONDS).get();
        }
        resumption.complete(null);

        assertThat(sockets.getLast().getInputStream().read()).isEqualTo(GREETING);
    }

    @Test
    void leavesNewConnectionsInTheKernelWhileEightAwaitTheirThread() throws Exception {
        var resumption = new CompletableFuture<Void>();
        ioThread.execute(resumption::join);

        for (int count = 0; count < 12; count++) {
            connect("127.0.0.1");
            acceptThread.schedule(() -> {}, 2, TimeUnit.MILLISECONDS).get();
        }
        boolean isAccepting = server.config().isAutoRead();
        resumption.complete(null);

        assertThat(isAccepting).isFalse();
        assertThat(sockets.getLast().getInputStream().read()).isEqualTo(GREETING);
    }

    @Test
    void evictsConnectionsOfTheAddressThatHasTheMost() throws Exception {
        assertThat(connect("127.0.0.2").getInputStream().read()).isEqualTo(GREETING);

        for (int count = 0; count < 3 * MAX_COUNT; count++) {
            assertThat(connect("127.0.0.1").getInputStream().read()).isEqualTo(GREETING);
        }

        assertThat(firstChannel.get().isOpen()).isTrue();
    }

    private Socket connect(String localAddress) throws IOException {
        var socket = new Socket();
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral(localAddress), 0));
        socket.connect(server.localAddress());
        return socket;
    }
}

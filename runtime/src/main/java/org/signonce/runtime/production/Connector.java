package org.signonce.runtime.production;

import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Opens one socket to an endpoint. As in RFC 8305, it tries the next address as soon as an attempt fails or is slow, and
 * keeps the first socket that completes its handshake. Used on the event loop.
 */
final class Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 3000;
    private static final Duration ATTEMPT_DELAY = Duration.ofMillis(100);

    /** A server that has accepted the TCP connection is probably just busy, and more handshakes would add to its load. */
    private static final Duration ATTEMPT_DELAY_DURING_HANDSHAKE = Duration.ofSeconds(1);

    /** Bounds the descriptors that a name with many silent addresses can hold. */
    private static final int MAX_CONCURRENT_ATTEMPTS = 8;

    private final EventLoop eventLoop;
    private final TlsContexts tlsContexts;
    private final Endpoint endpoint;
    private final Consumer<ClientSocket> onConnected;
    private final Consumer<String> onFailure;
    private final Queue<InetAddress> untriedAddresses = new ArrayDeque<>();
    private final List<ClientSocket> attempts = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private Cancellable attemptTimer = Cancellable.NONE;
    private boolean isFinished;

    /** Unless it is canceled first, it calls either {@code onConnected} or {@code onFailure} once. */
    Connector(
            EventLoop eventLoop,
            TlsContexts tlsContexts,
            Endpoint endpoint,
            Consumer<ClientSocket> onConnected,
            Consumer<String> onFailure) {
        this.eventLoop = eventLoop;
        this.tlsContexts = tlsContexts;
        this.endpoint = endpoint;
        this.onConnected = onConnected;
        this.onFailure = onFailure;
    }

    /** Alternates the address families, because a host often has a route for only one of them. */
    void connect(List<InetAddress> addresses) {
        if (addresses.isEmpty()) {
            failures.add("cannot resolve the host name");
        }
        Queue<InetAddress> firstFamily = new ArrayDeque<>();
        Queue<InetAddress> secondFamily = new ArrayDeque<>();
        for (InetAddress address : addresses) {
            boolean isFirstFamily = (address instanceof Inet4Address) == (addresses.getFirst() instanceof Inet4Address);
            (isFirstFamily ? firstFamily : secondFamily).add(address);
        }
        while (untriedAddresses.size() < addresses.size()) {
            for (Queue<InetAddress> family : List.of(firstFamily, secondFamily)) {
                if (!family.isEmpty()) {
                    untriedAddresses.add(family.remove());
                }
            }
        }
        startNextAttempt();
    }

    void cancel() {
        isFinished = true;
        attemptTimer.cancel();
        List.copyOf(attempts).forEach(ClientSocket::discard);
        attempts.clear();
    }

    private void startNextAttempt() {
        attemptTimer.cancel();
        if (isFinished || attempts.size() >= MAX_CONCURRENT_ATTEMPTS) {
            return;
        }
        InetAddress address = untriedAddresses.poll();
        if (address == null) {
            if (attempts.isEmpty()) {
                isFinished = true;
                onFailure.accept(String.join("; ", failures));
            }
            return;
        }
        ClientSocket socket;
        try {
            socket = new ClientSocket(eventLoop, address, this::handleHandshake, this::handleFailure);
        } catch (ChannelException exception) {
            // The process has no free descriptor.
            untriedAddresses.clear();
            failures.add(exception.toString());
            startNextAttempt();
            return;
        }
        attempts.add(socket);
        if (!untriedAddresses.isEmpty()) {
            attemptTimer = eventLoop.schedule(ATTEMPT_DELAY, () -> {
                if (socket.channel.isActive()) {
                    attemptTimer = eventLoop.schedule(ATTEMPT_DELAY_DURING_HANDSHAKE, this::startNextAttempt);
                } else {
                    startNextAttempt();
                }
            });
        }
        eventLoop.getGroup().register(socket.channel).addListener(_ -> eventLoop.runTask(() -> connectSocket(socket)));
    }

    private void connectSocket(ClientSocket socket) {
        if (!socket.channel.isOpen()) {
            socket.closeConnection("the socket was closed before it could connect");
            return;
        }
        try {
            socket.initializeChannel(tlsContexts.getClientContext(endpoint.organization()));
        } catch (SSLException exception) {
            socket.closeConnection(String.valueOf(exception.getMessage()));
            return;
        }
        NettyChannels.enableKeepAlive(socket.channel);
        socket.channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS);
        socket.channel
                .connect(new InetSocketAddress(socket.address, endpoint.port()))
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        socket.closeConnection(describeFailure(result.cause()));
                    }
                });
    }

    /** Netty appends the address to the message of the original exception, even if that has none. */
    private static String describeFailure(Throwable failure) {
        Throwable cause = failure.getCause();
        String message = String.valueOf(failure.getMessage());
        return cause != null && cause.getMessage() == null
                ? message.replaceFirst("^null", cause.getClass().getSimpleName())
                : message;
    }

    private void handleHandshake(ClientSocket socket, SSLSession session) {
        if (tlsContexts.isRevoked(endpoint.organization(), session)) {
            socket.closeConnection("the server's certificate is revoked");
            return;
        }
        attempts.remove(socket);
        cancel();
        onConnected.accept(socket);
    }

    private void handleFailure(ClientSocket socket, String reason) {
        attempts.remove(socket);
        failures.add(reason);
        startNextAttempt();
    }
}

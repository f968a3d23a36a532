package org.signonce.runtime.production;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.transport.CallSender;
import org.signonce.runtime.transport.RpcCallSender;

/**
 * The threads that serve a node's connections to and from other nodes. They do the TLS, framing, decoding and timeouts of
 * the event loop's calls, and poll without pacing. All calls to one organization use one thread, so they keep their order.
 */
final class PeerThreads implements CallSender {
    private record PeerThread(EventLoop loop, NettyTransport transport, CallSender sender) {}

    private final EventLoop eventLoop;
    private final TlsContexts tlsContexts;
    private final ServerQuotas quotas;
    private final List<PeerThread> threads = new ArrayList<>();
    private final Map<String, PeerThread> threadsByOrganization = new HashMap<>();

    /** The threads, and the event loop if it serves an organization. */
    private final List<PeerThread> senders = new ArrayList<>();

    private final @Nullable String eventLoopOrganization;
    private final AtomicInteger inboundCount = new AtomicInteger();

    PeerThreads(
            EnvironmentBuilder builder,
            EventLoop eventLoop,
            HostResolver eventLoopResolver,
            TlsContexts tlsContexts,
            ServerQuotas quotas,
            Consumer<Throwable> onUncaughtException) {
        this.eventLoop = eventLoop;
        this.tlsContexts = tlsContexts;
        this.quotas = quotas;
        for (int index = 0; index < builder.peerThreadCount; index++) {
            var loop = new EventLoop(
                    builder.name + "-peer", PacedIoHandler.createPeerFactory(eventLoop), onUncaughtException);
            threads.add(addSender(builder, loop, new HostResolver(loop, builder.hostLookup)));
        }
        this.eventLoopOrganization = builder.servesOwnOrganizationOnEventLoop && builder.identity != null
                ? builder.identity.getOrganization()
                : null;
        if (eventLoopOrganization != null) {
            threadsByOrganization.put(eventLoopOrganization, addSender(builder, eventLoop, eventLoopResolver));
        }
    }

    private PeerThread addSender(EnvironmentBuilder builder, EventLoop loop, HostResolver resolver) {
        var transport = new NettyTransport(resolver, loop, tlsContexts, builder.networkId, quotas);
        senders.add(new PeerThread(loop, transport, new RpcCallSender(loop::schedule, builder.networkId, transport)));
        return senders.getLast();
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        PeerThread thread = selectThread(endpoint.organization());
        if (thread.loop().isCurrentThread()) {
            thread.sender().call(endpoint, request, timeout, callback);
            return;
        }
        thread.loop()
                .execute(() -> thread.sender()
                        .call(endpoint, request, timeout, result -> eventLoop.execute(() -> callback.accept(result))));
    }

    @Override
    public void closeIdleConnection(Endpoint endpoint) {
        PeerThread thread = selectThread(endpoint.organization());
        thread.loop().execute(() -> thread.transport().closeIdleConnection(endpoint));
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        if (tlsContexts.trustOrganization(trust)) {
            senders.forEach(
                    thread -> thread.loop().execute(() -> thread.transport().replaceConnections(trust.organization())));
        }
    }

    /** See {@link NettyTransport#replaceAllConnections}. */
    void replaceAllConnections() {
        senders.forEach(thread -> thread.loop().execute(thread.transport()::replaceAllConnections));
    }

    /** Returns the thread for a connection that {@code caller}, another node, has opened. Thread-safe. */
    EventLoopGroup selectInboundThread(Caller caller) {
        if (eventLoopOrganization != null && eventLoopOrganization.equals(caller.organization())) {
            return eventLoop.getGroup();
        }
        return threads.get(Math.floorMod(inboundCount.getAndIncrement(), threads.size()))
                .loop()
                .getGroup();
    }

    /** See {@link EventLoop#stop}. */
    List<Future<?>> stopThreads() {
        return threads.stream().<Future<?>>map(thread -> thread.loop().stop()).toList();
    }

    private PeerThread selectThread(String organization) {
        eventLoop.requireCurrentThread();
        PeerThread thread = threadsByOrganization.get(organization);
        if (thread == null) {
            thread = threads.get(threadsByOrganization.size() % threads.size());
            threadsByOrganization.put(organization, thread);
        }
        return thread;
    }
}

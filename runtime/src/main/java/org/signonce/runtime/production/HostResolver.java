package org.signonce.runtime.production;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;

/**
 * Resolves host names off the event loop and off the worker pool. An operator chooses the names in its routing table, so
 * each organization has its own serial queue, and a slow name delays only that organization.
 */
final class HostResolver {
    private final ProductionEnvironment environment;
    private final Function<Endpoint, InetSocketAddress> blockingLookup;
    private final Executor threadPerTask =
            task -> Thread.ofPlatform().name("resolver").daemon().start(task);
    private final Map<String, IoQueue> queuesByOrganization = new HashMap<>();

    HostResolver(ProductionEnvironment environment, Function<Endpoint, InetSocketAddress> blockingLookup) {
        this.environment = environment;
        this.blockingLookup = blockingLookup;
    }

    static InetSocketAddress lookUpAddress(Endpoint endpoint) {
        return new InetSocketAddress(endpoint.host(), endpoint.port());
    }

    /** Passes the address, which is unresolved if the lookup failed, to {@code callback} on the event loop. */
    void resolveEndpoint(Endpoint endpoint, Consumer<InetSocketAddress> callback) {
        if (NetUtil.isValidIpV4Address(endpoint.host())) {
            environment.execute(() -> callback.accept(new InetSocketAddress(
                    NetUtil.createInetAddressFromIpAddressString(endpoint.host()), endpoint.port())));
        } else {
            queuesByOrganization
                    .computeIfAbsent(endpoint.organization(), _ -> new ThreadIoQueue(environment, threadPerTask))
                    .submit(() -> blockingLookup.apply(endpoint), callback);
        }
    }
}

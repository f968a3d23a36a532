package org.signonce.runtime.production;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Resolves each host name on a thread of its own, so that a lookup without an answer delays only that name. An operator
 * chooses the names in its routing table, so the threads are bounded for each organization. Used on the event loop.
 */
final class HostResolver {
    static final int MAX_LOOKUPS_PER_ORGANIZATION = 128;

    private final EventLoop eventLoop;
    private final Function<String, List<InetAddress>> blockingLookup;
    private final Map<String, OrganizationLookups> lookupsByOrganization = new HashMap<>();

    HostResolver(EventLoop eventLoop, Function<String, List<InetAddress>> blockingLookup) {
        this.eventLoop = eventLoop;
        this.blockingLookup = blockingLookup;
    }

    /** Asks the system's resolver, and returns no address if that fails. */
    static List<InetAddress> lookUpAddresses(String host) {
        try {
            return List.of(InetAddress.getAllByName(host));
        } catch (UnknownHostException _) {
            return List.of();
        }
    }

    /** Passes the addresses, or none if the lookup failed, to {@code callback} in a later task. */
    void resolveHost(Endpoint endpoint, Consumer<List<InetAddress>> callback) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
        if (literal != null && !endpoint.host().contains("%")) {
            eventLoop.execute(() -> callback.accept(List.of(literal)));
        } else {
            lookupsByOrganization
                    .computeIfAbsent(endpoint.organization(), _ -> new OrganizationLookups())
                    .addLookup(endpoint.host(), callback);
        }
    }

    private final class OrganizationLookups {
        private final Map<String, List<Consumer<List<InetAddress>>>> callbacksByHost = new HashMap<>();
        private final Queue<String> waitingHosts = new ArrayDeque<>();

        void addLookup(String host, Consumer<List<InetAddress>> callback) {
            if (!callbacksByHost.containsKey(host)) {
                callbacksByHost.put(host, new ArrayList<>());
                waitingHosts.add(host);
            }
            Objects.requireNonNull(callbacksByHost.get(host)).add(callback);
            startLookups();
        }

        private void startLookups() {
            while (!waitingHosts.isEmpty()
                    && callbacksByHost.size() - waitingHosts.size() < MAX_LOOKUPS_PER_ORGANIZATION) {
                String host = waitingHosts.remove();
                Thread.ofPlatform()
                        .name("resolver")
                        .daemon()
                        .start(() -> eventLoop.runTask(() -> {
                            List<InetAddress> addresses = blockingLookup.apply(host);
                            eventLoop.execute(() -> finishLookup(host, addresses));
                        }));
            }
        }

        private void finishLookup(String host, List<InetAddress> addresses) {
            Objects.requireNonNull(callbacksByHost.remove(host)).forEach(callback -> callback.accept(addresses));
            startLookups();
        }
    }
}

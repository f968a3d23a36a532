package org.signonce.runtime.production;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.transport.Transport;

/** Keeps at most one outgoing connection per endpoint and opens it on first use. */
final class NettyTransport implements Transport {
    /** Bounds the sockets and pending lookups that one organization's routing tables can cause. */
    private static final int MAX_CONNECTIONS_PER_ORGANIZATION = 1024;

    /** Calls fail at once for this long after a failed connection attempt, which bounds the rate of attempts. */
    private static final Duration RECONNECT_DELAY = Duration.ofMillis(100);

    private final HostResolver resolver;
    private final EventLoop eventLoop;
    private final TlsContexts tlsContexts;
    private final NetworkId networkId;
    private final ServerQuotas quotas;
    private final SilenceDetector.InputClock inputClock = new SilenceDetector.InputClock();
    private final Map<String, Map<Endpoint, ClientConnection>> connectionsByOrganization = new HashMap<>();

    NettyTransport(
            HostResolver resolver,
            EventLoop eventLoop,
            TlsContexts tlsContexts,
            NetworkId networkId,
            ServerQuotas quotas) {
        this.quotas = quotas;
        this.resolver = resolver;
        this.eventLoop = eventLoop;
        this.tlsContexts = tlsContexts;
        this.networkId = networkId;
    }

    @Override
    public Cancellable send(Endpoint endpoint, EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply) {
        eventLoop.requireCurrentThread();
        if (eventLoop.isStopped()) {
            return Cancellable.NONE;
        }
        Map<Endpoint, ClientConnection> connections = getConnections(endpoint.organization());
        if (connections.size() >= MAX_CONNECTIONS_PER_ORGANIZATION && !connections.containsKey(endpoint)) {
            eventLoop.execute(() -> onReply.accept(new CallResult.Failure<>(
                    ErrorCode.OVERLOADED, "too many connections to organization " + endpoint.organization())));
            return Cancellable.NONE;
        }
        return connections.computeIfAbsent(endpoint, this::openConnection).send(request, onReply);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        if (tlsContexts.trustOrganization(trust)) {
            replaceConnections(trust.organization());
        }
    }

    /** Makes later calls to {@code organization} use new connections, which check its current trust. */
    void replaceConnections(String organization) {
        closeWhenIdle(getConnections(organization));
    }

    /** Makes later calls use new connections, which present the current identity. */
    void replaceAllConnections() {
        connectionsByOrganization.values().forEach(NettyTransport::closeWhenIdle);
    }

    private static void closeWhenIdle(Map<Endpoint, ClientConnection> connections) {
        List<ClientConnection> replaced = List.copyOf(connections.values());
        connections.clear();
        replaced.forEach(ClientConnection::closeWhenIdle);
    }

    @Override
    public void closeIdleConnection(Endpoint endpoint) {
        ClientConnection connection = getConnections(endpoint.organization()).get(endpoint);
        if (connection != null && connection.isIdle()) {
            connection.closeConnection("closed by the client");
        }
    }

    boolean isConnected(Endpoint endpoint) {
        ClientConnection connection = getConnections(endpoint.organization()).get(endpoint);
        return connection != null && connection.isEstablished();
    }

    /** Returns a copy, which includes the connections that are being opened or have just failed to open. */
    List<ClientConnection> listConnections() {
        return connectionsByOrganization.values().stream()
                .flatMap(connections -> connections.values().stream())
                .toList();
    }

    private Map<Endpoint, ClientConnection> getConnections(String organization) {
        return connectionsByOrganization.computeIfAbsent(organization, _ -> new HashMap<>());
    }

    private ClientConnection openConnection(Endpoint endpoint) {
        ClientConnection connection = new ClientConnection(
                eventLoop,
                endpoint,
                networkId,
                tlsContexts,
                inputClock,
                onEvicted -> quotas.openAccount(endpoint.organization(), onEvicted),
                closed -> removeConnection(endpoint, closed));
        resolver.resolveHost(endpoint, connection::connect);
        return connection;
    }

    private void removeConnection(Endpoint endpoint, ClientConnection connection) {
        Map<Endpoint, ClientConnection> connections = getConnections(endpoint.organization());
        if (connection.isEstablished()) {
            connections.remove(endpoint, connection);
        } else {
            eventLoop.schedule(RECONNECT_DELAY, () -> connections.remove(endpoint, connection));
        }
    }
}

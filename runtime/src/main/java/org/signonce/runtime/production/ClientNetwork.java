package org.signonce.runtime.production;

import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/** Outgoing connections of their own on an environment's event loop, so that one thread can act as many clients. */
public final class ClientNetwork {
    private final NettyTransport transport;
    private final Network network;

    ClientNetwork(NettyTransport transport, Network network) {
        this.transport = transport;
        this.network = network;
    }

    /** Returns the network for calls. It never receives a request. */
    public Network getNetwork() {
        return network;
    }

    public boolean isConnected(Endpoint endpoint) {
        return transport.isConnected(endpoint);
    }

    /** Returns the number of connections whose handshake has completed. */
    public int countConnections() {
        return (int) transport.listConnections().stream()
                .filter(ClientConnection::isEstablished)
                .count();
    }

    /** Fails the pending calls with {@code UNAVAILABLE}. A later call connects again. */
    public void closeConnections() {
        transport.listConnections().forEach(connection -> connection.closeConnection("closed by the client"));
    }
}

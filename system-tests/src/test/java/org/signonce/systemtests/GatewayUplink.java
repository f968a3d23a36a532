package org.signonce.systemtests;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** TCP relays on loopback between one shop and the gateways. While they are cut they drop every byte, as a dead line does. */
final class GatewayUplink implements AutoCloseable {
    private final List<ServerSocket> listeners = new ArrayList<>();
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final NetworkDirectory network;
    private volatile boolean isCut;

    GatewayUplink(NetworkDirectory direct) throws IOException {
        List<NetworkDirectory.GatewayGroup> groups = new ArrayList<>();
        for (NetworkDirectory.GatewayGroup group : direct.gatewayGroups()) {
            List<Endpoint> relays = new ArrayList<>();
            for (Endpoint gateway : group.members()) {
                var listener = new ServerSocket(0, 1_024, InetAddress.getByName(gateway.host()));
                listeners.add(listener);
                relays.add(new Endpoint(gateway.organization(), gateway.host(), listener.getLocalPort()));
                Thread.startVirtualThread(() -> acceptConnections(listener, gateway));
            }
            groups.add(new NetworkDirectory.GatewayGroup(relays));
        }
        network = new NetworkDirectory(
                direct.parameters(),
                direct.organizations(),
                direct.operators(),
                direct.committees(),
                direct.ledgerPartitions(),
                groups,
                direct.watchtowerGroups());
    }

    /** Returns the directory whose gateways are the relays. */
    NetworkDirectory getNetwork() {
        return network;
    }

    void cut() {
        isCut = true;
    }

    /** Closes the connections, which have lost bytes. */
    void restore() throws IOException {
        isCut = false;
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket listener : listeners) {
            listener.close();
        }
        restore();
    }

    private void acceptConnections(ServerSocket listener, Endpoint gateway) {
        while (!listener.isClosed()) {
            try {
                Socket client = listener.accept();
                var server = new Socket(gateway.host(), gateway.port());
                Thread.startVirtualThread(() -> copyBytes(client, server));
                Thread.startVirtualThread(() -> copyBytes(server, client));
            } catch (IOException _) {
                // The listener is closed, or the gateway is down and the client times out.
            }
        }
    }

    private void copyBytes(Socket source, Socket target) {
        sockets.add(source);
        try (source;
                target) {
            target.setTcpNoDelay(true);
            byte[] buffer = new byte[16_384];
            for (int count = 0; count >= 0; count = source.getInputStream().read(buffer)) {
                if (!isCut) {
                    target.getOutputStream().write(buffer, 0, count);
                }
            }
        } catch (IOException _) {
            // Either side has closed the connection.
        } finally {
            sockets.remove(source);
        }
    }
}

package org.signonce.cluster;

import java.net.URI;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.rpc.Endpoint;

/**
 * The identity and addresses of one node.
 *
 * @param name unique in the network: {@code operator-OPERATOR-INDEX}, {@code ledger-PARTITION-INDEX}, {@code
 *     gateway-GROUP-INDEX} or {@code watchtower-INDEX}
 * @param organization the organization whose certificate authority signed the node's certificate
 * @param group the operator, ledger partition, gateway group or watchtower index
 * @param index the position within the group; ledger index 0 is the primary and 1 the mirror
 * @param port the RPC port and the first of {@link #PORT_COUNT} consecutive ports
 * @param site null unless the host list declares sites
 */
public record NodeSpec(
        String name,
        Role role,
        String organization,
        int group,
        int index,
        String host,
        int port,
        @Nullable String site) {
    public static final int PORT_COUNT = 3;

    /** Returns the port of the metrics and health endpoints. */
    public int adminPort() {
        return port + 1;
    }

    /** Returns the port of a gateway's HTTP API. */
    public int servicePort() {
        return port + 2;
    }

    public Endpoint toEndpoint() {
        return new Endpoint(organization, host, port);
    }

    public URI resolveAdminUri(String path) {
        return URI.create("http://" + host + ":" + adminPort() + path);
    }
}

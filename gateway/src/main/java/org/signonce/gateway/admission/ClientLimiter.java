package org.signonce.gateway.admission;

import org.signonce.protocol.api.gateway.GatewayCredential;

/**
 * Divides a limit on payments between clients. A merchant is one client. Callers without a credential are together one
 * client, within which each connection gets a fair share, because such a caller can open any number of connections.
 */
final class ClientLimiter {
    private static final String ANONYMOUS_CLIENT = "anonymous";

    private final FairShareLimiter<Object> clients = new FairShareLimiter<>();
    private final FairShareLimiter<Long> anonymousConnections = new FairShareLimiter<>();

    boolean tryAcquire(Permit permit, int limit) {
        GatewayCredential credential = permit.request.credential();
        if (credential != null) {
            return clients.tryAcquire(credential.merchant(), limit);
        }
        if (!anonymousConnections.tryAcquire(permit.connectionId, Math.ceilDiv(limit, 2))) {
            return false;
        }
        boolean isAcquired = clients.tryAcquire(ANONYMOUS_CLIENT, limit);
        if (!isAcquired) {
            anonymousConnections.free(permit.connectionId);
        }
        return isAcquired;
    }

    void free(Permit permit) {
        GatewayCredential credential = permit.request.credential();
        if (credential == null) {
            anonymousConnections.free(permit.connectionId);
        }
        clients.free(credential == null ? ANONYMOUS_CLIENT : credential.merchant());
    }

    /** Returns whether the client of {@code permit} holds more than all others together. */
    boolean isDominant(Permit permit) {
        GatewayCredential credential = permit.request.credential();
        return 2 * clients.getCount(credential == null ? ANONYMOUS_CLIENT : credential.merchant()) > getTotalCount();
    }

    int getTotalCount() {
        return clients.getTotalCount();
    }
}

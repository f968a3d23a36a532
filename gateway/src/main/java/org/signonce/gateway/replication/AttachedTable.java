package org.signonce.gateway.replication;

import java.util.function.Consumer;
import org.signonce.runtime.rpc.Endpoint;

/**
 * A second table that a member's recovery and hand-over copy together with the payment IDs. It then survives the same faults, if a
 * write counts only on two members for which {@link PaymentIdHomes#mayDecideWith} holds after both have it.
 */
@FunctionalInterface
interface AttachedTable {
    /**
     * Passes true once all that {@code peer} had at the time of this call is durable here.
     *
     * @param requiresRecoveredPeer whether the answer of a process that has not recovered is a failure
     */
    void copyFromPeer(Endpoint peer, boolean requiresRecoveredPeer, Consumer<Boolean> callback);
}

package org.signonce.runtime.transport;

import java.util.function.Consumer;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;

/** Carries encoded requests and replies for {@link RpcNetwork}. */
public interface Transport {
    /** The way back to the sender of one request. */
    interface ReplyChannel {
        /** Sends the reply. Called once per request. */
        void send(CallResult<byte[]> reply);

        boolean isOpen();

        /** See {@link org.signonce.runtime.rpc.Responder#getArrivalNanos}. */
        long getArrivalNanos();
    }

    /**
     * Sends a request. {@code onReply} runs later on the event loop, or never if a message is lost. The returned handle
     * releases the resources of a request whose reply is no longer awaited.
     */
    Cancellable send(Endpoint endpoint, EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply);

    /** See {@link Network#trustOrganization}. */
    void trustOrganization(OrganizationTrust trust);

    /** See {@link Network#closeIdleConnection}. */
    default void closeIdleConnection(Endpoint endpoint) {}
}

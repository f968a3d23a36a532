package org.signonce.runtime.transport;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;

/** The calling side of a {@link Network}, which specifies these methods. */
public interface CallSender {
    <R> void call(Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback);

    void trustOrganization(OrganizationTrust trust);

    void closeIdleConnection(Endpoint endpoint);
}

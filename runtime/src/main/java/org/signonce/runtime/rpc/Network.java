package org.signonce.runtime.rpc;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.Method;

/**
 * Request/response RPC. Connections open on first use. The network repeats a call only if {@link Method#isRepeatable}
 * allows it, but every handler must tolerate requests that are lost, delayed, duplicated or reordered: requests to one
 * endpoint arrive in call order only while one connection lasts.
 */
public interface Network {
    /** The largest encoded request or response. */
    int MAX_MESSAGE_BYTES = 8 << 20;

    /** Serves {@code method}. Each method ID may be registered once. */
    <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler);

    /** Encodes and sends {@code request}; {@code callback} runs exactly once, at the latest after {@code timeout}. */
    default <Q, R> void call(
            Endpoint endpoint, Method<Q, R> method, Q request, Duration timeout, Consumer<CallResult<R>> callback) {
        call(endpoint, EncodedRequest.of(method, request), timeout, callback);
    }

    /** Sends an encoded request; {@code callback} runs exactly once, at the latest after {@code timeout}. */
    <R> void call(Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback);

    /**
     * Trusts the CAs of an organization. One that is already trusted changes only for a higher serial.
     *
     * @throws IllegalArgumentException if {@code trust} holds no valid certificate
     */
    void trustOrganization(OrganizationTrust trust);

    /** Frees the connection to {@code endpoint}, if there is one and it has no pending call. A later call connects again. */
    default void closeIdleConnection(Endpoint endpoint) {}
}

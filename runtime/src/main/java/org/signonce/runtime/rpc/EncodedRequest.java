package org.signonce.runtime.rpc;

import org.signonce.protocol.rpc.Method;

/**
 * A request that is encoded once and may be sent to several endpoints. {@code body} must not be modified.
 *
 * @param isRepeatable see {@link Method#isRepeatable}
 */
public record EncodedRequest<R>(Method<?, R> method, byte[] body, boolean isRepeatable) {
    /** Creates a request that is sent at most once. */
    public EncodedRequest(Method<?, R> method, byte[] body) {
        this(method, body, false);
    }

    /** Encodes {@code request}. Needs no event loop, so it may run inside offloaded work. */
    public static <Q, R> EncodedRequest<R> of(Method<Q, R> method, Q request) {
        return new EncodedRequest<>(
                method,
                method.requestCodec().encode(request),
                method.isRepeatable().test(request));
    }
}

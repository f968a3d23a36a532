package org.signonce.runtime.rpc;

import org.signonce.protocol.rpc.Method;

/** A request that is encoded once and may be sent to several endpoints. {@code body} must not be modified. */
public record EncodedRequest<R>(Method<?, R> method, byte[] body) {
    /** Encodes {@code request}. Needs no event loop, so it may run inside offloaded work. */
    public static <Q, R> EncodedRequest<R> of(Method<Q, R> method, Q request) {
        return new EncodedRequest<>(method, method.requestCodec().encode(request));
    }
}

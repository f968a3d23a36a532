package org.signonce.runtime.simulated;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** A request, or the reply to one, at the moment it is sent. {@code reply} is null for a request. */
public record Message(
        Endpoint source,
        Endpoint destination,
        NetworkId networkId,
        EncodedRequest<?> request,
        @Nullable CallResult<byte[]> reply) {

    public boolean isRequest() {
        return reply == null;
    }

    /** Returns whether this is a request or a reply of {@code method}. */
    public boolean hasMethod(Method<?, ?> method) {
        return request.method().id() == method.id();
    }

    /** Decodes the request that this message is or answers. */
    public <Q> Q decodeRequest(Method<Q, ?> method) {
        return decodeBody(method.requestCodec(), request.body());
    }

    /** Returns the response if this is a successful reply of {@code method}. */
    public <R> Optional<R> findResponse(Method<?, R> method) {
        return hasMethod(method) && reply instanceof CallResult.Success<byte[]> success
                ? Optional.of(decodeBody(method.responseCodec(), success.value()))
                : Optional.empty();
    }

    private <T> T decodeBody(Codec<T> codec, byte[] body) {
        return codec.decode(networkId, body);
    }
}

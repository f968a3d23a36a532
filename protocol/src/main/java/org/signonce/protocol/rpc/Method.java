package org.signonce.protocol.rpc;

import java.util.function.Predicate;
import org.signonce.protocol.codec.Codec;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}.
 *
 * @param isRepeatable whether the transport may send a request once more after it has lost the connection. The caller then
 *     sees only the second response, and must not conclude from a refusal that the request had no effect.
 */
public record Method<Q, R>(
        int id, String name, Access access, Codec<Q> requestCodec, Codec<R> responseCodec, Predicate<Q> isRepeatable) {
    /** Creates a method whose requests are sent at most once. */
    public Method(int id, String name, Access access, Codec<Q> requestCodec, Codec<R> responseCodec) {
        this(id, name, access, requestCodec, responseCodec, _ -> false);
    }

    public Method<Q, R> asRepeatable() {
        return asRepeatableIf(_ -> true);
    }

    public Method<Q, R> asRepeatableIf(Predicate<Q> condition) {
        return new Method<>(id, name, access, requestCodec, responseCodec, condition);
    }
}

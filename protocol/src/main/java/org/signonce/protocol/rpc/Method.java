package org.signonce.protocol.rpc;

import org.signonce.protocol.codec.Codec;

/** A remote procedure with request type {@code Q} and response type {@code R}. */
public record Method<Q, R>(int id, String name, Access access, Codec<Q> requestCodec, Codec<R> responseCodec) {}

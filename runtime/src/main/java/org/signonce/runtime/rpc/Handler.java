package org.signonce.runtime.rpc;

/** Serves one RPC method. */
@FunctionalInterface
public interface Handler<Q, R> {
    /** Handles a decoded and authorized request. The handler must complete {@code responder}, now or later. */
    void handle(Caller caller, Q request, Responder<R> responder);
}

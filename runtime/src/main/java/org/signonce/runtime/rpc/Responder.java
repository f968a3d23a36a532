package org.signonce.runtime.rpc;

import org.signonce.protocol.rpc.ErrorCode;

/**
 * Completes one request. The first completion is sent and later ones are ignored. Until then the request counts against
 * its connection's limits, so a long poll must be completed after a bounded time.
 */
public interface Responder<R> {
    /** Encodes {@code response} before returning and queues it for sending. */
    void respond(R response);

    void fail(ErrorCode code, String message);

    /** Returns false once the request is completed or its connection is known to be closed. */
    boolean isOpen();

    /** Returns the monotonic time at which the request reached this machine, before it waited in any queue. */
    long getArrivalNanos();
}

package org.signonce.runtime.rpc;

import org.signonce.protocol.rpc.ErrorCode;

/** A {@link CallResult.Failure} as an exception, for blocking callers. */
public final class CallFailedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ErrorCode code;

    public CallFailedException(ErrorCode code, String message) {
        super(code + ": " + message);
        this.code = code;
    }

    public ErrorCode getCode() {
        return code;
    }
}

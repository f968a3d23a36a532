package org.signonce.protocol.rpc;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** Why a remote call as a whole failed. Refusals of single spends are {@code RefusalCode} values in a response. */
public enum ErrorCode implements Encodable {
    MALFORMED(1, false),
    TOO_LARGE(2, false),
    UNSUPPORTED_VERSION(3, false),
    /** The server lacks the method until it is upgraded, and has not handled the request. */
    UNKNOWN_METHOD(4, true),
    UNAUTHENTICATED(5, false),
    FORBIDDEN(6, false),
    INVALID_ARGUMENT(7, false),
    NOT_FOUND(8, false),
    FAILED_PRECONDITION(9, false),
    OVERLOADED(10, true),
    /** The server is unreachable, not ready or stopping, or the connection closed; the outcome is unknown. */
    UNAVAILABLE(11, true),
    /** No response arrived in time; the outcome is unknown. */
    TIMEOUT(12, true),
    INTERNAL(13, true);

    private final int id;
    private final boolean retryable;

    ErrorCode(int id, boolean retryable) {
        this.id = id;
        this.retryable = retryable;
    }

    public static ErrorCode readFrom(ByteReader reader) {
        int id = reader.readByte();
        for (ErrorCode code : values()) {
            if (code.id == id) {
                return code;
            }
        }
        throw new DecodeException("unknown error code " + id);
    }

    public int getId() {
        return id;
    }

    public boolean isRetryable() {
        return retryable;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(id);
    }
}

package org.signonce.protocol.codec;

/** Signals bytes that are not the canonical encoding of a valid value. */
public final class DecodeException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DecodeException(String message) {
        super(message);
    }
}

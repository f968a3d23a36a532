package org.signonce.client;

/** A wallet or terminal has stopped during a call, which may have taken effect. The message says how to learn the outcome. */
public final class UnknownOutcomeException extends IllegalStateException {
    private static final long serialVersionUID = 1L;

    UnknownOutcomeException(String advice, RuntimeException cause) {
        super("%s; the outcome is unknown: %s".formatted(cause.getMessage(), advice), cause);
    }
}

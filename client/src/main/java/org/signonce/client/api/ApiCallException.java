package org.signonce.client.api;

import org.jspecify.annotations.Nullable;

/** A request of the HTTP API has failed. */
public final class ApiCallException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** What the caller can do. */
    public enum Kind {
        /** The request or the URL is invalid, and nothing was changed. */
        INVALID,
        REFUSED,
        /** The request may have had its effect. Repeat it with the same IDs. */
        RETRYABLE
    }

    private final Kind kind;
    private final String code;
    private final @Nullable String param;

    ApiCallException(Kind kind, String code, String message, @Nullable String param) {
        super(message);
        this.kind = kind;
        this.code = code;
        this.param = param;
    }

    /** Returns this failure with {@code sentence} added to its message. */
    public ApiCallException appendMessage(String sentence) {
        return new ApiCallException(kind, code, getMessage() + ". " + sentence, param);
    }

    public Kind getKind() {
        return kind;
    }

    /** Returns the API's error code, {@code unavailable} if no gateway has answered, or {@code invalid_url}. */
    public String getCode() {
        return code;
    }

    /** Returns the offending field, if there is one. */
    public @Nullable String getParam() {
        return param;
    }
}

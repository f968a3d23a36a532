package org.signonce.gateway.http;

/** Rejects a request while it is parsed. */
final class ApiException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient ApiError error;

    ApiException(ApiError error) {
        super(error.message(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.error = error;
    }

    static ApiException ofInvalidParameter(String param, String requirement) {
        return new ApiException(ApiError.ofInvalidParameter(param, requirement));
    }

    ApiError getError() {
        return error;
    }
}

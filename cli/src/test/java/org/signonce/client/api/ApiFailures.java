package org.signonce.client.api;

/** Creates the failures of an API call, for tests in other packages. */
public final class ApiFailures {
    private ApiFailures() {}

    public static ApiCallException createFailure(ApiCallException.Kind kind, String code) {
        return new ApiCallException(kind, code, code, null);
    }
}

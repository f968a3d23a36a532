package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.function.Consumer;

/** One terminal's keep-alive connection to one gateway. It opens on demand and carries one request at a time. */
interface HttpLink {
    /** A gateway's answer; {@code retryAfter} is zero without a {@code Retry-After} header. */
    record Response(int status, String body, Duration retryAfter) {
        /** Stands for a connection failure or a timeout. */
        static final Response NONE = new Response(0, "", Duration.ZERO);
    }

    boolean isBusy();

    boolean isConnected();

    /** Requires an idle link. The callback runs once, later; after {@code timeout} the connection is closed. */
    void post(String path, String json, Duration timeout, Consumer<Response> callback);

    void close();
}

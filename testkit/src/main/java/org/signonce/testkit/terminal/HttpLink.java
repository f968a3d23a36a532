package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;

/** One terminal's keep-alive connection to one gateway. It opens on demand and carries one request at a time. */
interface HttpLink {
    /** A gateway's answer; {@code retryAfter} is zero without a {@code Retry-After} header. */
    record Response(int status, String body, Duration retryAfter, int admitPercent) {
        /** Stands for a connection failure or a timeout. */
        static final Response NONE = new Response(0, "", Duration.ZERO);

        /** Creates a response without a {@code Signonce-Admit-Percent} header. */
        Response(int status, String body, Duration retryAfter) {
            this(status, body, retryAfter, AdvisedOutcomes.ADMIT_ALL);
        }
    }

    boolean isBusy();

    boolean isConnected();

    /** Requires an idle link. The callback runs once, later; after {@code timeout} the connection is closed. */
    void post(String path, String json, Duration timeout, Consumer<Response> callback);

    /** Sets the {@code Signonce-Admit-Percent} header of later requests; 100 omits it. */
    default void setFollowedPercent(int percent) {}

    void close();
}

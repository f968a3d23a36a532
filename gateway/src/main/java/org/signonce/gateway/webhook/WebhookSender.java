package org.signonce.gateway.webhook;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.signonce.gateway.feed.EncodedEvent;

/** Makes one attempt to deliver a message. Used on the event loop. */
@FunctionalInterface
public interface WebhookSender {
    /** Passes the cause of a failure to {@code callback}, or empty for an acknowledgment. It runs once, in a later task. */
    void sendMessage(Webhook webhook, List<EncodedEvent> events, Consumer<Optional<String>> callback);
}

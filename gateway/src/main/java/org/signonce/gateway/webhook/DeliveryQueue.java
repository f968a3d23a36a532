package org.signonce.gateway.webhook;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;

/** The events of one webhook that were read and not yet acknowledged. It sends one message at a time, so they arrive in order. */
final class DeliveryQueue {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(5);

    private final Environment environment;
    private final Webhook webhook;
    private final WebhookSender sender;
    private final Runnable onAcknowledged;
    private final Backoff backoff;
    /** Its first {@link #messageSize} events are the message in progress. */
    private final ArrayDeque<EncodedEvent> events = new ArrayDeque<>();

    private EventCursor readCursor;
    private int messageSize;
    private long failureCount;
    private @Nullable String lastError;
    private long attemptCount;
    private boolean isClosed;

    DeliveryQueue(
            Environment environment,
            Webhook webhook,
            WebhookStore store,
            WebhookSender sender,
            Runnable onAcknowledged) {
        this.environment = environment;
        this.webhook = webhook;
        this.sender = sender;
        this.onAcknowledged = onAcknowledged;
        backoff = new Backoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY, environment.getRandom());
        readCursor = store.getCursor(webhook);
    }

    Webhook getWebhook() {
        return webhook;
    }

    EventCursor getReadCursor() {
        return readCursor;
    }

    int getEventCount() {
        return events.size();
    }

    /** Returns the number of finished attempts, so that a caller can tell whether {@link #getProgress} has news. */
    long getAttemptCount() {
        return attemptCount;
    }

    /** A queue takes no events while its endpoint fails, because the ledger keeps them. */
    boolean isAccepting() {
        return !isClosed && failureCount == 0;
    }

    WebhookProgress getProgress() {
        return new WebhookProgress(readCursor.rewindTo(events).toString(), failureCount, lastError);
    }

    /** Adds what is new of the webhook's events from {@code start} to {@code end}, unless that would leave a gap. */
    void addEvents(EventCursor start, List<EncodedEvent> page, EventCursor end) {
        if (isAccepting() && !readCursor.isBehind(start)) {
            for (EncodedEvent event : page) {
                if (!event.position().isBefore(readCursor.positions().get(event.partition()))) {
                    events.add(event);
                }
            }
            readCursor = readCursor.advanceTo(end);
            startMessage();
        }
    }

    void close() {
        isClosed = true;
    }

    private void startMessage() {
        if (messageSize == 0 && !events.isEmpty()) {
            messageSize = Math.min(events.size(), webhook.maxBatchSize());
            sendMessage();
        }
    }

    private void sendMessage() {
        if (!isClosed) {
            sender.sendMessage(webhook, events.stream().limit(messageSize).toList(), error -> {
                attemptCount++;
                error.ifPresentOrElse(this::scheduleRetry, this::finishMessage);
            });
        }
    }

    private void finishMessage() {
        for (; messageSize > 0; messageSize--) {
            events.removeFirst();
        }
        failureCount = 0;
        lastError = null;
        backoff.reset();
        startMessage();
        onAcknowledged.run();
    }

    /** It keeps only the message, so that dead endpoints hold little memory. */
    private void scheduleRetry(String error) {
        failureCount++;
        lastError = error;
        var unsent = new ArrayDeque<EncodedEvent>();
        while (events.size() > messageSize) {
            unsent.addFirst(events.removeLast());
        }
        readCursor = readCursor.rewindTo(unsent);
        environment.schedule(backoff.nextDelay(), this::sendMessage);
    }
}

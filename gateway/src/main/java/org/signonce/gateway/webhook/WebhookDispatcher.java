package org.signonce.gateway.webhook;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.feed.EventSource;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;

/**
 * Fills the queues of the webhooks that this gateway delivers, and records their progress. Used on the event loop.
 *
 * <p>Each read makes the ledger decode whole blocks. So the merchants' webhooks share one reader at the end of the feed, which never
 * waits for an endpoint. A webhook that falls behind it reads its merchant's own feed until it has caught up.
 */
public final class WebhookDispatcher {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final long PROGRESS_INTERVAL_MILLIS = 2_000;
    /** The cursor of a webhook without events moves too, so that a takeover reads little again. */
    private static final long IDLE_PROGRESS_INTERVAL_MILLIS = 30_000;

    private static final int MAX_CATCH_UP_READS = 2;
    /** A queue with this many events is left behind by the shared reader. */
    private static final int MAX_QUEUED_EVENTS = PaymentFeedQuery.MAX_LIMIT;
    /** About 80 MB. Beyond it, a queue gets further events only when it has less than one message. */
    private static final int MAX_TOTAL_EVENTS = 200_000;

    private static final class Delivery {
        final DeliveryQueue queue;
        boolean isReading;
        long nextReadMillis = Long.MIN_VALUE;
        long recordedAttemptCount;

        Delivery(DeliveryQueue queue) {
            this.queue = queue;
        }
    }

    private final Environment environment;
    private final WebhookStore store;
    private final EventSource source;
    private final WebhookSender sender;
    private final long batchIntervalMillis;
    private final Predicate<Webhook> isAssigned;
    private final Counter readFailures;
    private final Map<String, Delivery> deliveriesByKey = new LinkedHashMap<>();
    private final SequencedSet<Delivery> awaitingCatchUp = new LinkedHashSet<>();
    private @Nullable EventCursor sharedCursor;
    private boolean isSharedReadOpen;
    private int catchUpReadCount;
    /** Counted at each poll, and raised by each page in between. */
    private long totalEventCount;

    private long nextProgressMillis = Long.MIN_VALUE;
    private long nextIdleProgressMillis = Long.MIN_VALUE;

    /** {@code isAssigned} selects the webhooks that this gateway should deliver now. */
    public WebhookDispatcher(
            Environment environment,
            WebhookStore store,
            EventSource source,
            WebhookSender sender,
            long batchIntervalMillis,
            Predicate<Webhook> isAssigned) {
        this.environment = environment;
        this.store = store;
        this.source = source;
        this.sender = sender;
        this.batchIntervalMillis = batchIntervalMillis;
        this.isAssigned = isAssigned;
        Metrics metrics = environment.getMetrics();
        readFailures = metrics.getCounter(
                "signonce_gateway_webhook_read_failures_total", "Reads of events for webhooks that the ledger failed.");
        metrics.registerGauge(
                "signonce_gateway_webhooks", "Webhooks that this gateway delivers.", deliveriesByKey::size);
    }

    public void pollPeriodically() {
        assignWebhooks();
        recordProgress();
        totalEventCount = deliveriesByKey.values().stream()
                .mapToLong(delivery -> delivery.queue.getEventCount())
                .sum();
        List.copyOf(deliveriesByKey.values()).forEach(this::refillQueue);
        readSharedPage();
        environment.schedule(POLL_INTERVAL, this::pollPeriodically);
    }

    private void assignWebhooks() {
        Map<String, Webhook> assigned = new LinkedHashMap<>();
        store.listAllWebhooks().stream().filter(isAssigned).forEach(webhook -> assigned.put(webhook.getKey(), webhook));
        deliveriesByKey.entrySet().removeIf(entry -> {
            DeliveryQueue queue = entry.getValue().queue;
            boolean isRemoved = !queue.getWebhook().equals(assigned.get(entry.getKey()));
            if (isRemoved) {
                queue.close();
            }
            return isRemoved;
        });
        assigned.forEach((key, webhook) -> deliveriesByKey.computeIfAbsent(
                key,
                _ -> new Delivery(new DeliveryQueue(environment, webhook, store, sender, () -> {
                    Delivery delivery = deliveriesByKey.get(key);
                    if (delivery != null) {
                        refillQueue(delivery);
                    }
                }))));
    }

    private void recordProgress() {
        long nowMillis = environment.getMonotonicMillis();
        if (nowMillis < nextProgressMillis) {
            return;
        }
        nextProgressMillis = nowMillis + PROGRESS_INTERVAL_MILLIS;
        boolean includesIdle = nowMillis >= nextIdleProgressMillis;
        if (includesIdle) {
            nextIdleProgressMillis = nowMillis + IDLE_PROGRESS_INTERVAL_MILLIS;
        }
        Map<String, WebhookProgress> progressByKey = new LinkedHashMap<>();
        deliveriesByKey.forEach((key, delivery) -> {
            DeliveryQueue queue = delivery.queue;
            if (queue.getAttemptCount() > delivery.recordedAttemptCount
                    || (includesIdle && queue.getEventCount() == 0)) {
                delivery.recordedAttemptCount = queue.getAttemptCount();
                progressByKey.put(key, queue.getProgress());
            }
        });
        store.recordProgress(progressByKey);
    }

    /** Reads for a webhook of the acquirer, or for one that the shared reader has left behind. */
    private void refillQueue(Delivery delivery) {
        DeliveryQueue queue = delivery.queue;
        Webhook webhook = queue.getWebhook();
        if (delivery.isReading
                || !queue.isAccepting()
                || queue.getEventCount() > webhook.maxBatchSize()
                || environment.getMonotonicMillis() < delivery.nextReadMillis) {
            return;
        }
        if (webhook.merchant() == null) {
            readOwnPage(
                    delivery,
                    AcquirerFeedQuery.MAX_LIMIT,
                    (query, callback) -> source.readAcquirerEvents(List.of(), null, query, callback));
        } else if (sharedCursor != null && queue.getReadCursor().isBehind(sharedCursor)) {
            awaitingCatchUp.add(delivery);
            startCatchUpReads();
        }
    }

    private void startCatchUpReads() {
        while (catchUpReadCount < MAX_CATCH_UP_READS && !awaitingCatchUp.isEmpty()) {
            Delivery delivery = awaitingCatchUp.removeFirst();
            Webhook webhook = delivery.queue.getWebhook();
            catchUpReadCount++;
            readOwnPage(
                    delivery,
                    totalEventCount < MAX_TOTAL_EVENTS ? PaymentFeedQuery.MAX_LIMIT : webhook.maxBatchSize(),
                    (query, callback) ->
                            source.readMerchantEvents(Objects.requireNonNull(webhook.merchant()), query, result -> {
                                catchUpReadCount--;
                                callback.accept(result);
                                startCatchUpReads();
                            }));
        }
    }

    private void readOwnPage(
            Delivery delivery,
            int limit,
            BiConsumer<EventSource.Query, Consumer<CallResult<EventSource.Page>>> reader) {
        EventCursor start = delivery.queue.getReadCursor();
        delivery.isReading = true;
        reader.accept(new EventSource.Query(start, limit), result -> {
            delivery.isReading = false;
            if (result instanceof CallResult.Success<EventSource.Page>(EventSource.Page page)) {
                totalEventCount += page.events().size();
                delivery.queue.addEvents(start, page.events(), page.next());
                if (page.hasMore()) {
                    refillQueue(delivery);
                    return;
                }
            } else {
                readFailures.increment();
            }
            delivery.nextReadMillis = environment.getMonotonicMillis() + POLL_INTERVAL.toMillis() / 2;
        });
    }

    private void readSharedPage() {
        if (isSharedReadOpen) {
            return;
        }
        Map<PublicKey, List<DeliveryQueue>> queuesByMerchant = new LinkedHashMap<>();
        for (Delivery delivery : deliveriesByKey.values()) {
            PublicKey merchant = delivery.queue.getWebhook().merchant();
            if (merchant != null && delivery.queue.isAccepting()) {
                queuesByMerchant
                        .computeIfAbsent(merchant, _ -> new ArrayList<>())
                        .add(delivery.queue);
            }
        }
        EventCursor start = sharedCursor;
        if (queuesByMerchant.isEmpty()) {
            sharedCursor = null;
        } else if (start == null) {
            source.findRecentCursor(beginSharedRead(cursor -> {
                sharedCursor = findSharedStart(cursor);
                readSharedPage();
            }));
        } else {
            source.readAcquirerEvents(
                    queuesByMerchant.size() <= AcquirerFeedQuery.MAX_MERCHANTS
                            ? List.copyOf(queuesByMerchant.keySet())
                            : List.of(),
                    null,
                    new EventSource.Query(start, AcquirerFeedQuery.MAX_LIMIT),
                    beginSharedRead(page -> distributePage(start, page, queuesByMerchant)));
        }
    }

    /** Starts early enough for the stored cursors of idle webhooks, each of which would otherwise need a read of its own. */
    private EventCursor findSharedStart(EventCursor recent) {
        long oldestHeight = recent.positions().getFirst().height()
                - Math.ceilDiv(2 * IDLE_PROGRESS_INTERVAL_MILLIS, batchIntervalMillis);
        return deliveriesByKey.values().stream()
                .filter(delivery -> delivery.queue.getWebhook().merchant() != null)
                .map(delivery -> delivery.queue.getReadCursor())
                .filter(cursor -> Collections.min(cursor.positions()).height() >= oldestHeight)
                .reduce(recent, EventCursor::rewindTo);
    }

    /** Returns the callback of the read. After a failure, the next poll repeats it. */
    private <R> Consumer<CallResult<R>> beginSharedRead(Consumer<R> onSuccess) {
        isSharedReadOpen = true;
        return result -> {
            isSharedReadOpen = false;
            switch (result) {
                case CallResult.Success<R>(R value) -> onSuccess.accept(value);
                case CallResult.Failure<R> _ -> readFailures.increment();
            }
        };
    }

    private void distributePage(
            EventCursor start, EventSource.Page page, Map<PublicKey, List<DeliveryQueue>> queuesByMerchant) {
        Map<PublicKey, List<EncodedEvent>> eventsByMerchant =
                page.events().stream().collect(Collectors.groupingBy(EncodedEvent::merchant));
        queuesByMerchant.forEach((merchant, queues) -> {
            List<EncodedEvent> events = eventsByMerchant.getOrDefault(merchant, List.of());
            for (DeliveryQueue queue : queues) {
                int maxCount = totalEventCount < MAX_TOTAL_EVENTS
                        ? MAX_QUEUED_EVENTS
                        : queue.getWebhook().maxBatchSize();
                if (events.isEmpty() || queue.getEventCount() < maxCount) {
                    queue.addEvents(start, events, page.next());
                }
            }
        });
        totalEventCount += page.events().size();
        sharedCursor = page.next();
        if (page.hasMore()) {
            readSharedPage();
        }
    }
}

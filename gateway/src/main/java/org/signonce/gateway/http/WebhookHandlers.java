package org.signonce.gateway.http;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.replication.NameAssigner;
import org.signonce.gateway.webhook.DestinationPolicy;
import org.signonce.gateway.webhook.Webhook;
import org.signonce.gateway.webhook.WebhookProgress;
import org.signonce.gateway.webhook.WebhookSignature;
import org.signonce.gateway.webhook.WebhookStore;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/** Creates, lists and deletes the webhooks of the caller, which is a merchant or the acquirer. */
record WebhookHandlers(
        Environment environment,
        LedgerClient ledger,
        EventFeed feed,
        TableAccess access,
        NameAssigner names,
        WebhookStore store,
        TokenAuthority tokens,
        DestinationPolicy policy) {
    private static final Pattern ID = Pattern.compile("[A-Za-z0-9_-]{1,64}");
    private static final int MAX_WEBHOOKS = 5;
    /** The table keeps a deleted webhook's ID for ever. */
    private static final int MAX_USED_IDS = 1000;
    /** Keeps a message near the 20 kB that the specification recommends. */
    private static final int DEFAULT_BATCH_SIZE = 50;

    private static final int MAX_MERCHANT_BATCH_SIZE = 250;
    private static final ApiError ID_REUSED = new ApiError(
            409,
            "webhook_id_reused",
            "a different or deleted webhook has this webhook_id; nothing was changed",
            "webhook_id",
            false);

    private record WebhookView(
            String webhookId,
            String url,
            int maxBatchSize,
            String cursor,
            long failureCount,
            @Nullable String lastError,
            @Nullable String secret) {}

    Consumer<Exchange> prepareCreation(ApiRequest request) {
        PublicKey merchant = findMerchant(request);
        Parameters fields = request.parseBody(List.of("webhook_id", "url", "max_batch_size", "cursor"));
        String id = fields.parseString("webhook_id", WebhookHandlers::requireValidId);
        URI url = fields.parseString("url", policy::parseUrl);
        int maxBatchSize = (int) fields.getInteger(
                "max_batch_size",
                1,
                merchant == null ? AcquirerFeedQuery.MAX_LIMIT : MAX_MERCHANT_BATCH_SIZE,
                DEFAULT_BATCH_SIZE);
        EventCursor cursor = fields.hasField("cursor")
                ? fields.parseString("cursor", text -> EventCursor.parse(ledger.getRouting(), text))
                : null;
        return exchange -> AccountHandlers.fetchProgress(ledger, exchange, progress -> {
            if (cursor != null && feed.isInFuture(cursor, progress, 0)) {
                exchange.sendError(PaymentListing.INVALID_CURSOR);
                return;
            }
            EventCursor start = cursor != null
                    ? cursor
                    : EventCursor.createStartOfBatch(ledger.getRouting(), progress.getSealedHeight() + 1);
            var webhook = new Webhook(merchant, id, url, maxBatchSize, start);
            access.refreshTable(exchange, () -> startCreation(exchange, webhook, /* hasOwnStart= */ cursor != null));
        });
    }

    Consumer<Exchange> prepareList(ApiRequest request) {
        PublicKey merchant = findMerchant(request);
        request.parseQuery();
        return exchange -> access.readTable(exchange, () -> {
            List<Webhook> webhooks = store.listWebhooks(merchant);
            store.recordListing(webhooks, environment.getWallMillis());
            return Map.of(
                    "webhooks",
                    webhooks.stream()
                            .map(webhook -> createView(webhook, /* includesSecret= */ false))
                            .toList());
        });
    }

    Consumer<Exchange> prepareDeletion(ApiRequest request) {
        PublicKey merchant = findMerchant(request);
        String id = request.pathId();
        Runnable deletion = () -> {
            Webhook webhook = store.findWebhook(merchant, id);
            if (webhook != null) {
                store.deleteWebhook(webhook);
            } else if (!store.isDeleted(merchant, id)) {
                throw new ApiException(
                        new ApiError(404, "webhook_not_found", "no webhook of this API key has this ID", "id", false));
            }
        };
        return exchange -> access.changeTable(
                exchange, /* isRevocation= */ false, deletion, () -> exchange.sendJson(Map.of("webhook_id", id)));
    }

    private static @Nullable PublicKey findMerchant(ApiRequest request) {
        return request.caller() instanceof ApiCaller.Acquirer ? null : request.requireMerchant();
    }

    private static String requireValidId(String id) {
        if (!ID.matcher(id).matches()) {
            throw new IllegalArgumentException("expected 1 to 64 ASCII letters, digits, hyphens and underscores");
        }
        return id;
    }

    private void startCreation(Exchange exchange, Webhook webhook, boolean hasOwnStart) {
        Runnable change = () -> {
            if (isNew(webhook, hasOwnStart)) {
                store.addWebhook(webhook);
            }
        };
        if (!isNew(webhook, hasOwnStart)) {
            boolean includesSecret = store.isSecretRepeatable(webhook, environment.getWallMillis());
            access.publishTable(
                    exchange, /* isRevocation= */ false, () -> sendCreation(exchange, webhook, includesSecret));
            return;
        }
        String content = webhook.url() + " " + webhook.maxBatchSize() + " " + (hasOwnStart ? webhook.start() : "");
        names.assignName("webhook " + webhook.getKey(), content, result -> {
            switch (result) {
                case THIS_VALUE ->
                    access.changeTable(
                            exchange,
                            /* isRevocation= */ false,
                            change,
                            () -> sendCreation(exchange, webhook, /* includesSecret= */ true));
                case OTHER_VALUE -> exchange.sendError(ID_REUSED);
                case UNDECIDED -> exchange.sendError(TableAccess.UNDECIDED);
            }
        });
    }

    private void sendCreation(Exchange exchange, Webhook requested, boolean includesSecret) {
        Webhook webhook =
                Objects.requireNonNullElse(store.findWebhook(requested.merchant(), requested.id()), requested);
        if (exchange.checkKey()) {
            exchange.sendJson(createView(webhook, includesSecret));
        }
    }

    /** Returns false for a repetition, and throws {@link ApiException} if {@code webhook} can be neither created nor repeated. */
    private boolean isNew(Webhook webhook, boolean hasOwnStart) {
        PublicKey merchant = webhook.merchant();
        Webhook stored = store.findWebhook(merchant, webhook.id());
        if (stored != null
                && stored.url().toString().equals(webhook.url().toString())
                && stored.maxBatchSize() == webhook.maxBatchSize()
                && (!hasOwnStart || stored.start().equals(webhook.start()))) {
            return false;
        }
        if (stored != null || store.isDeleted(merchant, webhook.id())) {
            throw new ApiException(ID_REUSED);
        }
        access.requireCapacity();
        boolean hasUnusedId = store.countUsedIds(merchant, MAX_USED_IDS) < MAX_USED_IDS;
        if (store.listWebhooks(merchant).size() >= MAX_WEBHOOKS || !hasUnusedId) {
            String message =
                    "an owner has at most %d webhooks at a time, and %d in all".formatted(MAX_WEBHOOKS, MAX_USED_IDS);
            // The same request succeeds after a deletion.
            throw new ApiException(new ApiError(409, "limit_reached", message, null, /* retryable= */ hasUnusedId));
        }
        return true;
    }

    private WebhookView createView(Webhook webhook, boolean includesSecret) {
        WebhookProgress progress = store.getProgress(webhook);
        return new WebhookView(
                webhook.id(),
                webhook.url().toString(),
                webhook.maxBatchSize(),
                progress.cursor(),
                progress.failureCount(),
                progress.lastError(),
                includesSecret
                        ? WebhookSignature.formatSecret(SigningWebhookSender.deriveSecret(tokens, webhook))
                        : null);
    }
}

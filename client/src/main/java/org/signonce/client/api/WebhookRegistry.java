package org.signonce.client.api;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The webhooks of a merchant or of the acquirer. */
public final class WebhookRegistry {
    /**
     * @param cursor the endpoint has acknowledged every event before it
     * @param secret only in the result of {@link #createWebhook}
     */
    public record WebhookStatus(
            String webhookId,
            String url,
            int maxBatchSize,
            String cursor,
            long failureCount,
            @Nullable String lastError,
            @Nullable String secret) {
        /** Omits the secret. */
        @Override
        public String toString() {
            return "WebhookStatus[webhookId=%s, failureCount=%d, lastError=%s]"
                    .formatted(webhookId, failureCount, lastError);
        }
    }

    private record Creation(
            String webhookId,
            String url,
            @Nullable Integer maxBatchSize,
            @Nullable String cursor) {}

    private record Listing(List<WebhookStatus> webhooks) {}

    private final ApiClient api;
    private final String path;

    WebhookRegistry(ApiClient api, String path) {
        this.api = api;
        this.path = path;
    }

    public WebhookStatus createWebhook(String webhookId, URI url) throws InterruptedException {
        return createWebhook(webhookId, url, null, null);
    }

    /** A null {@code cursor} starts with the ledger's current batch. An equal call returns the same webhook, but its secret only for 10 minutes, and until a list has shown the webhook. */
    public WebhookStatus createWebhook(
            String webhookId, URI url, @Nullable Integer maxBatchSize, @Nullable String cursor)
            throws InterruptedException {
        return api.fetchValue(
                "POST", path, new Creation(webhookId, url.toString(), maxBatchSize, cursor), WebhookStatus.class);
    }

    public List<WebhookStatus> listWebhooks() throws InterruptedException {
        return api.fetchValue("GET", path, null, Listing.class).webhooks();
    }

    public void deleteWebhook(String webhookId) throws InterruptedException {
        api.fetchValue("DELETE", path + "/" + ApiClient.encodeComponent(webhookId), null, JsonNode.class);
    }
}

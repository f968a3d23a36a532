package org.signonce.gateway.webhook;

import org.jspecify.annotations.Nullable;

/**
 * What the delivering gateway last recorded about a webhook.
 *
 * @param cursor the endpoint has acknowledged every event before it
 * @param failureCount the failed attempts since the last acknowledgment
 * @param lastError null if {@code failureCount} is 0
 */
public record WebhookProgress(
        String cursor, long failureCount, @Nullable String lastError) {}

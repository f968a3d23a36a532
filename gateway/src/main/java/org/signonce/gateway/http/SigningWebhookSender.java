package org.signonce.gateway.http;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.webhook.DestinationPolicy;
import org.signonce.gateway.webhook.Webhook;
import org.signonce.gateway.webhook.WebhookSender;
import org.signonce.gateway.webhook.WebhookSignature;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Domain;
import org.signonce.runtime.Environment;
import org.slf4j.LoggerFactory;

/** Encodes, signs and posts each message on a virtual thread of its own, so that no endpoint delays another or a payment. */
final class SigningWebhookSender implements WebhookSender {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(15);
    private static final Domain MESSAGE_ID_DOMAIN = new Domain("gateway/webhook-message");

    private final Environment environment;
    private final NetworkParameters parameters;
    private final TokenAuthority tokens;
    private final DestinationPolicy policy;
    /** Created by the first message. */
    private @Nullable WebhookClient client;

    SigningWebhookSender(
            Environment environment, NetworkParameters parameters, TokenAuthority tokens, DestinationPolicy policy) {
        this.environment = environment;
        this.parameters = parameters;
        this.tokens = tokens;
        this.policy = policy;
    }

    static byte[] deriveSecret(TokenAuthority tokens, Webhook webhook) {
        return tokens.deriveWebhookSecret(webhook.getKey() + " " + webhook.url());
    }

    @Override
    public void sendMessage(Webhook webhook, List<EncodedEvent> events, Consumer<Optional<String>> callback) {
        byte[] secret = deriveSecret(tokens, webhook);
        long epochSecond = environment.getWallMillis() / 1000;
        Thread.startVirtualThread(() -> {
            Optional<String> error = tryPostMessage(webhook, events, secret, epochSecond);
            environment.execute(() -> {
                environment
                        .getMetrics()
                        .getCounter(
                                "signonce_gateway_webhook_attempts_total",
                                "Attempts to deliver a webhook message.",
                                "outcome",
                                error.isEmpty() ? "delivered" : "failed")
                        .increment();
                callback.accept(error);
            });
        });
    }

    /** The ID is a hash of the body, so it is the same in every attempt and at every gateway. */
    private Optional<String> tryPostMessage(
            Webhook webhook, List<EncodedEvent> events, byte[] secret, long epochSecond) {
        try {
            String time = SettlementReport.formatBatchTime(
                    parameters, events.getLast().position().height());
            byte[] body = EncodedEvent.encodeArray(
                    "{\"type\":\"payment.events\",\"timestamp\":\"" + time + "\",\"data\":{\"webhook_id\":\""
                            + webhook.id() + "\",\"events\":",
                    events,
                    "}}");
            String messageId = "msg_"
                    + parameters
                            .networkId()
                            .hash(MESSAGE_ID_DOMAIN, body)
                            .toString()
                            .substring(0, 32);
            Map<String, String> headers = Map.of(
                    "webhook-id", messageId,
                    "webhook-timestamp", Long.toString(epochSecond),
                    "webhook-signature", WebhookSignature.signMessage(secret, messageId, epochSecond, body));
            return getClient().postMessage(webhook.url(), headers, body);
        } catch (RuntimeException exception) {
            LoggerFactory.getLogger(SigningWebhookSender.class)
                    .warn("cannot post to webhook {}", webhook.getKey(), exception);
            return Optional.of("the gateway failed; see its log");
        }
    }

    private synchronized WebhookClient getClient() {
        if (client == null) {
            client = new WebhookClient(policy, SystemDefaultDnsResolver.INSTANCE, ATTEMPT_TIMEOUT);
        }
        return client;
    }
}

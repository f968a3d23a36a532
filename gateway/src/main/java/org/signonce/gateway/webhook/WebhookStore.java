package org.signonce.gateway.webhook;

import java.net.URI;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.table.TableEntry;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;

/** The webhooks and their progress, as entries of the acquirer's replicated table. Used on the event loop. */
public final class WebhookStore {
    /** The prefixes of the table's keys. {@link Webhook#getKey} is the rest. */
    private static final String DEFINITION = "webhook/";

    private static final String DELETION = "webhook-deleted/";
    private static final String PROGRESS = "webhook-progress/";
    private static final String LISTING = "webhook-listed/";

    /** Covers the retries of a creation whose answer was lost. */
    private static final long SECRET_PERIOD_MILLIS = 600_000;

    private record Definition(@Nullable String merchant, String id, String url, int maxBatchSize, String start) {}

    private final VersionedTable table;
    private final LedgerRouting routing;
    private final SortedMap<String, Webhook> activeByKey = new TreeMap<>();

    public WebhookStore(VersionedTable table, LedgerRouting routing) {
        this.table = table;
        this.routing = routing;
        table.addListener(entries -> entries.forEach(this::applyEntry));
    }

    /** Returns null for an unknown or deleted webhook. A null {@code merchant} selects the acquirer's, in every method. */
    public @Nullable Webhook findWebhook(@Nullable PublicKey merchant, String id) {
        return activeByKey.get(Webhook.formatOwner(merchant) + id);
    }

    public boolean isDeleted(@Nullable PublicKey merchant, String id) {
        return table.findValue(DELETION + Webhook.formatOwner(merchant) + id) != null;
    }

    public List<Webhook> listWebhooks(@Nullable PublicKey merchant) {
        String owner = Webhook.formatOwner(merchant);
        return List.copyOf(
                activeByKey.subMap(owner, owner + Character.MAX_VALUE).values());
    }

    /** Returns how many IDs the owner has ever used, or {@code limit} if that is less. */
    public int countUsedIds(@Nullable PublicKey merchant, int limit) {
        return table.listKeys(DEFINITION + Webhook.formatOwner(merchant), "", limit)
                .size();
    }

    public void addWebhook(Webhook webhook) {
        var definition = new Definition(
                Objects.toString(webhook.merchant(), null),
                webhook.id(),
                webhook.url().toString(),
                webhook.maxBatchSize(),
                webhook.start().toString());
        table.mergeEntries(List.of(table.createEntry(DEFINITION + webhook.getKey(), formatValue(definition))));
    }

    public void deleteWebhook(Webhook webhook) {
        table.mergeEntries(List.of(table.createEntry(DELETION + webhook.getKey(), "")));
    }

    /** Returns whether a repeated creation gets the secret. Whoever holds the API key can copy the request from a list, or guess it in time. */
    public boolean isSecretRepeatable(Webhook webhook, long wallMillis) {
        TableEntry definition = Objects.requireNonNull(table.findEntry(DEFINITION + webhook.getKey()));
        return wallMillis < definition.wallMillis() + SECRET_PERIOD_MILLIS
                && table.findValue(LISTING + webhook.getKey()) == null;
    }

    /** Ends the period in which the secrets of {@code webhooks} are repeatable. */
    public void recordListing(List<Webhook> webhooks, long wallMillis) {
        table.mergeEntries(webhooks.stream()
                .filter(webhook -> isSecretRepeatable(webhook, wallMillis))
                .map(webhook -> new TableEntry(LISTING + webhook.getKey(), 0, 0, ""))
                .toList());
    }

    public WebhookProgress getProgress(Webhook webhook) {
        String value = table.findValue(PROGRESS + webhook.getKey());
        return value == null
                ? new WebhookProgress(webhook.start().toString(), 0, null)
                : Json.parse("webhook progress", value, WebhookProgress.class);
    }

    EventCursor getCursor(Webhook webhook) {
        return EventCursor.parse(routing, getProgress(webhook).cursor());
    }

    Collection<Webhook> listAllWebhooks() {
        return activeByKey.values();
    }

    /** Every recorded cursor is true, so it does not matter which of two concurrent ones wins, or whether a crash loses one. */
    void recordProgress(Map<String, WebhookProgress> progressByKey) {
        table.mergeEntries(progressByKey.entrySet().stream()
                .map(entry -> table.createEntry(PROGRESS + entry.getKey(), formatValue(entry.getValue())))
                .toList());
    }

    private static String formatValue(Object value) {
        return Json.getMapper().valueToTree(value).toString();
    }

    private void applyEntry(TableEntry entry) {
        if (entry.key().startsWith(DELETION)) {
            activeByKey.remove(entry.key().substring(DELETION.length()));
        } else if (entry.key().startsWith(DEFINITION)) {
            Definition stored = Json.parse("webhook", entry.value(), Definition.class);
            PublicKey merchant = stored.merchant() == null ? null : new PublicKey(Hash.fromHex(stored.merchant()));
            if (!isDeleted(merchant, stored.id())) {
                var webhook = new Webhook(
                        merchant,
                        stored.id(),
                        URI.create(stored.url()),
                        stored.maxBatchSize(),
                        EventCursor.parse(routing, stored.start()));
                activeByKey.put(webhook.getKey(), webhook);
            }
        }
    }
}

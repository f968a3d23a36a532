package org.signonce.client.api;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The acquirer's API. {@code api} must have one of the acquirer's keys.
 *
 * {@snippet :
 * try (ApiClient api = ApiClient.open(network, acquirerKey)) {
 *     var acquirer = new AcquirerClient(api);
 *     acquirer.changeMerchants("shop-17", List.of(RegistryChange.ofNewMerchant(acquirer.getInfo(), merchantKey)));
 * }
 * }
 */
public record AcquirerClient(ApiClient api) {
    /** The limit of one request. */
    public static final int MAX_ITEMS = 1000;

    private static final String PATH = "/v1/acquirer";

    private record Listing(
            @JsonAlias({"merchants", "terminals"}) List<RegistryEntry> entries,
            @Nullable String nextCursor) {}

    public AcquirerInfo getInfo() throws InterruptedException {
        return api.fetchValue("GET", PATH, null, AcquirerInfo.class);
    }

    /**
     * Returns the state and the API key for each of {@code changes}. All calls with one {@code requestId} have one effect. A list
     * of more than {@link #MAX_ITEMS} takes several requests, of which a failure leaves the earlier ones applied, and the later ones unsent.
     */
    public List<RegistryEntry> changeMerchants(String requestId, List<RegistryChange> changes)
            throws InterruptedException {
        return sendChanges("merchants", requestId, changes);
    }

    /** Like {@link #changeMerchants}. */
    public List<RegistryEntry> changeTerminals(String requestId, List<RegistryChange> changes)
            throws InterruptedException {
        return sendChanges("terminals", requestId, changes);
    }

    public List<RegistryEntry> listMerchants() throws InterruptedException {
        return listEntries(PATH + "/merchants?limit=" + MAX_ITEMS);
    }

    /** A null {@code merchant} selects the terminals of all merchants. */
    public List<RegistryEntry> listTerminals(@Nullable PublicKey merchant) throws InterruptedException {
        return listEntries(PATH + "/terminals?limit=" + MAX_ITEMS + ApiClient.formatParameter("merchant", merchant));
    }

    /** Revokes the acquirer's own keys with {@code name} for ever. */
    public void revokeAcquirerKey(String name) throws InterruptedException {
        api.fetchJson(PATH + "/key-revocations", Map.of("name", name));
    }

    /** Returns up to {@code limit} events of all merchants, at most 10,000. A null {@code cursor} starts with the oldest. */
    public EventPage readEvents(@Nullable String cursor, int limit) throws InterruptedException {
        return EventPage.fetch(api, PATH + "/events?", cursor, limit);
    }

    /** Like {@link #readEvents}, for one ledger partition, so that several readers can share the feed. */
    public EventPage readPartitionEvents(int partition, @Nullable String cursor, int limit)
            throws InterruptedException {
        return EventPage.fetch(api, PATH + "/events?partition=" + partition + "&", cursor, limit);
    }

    public WebhookRegistry getWebhooks() {
        return new WebhookRegistry(api, PATH + "/webhooks");
    }

    private List<RegistryEntry> sendChanges(String listName, String requestId, List<RegistryChange> changes)
            throws InterruptedException {
        List<RegistryEntry> entries = new ArrayList<>();
        for (int start = 0; start < changes.size(); start += MAX_ITEMS) {
            List<ObjectNode> items = changes.subList(start, Math.min(changes.size(), start + MAX_ITEMS)).stream()
                    .map(RegistryChange::getFields)
                    .toList();
            var body = Map.of("request_id", start == 0 ? requestId : requestId + "#" + start, listName, items);
            try {
                entries.addAll(api.fetchValue("POST", PATH + "/" + listName, body, Listing.class)
                        .entries());
            } catch (ApiCallException exception) {
                int end = start + items.size();
                throw end == changes.size()
                        ? exception
                        : exception.appendMessage("The changes from index %d on were not sent".formatted(end));
            }
        }
        return entries;
    }

    private List<RegistryEntry> listEntries(String path) throws InterruptedException {
        List<RegistryEntry> entries = new ArrayList<>();
        String cursor = null;
        do {
            Listing page =
                    api.fetchValue("GET", path + ApiClient.formatParameter("cursor", cursor), null, Listing.class);
            entries.addAll(page.entries());
            cursor = page.nextCursor();
        } while (cursor != null);
        return entries;
    }
}

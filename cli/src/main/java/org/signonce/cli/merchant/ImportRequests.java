package org.signonce.cli.merchant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.ApiCallException;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;

/** The requests of one import. Revocations have requests of their own, so that no other row can delay or prevent them. */
final class ImportRequests {
    /** One item of a request, and the index of its row. */
    record Item(int rowIndex, boolean isTerminal, boolean isRevocation, RegistryChange change) {}

    private static final class Request {
        final String id;
        final List<Item> items;
        boolean isSent;

        /** Null until status 200. */
        @Nullable
        List<RegistryEntry> entries;

        Request(String id, List<Item> items) {
            this.id = id;
            this.items = items;
        }

        List<RegistryEntry> sendTo(AcquirerClient acquirer) throws InterruptedException {
            isSent = true;
            List<RegistryChange> changes = items.stream().map(Item::change).toList();
            entries = items.getFirst().isTerminal()
                    ? acquirer.changeTerminals(id, changes)
                    : acquirer.changeMerchants(id, changes);
            return entries;
        }

        String describeState() {
            IntSummaryStatistics rows =
                    items.stream().mapToInt(item -> item.rowIndex() + 1).summaryStatistics();
            return "%d %s %s in rows %d to %d: %s"
                    .formatted(
                            items.size(),
                            items.getFirst().isTerminal() ? "terminal" : "merchant",
                            items.getFirst().isRevocation() ? "revocations" : "changes",
                            rows.getMin(),
                            rows.getMax(),
                            entries != null ? "confirmed" : isSent ? "sent, but not confirmed" : "not sent");
        }
    }

    private final List<Item> items;
    private final List<Request> requests = new ArrayList<>();

    /** The terminals come last, because their merchants must be bound, and a merchant's status decides whether they have keys. */
    ImportRequests(String requestId, List<Item> items) {
        this.items = items;
        addRequests(requestId + "/merchants", item -> !item.isTerminal() && item.isRevocation());
        addRequests(requestId + "/merchant-changes", item -> !item.isTerminal() && !item.isRevocation());
        addRequests(requestId + "/terminals", item -> item.isTerminal() && item.isRevocation());
        addRequests(requestId + "/terminal-changes", item -> item.isTerminal() && !item.isRevocation());
    }

    /**
     * Returns the entry of each item. While a gateway group is down, a request takes effect but is never confirmed. So every revocation is
     * sent once before any request is repeated.
     */
    List<RegistryEntry> sendAll(ApiClient client) throws InterruptedException {
        var singlePass = new AcquirerClient(client.withoutRetries());
        for (Request request : requests) {
            try {
                if (request.items.getFirst().isRevocation()) {
                    var _ = request.sendTo(singlePass);
                }
            } catch (ApiCallException _) {
                // The second pass repeats the request, and reports a failure that lasts.
            }
        }
        Map<Item, RegistryEntry> entriesByItem = new HashMap<>();
        for (Request request : requests) {
            try {
                List<RegistryEntry> entries = request.sendTo(new AcquirerClient(client));
                for (int index = 0; index < entries.size(); index++) {
                    entriesByItem.put(request.items.get(index), entries.get(index));
                }
            } catch (ApiCallException exception) {
                throw exception.appendMessage(requests.stream()
                        .map(Request::describeState)
                        .collect(Collectors.joining("; ", "The import is incomplete. ", "")));
            }
        }
        return items.stream().map(entriesByItem::get).toList();
    }

    private void addRequests(String id, Predicate<Item> isSelected) {
        List<Item> selected = items.stream().filter(isSelected).toList();
        for (int start = 0; start < selected.size(); start += AcquirerClient.MAX_ITEMS) {
            requests.add(new Request(
                    start == 0 ? id : id + "#" + start,
                    selected.subList(start, Math.min(selected.size(), start + AcquirerClient.MAX_ITEMS))));
        }
    }
}

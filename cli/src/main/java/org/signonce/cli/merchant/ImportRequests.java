package org.signonce.cli.merchant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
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

    @FunctionalInterface
    interface Sender {
        List<RegistryEntry> sendChanges(boolean isTerminal, String requestId, List<RegistryChange> changes)
                throws InterruptedException;
    }

    /** The codes of a refusal that one item causes, and that is final for the request's ID. */
    private static final Set<String> ITEM_REFUSALS =
            Set.of("unknown_merchant", "reference_reused", "invalid_parameter");

    /** @param startIndex the index of its first item among those of the request {@code baseId}, which it is or is a part of */
    private record Request(String baseId, String id, int startIndex, List<Item> items) {
        /** The IDs depend only on the file, so a repeated run gets the same decisions. */
        Request selectPart(int start, int end) {
            return new Request(
                    baseId,
                    "%s@%d-%d".formatted(baseId, startIndex + start, startIndex + end),
                    startIndex + start,
                    items.subList(start, end));
        }

        boolean isRevocation() {
            return items.getFirst().isRevocation();
        }
    }

    private final List<Item> items;
    private final List<Request> requests = new ArrayList<>();
    private final Set<Item> sentItems = new HashSet<>();
    private final Map<Item, RegistryEntry> entriesByItem = new HashMap<>();
    private final SequencedMap<Item, ApiCallException> refusalsByItem = new LinkedHashMap<>();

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
        return sendAll(createSender(client.withoutRetries()), createSender(client));
    }

    List<RegistryEntry> sendAll(Sender singlePass, Sender retrying) throws InterruptedException {
        for (Request request : requests) {
            try {
                if (request.isRevocation()) {
                    sendRequest(singlePass, request);
                }
            } catch (ApiCallException _) {
                // The second pass repeats the request, and reports a failure that lasts.
            }
        }
        ApiCallException changeRefusal = null;
        for (Request request : requests) {
            try {
                if (request.isRevocation() || (changeRefusal == null && refusalsByItem.isEmpty())) {
                    sendRequest(retrying, request);
                }
            } catch (ApiCallException exception) {
                if (request.isRevocation() || exception.getKind() == ApiCallException.Kind.RETRYABLE) {
                    throw appendStates(exception);
                }
                changeRefusal = exception;
            }
        }
        if (changeRefusal != null) {
            throw appendStates(changeRefusal);
        }
        if (!refusalsByItem.isEmpty()) {
            throw appendStates(refusalsByItem.firstEntry().getValue());
        }
        return items.stream().map(entriesByItem::get).toList();
    }

    private static Sender createSender(ApiClient client) {
        var acquirer = new AcquirerClient(client);
        return (isTerminal, requestId, changes) -> isTerminal
                ? acquirer.changeTerminals(requestId, changes)
                : acquirer.changeMerchants(requestId, changes);
    }

    /** A request applies all of its items or none, so refused revocations are halved until each refusal has one item. */
    private void sendRequest(Sender sender, Request request) throws InterruptedException {
        ApiCallException refusal = trySend(sender, request);
        int size = request.items().size();
        if (refusal != null && size > 1) {
            sendRequest(sender, request.selectPart(0, size / 2));
            sendRequest(sender, request.selectPart(size / 2, size));
        } else if (refusal != null) {
            refusalsByItem.put(request.items().getFirst(), refusal);
        }
    }

    /** Returns the refusal that an item of a revocation has caused, or null after status 200. */
    private @Nullable ApiCallException trySend(Sender sender, Request request) throws InterruptedException {
        sentItems.addAll(request.items());
        List<RegistryChange> changes =
                request.items().stream().map(Item::change).toList();
        try {
            List<RegistryEntry> entries =
                    sender.sendChanges(request.items().getFirst().isTerminal(), request.id(), changes);
            for (int index = 0; index < entries.size(); index++) {
                entriesByItem.put(request.items().get(index), entries.get(index));
            }
            return null;
        } catch (ApiCallException exception) {
            if (request.isRevocation() && isCausedByItem(exception)) {
                return exception;
            }
            throw exception;
        }
    }

    private static boolean isCausedByItem(ApiCallException exception) {
        return ITEM_REFUSALS.contains(exception.getCode()) && !"request_id".equals(exception.getParam());
    }

    private ApiCallException appendStates(ApiCallException exception) {
        return exception.appendMessage(requests.stream()
                .flatMap(request -> request.items().stream()
                        .collect(Collectors.groupingBy(this::describeState, LinkedHashMap::new, Collectors.toList()))
                        .entrySet()
                        .stream())
                .map(group -> describeItems(group.getValue()) + ": " + group.getKey())
                .collect(Collectors.joining("; ", "The import is incomplete. ", "")));
    }

    private String describeState(Item item) {
        ApiCallException refusal = refusalsByItem.get(item);
        if (refusal != null) {
            return "row %d is refused with %s".formatted(item.rowIndex() + 1, refusal.getCode());
        }
        return entriesByItem.containsKey(item)
                ? "confirmed"
                : sentItems.contains(item) ? "sent, but not confirmed" : "not sent";
    }

    private static String describeItems(List<Item> group) {
        IntSummaryStatistics rows =
                group.stream().mapToInt(item -> item.rowIndex() + 1).summaryStatistics();
        return "%d %s %s in rows %d to %d"
                .formatted(
                        group.size(),
                        group.getFirst().isTerminal() ? "terminal" : "merchant",
                        group.getFirst().isRevocation() ? "revocations" : "changes",
                        rows.getMin(),
                        rows.getMax());
    }

    private void addRequests(String id, Predicate<Item> isSelected) {
        List<Item> selected = items.stream().filter(isSelected).toList();
        for (int start = 0; start < selected.size(); start += AcquirerClient.MAX_ITEMS) {
            String requestId = start == 0 ? id : id + "#" + start;
            requests.add(new Request(
                    requestId,
                    requestId,
                    0,
                    selected.subList(start, Math.min(selected.size(), start + AcquirerClient.MAX_ITEMS))));
        }
    }
}

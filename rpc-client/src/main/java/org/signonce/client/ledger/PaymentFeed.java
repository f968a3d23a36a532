package org.signonce.client.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;

/**
 * One page of the events of all partitions. The events of one spend are in order, and so are the batches, except for those
 * that were still open.
 *
 * @param next for each partition, the position at which to continue
 * @param hasMore whether further events may exist already
 */
public record PaymentFeed(List<Item> items, List<PaymentEvent.Position> next, boolean hasMore) {
    public record Item(int partition, PaymentEvent event) {}

    /** Merges one page of each partition into at most {@code limit} events up to batch {@code maxHeight}. */
    public static PaymentFeed mergePages(List<PaymentFeedPage> pages, long maxHeight, int limit) {
        // A partition with further events holds back the later batches of the others.
        long unreadHeight = pages.stream()
                .filter(PaymentFeedPage::hasMore)
                .mapToLong(page -> page.next().height())
                .min()
                .orElse(Long.MAX_VALUE);
        List<Item> candidates = new ArrayList<>();
        List<PaymentEvent.Position> next = new ArrayList<>();
        for (PaymentFeedPage page : pages) {
            page.events().forEach(event -> candidates.add(new Item(next.size(), event)));
            next.add(page.next());
        }
        candidates.sort(Comparator.comparingLong(item -> item.event().position().height()));
        List<Item> items = new ArrayList<>();
        boolean hasMore = unreadHeight != Long.MAX_VALUE && unreadHeight <= maxHeight;
        for (Item item : candidates) {
            PaymentEvent.Position position = item.event().position();
            if (items.size() < limit && position.height() <= Math.min(unreadHeight, maxHeight)) {
                items.add(item);
            } else if (position.isBefore(next.get(item.partition()))) {
                next.set(item.partition(), position);
                hasMore |= position.height() <= maxHeight;
            }
        }
        return new PaymentFeed(items, next, hasMore);
    }
}

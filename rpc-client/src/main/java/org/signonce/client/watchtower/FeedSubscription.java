package org.signonce.client.watchtower;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.watchtower.EvidenceId;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Follows the feeds of all watchtowers, trusts none of them, and merges their entries. */
final class FeedSubscription implements Cancellable {
    /** A poll that a power loss swallows ends only at its timeout, and the other watchtower may be the next to fail. */
    private static final int POLL_WAIT_MILLIS = 1_000;

    private static final int MAX_REMEMBERED_ENTRIES = 1 << 18;

    private final Environment environment;
    private final WatchtowerClient client;
    private final boolean convictionsOnly;
    private final Consumer<Evidence> listener;
    private final Consumer<Endpoint> onRead;
    private final SequencedSet<Object> deliveredKeys = Collections.newSequencedSetFromMap(new LinkedHashMap<>());
    private boolean cancelled;

    private FeedSubscription(
            Environment environment,
            WatchtowerClient client,
            boolean convictionsOnly,
            Consumer<Evidence> listener,
            Consumer<Endpoint> onRead) {
        this.environment = environment;
        this.client = client;
        this.convictionsOnly = convictionsOnly;
        this.listener = listener;
        this.onRead = onRead;
    }

    static FeedSubscription start(
            Environment environment,
            WatchtowerClient client,
            boolean convictionsOnly,
            Consumer<Evidence> listener,
            Consumer<Endpoint> onRead) {
        FeedSubscription subscription = new FeedSubscription(environment, client, convictionsOnly, listener, onRead);
        client.listWatchtowers().forEach(watchtower -> subscription.new Poller(watchtower).poll());
        return subscription;
    }

    @Override
    public void cancel() {
        cancelled = true;
    }

    private Object getKey(Evidence evidence) {
        return convictionsOnly ? evidence.operator() : EvidenceId.of(evidence);
    }

    private void deliver(Evidence evidence) {
        if (!cancelled && deliveredKeys.add(getKey(evidence))) {
            if (deliveredKeys.size() > MAX_REMEMBERED_ENTRIES) {
                deliveredKeys.removeFirst();
            }
            listener.accept(evidence);
        }
    }

    /** The long poll of one watchtower. */
    private final class Poller {
        private final Endpoint watchtower;
        private final Backoff backoff =
                new Backoff(Duration.ofMillis(100), Duration.ofSeconds(1), environment.getRandom());
        private FeedCursor cursor = FeedCursor.START;
        private boolean isRead;

        Poller(Endpoint watchtower) {
            this.watchtower = watchtower;
        }

        void poll() {
            if (!cancelled) {
                client.readFeed(
                        watchtower,
                        new FeedQuery(cursor, convictionsOnly, isRead ? POLL_WAIT_MILLIS : 0),
                        this::handlePage);
            }
        }

        private void handlePage(CallResult<FeedPage> result) {
            if (!(result instanceof CallResult.Success<FeedPage>(FeedPage page))) {
                environment.schedule(backoff.nextDelay(), this::poll);
                return;
            }
            backoff.reset();
            cursor = page.nextCursor();
            List<Evidence> unseen = page.evidence().stream()
                    .filter(evidence -> !deliveredKeys.contains(getKey(evidence)))
                    .toList();
            environment.offload(() -> unseen.stream().filter(Evidence::verify).toList(), verified -> {
                verified.forEach(FeedSubscription.this::deliver);
                if (!isRead && page.evidence().size() < FeedPage.MAX_ENTRIES) {
                    isRead = true;
                    onRead.accept(watchtower);
                }
                // The delay keeps a dishonest watchtower that answers at once from occupying the subscriber.
                environment.schedule(Duration.ofMillis(verified.isEmpty() ? 20 : 0), this::poll);
            });
        }
    }
}

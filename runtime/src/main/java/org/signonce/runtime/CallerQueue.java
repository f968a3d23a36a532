package org.signonce.runtime;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.signonce.runtime.rpc.Caller;

/**
 * A queue in which organizations take turns, and so do the connections of each. All callers without a certificate count as one
 * organization, so nobody gets more turns by opening more connections. The caller bounds it.
 */
public final class CallerQueue<T> {
    /** In the order of their turns. */
    private final SequencedMap<Optional<String>, RoundRobinQueue<Long, T>> itemsByOrganization = new LinkedHashMap<>();

    public void addItem(Caller caller, T item) {
        itemsByOrganization
                .computeIfAbsent(Optional.ofNullable(caller.organization()), _ -> new RoundRobinQueue<>())
                .addItem(caller.connectionId(), item);
    }

    /** Requires that the queue holds an item. */
    public T removeNext() {
        Map.Entry<Optional<String>, RoundRobinQueue<Long, T>> turn = itemsByOrganization.pollFirstEntry();
        T item = turn.getValue().removeNext();
        if (turn.getValue().getSize() > 0) {
            itemsByOrganization.put(turn.getKey(), turn.getValue());
        }
        return item;
    }

    public boolean isEmpty() {
        return itemsByOrganization.isEmpty();
    }
}

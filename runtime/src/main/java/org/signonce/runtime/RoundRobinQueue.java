package org.signonce.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** A queue whose clients take turns, one item each. The caller bounds it. */
public final class RoundRobinQueue<K, T> {
    /** In the order of their turns. */
    private final SequencedMap<K, ArrayDeque<T>> itemsByClient = new LinkedHashMap<>();

    private int size;

    public void addItem(K client, T item) {
        itemsByClient.computeIfAbsent(client, _ -> new ArrayDeque<>()).add(item);
        size++;
    }

    /** Requires that the queue holds an item. */
    public T removeNext() {
        Map.Entry<K, ArrayDeque<T>> turn = itemsByClient.pollFirstEntry();
        T item = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
            itemsByClient.put(turn.getKey(), turn.getValue());
        }
        size--;
        return item;
    }

    public int getSize() {
        return size;
    }

    public int countItems(K client) {
        ArrayDeque<T> items = itemsByClient.get(client);
        return items == null ? 0 : items.size();
    }
}

package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongFunction;

/** A cache of at most {@code capacity} values that evicts the least recently used. */
public final class LruCache<V> {
    private final int capacity;
    private final Long2ObjectLinkedOpenHashMap<V> values = new Long2ObjectLinkedOpenHashMap<>();

    public LruCache(int capacity) {
        this.capacity = capacity;
    }

    public V getOrLoad(long key, LongFunction<V> loader) {
        V value = values.getAndMoveToLast(key);
        if (value == null) {
            value = loader.apply(key);
            values.put(key, value);
            if (values.size() > capacity) {
                values.removeFirst();
            }
        }
        return value;
    }
}

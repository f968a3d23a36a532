package org.signonce.guarantor.feed;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.SpendFeedPosition;

/** The furthest {@link FeedProgress} that a node knows for each ledger partition and key. */
final class ProgressTable {
    private record Value(SpendFeedPosition position, long pollTimeMillis) {
        static final Value NONE = new Value(SpendFeedPosition.START, 0);
        static final Comparator<Value> ORDER =
                Comparator.comparing(Value::position).thenComparingLong(Value::pollTimeMillis);
    }

    /** A value holds from its key to the next key. */
    private final Map<Integer, NavigableMap<Long, Value>> valuesByPartition = new TreeMap<>();

    /** Returns the progress that holds for all of {@code keys}. */
    FeedProgress get(int partition, KeyRange keys) {
        NavigableMap<Long, Value> values = getValues(partition);
        Value least = Collections.min(
                values.subMap(values.floorKey(keys.start()), keys.end()).values(), Value.ORDER);
        return new FeedProgress(partition, keys, least.position(), least.pollTimeMillis());
    }

    void merge(FeedProgress progress) {
        NavigableMap<Long, Value> values = getValues(progress.partition());
        KeyRange keys = progress.keys();
        Value added = new Value(progress.position(), progress.pollTimeMillis());
        values.put(keys.end(), values.floorEntry(keys.end()).getValue());
        values.put(keys.start(), values.floorEntry(keys.start()).getValue());
        values.subMap(keys.start(), keys.end())
                .replaceAll((_, value) -> Value.ORDER.compare(value, added) < 0 ? added : value);
        for (long key :
                List.copyOf(values.subMap(keys.start(), true, keys.end(), true).keySet())) {
            if (key > 0) {
                values.remove(key, values.lowerEntry(key).getValue());
            }
        }
    }

    List<FeedProgress> list() {
        List<FeedProgress> entries = new ArrayList<>();
        valuesByPartition.forEach((partition, values) -> values.forEach((key, value) -> {
            if (!value.equals(Value.NONE)) {
                entries.add(new FeedProgress(
                        partition, new KeyRange(key, values.higherKey(key)), value.position(), value.pollTimeMillis()));
            }
        }));
        return entries;
    }

    private NavigableMap<Long, Value> getValues(int partition) {
        return valuesByPartition.computeIfAbsent(partition, _ -> new TreeMap<>(Map.of(0L, Value.NONE)));
    }
}

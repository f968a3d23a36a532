package org.signonce.client.ledger;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Sends a list of items to their partitions in bounded chunks, one chunk at a time per partition and in list order, and
 * returns one result per item. The first failure ends the call; other chunks may have taken effect.
 */
final class PartitionedCall<T, R> {
    /** Sends one chunk, whose response has one result per item. */
    @FunctionalInterface
    interface ChunkSender<T, R> {
        void send(int partition, List<T> chunk, Consumer<CallResult<List<R>>> callback);
    }

    private final List<T> items;
    private final ToIntFunction<T> weigher;
    private final int maxChunkWeight;
    private final ChunkSender<T, R> sender;
    private final Consumer<CallResult<List<R>>> callback;
    private final TreeMap<Integer, R> resultsByIndex = new TreeMap<>();
    private boolean hasFailed;

    PartitionedCall(
            List<T> items,
            ToIntFunction<T> weigher,
            int maxChunkWeight,
            ChunkSender<T, R> sender,
            Consumer<CallResult<List<R>>> callback) {
        this.items = List.copyOf(items);
        this.weigher = weigher;
        this.maxChunkWeight = maxChunkWeight;
        this.sender = sender;
        this.callback = callback;
    }

    void start(Environment environment, ToIntFunction<T> router) {
        if (items.isEmpty()) {
            environment.execute(() -> callback.accept(new CallResult.Success<>(List.of())));
        }
        Map<Integer, ArrayDeque<Integer>> indexesByPartition = new TreeMap<>();
        for (int index = 0; index < items.size(); index++) {
            indexesByPartition
                    .computeIfAbsent(router.applyAsInt(items.get(index)), _ -> new ArrayDeque<>())
                    .add(index);
        }
        indexesByPartition.forEach(this::sendNextChunk);
    }

    private void sendNextChunk(int partition, ArrayDeque<Integer> unsentIndexes) {
        List<Integer> indexes = new ArrayList<>();
        int weight = 0;
        while (!unsentIndexes.isEmpty() && weight < maxChunkWeight) {
            indexes.add(unsentIndexes.remove());
            weight += weigher.applyAsInt(items.get(indexes.getLast()));
        }
        sender.send(partition, indexes.stream().map(items::get).toList(), result -> {
            if (!hasFailed && storeResults(indexes, result) && !unsentIndexes.isEmpty()) {
                sendNextChunk(partition, unsentIndexes);
            }
        });
    }

    private boolean storeResults(List<Integer> indexes, CallResult<List<R>> result) {
        if (result instanceof CallResult.Success<List<R>>(List<R> results) && results.size() == indexes.size()) {
            for (int position = 0; position < indexes.size(); position++) {
                resultsByIndex.put(indexes.get(position), results.get(position));
            }
            if (resultsByIndex.size() == items.size()) {
                callback.accept(new CallResult.Success<>(List.copyOf(resultsByIndex.values())));
            }
            return true;
        }
        hasFailed = true;
        callback.accept(
                result instanceof CallResult.Failure<List<R>>
                        ? result
                        : new CallResult.Failure<>(
                                ErrorCode.MALFORMED, "expected %d results".formatted(indexes.size())));
        return false;
    }
}

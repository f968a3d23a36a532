package org.signonce.client.wallet;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.signonce.protocol.api.ledger.TransferPage;

/**
 * Applies the pages of several partitions in the order of their last batch, because a full history evicts what was added first.
 *
 * @param reader returns a partition's page after the one that was applied last
 */
record TransferPageMerger(
        IntFunction<CompletableFuture<TransferPage>> reader, BiConsumer<Integer, TransferPage> consumer) {

    CompletableFuture<Void> mergePartitions(List<Integer> partitions) {
        return readPages(partitions, new TreeMap<>());
    }

    private CompletableFuture<Void> readPages(List<Integer> partitions, Map<Integer, TransferPage> pagesByPartition) {
        return Futures.collect(partitions.stream()
                        .map(partition ->
                                reader.apply(partition).thenAccept(page -> pagesByPartition.put(partition, page)))
                        .toList())
                .thenCompose(_ -> {
                    while (!pagesByPartition.isEmpty()) {
                        Map.Entry<Integer, TransferPage> oldest = Map.Entry.copyOf(Collections.min(
                                pagesByPartition.entrySet(),
                                Comparator.comparingLong(
                                        entry -> entry.getValue().next().height())));
                        pagesByPartition.remove(oldest.getKey());
                        consumer.accept(oldest.getKey(), oldest.getValue());
                        if (oldest.getValue().hasMore()) {
                            return readPages(List.of(oldest.getKey()), pagesByPartition);
                        }
                    }
                    return CompletableFuture.completedFuture(null);
                });
    }
}

package org.signonce.client.wallet;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.signonce.protocol.api.ledger.PartitionStatus;

/** Finds the ledger partitions that are down, so that a refresh can read the others. */
final class PartitionMonitor {
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMillis(500);

    private final WalletContext context;
    private final Set<Integer> silentPartitions = new HashSet<>();

    PartitionMonitor(WalletContext context) {
        this.context = context;
    }

    /** Completes with the committees whose partition is silent. That of the account is never probed, because a refresh needs it anyway. */
    CompletableFuture<Set<Integer>> findUnreadableCommitteeIds() {
        int accountPartition = context.ledger().getRouting().getAccountPartition(context.store().state.owner);
        List<Integer> committeeIds = context.committees().listCommitteeIds();
        return Futures.collect(committeeIds.stream()
                        .map(this::getPartition)
                        .filter(partition -> partition != accountPartition)
                        .distinct()
                        .map(this::probePartition)
                        .toList())
                .thenApply(_ -> committeeIds.stream()
                        .filter(id -> silentPartitions.contains(getPartition(id)))
                        .collect(Collectors.toSet()));
    }

    private int getPartition(int committeeId) {
        return context.ledger().getRouting().getLockPartition(committeeId, context.store().state.owner);
    }

    /** An answer after the timeout counts for the next refresh. */
    private CompletableFuture<Object> probePartition(int partition) {
        Duration timeout = silentPartitions.add(partition) ? SILENCE_TIMEOUT : RECOVERY_TIMEOUT;
        return CompletableFuture.anyOf(
                Futures.<PartitionStatus>call(callback -> context.ledger().getStatus(partition, callback))
                        .handle((_, failure) -> failure == null && silentPartitions.remove(partition)),
                Futures.delay(context.environment(), timeout));
    }
}

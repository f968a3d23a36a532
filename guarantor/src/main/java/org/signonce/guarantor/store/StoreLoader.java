package org.signonce.guarantor.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.RecordLog;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replays a long log in steps, between which the node learns the shard map. The shards of a restarted node usually fail
 * over within seconds, and the node would then delete their locks. It skips those locks instead.
 */
public final class StoreLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreLoader.class);

    private final Environment environment;
    private final NetworkId networkId;
    private final String nodeId;
    private final RecordLog log;
    private final int stepBytes;
    private final long maxTableBytes;
    private final Consumer<LockStore> onLoaded;

    private LockStore store;
    private List<ShardConfiguration> skippedShards = List.of();
    private long mapVersion;
    private boolean followsMap = true;
    private boolean isStopped;

    public StoreLoader(
            Environment environment,
            NetworkId networkId,
            String nodeId,
            int stepBytes,
            long maxTableBytes,
            Consumer<LockStore> onLoaded) {
        this.environment = environment;
        this.networkId = networkId;
        this.nodeId = nodeId;
        this.stepBytes = stepBytes;
        this.maxTableBytes = maxTableBytes;
        this.onLoaded = onLoaded;
        this.log = LockStore.openLog(environment);
        this.store = new LockStore(environment, networkId, log, maxTableBytes);
    }

    /** Replays a log of at most {@code maxBlockingBytes} within this call. Throws as {@link LockStore#open} does, or halts. */
    public void start(ShardMapStore mapStore, long maxBlockingBytes) {
        if (log.getEndPosition() - log.getStartPosition() <= maxBlockingBytes) {
            store.replayLog();
            onLoaded.accept(store);
        } else {
            readEntries(store, log.getStartPosition());
            mapStore.subscribe(this::learnMap);
        }
    }

    public void stop() {
        isStopped = true;
    }

    private void learnMap(ShardMap map) {
        if (!followsMap || map.version() <= mapVersion) {
            return;
        }
        mapVersion = map.version();
        List<ShardConfiguration> previousShards = skippedShards;
        skippedShards = map.shards().stream()
                .filter(shard -> shard.excludesNode(nodeId))
                .toList();
        // The first maps may be old ones from this node's disk.
        if (map.shards().stream()
                .filter(shard -> !shard.excludesNode(nodeId))
                .anyMatch(shard -> previousShards.stream()
                        .anyMatch(skipped -> skipped.range().overlaps(shard.range())))) {
            restartReplay();
        }
    }

    private void restartReplay() {
        store = new LockStore(environment, networkId, log, maxTableBytes);
        readEntries(store, log.getStartPosition());
    }

    private void readEntries(LockStore target, long position) {
        log.scan(position, stepBytes, entries -> {
            if (isStopped || !target.equals(store)) {
                return;
            }
            if (entries.isEmpty()) {
                throw new CorruptDataException("the guarantor's log has no valid record at position " + position);
            }
            long nextPosition = entries.getLast().getNextPosition();
            if (nextPosition < log.getEndPosition()) {
                // The disk reads the next entries meanwhile.
                readEntries(target, nextPosition);
            }
            KeyRange[] skippedRanges =
                    skippedShards.stream().map(ShardConfiguration::range).toArray(KeyRange[]::new);
            if (Arrays.stream(skippedRanges)
                            .mapToLong(range -> range.end() - range.start())
                            .sum()
                    == PartitionKey.LIMIT) {
                entries.forEach(target::replayWithoutRecords);
            } else {
                entries.forEach(entry -> target.replayEntry(entry, key -> !containsKey(skippedRanges, key)));
            }
            if (nextPosition >= log.getEndPosition()) {
                finishReplay();
            }
        });
    }

    /** Only now are the install records known. One for a later epoch shows that the map is old, or about to change. */
    private void finishReplay() {
        store.requireCheckpointedLog();
        followsMap = false;
        if (skippedShards.stream().anyMatch(store::hasLaterInstallRecord)) {
            skippedShards = List.of();
            restartReplay();
            return;
        }
        for (ShardConfiguration shard : skippedShards) {
            store.write(new LogEntry.Deletion(shard.range()));
            LOGGER.info("skipped the records of shard {}, which is on {}", shard.getId(), shard.getNodeIds());
        }
        onLoaded.accept(store);
    }

    private static boolean containsKey(KeyRange[] ranges, LockKey key) {
        for (KeyRange range : ranges) {
            if (range.contains(key.partitionKey())) {
                return true;
            }
        }
        return false;
    }
}

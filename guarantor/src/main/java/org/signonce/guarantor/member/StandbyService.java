package org.signonce.guarantor.member;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.TableBudget;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standby copy of each large shard whose spare this node is, so that a failover reads only the latest changes. A
 * standby copy is a pre-copy that never ends, and gives the node no right: it installs only after a pass over a sealed
 * member, like any new member. A {@link CopySession} is valid for one source, so the node follows two.
 */
public final class StandbyService {
    private static final Logger LOGGER = LoggerFactory.getLogger(StandbyService.class);
    private static final int SOURCE_COUNT = 2;
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    /** A slot, its index entry and some recent records. */
    static final long ESTIMATED_LOCK_BYTES = 100;

    /** A copy keeps the locks that have closed or expired at the source. It starts again when it is this much larger. */
    private static final double MAX_SIZE_RATIO = 1.25;

    private final Environment environment;
    private final GuarantorConfig config;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final CopySessions sessions;

    /** When each copy has its next step. They take turns, so that one runs at a time. */
    private final SequencedMap<CopyRequest, Long> dueMillisByCopy = new LinkedHashMap<>();

    public StandbyService(Environment environment, GuarantorConfig config, RecordTable table, ReplicaSet replicas) {
        this.environment = environment;
        this.config = config;
        this.table = table;
        this.replicas = replicas;
        this.sessions = replicas.getCopySessions();
    }

    public void start() {
        environment.execute(this::startNextStep);
    }

    private void startNextStep() {
        long nowMillis = environment.getMonotonicMillis();
        List<CopyRequest> copies = listCopies();
        dueMillisByCopy.keySet().retainAll(copies);
        copies.forEach(copy -> dueMillisByCopy.putIfAbsent(copy, nowMillis));
        Optional<CopyRequest> next = dueMillisByCopy.keySet().stream()
                .filter(copy -> dueMillisByCopy.getOrDefault(copy, nowMillis) <= nowMillis)
                .findFirst();
        if (next.isEmpty()) {
            environment.schedule(
                    Duration.ofMillis(Math.ceilDiv(config.standbyIntervalMillis(), 10)), this::startNextStep);
            return;
        }
        CopyRequest copy = next.get();
        environment
                .getNetwork()
                .call(copy.source().endpoint(), MemberMethods.STATUS, Empty.INSTANCE, STATUS_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<NodeStatus>(NodeStatus status)
                            && status.isServing(copy.parent())
                            && listCopies().contains(copy)) {
                        runStep(
                                copy,
                                status.findReplica(copy.parent().getId())
                                        .orElseThrow()
                                        .lockCount());
                    } else {
                        finishStep(copy, config.standbyIntervalMillis());
                    }
                });
    }

    private void runStep(CopyRequest copy, long sourceLockCount) {
        if (sourceLockCount < config.standbyMinLockCount()) {
            finishStep(copy, config.standbyIntervalMillis());
            return;
        }
        long lockCount = table.countLocks(copy.range());
        long requiredBytes = table.getLiveBytes() + ESTIMATED_LOCK_BYTES * Math.max(0, sourceLockCount - lockCount);
        long maxBytes = TableBudget.getSoftLimitBytes(config.maxTableBytes());
        if (requiredBytes > maxBytes || lockCount > MAX_SIZE_RATIO * (double) sourceLockCount) {
            if (lockCount > 0) {
                LOGGER.info(
                        "discarding the standby copy of shard {}: it has {} locks, the source {}, and the table needs {} of {} bytes",
                        copy.parent().getId(),
                        lockCount,
                        sourceLockCount,
                        requiredBytes,
                        maxBytes);
                sessions.removeOverlapping(copy.range());
                replicas.deleteUnassignedRanges();
            }
            finishStep(copy, config.standbyIntervalMillis());
            return;
        }
        sessions.runStandbyStep(copy, result -> {
            boolean continues = result instanceof CallResult.Success<CopyResponse>(CopyResponse response)
                    && !response.isPassFinished();
            finishStep(copy, continues ? 0 : config.standbyIntervalMillis());
        });
    }

    private void finishStep(CopyRequest copy, long delayMillis) {
        dueMillisByCopy.putLast(copy, environment.getMonotonicMillis() + delayMillis);
        environment.execute(this::startNextStep);
    }

    /** Omits the shards that a driver is copying to this node, because a step would interrupt the driver's. */
    private List<CopyRequest> listCopies() {
        ShardMap map = replicas.getMap();
        List<CopyRequest> copies = new ArrayList<>();
        if (map == null) {
            return copies;
        }
        for (ShardConfiguration shard : map.shards()) {
            boolean isSpare = map.findSpareNode(shard)
                    .map(NodeEntry::nodeId)
                    .equals(Optional.of(replicas.getSelf().nodeId()));
            if (isSpare && shard.members().size() >= SOURCE_COUNT && !sessions.isDriven(shard.range())) {
                // A failover reads the last member that has kept running.
                for (String sourceId : shard.getNodeIds().reversed().subList(0, SOURCE_COUNT)) {
                    copies.add(new CopyRequest(
                            shard, shard.range(), map.getNode(sourceId), config.checkpointBytesPerSecond()));
                }
            }
        }
        return copies;
    }
}

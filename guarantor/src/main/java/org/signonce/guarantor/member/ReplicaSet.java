package org.signonce.guarantor.member;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.InstallRecord;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The configurations that this process has installed, and the rules by which it activates, seals and deletes them. */
public final class ReplicaSet {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

    private final Environment environment;
    private final GuarantorConfig config;
    private final LockStore store;
    private final Member self;
    private final CopySessions copySessions;
    private final DelayMeter delayMeter;
    private final Map<ShardId, Replica> replicas = new LinkedHashMap<>();
    private Consumer<ShardPrimary> primaryListener = _ -> {};
    private Runnable mapListener = () -> {};
    private @Nullable ShardMap map;
    private @Nullable RoutingTable routingTable;

    public ReplicaSet(Environment environment, GuarantorConfig config, LockStore store, Member self) {
        this.environment = environment;
        this.config = config;
        this.store = store;
        this.self = self;
        this.copySessions = new CopySessions(environment, store);
        this.delayMeter = new DelayMeter(environment, store);
    }

    DelayMeter getDelayMeter() {
        return delayMeter;
    }

    Member getSelf() {
        return self;
    }

    CopySessions getCopySessions() {
        return copySessions;
    }

    public Collection<Replica> getReplicas() {
        return Collections.unmodifiableCollection(replicas.values());
    }

    @Nullable
    Replica findReplica(ShardId shardId) {
        return replicas.get(shardId);
    }

    /** Makes {@code listener} receive each primary that this process becomes. */
    public void addPrimaryListener(Consumer<ShardPrimary> listener) {
        primaryListener = primaryListener.andThen(listener);
    }

    /** Makes {@code listener} run after each new map. */
    public void setMapListener(Runnable listener) {
        mapListener = listener;
    }

    /** Returns the other nodes in the latest known map. */
    public List<NodeEntry> listPeers() {
        return map == null
                ? List.of()
                : map.nodes().stream()
                        .filter(node -> !node.nodeId().equals(self.nodeId()))
                        .toList();
    }

    public @Nullable RoutingTable getRoutingTable() {
        return routingTable;
    }

    @Nullable
    ShardMap getMap() {
        return map;
    }

    /** Returns the primary of {@code partitionKey} in the latest known map, if it is this process. It may be sealed. */
    public @Nullable ShardPrimary findPrimary(long partitionKey) {
        if (map == null || routingTable == null) {
            return null;
        }
        Replica replica = replicas.get(
                map.shards().get(routingTable.findRouteIndex(partitionKey)).getId());
        return replica == null ? null : replica.getPrimary();
    }

    /** Returns the activated configurations that this process is a member of and has not sealed. */
    List<ShardConfiguration> listServedShards() {
        return map == null
                ? List.of()
                : map.shards().stream().filter(this::isServing).toList();
    }

    boolean isServing(ShardConfiguration shard) {
        return getState(shard) == MemberState.SERVING;
    }

    /** Applies a committed map. An old or repeated one has no effect. */
    public void applyMap(ShardMap newMap) {
        if (map != null && newMap.version() <= map.version()) {
            return;
        }
        List<ShardConfiguration> heldShards = map == null
                ? List.of()
                : map.shards().stream()
                        .filter(shard -> shard.members().contains(self) && replicas.containsKey(shard.getId()))
                        .toList();
        map = newMap;
        routingTable = newMap.toRoutingTable();
        copySessions.removeSuperseded(newMap);
        for (ShardConfiguration shard : newMap.shards()) {
            retainStandbyCopy(heldShards, shard, newMap);
            retireSupersededReplicas(shard.getId());
            Replica replica = replicas.get(shard.getId());
            if (replica != null
                    && replica.getPrimary() == null
                    && shard.members().indexOf(self) == 0) {
                ShardPrimary primary = new ShardPrimary(environment, config, store, delayMeter, replica, shard, newMap);
                replica.setPrimary(primary);
                primary.writeEmpty();
                primaryListener.accept(primary);
                LOGGER.info("primary of shard {} with members {}", shard.getId(), shard.members());
            }
        }
        deleteUnassignedRanges();
        mapListener.run();
    }

    /** The spare of {@code shard} keeps what it has copied, and its table of those {@code heldShards} that the shard replaces. */
    private void retainStandbyCopy(List<ShardConfiguration> heldShards, ShardConfiguration shard, ShardMap newMap) {
        if (!shard.excludesNode(self.nodeId())) {
            return;
        }
        if (!newMap.findSpareNode(shard).map(NodeEntry::nodeId).equals(Optional.of(self.nodeId()))) {
            copySessions.removePositions(shard.range());
            return;
        }
        for (ShardConfiguration parent : heldShards) {
            if (parent.range().overlaps(shard.range())
                    && store.getTable().countLocks(shard.range()) >= config.standbyMinLockCount()) {
                copySessions.inheritPositions(parent, shard, newMap);
            }
        }
    }

    MemberState getState(ShardConfiguration shard) {
        Member named = shard.findMember(self.nodeId()).orElse(null);
        if (named == null
                || !store.getInstallRecords().contains(new InstallRecord(shard.getId(), named.incarnation()))) {
            return MemberState.NOT_INSTALLED;
        }
        if (!named.equals(self)) {
            return MemberState.RESTARTED;
        }
        Replica replica = replicas.get(shard.getId());
        return replica == null || replica.isSealed() ? MemberState.SEALED : MemberState.SERVING;
    }

    MemberState seal(ShardConfiguration shard) {
        Replica replica = replicas.get(shard.getId());
        if (replica != null) {
            replica.seal();
        }
        return getState(shard);
    }

    /** Appends the install record if this process holds all records of the parents; otherwise returns the reason. */
    @Nullable
    String install(InstallRequest request) {
        ShardId shardId = request.shardId();
        InstallRecord installRecord = new InstallRecord(shardId, self.incarnation());
        if (map != null && map.shards().stream().anyMatch(shard -> installRecord.isSupersededBy(shard.getId()))) {
            return "shard %s is superseded in map version %d".formatted(shardId, map.version());
        }
        for (ShardConfiguration parent : request.parents()) {
            if (parent.range().overlaps(shardId.range())) {
                Map<String, MemberState> states = copySessions.getCompleteReads(parent, shardId.range());
                states.put(self.nodeId(), getState(parent));
                if (!MemberState.areSufficient(parent, states.values())) {
                    return "shard %s needs the records of %s, but has read only %s"
                            .formatted(shardId, parent.getId(), states);
                }
            }
        }
        if (!store.getInstallRecords().contains(installRecord)) {
            store.write(new LogEntry.Install(installRecord));
        }
        List<ShardId> parentIds =
                request.parents().stream().map(ShardConfiguration::getId).toList();
        replicas.computeIfAbsent(
                shardId, _ -> new Replica(shardId, parentIds, store.getTable().getSequence()));
        // A member forgets locks, so its table no longer contains those of its sources.
        copySessions.removePositions(shardId.range());
        return null;
    }

    /**
     * Deletes each range whose activated configuration omits this node, unless the node holds an install record for a
     * later epoch. A recent copy postpones the deletion, which would void it.
     */
    void deleteUnassignedRanges() {
        if (map == null) {
            return;
        }
        for (ShardConfiguration shard : map.shards()) {
            KeyRange range = shard.range();
            if (!shard.excludesNode(self.nodeId())
                    || store.hasLaterInstallRecord(shard)
                    || copySessions.isActive(range)) {
                continue;
            }
            List<ShardId> installedIds = store.getInstallRecords().stream()
                    .map(InstallRecord::shardId)
                    .filter(shardId -> shardId.range().overlaps(range))
                    .toList();
            if (!installedIds.isEmpty() || store.getTable().countLocks(range) > 0) {
                installedIds.forEach(this::removeReplica);
                copySessions.removeOverlapping(range);
                store.write(new LogEntry.Deletion(range));
                LOGGER.info("deleted the records of shard {}, which is on {}", shard.getId(), shard.getNodeIds());
            }
        }
    }

    /** Returns whether every shard has members, and this process serves each shard that names its node. */
    public boolean isCaughtUp() {
        return map != null
                && map.shards().stream()
                        .allMatch(shard -> !shard.isGenesis()
                                && (shard.findMember(self.nodeId()).isEmpty() || isServing(shard)));
    }

    public NodeStatus getStatus() {
        List<ReplicaStatus> statuses = new ArrayList<>();
        for (Replica replica : replicas.values()) {
            ShardPrimary primary = replica.getPrimary();
            statuses.add(new ReplicaStatus(
                    replica.getShardId(),
                    replica.isSealed(),
                    store.getTable().countLocks(replica.getShardId().range()),
                    primary == null ? 0 : primary.getVoteCount(),
                    primary == null ? List.of() : primary.getStalledNodeIds()));
        }
        for (ShardId shardId : map == null ? List.<ShardId>of() : copySessions.listCopiedShardIds(map)) {
            if (!replicas.containsKey(shardId)) {
                statuses.add(
                        new ReplicaStatus(shardId, true, store.getTable().countLocks(shardId.range()), 0, List.of()));
            }
        }
        return new NodeStatus(self, map == null ? 0 : map.version(), statuses);
    }

    private void retireSupersededReplicas(ShardId activatedId) {
        for (InstallRecord installRecord : store.getInstallRecords()) {
            if (installRecord.isSupersededBy(activatedId)) {
                removeReplica(installRecord.shardId());
            }
        }
        store.removeSupersededInstallRecords(activatedId);
    }

    private void removeReplica(ShardId shardId) {
        Replica replica = replicas.remove(shardId);
        if (replica != null) {
            replica.seal();
        }
    }
}

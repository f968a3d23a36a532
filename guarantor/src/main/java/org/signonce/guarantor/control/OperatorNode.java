package org.signonce.guarantor.control;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.guarantor.control.ratis.RatisShardMapStore;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.runtime.Environment;
import org.signonce.runtime.Node;

/** A complete guarantor process: the shard member, its peer of the shard map, and the controller. */
public final class OperatorNode implements Node {

    private final Environment environment;
    private final Node member;
    private final RatisShardMapStore store;
    private final Controller controller;
    private final AdminService adminService;
    private @Nullable ShardMap map;

    /** Combines {@code member} with the {@code store} that it was created with. */
    public OperatorNode(
            Environment environment,
            ControllerConfig config,
            NodeEntry self,
            List<Integer> committeeIds,
            List<Long> laneBoundaries,
            RatisShardMapStore store,
            Node member) {
        this.environment = environment;
        this.member = member;
        this.store = store;
        controller = new Controller(environment, config, store, store, committeeIds, laneBoundaries);
        adminService = new AdminService(controller, store, self, config.replicationFactor(), store::listVoterIds);
    }

    @Override
    public void start() {
        member.start();
        store.subscribe(learned -> map = learned);
        store.start();
        controller.start();
        adminService.register(environment.getNetwork());
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_shard_map_leader",
                        "1 on the node that leads its operator's shard map.",
                        () -> store.isLeader() ? 1 : 0);
        for (ShardState state : ShardState.values()) {
            environment
                    .getMetrics()
                    .registerGauge(
                            "signonce_shards",
                            "The operator's shards by state, reported by the leader only.",
                            () -> (double) controller.countShards(state),
                            "state",
                            state.name().toLowerCase(Locale.ROOT));
        }
    }

    @Override
    public @Nullable String findUnreadyReason() {
        String recordedAddress = store.getRecordedAddress();
        if (map == null
                && !recordedAddress.equals(adminService.self().endpoint().toAddress())) {
            return "the shard map has this node at %s; restore that address, or run 'signonce node replace'"
                    .formatted(recordedAddress);
        }
        String storeReason = store.findUnreadyReason();
        if (storeReason != null) {
            return storeReason;
        }
        if (map == null || map.shards().stream().anyMatch(ShardConfiguration::isGenesis)) {
            return "waiting for the shard map: start the operator's other nodes, and check that 'signonce node list' has this one at its address";
        }
        return member.findUnreadyReason();
    }

    @Override
    public Map<String, Object> getStatus() {
        Map<String, Object> status = new LinkedHashMap<>(member.getStatus());
        status.put("peer_id", store.getPeerId());
        status.put("voters", store.listVoterIds());
        status.put("leader", store.isLeader());
        controller
                .findActiveMap()
                .ifPresent(_ -> status.put(
                        "operator",
                        controller.describeOperator(adminService.self().nodeId(), store.listVoterIds())));
        return status;
    }

    @Override
    public void stop(Runnable onStopped) {
        controller.stop();
        store.stop(() -> member.stop(onStopped));
    }
}

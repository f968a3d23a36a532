package org.signonce.cluster.console;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.CommitteeStates;
import org.signonce.cluster.console.Snapshot.CommitteeView;
import org.signonce.cluster.console.Snapshot.Health;
import org.signonce.cluster.console.Snapshot.MemberView;
import org.signonce.cluster.console.Snapshot.NodeView;
import org.signonce.cluster.console.Snapshot.OperationView;
import org.signonce.cluster.console.Snapshot.OperatorView;
import org.signonce.cluster.console.Snapshot.ShardView;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.guarantor.control.admin.OperatorStatus.Shard;
import org.signonce.guarantor.control.admin.OperatorStatus.ShardState;
import org.signonce.protocol.Committee;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;

/** Derives the health of operators and committees from what their controllers and nodes report. */
final class HealthRules {
    static final String CONVICTED = "convicted";
    static final String KEY_REVOKED = "key revoked";
    static final String SHARD_CLOSED = "shard closed";
    static final String NO_ANSWER = "no answer";
    private static final String NOT_MONITORED = "not monitored";

    private HealthRules() {}

    static OperatorView describeOperator(
            String name, @Nullable OperatorStatus status, List<NodeView> nodes, @Nullable String exclusion) {
        MemberView summary = describeMember(name, status, nodes, exclusion, KeyRange.ALL);
        boolean lacksNode =
                summary.health() == Health.OK && nodes.stream().anyMatch(node -> node.health() == Health.FAILED);
        return new OperatorView(
                name,
                lacksNode ? Health.DEGRADED : summary.health(),
                lacksNode ? "node down" : summary.state(),
                status == null
                        ? List.of()
                        : status.shards().stream()
                                .map(HealthRules::describeShard)
                                .toList(),
                status == null
                        ? List.of()
                        : status.operations().stream()
                                .map(HealthRules::describeOperation)
                                .toList());
    }

    /**
     * An operator signs for {@code range} if its votes count and every shard in that range is serving. Without its
     * controller's {@code status}, the readiness of its {@code nodes} decides.
     *
     * @param exclusion {@link #CONVICTED} or {@link #KEY_REVOKED} if its votes do not count
     */
    static MemberView describeMember(
            String name,
            @Nullable OperatorStatus status,
            List<NodeView> nodes,
            @Nullable String exclusion,
            KeyRange range) {
        if (exclusion != null) {
            return new MemberView(name, Health.FAILED, exclusion);
        }
        if (nodes.isEmpty()) {
            return new MemberView(name, Health.UNKNOWN, NOT_MONITORED);
        }
        if (nodes.stream().allMatch(node -> node.health() == Health.FAILED)) {
            return new MemberView(name, Health.FAILED, "down");
        }
        if (status == null) {
            // A shard signs only with all its members, and without a leader of the shard map none is replaced.
            if (nodes.stream().filter(node -> node.state().equals(NO_ANSWER)).count() >= 2) {
                return new MemberView(name, Health.FAILED, "too few nodes");
            }
            return nodes.stream().allMatch(node -> node.health() == Health.OK)
                    ? new MemberView(name, Health.OK, "signing")
                    : new MemberView(name, Health.UNKNOWN, "no status");
        }
        List<ShardState> states = status.shards().stream()
                .filter(shard -> shard.range().overlaps(range))
                .map(Shard::state)
                .toList();
        if (states.contains(ShardState.CLOSED)) {
            return new MemberView(name, Health.FAILED, SHARD_CLOSED);
        }
        return states.isEmpty() || states.contains(ShardState.RECOVERING)
                ? new MemberView(name, Health.DEGRADED, "recovering")
                : new MemberView(name, Health.OK, "signing");
    }

    static KeyRange getKeyRange(Committee committee) {
        return new KeyRange((long) committee.id() << Integer.SIZE, (committee.id() + 1L) << Integer.SIZE);
    }

    static CommitteeView describeCommittee(Committee committee, CommitteeState state, List<MemberView> members) {
        long signingCount = countMembers(members, Health.OK);
        long unmonitoredCount = members.stream()
                .filter(member -> member.state().equals(NOT_MONITORED))
                .count();
        long spareCount = signingCount + unmonitoredCount - committee.threshold();
        Health health;
        if (spareCount >= 0) {
            health = signingCount + unmonitoredCount == committee.size() ? Health.OK : Health.DEGRADED;
        } else {
            // An operator that is recovering, or whose controller does not answer, may still sign.
            boolean mayHaveQuorum = committee.size() - countMembers(members, Health.FAILED) >= committee.threshold();
            health = mayHaveQuorum ? Health.UNKNOWN : Health.FAILED;
        }
        return new CommitteeView(
                committee.id(),
                committee.threshold(),
                signingCount,
                spareCount,
                CommitteeStates.getName(state),
                health,
                members);
    }

    private static long countMembers(List<MemberView> members, Health health) {
        return members.stream().filter(member -> member.health() == health).count();
    }

    private static ShardView describeShard(Shard shard) {
        Health health = switch (shard.state()) {
            case SERVING -> Health.OK;
            case RECOVERING -> Health.DEGRADED;
            case CLOSED -> Health.FAILED;
        };
        return new ShardView(
                Long.toHexString(shard.range().start()),
                shard.epoch(),
                health,
                shard.state().name().toLowerCase(Locale.ROOT),
                shard.members(),
                shard.locks(),
                shard.votesPerSecond());
    }

    private static OperationView describeOperation(OperationStatus operation) {
        Health health = switch (operation.state()) {
            case ACTIVATED -> Health.OK;
            case RUNNING -> Health.DEGRADED;
            case FAILED -> Health.FAILED;
        };
        return new OperationView(
                operation.id(),
                operation.kind(),
                operation.range().toString(),
                health,
                operation.state().name().toLowerCase(Locale.ROOT),
                operation.detail(),
                operation.copiedLocks(),
                operation.pauseMillis());
    }
}

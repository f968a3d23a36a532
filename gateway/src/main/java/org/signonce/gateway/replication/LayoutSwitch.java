package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.signonce.gateway.replication.HomeMethods.GatewayStatus;
import org.signonce.gateway.replication.HomeMethods.MergeReply;
import org.signonce.gateway.replication.HomeMethods.MergeRequest;
import org.signonce.gateway.store.JournalCursor;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Moves a member to the layout that all gateways of the acquirer support: after the upgrade, in a new network, and when groups are added.
 *
 * <ol>
 *   <li><b>Prepare.</b> It copies its share of the tables of two members of every group, while the old layout still serves.
 *   <li><b>Seal.</b> Once two members of every group have prepared, each group decides a seal, and then assigns nothing under an older layout.
 *   <li><b>Activate.</b> It merges the rest from two ready members of every group that have decided the seal. One of those took part in each
 *       earlier decision.
 * </ol>
 *
 * Groups are only ever added, so the groups of the new layout include those of every older one.
 */
final class LayoutSwitch {
    private static final Duration IDLE_INTERVAL = Duration.ofMillis(100);

    /** Payments wait from the seal to the activation, for a few of these intervals. */
    private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(10);

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The usual time from the seal to the activation is shorter. */
    private static final long MAX_SEALED_MILLIS = 200;

    private final Environment environment;
    private final AcquirerGroups groups;
    private final GroupMembership membership;
    private final int groupIndex;
    private final PaymentIdStore store;
    private final HomeReplica replica;
    private final HomeMember member;
    private final GatewayMonitor monitor;
    private final Map<Endpoint, Source> sourcesByEndpoint = new HashMap<>();

    /** The layout whose share the sources' cursors refer to. */
    private int sourceLayout;

    private int preparedLayout;

    /** When this member was last seen not to wait for an activation. */
    private long unsealedMillis;

    /** Another gateway whose table this member copies. */
    private static final class Source {
        JournalCursor cursor;
        boolean isCallInFlight;
        boolean isCaughtUp;

        /** The seal that the source had decided when this member last had its whole table. */
        int mergedSeal;

        Source(JournalCursor cursor) {
            this.cursor = cursor;
        }
    }

    LayoutSwitch(
            Environment environment,
            AcquirerGroups groups,
            PaymentIdStore store,
            HomeReplica replica,
            HomeMember member,
            GatewayMonitor monitor) {
        this.environment = environment;
        this.groups = groups;
        this.membership = groups.getMembership();
        this.groupIndex = groups.getOwnIndex();
        this.store = store;
        this.replica = replica;
        this.member = member;
        this.monitor = monitor;
    }

    int getPreparedLayout() {
        return preparedLayout;
    }

    void advancePeriodically() {
        member.decideSeal();
        int target = Math.max(store.getSeal(), monitor.getSupportedLayout());
        boolean isSwitching = replica.isReady()
                && target > store.getLayout()
                && target > groupIndex
                && target <= groups.getGroupCount();
        if (!isSwitching || store.getSeal() < target) {
            unsealedMillis = environment.getMonotonicMillis();
        }
        if (!isSwitching || target != sourceLayout) {
            sourcesByEndpoint.clear();
            sourceLayout = target;
        }
        if (isSwitching) {
            advance(target);
        }
        environment.schedule(isSwitching ? ACTIVE_INTERVAL : IDLE_INTERVAL, this::advancePeriodically);
    }

    private void advance(int target) {
        if (hasMajorities(target, endpoint -> getMergedSeal(endpoint) >= target)) {
            store.raiseLayout(target);
            return;
        }
        if (hasMajorities(target, endpoint -> isSelf(endpoint) || getSource(endpoint).isCaughtUp)) {
            preparedLayout = target;
        }
        if (hasMajorities(target, endpoint -> isPrepared(endpoint, target))) {
            store.raiseSeal(target);
        }
        if (store.getSeal() >= target || (!store.shouldPauseCopies() && hasMajorities(target, monitor::isReady))) {
            groups.groups().subList(0, target).forEach(members -> copyFromGroup(members, target));
        }
    }

    private boolean isPrepared(Endpoint endpoint, int target) {
        GatewayStatus status = monitor.findStatus(endpoint);
        return status != null && status.preparedLayout() >= target;
    }

    /** Reads only two members, to save a third of the bulk, unless one of them delays the activation. */
    private void copyFromGroup(List<Endpoint> members, int target) {
        boolean isDelayed = environment.getMonotonicMillis() - unsealedMillis > MAX_SEALED_MILLIS;
        members.stream()
                .filter(monitor::isReady)
                .sorted(Comparator.comparing(endpoint -> !isSelf(endpoint)))
                .limit(isDelayed ? members.size() : getMajority(members))
                .filter(endpoint -> !isSelf(endpoint) && getMergedSeal(endpoint) < target)
                .forEach(this::requestPage);
    }

    private void requestPage(Endpoint endpoint) {
        Source source = getSource(endpoint);
        if (source.isCallInFlight) {
            return;
        }
        source.isCallInFlight = true;
        MergeRequest request = new MergeRequest(sourceLayout, groupIndex, source.cursor);
        environment.getNetwork().call(endpoint, HomeMethods.MERGE, request, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<MergeReply>(MergeReply reply)) {
                store.getTable().followEntries(reply.page().entries());
                store.raiseSeal(reply.status().seal());
                source.cursor = reply.page().endCursor();
                source.isCaughtUp = reply.page().isLast();
                if (source.isCaughtUp && reply.status().isReady()) {
                    source.mergedSeal = reply.status().decidedSeal();
                }
            }
            store.flush(() -> source.isCallInFlight = false);
        });
    }

    private int getMergedSeal(Endpoint endpoint) {
        return isSelf(endpoint) ? replica.getStatus().decidedSeal() : getSource(endpoint).mergedSeal;
    }

    private Source getSource(Endpoint endpoint) {
        int peer = membership.members().indexOf(endpoint);
        return sourcesByEndpoint.computeIfAbsent(
                endpoint, _ -> new Source(peer < 0 ? JournalCursor.START : store.getCursor(peer)));
    }

    private boolean hasMajorities(int groupCount, Predicate<Endpoint> condition) {
        return groups.groups().subList(0, groupCount).stream()
                .allMatch(members -> members.stream().filter(condition).count() >= getMajority(members));
    }

    private static int getMajority(List<Endpoint> members) {
        return members.size() / 2 + 1;
    }

    private boolean isSelf(Endpoint endpoint) {
        return endpoint.equals(groups.self());
    }
}

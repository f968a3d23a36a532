package org.signonce.gateway.lane;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.health.WeightTable;
import org.signonce.gateway.lane.LaneMethods.GatewayState;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Selects the gateway that serves a partition key. Each gateway group of the acquirer serves one lane, which is an equal part of the
 * key space. The lane count is the layout of the payment ID homes, so it changes only once every gateway knows the new groups, and is
 * 0 while a gateway may run a release that takes no forwarded request.
 */
public final class LaneRouter {
    /** Members whose round trips differ by less are equally near. */
    private static final long ROUND_TRIP_TOLERANCE_MILLIS = 5;

    /** A member's state lapses after this time without a reply. {@link PaymentIdHomes#isRunning} shows a lasting failure. */
    private static final long STATE_VALIDITY_MILLIS = 2_000;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final AcquirerGroups groups;
    private final PaymentIdHomes homes;
    private final WeightTable weights;
    private final int ownLane;
    private final int ownMemberIndex;
    private final Map<Endpoint, Report> reportsByMember = new HashMap<>();

    private final Map<Endpoint, Long> overloadExpiryMillisByMember = new HashMap<>();

    private record Report(GatewayState state, long expiryMillis) {}

    public LaneRouter(
            Environment environment,
            NetworkDirectory directory,
            AcquirerGroups groups,
            PaymentIdHomes homes,
            WeightTable weights) {
        this.environment = environment;
        this.directory = directory;
        this.groups = groups;
        this.homes = homes;
        this.weights = weights;
        this.ownLane = groups.getOwnIndex();
        this.ownMemberIndex = groups.getMembership().ownIndex();
    }

    public int getLaneCount() {
        return Math.clamp(homes.getLayout(), 1, groups.getGroupCount());
    }

    boolean isOwnKey(long partitionKey) {
        int laneCount = getLaneCount();
        return laneCount == 1 || directory.getRangeIndex(partitionKey, laneCount) == ownLane;
    }

    /** Returns the best member of the lane of {@code partitionKey}, or null if each has failed or is in {@code excluded}. */
    @Nullable
    Endpoint selectMember(long partitionKey, List<Endpoint> excluded) {
        return selectLaneMember(directory.getRangeIndex(partitionKey, getLaneCount()), excluded, drawPercent());
    }

    /**
     * Like {@link #selectMember}, but a payment that exceeds every weight of its lane may go to a gateway of a {@linkplain
     * WeightTable#listBackupLanes backup lane}. It also returns null if that is this gateway.
     */
    @Nullable
    Endpoint selectPaymentGateway(Spend spend, List<Endpoint> excluded) {
        int lane = directory.getRangeIndex(spend.partitionKey(), getLaneCount());
        int drawnPercent = GatewayWeight.computeDrawnPercent(spend.paymentId());
        Endpoint member = selectLaneMember(lane, excluded, drawnPercent);
        if (member != null && weights.getPercent(member) > drawnPercent) {
            return member;
        }
        List<Integer> backupLanes = weights.listBackupLanes(lane, getLaneCount());
        for (int offset = 0; offset < backupLanes.size(); offset++) {
            int backupLane = backupLanes.get((drawnPercent + offset) % backupLanes.size());
            Endpoint backup = selectLaneMember(backupLane, excluded, drawnPercent);
            if (backup != null && weights.getPercent(backup) > drawnPercent) {
                return backup.equals(groups.self()) ? null : backup;
            }
        }
        return member;
    }

    /** Returns whether the lane of {@code partitionKey} is not this gateway's, and has more impaired gateways than some other lane. */
    boolean isInImpairedOtherLane(long partitionKey) {
        int lane = directory.getRangeIndex(partitionKey, getLaneCount());
        return !isOwnKey(partitionKey)
                && !weights.listBackupLanes(lane, getLaneCount()).isEmpty();
    }

    private int drawPercent() {
        return weights.listWeights().isEmpty() ? 0 : environment.getRandom().nextInt(GatewayWeight.FULL_PERCENT);
    }

    /** Returns whether {@link #selectMember} would return a member that has shown no sign of overload. */
    boolean hasReadyMember(long partitionKey, List<Endpoint> excluded) {
        Endpoint member = selectMember(partitionKey, excluded);
        return member != null && getState(member) == GatewayState.READY;
    }

    /** Returns the best member of a random lane other than this gateway's, or null. Requires at least two lanes. */
    @Nullable
    Endpoint selectOtherLaneMember() {
        int laneCount = getLaneCount();
        return selectLaneMember(
                (ownLane + environment.getRandom().nextInt(1, laneCount)) % laneCount, List.of(), drawPercent());
    }

    long getRoundTripMillis(Endpoint member) {
        return homes.getRoundTripMillis(member);
    }

    void recordState(Endpoint member, GatewayState state) {
        reportsByMember.put(member, new Report(state, environment.getMonotonicMillis() + STATE_VALIDITY_MILLIS));
    }

    /** Unlike a state, this outlasts later replies, because an overloaded member still accepts some payments. */
    void recordOverload(Endpoint member) {
        overloadExpiryMillisByMember.put(member, environment.getMonotonicMillis() + STATE_VALIDITY_MILLIS);
    }

    /**
     * A member counts as degraded for the payments that exceed its weight, and those go to the highest weight. Of equally near members it
     * prefers the one with this gateway's index, so that different peers select different ones.
     */
    private @Nullable Endpoint selectLaneMember(int lane, List<Endpoint> excluded, int drawnPercent) {
        List<Endpoint> members = groups.groups().get(lane);
        Endpoint best = null;
        int bestPercent = 0;
        GatewayState bestState = GatewayState.UNAVAILABLE;
        for (int offset = 0; offset < members.size(); offset++) {
            Endpoint member = members.get((ownMemberIndex + offset) % members.size());
            GatewayState state = excluded.contains(member) ? GatewayState.UNAVAILABLE : getState(member);
            int percent = weights.getPercent(member);
            state = state == GatewayState.READY && percent <= drawnPercent ? GatewayState.DEGRADED : state;
            int weightOrder = state == GatewayState.DEGRADED ? Integer.compare(percent, bestPercent) : 0;
            boolean isNearer =
                    best != null && getRoundTripMillis(member) + ROUND_TRIP_TOLERANCE_MILLIS < getRoundTripMillis(best);
            if (state.compareTo(bestState) < 0
                    || (state == bestState && (weightOrder > 0 || (weightOrder == 0 && isNearer)))) {
                best = member;
                bestState = state;
                bestPercent = percent;
            }
        }
        return best;
    }

    private GatewayState getState(Endpoint member) {
        if (!homes.isRunning(member) || weights.getPercent(member) == GatewayWeight.SILENT_PERCENT) {
            return GatewayState.UNAVAILABLE;
        }
        Report report = reportsByMember.get(member);
        long nowMillis = environment.getMonotonicMillis();
        if (report != null && nowMillis < report.expiryMillis && report.state != GatewayState.READY) {
            return report.state;
        }
        return nowMillis < overloadExpiryMillisByMember.getOrDefault(member, Long.MIN_VALUE)
                ? GatewayState.DEGRADED
                : GatewayState.READY;
    }
}

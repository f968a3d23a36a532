package org.signonce.gateway.health;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Derives the weight of each of the acquirer's gateways from the latest {@link HealthReport}s. A gateway has the weight that it reports.
 * It is silent if a peer reports that, unless it has reported itself since then: a cut between two peers makes neither silent.
 */
public final class WeightTable {
    /** A report lapses after this time, so a gateway that has nothing to report need not send any. */
    static final long VALIDITY_MILLIS = 1_500;

    /** With a lower weight a gateway adds next to nothing to the capacity of its lane. */
    private static final int MIN_USEFUL_PERCENT = 15;

    /** When the shards are overloaded, the first gateway to notice has a low weight until its peers notice too. */
    private static final long MAX_TRANSIENT_MILLIS = 1_000;

    /** Each further gateway that serves a lane adds a request for every batch at the lane's shards. */
    private static final int BACKUP_LANE_COUNT = 2;

    private static final long NO_EXPIRY = Long.MAX_VALUE;

    private final Environment environment;
    private final List<List<Endpoint>> groups;
    private final Map<Endpoint, Gateway> gatewaysByEndpoint = new LinkedHashMap<>();
    private final Map<Integer, Gateway> gatewaysById = new HashMap<>();
    private List<GatewayWeight> weights = List.of();
    private long reportCount;
    private long weightsExpiryMillis = NO_EXPIRY;

    private static final class Gateway {
        final int id;
        final List<Gateway> members;

        /** For each member, the number of this gateway's first report in the current series that calls it silent. */
        final long[] silenceReportNumbers;

        @Nullable
        HealthReport report;

        long reportNumber;
        long expiryMillis;
        int percent = GatewayWeight.FULL_PERCENT;

        /** Set while the weight is below {@link #MIN_USEFUL_PERCENT}. */
        long uselessFromMillis = Long.MAX_VALUE;

        Gateway(Endpoint endpoint, List<Gateway> members, int memberCount) {
            this.id = GatewayWeight.computeGatewayId(endpoint.toAddress());
            this.members = members;
            this.silenceReportNumbers = new long[memberCount];
        }

        boolean reportsSilence(int memberIndex) {
            return report != null && report.reportsSilence(memberIndex);
        }

        int computePercent() {
            int memberIndex = members.indexOf(this);
            for (Gateway peer : members) {
                if (peer.reportsSilence(memberIndex)
                        && (report == null || reportNumber < peer.silenceReportNumbers[memberIndex])) {
                    return GatewayWeight.SILENT_PERCENT;
                }
            }
            return report == null ? GatewayWeight.FULL_PERCENT : report.weightPercent();
        }
    }

    public WeightTable(Environment environment, List<List<Endpoint>> groups) {
        this.environment = environment;
        this.groups = groups;
        for (List<Endpoint> group : groups) {
            List<Gateway> members = new ArrayList<>();
            for (Endpoint endpoint : group) {
                var gateway = new Gateway(endpoint, members, group.size());
                members.add(gateway);
                gatewaysByEndpoint.put(endpoint, gateway);
                gatewaysById.put(gateway.id, gateway);
            }
        }
    }

    /** Returns the weights that are below the full one. */
    public List<GatewayWeight> listWeights() {
        updateWeightsIfExpired();
        return weights;
    }

    public int getPercent(Endpoint endpoint) {
        updateWeightsIfExpired();
        Gateway gateway = gatewaysByEndpoint.get(endpoint);
        return gateway == null ? GatewayWeight.FULL_PERCENT : gateway.percent;
    }

    /**
     * Returns the lanes whose gateways take the payments that exceed every weight in {@code lane}. A backup has fewer impaired gateways
     * than {@code lane}. Between lanes that have equally many, as after the loss of a site, a difference in latency is that of their shards.
     */
    public List<Integer> listBackupLanes(int lane, int laneCount) {
        updateWeightsIfExpired();
        int impairedCount = countImpairedMembers(lane);
        return IntStream.range(1, impairedCount == 0 ? 1 : laneCount)
                .mapToObj(distance -> (lane + distance) % laneCount)
                .filter(candidate -> countImpairedMembers(candidate) < impairedCount)
                .limit(BACKUP_LANE_COUNT)
                .toList();
    }

    /** Slow heartbeats count only in a lane that already lacks a gateway, because an overload of the whole network causes them too. */
    private int countImpairedMembers(int lane) {
        long nowMillis = environment.getMonotonicMillis();
        int uselessCount = 0;
        int slowCount = 0;
        for (Gateway member :
                groups.get(lane).stream().map(gatewaysByEndpoint::get).toList()) {
            if (nowMillis >= member.uselessFromMillis) {
                uselessCount++;
            } else if (member.report != null && member.report.hasSlowHeartbeats()) {
                slowCount++;
            }
        }
        return uselessCount == 0 ? 0 : uselessCount + slowCount;
    }

    /** Ignores a gateway that the network directory does not list yet. */
    void recordReport(HealthReport report) {
        Gateway gateway = gatewaysById.get(report.gatewayId());
        if (gateway == null) {
            return;
        }
        gateway.reportNumber = ++reportCount;
        for (int index = 0; index < gateway.members.size(); index++) {
            if (!gateway.reportsSilence(index)) {
                gateway.silenceReportNumbers[index] = reportCount;
            }
        }
        gateway.report = report;
        gateway.expiryMillis = environment.getMonotonicMillis() + VALIDITY_MILLIS;
        updateWeights();
    }

    private void updateWeightsIfExpired() {
        if (weightsExpiryMillis != NO_EXPIRY && environment.getMonotonicMillis() >= weightsExpiryMillis) {
            updateWeights();
        }
    }

    private void updateWeights() {
        long nowMillis = environment.getMonotonicMillis();
        weightsExpiryMillis = NO_EXPIRY;
        for (Gateway gateway : gatewaysByEndpoint.values()) {
            if (nowMillis >= gateway.expiryMillis) {
                gateway.report = null;
            } else if (gateway.report != null) {
                weightsExpiryMillis = Math.min(weightsExpiryMillis, gateway.expiryMillis);
            }
        }
        List<GatewayWeight> reduced = new ArrayList<>();
        for (Gateway gateway : gatewaysByEndpoint.values()) {
            gateway.percent = gateway.computePercent();
            long delayMillis = gateway.percent == GatewayWeight.SILENT_PERCENT ? 0 : MAX_TRANSIENT_MILLIS;
            gateway.uselessFromMillis = gateway.percent < MIN_USEFUL_PERCENT
                    ? Math.min(gateway.uselessFromMillis, nowMillis + delayMillis)
                    : Long.MAX_VALUE;
            if (gateway.percent < GatewayWeight.FULL_PERCENT && reduced.size() < WeightedOutcomes.MAX_WEIGHTS) {
                reduced.add(new GatewayWeight(gateway.id, gateway.percent));
            }
        }
        weights = List.copyOf(reduced);
    }
}
